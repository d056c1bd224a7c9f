package ledger

import (
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/wire"
)

// A RegistryRecord is the registry after some block, and the place of the next
// decree. Every header holds its digest, so it can be taken from anyone.
//
// The digest covers the pools through PoolsDigest. A record without its pools
// therefore still proves everything else, such as the grants, in a few hundred bytes.
type RegistryRecord struct {
	Decrees     uint64     // how many have been ordered
	Link        DecreeLink // what the next decree must name
	PoolsDigest digest.Hash
	genesis.Registry
}

// WithoutPools returns the short form of the record, which is all that a member needs.
func (r RegistryRecord) WithoutPools() *RegistryRecord {
	r.Pools = nil
	return &r
}

// Digest is what a header holds of the record. Both forms have the same one.
func (r *RegistryRecord) Digest() digest.Hash { return digest.Of(digest.Registry, r.WithoutPools()) }

// Verify checks that r, with or without its pools, is the record after the block
// of h. The caller has verified h.
func (r *RegistryRecord) Verify(h *Header) error {
	if r.Digest() != h.Registry || len(r.Pools) > 0 && digestPools(r.Pools) != r.PoolsDigest {
		return code.BadBlock.Errorf("the registry is not the one that block %d names", h.Height)
	}
	return nil
}

func digestPools(pools [][]committee.Node) digest.Hash {
	return digest.Of(digest.RegistryPools, (*genesis.Pools)(&pools))
}

func (r *RegistryRecord) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Decrees)
	r.Link.Code(c)
	r.PoolsDigest.Code(c)
	r.Registry.Code(c)
}
