package ledger

import (
	"hash/maphash"
	"math/bits"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
)

// An idSet holds the IDs that one block has placed. It refers to them in their batches' lists, so a full block's
// set takes 512 KiB and stays in a core's cache. A map took a third of the time of composing a block.
type idSet struct {
	seed  maphash.Seed // authors can grind their IDs, but cannot know this
	lists [][]share.ID
	slots []uint32 // zero, or one more than an ID's place among the lists, under the high bits of its hash
}

const placeMask = 2*MaxEntries*batch.MaxTrades - 1

// newIDSet returns a set with room for so many IDs, of up to MaxEntries batches.
func newIDSet(room int) *idSet {
	return &idSet{seed: maphash.MakeSeed(), slots: make([]uint32, 1<<bits.Len(uint(room+room/2)))}
}

// begin names the batch of the calls to add that follow.
func (s *idSet) begin(ids []share.ID) { s.lists = append(s.lists, ids) }

// add adds the batch's i-th ID, and reports whether it is new.
func (s *idSet) add(i int) bool {
	list := len(s.lists) - 1
	id := &s.lists[list][i]
	hash := maphash.Bytes(s.seed, id[:])
	tag := uint32(hash>>32) &^ placeMask
	for at := uint32(hash); ; at++ {
		slot := &s.slots[at&uint32(len(s.slots)-1)]
		if *slot == 0 {
			*slot = tag | uint32(list*batch.MaxTrades+i+1)
			return true
		}
		place := *slot&placeMask - 1
		if *slot&^placeMask == tag && s.lists[place/batch.MaxTrades][place%batch.MaxTrades] == *id {
			return false
		}
	}
}
