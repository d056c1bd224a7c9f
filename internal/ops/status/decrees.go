package status

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// An Ordered is a decree, and the verified block that holds it.
type Ordered struct {
	*ledger.Decree
	Height   uint64
	Time     time.Time
	Position uint64 // the first that no earlier block had given out
}

// Decrees follows the links back from a survey's last decree, for as long as visit returns true.
// Decrees are numbered without gaps, so none can be hidden.
func (o *Observer) Decrees(ctx context.Context, last ledger.DecreeLink, visit func(Ordered) bool) error {
	for height := last.Height; height > 0; {
		b, err := o.Block(ctx, height)
		if err != nil {
			return code.Unavailable.Errorf("no node proves block %d, which holds a decree; try again when more can be reached", height)
		}
		h := &b.Header
		height = 0
		for _, note := range slices.Backward(b.Body.Notes) {
			if note.Decree == nil {
				continue
			}
			// The copy does not keep the block alive.
			if !visit(Ordered{wire.Clone(note.Decree), h.Height, time.UnixMilli(int64(h.TimeMs)).UTC(), h.First}) {
				return nil
			}
			height = note.Decree.Follows.Height
		}
	}
	return nil
}

// NewestAnchor returns the latest anchor that a quorum of the surveyed dealers have between them, or nil.
func (o *Observer) NewestAnchor(ctx context.Context) (newest *ledger.Decree) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	sitting := o.verifier.Latest()
	wanted := sitting.Size().Quorum()
	search := follow.Search{Sources: remote.Dealers(o.links, sitting), Width: len(sitting.Seats), Hedge: askTimeout}
	_ = follow.Ask(ctx, search, func(ctx context.Context, from remote.Node) (*ledger.Decree, error) {
		return from.Anchor(ctx, 0)
	}, func(_ remote.Node, d *ledger.Decree, err error) (useful, enough bool) {
		if err != nil {
			return false, false
		}
		if d.AnchoredEpoch() > newest.AnchoredEpoch() && o.verifier.CheckAnchor(d) == nil {
			newest = d
		}
		wanted--
		return true, wanted == 0
	})
	return newest
}
