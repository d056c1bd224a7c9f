package store

import (
	"errors"
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/storage/disk/disktest"
)

const creditedSize = 10 << 10

// earnCredit has so many of gateway 1's batches ordered, one after another.
func earnCredit(t *testing.T, s *Store, r random, batches int) {
	for range batches {
		d := r.delivery(0, 1, creditedSize)
		must(t, errors.Join(d.put(s), order(s, false, d)))
	}
}

func TestAnHonestGatewaysBatchesAreWrittenOnce(t *testing.T) {
	t.Parallel()
	mem, r := disktest.NewMem(), newRandom(1)
	s := openTiny(t, mem)
	earnCredit(t, s, r, creditRatio+1)
	before := bytesUnder(t, mem, "/store/pending")
	earnCredit(t, s, r, 20)
	acked := r.delivery(0, 1, creditedSize)
	must(t, errors.Join(acked.put(s), s.SyncBatch(acked.id)))
	if grown := bytesUnder(t, mem, "/store/pending") - before; grown > 0 {
		t.Errorf("%d bytes went to the pending log", grown)
	}

	restarted := openTiny(t, mem.Crash())
	must(t, errors.Join(acked.heldBy(restarted), order(restarted, false, acked)))
	if gaps := restarted.Missing(1); len(gaps) > 0 {
		t.Errorf("after a loss of power there are the gaps %v", gaps)
	}
}

// Gateway 1 has every second batch ordered, and lists it twice. Gateway 2 has none ordered.
func TestWhatIsNeverOrderedIsASixteenthOfWhatIs(t *testing.T) {
	t.Parallel()
	const batches = 10 * creditRatio
	s, r := openTiny(t, disktest.NewMem()), newRandom(1)
	s.limits.pendingBytes = defaultLimits.pendingBytes
	var abandoned []*delivery
	for range batches {
		ordered, own, other := r.delivery(0, 1, creditedSize), r.delivery(0, 1, creditedSize), r.delivery(0, 2, creditedSize)
		must(t, errors.Join(other.put(s), own.put(s), ordered.put(s), order(s, false, ordered), order(s, false, ordered)))
		abandoned = append(abandoned, own, other)
	}
	must(t, errors.Join(order(s, true), s.Tidy()))
	kept := make(map[byte]int)
	for _, d := range abandoned {
		if d.heldBy(s) == nil {
			kept[d.manifest.Gateway[0]]++
		}
	}
	if kept[1] == 0 || kept[1] > batches/creditRatio || kept[2] > 0 {
		t.Errorf("these many batches stay, by gateway: %v", kept)
	}
}

// No node could supply such a batch again, and none needs it.
func TestDamageToABatchThatIsNeverOrderedIsNotReportedForEver(t *testing.T) {
	t.Parallel()
	mem, r := disktest.NewMem(), newRandom(1)
	s := openTiny(t, mem)
	earnCredit(t, s, r, creditRatio+1)
	d := r.delivery(0, 1, creditedSize)
	must(t, errors.Join(d.put(s), order(s, true), s.Sync()))
	value, err := s.index.get(columns.of(d.id))
	must(t, err)
	place := placeIn(value)
	must(t, disktest.Flip(mem, fmt.Sprintf("/store/log/%08d.seg", place.Segment()), int64(place.Offset())+creditedSize/2))
	if s.check(columns.of(d.id)) == nil {
		t.Fatal("the column is not damaged")
	}
	for _, want := range []int{0, 1} {
		if failing, err := s.Retry(); failing != want || err != nil || len(s.Missing(9)) != want {
			t.Errorf("%d records fail, not %d: %v", failing, want, err)
		}
		must(t, order(s, false, d))
	}
}
