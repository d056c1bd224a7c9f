package batch_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
)

// lyingBatch is what a gateway that checks nothing makes of a trade between two honest ones.
func (w world) lyingBatch(p *batch.Prepared) *batch.Batch {
	_, trades := w.trades(2, 10)
	b := batch.Assemble(w.Scope, gateway, slices.Insert(trades, 1, p))
	b.Seal(w.Scope)
	return b
}

// S7, B2: a gateway has seen a split, and sends a trade of its own under that ID first.
func TestNoGatewayTakesAnID(t *testing.T) {
	w := newWorld(t, 64)
	for _, forgery := range sharetest.Forgeries {
		s := w.cheat(func(d *share.Dealing) { forgery.Forge(w.World, d) })
		if _, err := batch.Prepare(w.Scope, s); errors.Is(err, code.BadShare) == s.Commitment.Names(&s.K) {
			t.Errorf("%s: an honest gateway says %v", forgery.Name, err)
		}
		if failed := w.failedBy(w.lyingBatch(batch.PrepareUnchecked(w.Scope, s))); failed != w.Scope.Size.All() {
			t.Errorf("%s: only seats %b refuse the batch", forgery.Name, failed)
		}
	}
	own := w.cheat(func(d *share.Dealing) { w.Rekey(d, w.Scalar()) })
	if failed := w.failedBy(w.lyingBatch(batch.PrepareUnchecked(w.Scope, own))); failed != 0 {
		t.Errorf("the forger's tools are wrong: seats %b refuse an ID whose key it has", failed)
	}
}

// S8: a gateway holds a split until the roster has changed, and then names the new one.
func TestNoGatewayMovesASplitToAnotherRoster(t *testing.T) {
	w := newWorld(t, 7)
	held := w.Splitter.Under(4).Split(w.Draft(t, 10))
	w.Splitter = w.Splitter.Under(5)

	_, trades := w.trades(2, 10)
	b, rejected := batch.Build(w.Scope, gateway, slices.Insert(trades, 1, w.prepare(held)))
	if !slices.Equal(rejected, []int{1}) || b.Manifest.Roster != 5 || w.failedBy(b) != 0 {
		t.Errorf("in a batch for roster %d, an honest gateway rejects %v", b.Manifest.Roster, rejected)
	}
	if w.failedBy(w.lyingBatch(w.prepare(held))) != w.Scope.Size.All() {
		t.Error("a dealer acknowledged a batch with two rosters")
	}
	held.Commitment.Roster = 5
	if _, rejected := batch.Build(w.Scope, gateway, []*batch.Prepared{w.prepare(held)}); len(rejected) != 1 {
		t.Error("an honest gateway takes the split under the new number")
	}
	if w.failedBy(w.lyingBatch(w.prepare(held))) != w.Scope.Size.All() {
		t.Error("a dealer acknowledged the split under the new number")
	}
}

func TestAHeaderBindsItsFormAndRoster(t *testing.T) {
	w := newWorld(t, 4)
	w.Splitter = w.Splitter.Under(5)
	_, trades := w.trades(1, 10)
	b := w.build(trades)
	m := b.Manifest
	for name, change := range map[string]func(*batch.Header){
		"roster": func(h *batch.Header) { h.Roster++ },
		"form":   func(h *batch.Header) { h.Form, h.Roster = share.FirstForm, 0 },
	} {
		other := m.Header
		change(&other)
		reused := m.Header // decoding must leave nothing of what was there
		if err := wire.Unmarshal(wire.Marshal(&other), &reused); err != nil || reused.Form != other.Form || reused.Roster != other.Roster {
			t.Errorf("a header with another %s does not decode to itself: %v", name, err)
		}
		if other.ID(w.Scope.Ledger) == b.ID || other.Lists(w.Scope, 0, new(m.At(0)), m.Path(w.Scope, 0)) {
			t.Errorf("a header with another %s stands for the same batch", name)
		}
	}

	first := world{sharetest.NewIn(t, 4, share.FirstForm), t}
	_, old := first.trades(1, 10)
	for _, mixed := range [][]*batch.Prepared{{trades[0], old[0]}, {old[0], trades[0]}} {
		if b, rejected := batch.Build(w.Scope, gateway, mixed); !slices.Equal(rejected, []int{1}) || w.failedBy(b) != 0 {
			t.Errorf("of a batch with both forms, a gateway rejects %v", rejected)
		}
	}
}
