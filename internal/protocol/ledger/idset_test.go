package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
)

func TestAnIDSetAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct{ batches, trades, distinct int }{
		{1, 1, 1}, {3, 5, 4}, {MaxEntries, MaxListed / MaxEntries, MaxListed}, {MaxEntries, batch.MaxTrades, 1 << 30},
	} {
		set, seen := newIDSet(c.batches*c.trades), make(map[share.ID]bool)
		for range c.batches {
			ids := make([]share.ID, c.trades)
			for i := range ids {
				binary.BigEndian.PutUint32(ids[i][16:], uint32(random.IntN(c.distinct)))
			}
			set.begin(ids)
			for i, id := range ids {
				if set.add(i) == seen[id] {
					t.Fatalf("%+v: the set is wrong about an ID that was seen before: %v", c, seen[id])
				}
				seen[id] = true
			}
		}
	}
}
