package ratchet

import (
	"bytes"
	"crypto/rand"
	"math"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// spareOf returns the spare of a file whose first key the ledger lists.
func spareOf(f *File, operator sign.PublicKey) []byte {
	var s Spare
	s.Follow(ledger, f, &Entry{ID: f.ID, Key: f.ID, Operator: operator}, sign.PublicKey{})
	return wire.Marshal(&s)
}

// The same key file is restored again and again, and each time makes another rekey.
func TestAFullSpareKeepsTheListedKeyAndTheLatest(t *testing.T) {
	operator, first := sign.NewKey(), sign.NewKey()
	e := &Entry{ID: first.Public(), Key: first.Public(), Operator: operator.Public()}
	var s Spare
	for range 3 * maxSpareKeys {
		file := First(first)
		file.Rekey(ledger, 1, nil, rand.Reader)
		s.Follow(ledger, file, e, sign.PublicKey{})
		reset := Reset(ledger, file.ID, 1, math.MaxUint64, operator, rand.Reader)
		if err := reset.Recover(ledger, operator, wire.Marshal(&s)); err != nil {
			t.Fatal(err)
		}
		if keys := reset.Recovered; *keys[0] != *first || *keys[len(keys)-1] != *file.Pending.Key {
			t.Fatal("the spare lacks a key of the file")
		}
		if err := wire.Unmarshal(reset.Marshal(), new(File)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyItsOperatorOpensASpare(t *testing.T) {
	operator, file := sign.NewKey(), First(sign.NewKey())
	file.Rekey(ledger, 1, nil, rand.Reader)
	spare := spareOf(file, operator.Public())
	for _, key := range file.Keys() {
		if bytes.Contains(spare, key[:seedSize]) {
			t.Fatal("the spare shows a key")
		}
	}
	reset := Reset(ledger, file.ID, 1, math.MaxUint64, operator, rand.Reader)
	refusals := []error{
		reset.Recover(ledger, sign.NewKey(), spare),
		reset.Recover(digest.Hash{2}, operator, spare),
		First(sign.NewKey()).Recover(ledger, operator, spare),
		reset.Recover(ledger, operator, slices.Concat(spare, spare)),
	}
	for i := range spare {
		flipped := slices.Clone(spare)
		flipped[i] ^= 1 << (i % 8)
		refusals = append(refusals, reset.Recover(ledger, operator, flipped), reset.Recover(ledger, operator, spare[:i]))
	}
	if i := slices.Index(refusals, nil); i >= 0 || reset.Recovered != nil {
		t.Fatalf("wrong opening %d was not refused", i)
	}
	if err := reset.Recover(ledger, operator, spare); err != nil {
		t.Fatal(err)
	}
	var saved File
	if err := wire.Unmarshal(reset.Marshal(), &saved); err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(saved.Recovered, file.Keys(), func(a, b *sign.PrivateKey) bool { return *a == *b }) {
		t.Fatal("the reset does not hold the node's keys")
	}
	if new(Spare).Follow(ledger, file, &Entry{ID: file.ID, Key: file.ID}, sign.PublicKey{}) {
		t.Fatal("a spare was made for a key of small order, which anyone could open")
	}
}

func TestRecoveredKeysSignNoRekeyAndGoWithTheReset(t *testing.T) {
	operator, lost := sign.NewKey(), First(sign.NewKey())
	reset := Reset(ledger, lost.ID, 1, math.MaxUint64, operator, rand.Reader)
	if err := reset.Recover(ledger, operator, spareOf(lost, operator.Public())); err != nil {
		t.Fatal(err)
	}
	key, note := reset.Recovered[0], reset.Pending.Note
	if v, _ := reset.Follow(ledger, &Entry{ID: lost.ID, Key: lost.ID}); v != Resetting {
		t.Fatalf("before the ledger has the reset, the verdict is %v", v)
	}
	reset.Follow(ledger, &Entry{ID: lost.ID, Position: note.Position, Key: note.Next, Note: note.Hash(ledger)})
	if reset.Recovered != nil || *key != (sign.PrivateKey{}) {
		t.Fatal("the recovered key outlives the reset")
	}
}
