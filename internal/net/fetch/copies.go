package fetch

import (
	"context"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// SetCopies has every source count as so many peers, each with a share and a standing of its own.
// It is for simulations, and must come before the first Get.
//
// What liars can cost a search depends on their number, and the waits here are fit for 21 of them. A
// small committee never meets those limits, unless its f liars are counted 21/f times each.
func (f *Fetcher) SetCopies(copies int) { f.copies = copies }

// withCopies lists each of a want's sources several times, under keys that call is not shown.
func (f *Fetcher) withCopies(w Want, call Call) (Want, Call) {
	if f.copies <= 1 {
		return w, call
	}
	originals := make(map[sign.PublicKey]committee.Node)
	expand := func(nodes []committee.Node) (expanded []committee.Node) {
		for _, n := range nodes {
			for i := 0; i < f.copies && n.Key != f.scheduler.self; i++ {
				alias := n
				alias.Key[0] ^= byte(i)
				originals[alias.Key], expanded = n, append(expanded, alias)
			}
		}
		return expanded
	}
	tiers := w.Sources
	w.Sources, w.Fallback = nil, expand(w.Fallback)
	for _, tier := range tiers {
		if len(tier) > 1 { // a lone source, such as a block's proposer, is one in any committee
			tier = expand(tier)
		}
		w.Sources = append(w.Sources, tier)
	}
	return w, func(ctx context.Context, from committee.Node, bytes int) (func() Outcome, error) {
		if original, listed := originals[from.Key]; listed {
			from = original
		}
		return call(ctx, from, bytes)
	}
}
