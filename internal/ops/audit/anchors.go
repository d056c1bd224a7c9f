package audit

import (
	"maps"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// closings holds the headers that have closed epochs since the last anchor, by epoch.
type closings map[uint64]ledger.Header

// check holds the anchors in the block that follows s against the history, and then adds the block to it.
func (c closings) check(s *ledger.State, b *ledger.Block) error {
	for _, note := range b.Body.Notes {
		if epoch := note.Decree.AnchoredEpoch(); epoch == 0 || epoch > s.Committee.Epoch {
			continue // the state refuses an anchor that lies ahead
		}
		maps.DeleteFunc(c, func(epoch uint64, _ ledger.Header) bool { return epoch < s.Anchor.AnchoredEpoch() })
		err := ledger.MatchAnchor(&note.Decree.Anchor, s.Anchor, func(epoch uint64) (*ledger.Header, error) { return new(c[epoch]), nil })
		if err != nil {
			return code.BadBlock.Errorf("block %d is sealed by a quorum of epoch %d, but %v", b.Header.Height, b.Header.Epoch, err)
		}
	}
	if b.Header.Closes() {
		c[b.Header.Epoch] = b.Header
	}
	return nil
}
