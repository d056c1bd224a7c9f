package proofs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/push"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// item returns the trade at a position of a ledger with two trades in a batch, and two batches in a block.
func item(position uint64) Item {
	p := &push.Proof{Epoch: 1 + position/8, Height: 1 + position/4, Entry: int(position / 2 % 2), Trade: fmt.Append(nil, "trade ", position)}
	p.Block, p.Batch = fmt.Append(nil, "block ", p.Height), fmt.Append(nil, "batch ", position/2)
	return Item{position, share.ID{byte(position), 1}, p}
}

func items(positions ...uint64) (all []Item) {
	for _, position := range positions {
		all = append(all, item(position))
	}
	return all
}

func newFolder(t *testing.T, positions ...uint64) *Writer {
	w, err := NewWriter(t.TempDir() + "/proofs")
	must(t, err)
	t.Cleanup(func() { w.Close() })
	must(t, w.Put(items(positions...)))
	return w
}

// found returns those of some positions whose proofs the files give, and fails the test if they give a wrong one.
func found(t *testing.T, w *Writer, positions ...uint64) (sound []uint64) {
	t.Helper()
	r := Reader{Dir: w.dir}
	defer r.Close()
	for _, position := range positions {
		want := item(position)
		got, err := r.Read(position, want.ID)
		switch {
		case errors.Is(err, ErrMissing):
		case err != nil || !reflect.DeepEqual(&got, want.Proof):
			t.Fatalf("position %d gives %+v and %v", position, got, err)
		default:
			sound = append(sound, position)
		}
	}
	return sound
}

func TestProofsAreReadAsTheyWerePutInAnyOrderAndAcrossFiles(t *testing.T) {
	edge := Segment(0).Last()
	late, early := []uint64{edge - 1, edge, edge + 1, edge + 3}, []uint64{1, 2, 3, 4, 6, 9}
	w := newFolder(t, late...)
	must(t, w.Put(items(early...)))
	must(t, w.Put(items(2, 3)))
	all := slices.Concat(early, late)
	if got := found(t, w, slices.Concat(all, []uint64{5, edge + 2, 3 * edge})...); !slices.Equal(got, all) {
		t.Errorf("the files have %v", got)
	}
	must(t, w.Drop(0))
	if got := found(t, w, all...); !slices.Equal(got, late[2:]) {
		t.Errorf("after the first is dropped, the files have %v", got)
	}
}

func TestAnotherLedgersProofIsMissingAndALostTradesIsUnprovable(t *testing.T) {
	w := newFolder(t, 1)
	must(t, w.Put([]Item{{Position: 2, ID: share.ID{2}}}))
	r := Reader{Dir: w.dir}
	defer r.Close()
	for position, want := range map[uint64]error{1: ErrMissing, 2: ErrUnprovable} {
		if _, err := r.Read(position, share.ID{2}); !errors.Is(err, want) {
			t.Errorf("position %d gives %v", position, err)
		}
	}
}

func TestNoFlippedBitGivesAWrongProofAndPuttingItAgainMendsIt(t *testing.T) {
	all := []uint64{1, 2, 3, 4}
	w := newFolder(t, all...)
	f, err := os.OpenFile(Segment(0).path(w.dir), os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	good, err := os.ReadFile(f.Name())
	must(t, err)
	for offset := int(slotOffset(1)); offset < len(good); offset++ {
		if offset == int(slotOffset(5)) {
			offset = tableBytes
		}
		_, err := f.WriteAt([]byte{good[offset] ^ 1<<(offset%8)}, int64(offset))
		must(t, err)
		if len(found(t, w, all...)) == len(all) {
			t.Fatalf("a flip in byte %d is not noticed", offset)
		}
		_, err = f.WriteAt(good[offset:offset+1], int64(offset))
		must(t, err)
	}
	_, err = f.WriteAt(bytes.Repeat([]byte{0xff}, len(good)), 0)
	must(t, err)
	if got := found(t, w, all...); got != nil {
		t.Errorf("a file of junk has %v", got)
	}
	must(t, w.Put(items(all...)))
	if got := found(t, w, all...); !slices.Equal(got, all) {
		t.Errorf("the mended file has %v", got)
	}
}

// A power cut can keep the slots and lose the records, whose place later trades then take.
func TestASlotThatOutlivesItsRecordGivesNoOtherTradesProof(t *testing.T) {
	for _, kept := range []int64{0, 20, tableBytes, tableBytes + 7, tableBytes + 14, tableBytes + 150} {
		w := newFolder(t, 2, 3)
		must(t, os.Truncate(Segment(0).path(w.dir), kept))
		must(t, w.Put(items(6, 7)))
		if got := found(t, w, 2, 3, 6, 7); slices.Contains(got, 3) || !slices.Contains(got, 6) || !slices.Contains(got, 7) {
			t.Errorf("after a cut at byte %d the files have %v", kept, got)
		}
	}
}

func TestAFolderHasOneWriterWhichOutlivesItsRemoval(t *testing.T) {
	w := newFolder(t, 1)
	if second, err := NewWriter(w.dir); err == nil {
		second.Close()
		t.Error("a second writer has the folder")
	}
	must(t, os.RemoveAll(w.dir))
	must(t, w.Put(items(2)))
	if got := found(t, w, 1, 2); !slices.Equal(got, []uint64{2}) {
		t.Errorf("the files have %v", got)
	}
}
