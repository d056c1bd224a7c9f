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
)

type manifestPart struct {
	header      Header
	commitments []byte
	path        merkle.Path // from their node to the root
}

func (p *manifestPart) Code(c *wire.Codec) {
	p.header.Code(c)
	c.Bytes(&p.commitments, partTrades*share.MaxCommitmentSize)
	p.path.Code(c)
}

// part returns the part of the commitments that a part holds, which is empty if there is no such part.
func (m *Manifest) part(index int) []byte {
	partBytes := partTrades * m.Form.CommitmentSize()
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
	return &ManifestAssembly{scope, c, Manifest{}}
}

// Parts returns how many the manifest has.
func (a *ManifestAssembly) Parts() int { return (a.certificate.Count + partTrades - 1) / partTrades }

var errFalsePart = errors.New("the part is not one of the manifest")

// Add verifies a part, and keeps it.
func (a *ManifestAssembly) Add(index int, data []byte) error {
	var p manifestPart
	if err := wire.Unmarshal(data, &p); err != nil {
		return err
	}
	h := &p.header
	if !a.certificate.Matches(a.scope.Ledger, h) {
		return errFalsePart
	}
	if a.manifest.Commitments == nil { // only the header gives their size
		a.manifest = Manifest{*h, make([]byte, h.Count*h.Form.CommitmentSize())}
	}
	place := a.manifest.part(index)
	if len(place) == 0 || len(p.commitments) != len(place) {
		return errFalsePart
	}
	node := merkle.New(h.Form.Digests(a.scope, h.Roster, p.commitments)).Root()
	if !p.path.Proves(h.ManifestRoot, node, index, a.Parts()) {
		return errFalsePart
	}
	copy(place, p.commitments)
	return nil
}

// Manifest returns the checked manifest, once every part has been added.
func (a *ManifestAssembly) Manifest() (Manifest, error) { return a.manifest, a.manifest.Check(a.scope) }
