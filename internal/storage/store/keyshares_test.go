package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store/segment"
)

var epochKey = [32]byte{1}

func openShares(t testing.TB, fsys disk.FS, epoch uint64) *KeyShares {
	t.Helper()
	k, err := OpenKeyShares(fsys, "/shares", epoch, epochKey)
	must(t, err)
	return k
}

func batchNumber(n int) batch.ID { return batch.ID(append(number(uint64(n)), make([]byte, 24)...)) }

func sharesOf(n int) []group.Scalar {
	source := newRandom(uint64(n)).source
	return []group.Scalar{group.RandomScalar(source), group.RandomScalar(source), group.RandomScalar(source)}
}

// holds reports whether k has batch n, and fails the test if it has it wrong.
func holds(t *testing.T, k *KeyShares, n int) bool {
	t.Helper()
	refused, shares, err := k.Get(batchNumber(n))
	if !Absent(err) && (err != nil || refused.Len() > 0 || !slices.Equal(shares, sharesOf(n))) {
		t.Fatalf("batch %d came back wrong: %v", n, err)
	}
	return err == nil
}

func TestAWriteThatHangsKeepsNeitherTheKeyNorDecryptedShares(t *testing.T) {
	var hanging atomic.Bool
	hung, thaw := make(chan struct{}), make(chan struct{})
	k := openShares(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if op == "write" && hanging.Swap(false) {
			close(hung)
			<-thaw
		}
		return do()
	}), 1)
	must(t, k.Put(batchNumber(1), nil, sharesOf(1)))
	must(t, k.View(batchNumber(1), func(batch.Bitmap, [][32]byte) {}))
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(thaw)
	hanging.Store(true)
	calls.Go(func() { _ = k.Put(batchNumber(2), nil, sharesOf(2)) }) // its sync may come too late
	<-hung
	calls.Go(func() { _ = k.Destroy() })
	keeps := func() bool {
		k.viewing.Lock()
		defer k.viewing.Unlock()
		return k.aead.Load() != nil || len(k.opened) > 0
	}
	for began := time.Now(); keeps(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("they are kept for as long as the write hangs")
		}
	}
}

func TestKeySharesOnlyGrow(t *testing.T) {
	mem := disktest.NewMem()
	id, good := batchNumber(1), sharesOf(1)
	for _, put := range []struct{ refused, left batch.Bitmap }{
		{batch.Bitmap{0b110}, batch.Bitmap{0b110}},
		{batch.Bitmap{0b111}, batch.Bitmap{0b110}},
		{batch.Bitmap{0b101}, batch.Bitmap{0b100}},
		{nil, nil},
		{batch.Bitmap{0b001}, nil},
	} {
		sent, want := slices.Clone(good), slices.Clone(good)
		for i := range put.refused.Each() {
			sent[i] = group.ScalarOf(666)
		}
		for i := range put.left.Each() {
			want[i] = group.Scalar{}
		}
		must(t, openShares(t, mem, 1).Put(id, put.refused, sent))
		mem = mem.Crash()
		refused, shares, err := openShares(t, mem, 1).Get(id)
		if err != nil || !refused.Equal(put.left) || !slices.Equal(shares, want) {
			t.Fatalf("after refusing %b: refused %b, %v", put.refused, refused, err)
		}
	}
}

func TestKeySharesThroughCrashesAndFailedWrites(t *testing.T) {
	for victim, count := 1, 1; victim <= count; victim++ {
		for _, lands := range []bool{false, true} {
			mem, stored := disktest.NewMem(), 0
			count = 0
			k, err := OpenKeyShares(disktest.Intercept(mem, func(_, _ string, do func() error) error {
				if count++; count != victim {
					return do()
				} else if lands {
					do()
				}
				return syscall.EIO
			}), "/shares", 1, epochKey)
			for n := 0; k != nil && n < 4; n++ {
				if e := k.Put(batchNumber(n), nil, sharesOf(n)); e != nil {
					err = e
				} else if stored++; err != nil {
					t.Fatalf("change %d failed, and a later Put succeeded", victim)
				}
			}
			if (err != nil) != (victim <= count) {
				t.Fatalf("change %d of %d failed: %v", victim, count, err)
			}
			for _, left := range []*disktest.Mem{mem.Crash(), mem.Tear(50, uint64(victim))} {
				k := openShares(t, left, 1)
				for n := range 4 {
					if !holds(t, k, n) && n < stored {
						t.Fatalf("change %d failed, and batch %d is lost", victim, n)
					}
				}
			}
			if victim <= count {
				count = victim + 1 // the failure cut the run short, so there may be more
			}
		}
	}
}

