package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A RegistryRecord is the registry after some block, and the place of the next
// decree. Every header holds its digest, so it can be taken from anyone.
//
// The digest covers the pools and the sites through PoolsDigest. A record without its pools
// therefore still proves everything else, such as the grants, in a few hundred bytes.
type RegistryRecord struct {
	Decrees     uint64     // how many have been ordered
	Link        DecreeLink // what the next decree must name
	PoolsDigest digest.Hash
	genesis.Registry
	WrittenOff Spans // the positions whose trades the authority has declared lost

	// Succession leads to the authority's present keys. It goes with the pools, and PoolsDigest covers it.
	Succession genesis.Succession
}

// WithoutPools returns the short form of the record, which is all that a member needs.
func (r RegistryRecord) WithoutPools() *RegistryRecord {
	r.Pools, r.Sites, r.Succession = nil, nil, nil
	return &r
}

// Digest is what a header holds of the record. Both forms have the same one.
func (r *RegistryRecord) Digest() digest.Hash { return digest.Of(digest.Registry, r.WithoutPools()) }

// Verify checks that r, with or without its pools, is the record after the block
// of h. The caller has verified h.
func (r *RegistryRecord) Verify(h *Header) error {
	whole := len(r.Pools) > 0 || len(r.Sites) > 0 || len(r.Succession) > 0
	if r.Digest() != h.Registry || whole && digestPools(r.Pools, r.Sites, r.Succession) != r.PoolsDigest {
		return code.BadBlock.Errorf("the registry is not the one that block %d names", h.Height)
	}
	return nil
}

// A RegistryProof is a node's tip, and the registry after it.
type RegistryProof struct {
	Header Header
	Seal   seal.Seal
	Record RegistryRecord
}

// Registry checks that p holds the registry as of the verified header h, or as of
// a later block, and returns the header that proves it. A caller that has no header
// passes an empty one.
func (v *Verifier) Registry(p *RegistryProof, h *Header) (*Header, error) {
	if p.Record.Verify(h) == nil {
		return h, nil
	}
	if p.Header.Height <= h.Height {
		return nil, code.Unavailable.Errorf("the registry on offer is not that of block %d or a later one", h.Height)
	}
	if err := v.Header(&p.Header, &p.Seal); err != nil {
		return nil, err
	}
	if err := p.Record.Verify(&p.Header); err != nil {
		return nil, err
	}
	return &p.Header, nil
}

func digestPools(pools genesis.Pools, sites genesis.Sites, s genesis.Succession) digest.Hash {
	return digest.Of(digest.RegistryPools, wire.Func(func(c *wire.Codec) {
		s.CodeAsExtension(c)
		pools.Code(c)
		sites.CodeAsExtension(c)
	}))
}

func (r *RegistryRecord) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Decrees)
	r.Link.Code(c)
	r.PoolsDigest.Code(c)
	r.Succession.CodeAsExtension(c)
	r.Registry.Code(c)
	r.WrittenOff.Code(c)
}

func (p *RegistryProof) Code(c *wire.Codec) {
	p.Header.Code(c)
	p.Seal.Code(c)
	p.Record.Code(c)
}
