package batch

import (
	"errors"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
)

// A part of a manifest holds the commitments under one node of its tree, so a slow link can verify each alone.
const (
	partDepth  = 6
	partTrades = 1 << partDepth
	partBytes  = partTrades * share.CommitmentSize
)

type manifestPart struct {
	header      Header
	commitments []byte
	path        merkle.Path // from their node to the root
}

func (p *manifestPart) Code(c *wire.Codec) {
	p.header.Code(c)
	c.Bytes(&p.commitments, partBytes)
	p.path.Code(c)
}

// part returns the part of the commitments that a part holds, which is empty if there is no such part.
func (m *Manifest) part(index int) []byte {
	if index < 0 || index > len(m.Commitments)/partBytes {
		return nil
	}
	rest := m.Commitments[index*partBytes:]
	return rest[:min(len(rest), partBytes)]
}

// Part returns a part for a ManifestAssembly, or nil if there is no such part.
func (m *Manifest) Part(scope share.Scope, index int) []byte {
	commitments := m.part(index)
	if len(commitments) == 0 {
		return nil
	}
	tree := m.Tree(scope)
	return wire.Marshal(&manifestPart{m.Header, commitments, tree[min(partDepth, len(tree)-1):].Path(index)})
}

// A ManifestAssembly collects the parts of the manifest that a verified certificate names.
type ManifestAssembly struct {
	scope       share.Scope
	certificate *Certificate
	manifest    Manifest
}

// NewManifestAssembly returns one that has no parts yet.
func NewManifestAssembly(scope share.Scope, c *Certificate) *ManifestAssembly {
	return &ManifestAssembly{scope, c, Manifest{Commitments: make([]byte, c.Count*share.CommitmentSize)}}
}

// Parts returns how many the manifest has.
func (a *ManifestAssembly) Parts() int { return (a.certificate.Count + partTrades - 1) / partTrades }

// Add verifies a part, and keeps it.
func (a *ManifestAssembly) Add(index int, data []byte) error {
	var p manifestPart
	if err := wire.Unmarshal(data, &p); err != nil {
		return err
	}
	place := a.manifest.part(index)
	if !a.certificate.Matches(a.scope.Ledger, &p.header) || len(p.commitments) != len(place) ||
		!p.path.Proves(p.header.ManifestRoot, merkle.New(share.Digests(a.scope, p.commitments)).Root(), index, a.Parts()) {
		return errors.New("the part is not one of the manifest")
	}
	a.manifest.Header = p.header
	copy(place, p.commitments)
	return nil
}

// Manifest returns the checked manifest, once every part has been added.
func (a *ManifestAssembly) Manifest() (Manifest, error) { return a.manifest, a.manifest.Check(a.scope) }
