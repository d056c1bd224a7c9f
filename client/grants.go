package client

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// grants is what one key may read, by the registry that a verified header names.
// It is not changed once it is shared.
type grants struct {
	key     group.Encoded
	spans   []Span
	header  *ledger.Header // empty for genesis
	current bool           // the header was proven to be the tip
}

func newGrants(key group.Encoded, r *genesis.Registry, h *ledger.Header) *grants {
	g := &grants{key: key, header: h}
	for _, grant := range r.Grants {
		if grant.Key == key {
			g.spans = append(g.spans, Span{First: grant.From, Last: cmp.Or(grant.To, math.MaxUint64)})
		}
	}
	return g
}

// grantsAt returns a key's grants as of the verified header h, or of a later one.
func (m *Member) grantsAt(ctx context.Context, g *gateway, key group.Encoded, h *ledger.Header) (*grants, error) {
	record, at, err := m.registry(ctx, g, h)
	if err != nil {
		return nil, err
	}
	return newGrants(key, &record.Registry, at), nil
}

// currentGrants returns a key's grants as of a tip that is proven during the call.
func (m *Member) currentGrants(ctx context.Context, g *gateway, key group.Encoded) (*grants, error) {
	tip, err := m.proveTip(ctx, g)
	if err != nil {
		return nil, err
	}
	current, err := m.grantsAt(ctx, g, key, tip)
	if err != nil {
		return nil, err
	}
	current.current = true
	return current, nil
}

// firstFrom returns the first position that is covered, from the given one on.
func (g *grants) firstFrom(position uint64) (first uint64, ok bool) {
	for _, s := range g.spans {
		if start := max(s.First, position); start <= s.Last && (!ok || start < first) {
			first, ok = start, true
		}
	}
	return first, ok
}

func (g *grants) covers(position uint64) bool {
	first, ok := g.firstFrom(position)
	return ok && first == position
}

func (g *grants) same(other *grants) bool { return slices.Equal(g.spans, other.spans) }

// outdatedBy reports whether h shows a decree that g does not reflect.
func (g *grants) outdatedBy(h *ledger.Header) bool {
	return h.Height > g.header.Height && h.Registry != g.header.Registry
}
