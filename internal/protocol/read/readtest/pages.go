package readtest

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Lineage returns the hashes of all committees after the founders.
func (w *World) Lineage() (lineage ledger.Lineage) {
	for _, b := range w.closings() {
		lineage = append(lineage, b.Header.Next)
	}
	return lineage
}

// Anchor returns the authority's anchor of the sitting committee.
func (w *World) Anchor() *ledger.Decree {
	naming := w.Verifier.LatestProven().Proof.Last()
	d := &ledger.Decree{Number: 1, Act: ledger.SetAnchor, Anchor: ledger.Anchor{Committee: naming.Next, TimeMs: naming.Header.TimeMs, Lineage: w.Lineage().Digest()}}
	d.Endorsements = []genesis.Endorsement{genesis.Endorse(Authority, d.Digest(w.Genesis.ID()))}
	return d
}

// Page returns the encoded page that a gateway with this anchor, which may be nil, gives from the pinned epoch.
func (w *World) Page(anchor *ledger.Decree, pinned, end, goal uint64) (_ []byte, err error) {
	page, closings := new(ledger.Page), w.closings()
	switch anchored := anchor.AnchoredEpoch(); {
	case anchored > pinned && anchored <= goal:
		page.Anchor, end = anchor, anchored
	case end == 0:
		return nil, nil
	case end > uint64(len(closings)):
		return nil, code.Unavailable.Errorf("epoch %d has not begun", end)
	default:
		page.Steps, err = ledger.StepsOf(ledger.Stretch{From: pinned, To: end - 1}, w.Genesis.Founders(), func(epoch uint64) (*ledger.Block, error) {
			return closings[epoch].Block, nil
		})
		w.must(err)
	}
	page.Committee, err = w.Committee(end)
	return wire.Marshal(page), err
}

func (w *World) closings() []*Block {
	return slices.DeleteFunc(slices.Clone(w.Blocks()), func(b *Block) bool { return !b.Header.Closes() })
}