func TestAFlippedBitCostsOneBatchOfKeyShares(t *testing.T) {
	mem := disktest.NewMem()
	k := openShares(t, mem, 1)
	for n := range 3 {
		must(t, k.Put(batchNumber(n), nil, sharesOf(n)))
	}
	must(t, k.Close())
	eachFlip(t, mem, "/shares/epoch-1", 1, func(t *testing.T, mem *disktest.Mem) error {
		k, lost := openShares(t, mem, 1), 0
		for n := range 3 {
			if !holds(t, k, n) {
				lost++
				if must(t, k.Put(batchNumber(n), nil, sharesOf(n))); !holds(t, k, n) {
					return errors.New("a lost batch could not be put again")
				}
			}
		}
		if lost > min(1, k.Loss().Damaged) {
			return errors.New("more was lost than one batch, or than was reported")
		}
		return nil
	})
}

func TestKeySharesNeedTheirKeyAndCanBeDestroyed(t *testing.T) {
	mem := disktest.NewMem()
	for epoch := range uint64(3) {
		k := openShares(t, mem, epoch)
		must(t, errors.Join(k.Put(batchNumber(1), nil, sharesOf(1)), k.Close()))
		if _, _, err := k.Get(batchNumber(1)); err == nil {
			t.Error("Get worked after Close")
		}
	}
	f, err := mem.Open("/shares/epoch-1/00000001.seg")
	must(t, err)
	raw, err := io.ReadAll(f)
	must(t, err)
	if share := sharesOf(1)[0].Bytes(); len(raw) < 96 || bytes.Contains(raw, share[:]) {
		t.Error("a share is on the disk in the clear")
	}
	other, err := OpenKeyShares(mem, "/shares", 1, [32]byte{2})
	if must(t, err); holds(t, other, 1) {
		t.Error("another key opened the shares")
	}

	must(t, DestroyKeyShares(mem, "/shares", func(epoch uint64) bool { return epoch == 2 }))
	if left, _ := mem.Crash().List("/shares"); !slices.Equal(left, []string{"epoch-2"}) || !holds(t, openShares(t, mem, 2), 1) {
		t.Errorf("left %v", left)
	}

	last := openShares(t, mem, 2)
	must(t, errors.Join(last.Put(batchNumber(2), nil, sharesOf(2)), last.Destroy()))
	if left, _ := mem.Crash().List("/shares"); len(left) > 0 || last.Put(batchNumber(3), nil, sharesOf(3)) == nil {
		t.Errorf("left %v, or Put worked after Destroy", left)
	}
}

func TestHintsFindEveryPlaceNewestFirst(t *testing.T) {
	h, r := openShares(t, disktest.NewMem(), 1).records, newRandom(3)
	want := map[batch.ID][]segment.Place{}
	for i := range uint32(4 * hintsPerRun) {
		id, place := batchNumber(r.IntN(3000)), segment.At(i/10_000, i%10_000*300)
		h.add(id, place)
		want[id] = slices.Insert(want[id], 0, place)
	}
	for id, places := range want {
		got := slices.Collect(h.newestFirst(id))
		got = slices.DeleteFunc(got, func(p segment.Place) bool { return !slices.Contains(places, p) }) // hashes may collide
		if !slices.Equal(got, places) {
			t.Fatalf("found %v, want %v", got, places)
		}
	}
}

func FuzzHeld(f *testing.F) { wiretest.Fuzz(f, nil, &held{batch.Bitmap{2}, [][32]byte{{1}, {2}, {3}}}) }

// A gateway has a dealer acknowledge a batch, and delivers it again with bad shares
// while the dealer's disk cannot read the first record.
func TestARedeliveryDuringAReadErrorHidesNoKeyShare(t *testing.T) {
	for _, restart := range []bool{false, true} {
		fsys, failing := failingLog(disktest.NewMem())
		k := openShares(t, fsys, 1)
		must(t, k.Put(batchNumber(1), batch.Bitmap{0b100}, sharesOf(1)))
		failing.Store(true)
		if restart {
			must(t, k.Close())
			k = openShares(t, fsys, 1)
		}
		must(t, k.Put(batchNumber(1), batch.Bitmap{0b011}, sharesOf(1)))
		failing.Store(false)
		if restart {
			must(t, k.Close())
			k = openShares(t, fsys, 1)
		}
		if !holds(t, k, 1) {
			t.Error("the batch is gone")
		}
	}
}
