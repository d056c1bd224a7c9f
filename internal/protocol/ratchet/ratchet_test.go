package ratchet

import (
	"bytes"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

var ledger = digest.Hash{1}

// A fixture is a table with one node in it, and that node's file. Its keys are always the same.
type fixture struct {
	t        testing.TB
	table    Table
	file     *File
	operator *sign.PrivateKey
}

func newFixture(t testing.TB) *fixture {
	x := &fixture{t: t, file: First(sign.KeyFromSeed([32]byte{1})), operator: sign.KeyFromSeed([32]byte{2})}
	var err error
	x.table, err = x.table.List(committee.Node{Key: x.file.ID, OperatorKey: x.operator.Public()})
	if err != nil {
		t.Fatal(err)
	}
	return x
}

func (x *fixture) entry() *Entry { return x.table.Entry(x.file.ID) }

func (x *fixture) take(n *Note) {
	x.t.Helper()
	var err error
	x.table, err = x.table.Apply(ledger, n, 7)
	if err != nil {
		x.t.Fatal(err)
	}
}

// next returns the node's next rekey, which the ledger has yet to take.
func (x *fixture) next() *Note {
	x.file.Rekey(ledger, 1, []byte("offer"), rand.Reader)
	return new(x.file.Pending.Note)
}

// rekey runs one whole rekey, and returns its note.
func (x *fixture) rekey() *Note {
	x.t.Helper()
	n := x.next()
	x.take(n)
	x.file.Follow(ledger, x.entry())
	return n
}

func (x *fixture) reset(generation uint64) *File {
	return Reset(ledger, x.file.ID, generation, math.MaxUint64, x.operator, rand.Reader)
}

func (x *fixture) refuses(what string, n *Note, want error) {
	x.t.Helper()
	before := wire.Marshal(&x.table)
	after, err := x.table.Apply(ledger, n, 7)
	if !errors.Is(err, want) || !bytes.Equal(wire.Marshal(&after), before) {
		x.t.Errorf("%s: got %v, want %v and the same table", what, err, want)
	}
}

func (x *fixture) copyOfFile() *File {
	f := new(File)
	if err := wire.Unmarshal(x.file.Marshal(), f); err != nil {
		x.t.Fatal(err)
	}
	return f
}

func TestRefusals(t *testing.T) {
	x := newFixture(t)
	firstKey := new(*x.file.Key)
	earlier := x.rekey()
	x.file = x.reset(10)
	usedReset := x.file.Pending.Note
	x.take(&usedReset)
	x.file.Follow(ledger, x.entry())
	last := x.rekey()

	id, key, stranger := x.file.ID, x.file.Key, sign.NewKey()
	note := func(on digest.Hash, id sign.PublicKey, generation, count uint64, by *sign.PrivateKey) *Note {
		n := &Note{Node: id, Position: Position{generation, count}}
		n.Sign(on, by, sign.NewKey())
		return n
	}
	for name, c := range map[string]struct {
		note *Note
		want error
	}{
		"the last rekey again":          {last, code.Replayed},
		"a rekey from before the reset": {earlier, code.Replayed},
		"the same count, signed anew":   {note(ledger, id, 10, 1, key), code.Replayed},
		"a count too far":               {note(ledger, id, 10, 3, key), code.Replayed},
		"a rekey into a new generation": {note(ledger, id, 11, 2, key), code.Replayed},
		"the reset again":               {&usedReset, code.Replayed},
		"an earlier reset":              {note(ledger, id, 9, 0, x.operator), code.Replayed},
		"a rekey under the first key":   {note(ledger, id, 10, 2, firstKey), code.Unauthenticated},
		"a rekey by the operator":       {note(ledger, id, 10, 2, x.operator), code.Unauthenticated},
		"a reset by the node":           {note(ledger, id, 11, 0, key), code.Unauthenticated},
		"a reset by a stranger":         {note(ledger, id, 11, 0, stranger), code.Unauthenticated},
		"a rekey for another ledger":    {note(digest.Hash{2}, id, 10, 2, key), code.Unauthenticated},
		"a reset for another ledger":    {note(digest.Hash{2}, id, 11, 0, x.operator), code.Unauthenticated},
		"a rekey of no node":            {note(ledger, stranger.Public(), 0, 1, stranger), code.Unauthenticated},
		"the node named by its key":     {note(ledger, key.Public(), 10, 2, key), code.Unauthenticated},
	} {
		x.refuses(name, c.note, c.want)
	}
	x.take(note(ledger, id, 10, 2, key))
	x.take(note(ledger, id, 11, 0, x.operator))
}

func TestEveryBitOfANoteIsSigned(t *testing.T) {
	x := newFixture(t)
	for _, n := range []*Note{x.next(), &x.reset(1).Pending.Note} {
		for bit := range 8 * len(wire.Marshal(n)) {
			data, changed := wire.Marshal(n), new(Note)
			data[bit/8] ^= 1 << (bit % 8)
			if wire.Unmarshal(data, changed) != nil {
				continue
			}
			if _, err := x.table.Apply(ledger, changed, 7); err == nil {
				t.Fatalf("a %s is taken with bit %d changed", n.Kind(), bit)
			}
		}
	}
}

func TestTheNextKeyMustSignAndBeSound(t *testing.T) {
	x := newFixture(t)
	for _, c := range []struct {
		position  Position
		authority *sign.PrivateKey
	}{{Position{0, 1}, x.file.Key}, {Position{1, 0}, x.operator}} {
		naming := func(next sign.PublicKey) *Note {
			n := &Note{Node: x.file.ID, Position: c.position, Next: next}
			n.Authorization = c.authority.Sign(n.Hash(ledger))
			return n
		}
		next := sign.NewKey()
		n := naming(next.Public())
		x.refuses("no second signature", n, code.Unauthenticated)
		n.Possession = c.authority.Sign(possession(n.Hash(ledger)))
		x.refuses("both signatures by the present key", n, code.Unauthenticated)
		n.Possession = next.Sign(n.Hash(ledger))
		x.refuses("a signature made for another purpose", n, code.Unauthenticated)

		// Points of order 4, 1 and 2, and the second of them encoded in a way that is not canonical.
		minusOne, plusOne := sign.PublicKey(bytes.Repeat([]byte{0xff}, 32)), sign.PublicKey(bytes.Repeat([]byte{0xff}, 32))
		minusOne[0], minusOne[31], plusOne[0], plusOne[31] = 0xec, 0x7f, 0xee, 0x7f
		for _, weak := range []sign.PublicKey{{}, {1}, minusOne, plusOne} {
			n := naming(weak)
			n.Possession = sign.Signature{1} // R is the identity and s is 0, which anyone can write
			if !weak.Verify(possession(n.Hash(ledger)), n.Possession) {
				t.Errorf("the forgery under %v does not verify, so it tests nothing", weak)
			}
			x.refuses("a next key of small order", n, code.Unauthenticated)
		}
	}
}

func TestAllowances(t *testing.T) {
	x := newFixture(t)
	spend := func() {
		t.Helper()
		for range Allowance {
			x.rekey()
		}
		x.refuses("one rekey too many", x.next(), code.Throttled)
	}
	spend()
	x.table = x.table.Renew([]sign.PublicKey{x.file.ID})
	spend()
	// A thief who has used up the rekeys can stop neither a reset nor the rekeys after it.
	for generation := range uint64(Allowance) {
		x.file = x.reset(generation + 1)
		x.take(&x.file.Pending.Note)
		x.file.Follow(ledger, x.entry())
		spend()
	}
	last := &x.reset(99).Pending.Note
	x.refuses("one reset too many", last, code.Throttled)
	x.table = x.table.Renew([]sign.PublicKey{x.file.ID})
	x.take(last)
}

func TestANoteCannotClaimDrawsThatAreYetToCome(t *testing.T) {
	x := newFixture(t)
	x.file.Rekey(ledger, 1000, nil, rand.Reader)
	if x.take(&x.file.Pending.Note); x.entry().Draws != 7 {
		t.Fatalf("the entry has %d draws", x.entry().Draws)
	}
}

func TestATableNeverChanges(t *testing.T) {
	x := newFixture(t)
	x.rekey()
	old, encoded := x.table, wire.Marshal(&x.table)
	x.rekey()
	old.Renew([]sign.PublicKey{x.file.ID})
	heir := committee.Node{Key: sign.NewKey().Public()}
	replaced, err := old.Mark(Retired, x.file.ID).Move(x.file.ID, "elsewhere:1").List(heir)
	if err != nil || replaced.Entry(x.file.ID).Membership != Retired || old.Entry(heir.Key) != nil || !bytes.Equal(wire.Marshal(&old), encoded) {
		t.Fatalf("the old table has changed, or the new one has not: %v", err)
	}
	if _, err := replaced.List(committee.Node{Key: x.file.ID}); !errors.Is(err, code.BadNote) {
		t.Fatalf("an ID was listed again: %v", err)
	}
	twice := Table{entries: slices.Repeat(old.entries, 2)}
	if wire.Unmarshal(wire.Marshal(&twice), new(Table)) == nil {
		t.Fatal("a table with an ID twice decodes")
	}
}

func TestVerdicts(t *testing.T) {
	x := newFixture(t)
	is := func(what string, f *File, e *Entry, want Verdict) {
		t.Helper()
		before := f.Marshal()
		if got, changed := f.Follow(ledger, e); got != want || changed || !bytes.Equal(f.Marshal(), before) {
			t.Errorf("%s: verdict %d (changed: %v), want %d and the same file", what, got, changed, want)
		}
	}
	genesis, backup := x.entry(), x.copyOfFile()
	is("not yet listed", x.file, nil, Behind)
	is("new", x.file, genesis, Current)
	x.rekey()
	is("catching up", x.file, genesis, Behind)
	is("restored", backup, x.entry(), LockedOut)
	is("lost", &File{ID: x.file.ID}, x.entry(), LockedOut)
	is("lost, and not yet listed", &File{ID: x.file.ID}, nil, LockedOut)

	x.next()
	is("pending", x.file, x.entry(), Current)
	// A thief's notes that end at one of the node's own keys are still not the node's.
	forged := x.file.Pending.Note
	forged.Payload = []byte("the thief's offer")
	for name, next := range map[string]*sign.PrivateKey{"its own": sign.NewKey(), "the pending": x.file.Pending.Key, "the present": x.file.Key} {
		forged.Sign(ledger, x.file.Key, next)
		stolen, err := x.table.Apply(ledger, &forged, 7)
		if err != nil {
			t.Fatal(err)
		}
		is("a thief's rekey to "+name+" key", x.file, stolen.Entry(x.file.ID), LockedOut)
	}

	reset := x.reset(5)
	is("a reset on its way", reset, x.entry(), Resetting)
	x.take(&x.reset(5).Pending.Note)
	is("a reset that another has overtaken", reset, x.entry(), LockedOut)
	is("reset by someone else", x.file, x.entry(), LockedOut)
}

func TestTheOldKeyIsErased(t *testing.T) {
	x := newFixture(t)
	old, seed := x.file.Key, x.file.Key.Seed()
	n := x.next()
	if x.file.Follow(ledger, x.entry()); !bytes.Contains(x.file.Marshal(), seed[:]) {
		t.Fatal("the key went before the ledger took the next")
	}
	x.take(n)
	verdict, changed := x.file.Follow(ledger, x.entry())
	if verdict != Current || !changed || *old != (sign.PrivateKey{}) || bytes.Contains(x.file.Marshal(), seed[:]) || x.file.Key.Public() != n.Next {
		t.Fatal("the old key outlived the rekey")
	}
	x.next()
	keys := x.file.Keys()
	x.file.Erase()
	if *keys[0] != (sign.PrivateKey{}) || *keys[1] != (sign.PrivateKey{}) || len(x.file.Keys()) > 0 {
		t.Fatal("a key outlived its file")
	}
}

func TestTheLargestFileLeavesNoCopiesBehind(t *testing.T) {
	x := newFixture(t)
	room := cap(x.file.Marshal())
	x.file.Rekey(ledger, 1, make([]byte, MaxPayload), rand.Reader)
	data := x.file.Marshal()
	if len(data) > room {
		t.Fatalf("%d bytes outgrew a buffer of %d", len(data), room)
	}
	f := new(File)
	if err := wire.Unmarshal(data, f); err != nil {
		t.Fatal(err)
	}
	want := slices.Clone(data)
	for i := range data {
		data[i] = 0xff
	}
	if !bytes.Equal(f.Marshal(), want) {
		t.Fatal("a decoded file depends on the buffer that it came from")
	}
}

// FuzzNote signs whatever the fuzzer makes, so that the checks behind the signatures are reached.
func FuzzNote(f *testing.F) {
	x := newFixture(f)
	x.rekey()
	next, before := sign.KeyFromSeed([32]byte{3}), *x.entry()
	wiretest.Fuzz(f, func(t *testing.T, n *Note) {
		for _, signer := range []*sign.PrivateKey{x.file.Key, x.operator, next} {
			n.Sign(ledger, signer, next)
			rekey := signer == x.file.Key && n.Position == Position{0, 2}
			reset := signer == x.operator && n.Generation > 0 && n.Count == 0
			after, err := x.table.Apply(ledger, n, 7)
			if (err == nil) != (n.Node == x.file.ID && (rekey || reset)) || *x.entry() != before {
				t.Fatalf("%+v: %v", n, err)
			}
			if _, again := after.Apply(ledger, n, 7); again == nil {
				t.Fatal("a note was taken the second time")
			}
		}
	}, x.next(), &x.reset(1).Pending.Note)
}

func FuzzTable(f *testing.F) {
	x := newFixture(f)
	first := x.table
	n := x.rekey()
	wiretest.Fuzz(f, func(t *testing.T, table *Table) {
		table.Apply(ledger, n, 7)
		for _, e := range table.Entries() {
			if table.Renew([]sign.PublicKey{e.ID}).Entry(e.ID).Key != e.Key {
				t.Fatal("an entry is not found by its ID")
			}
		}
	}, &first, &x.table)
}

func FuzzFile(f *testing.F) {
	x := newFixture(f)
	first := x.copyOfFile()
	x.take(x.next())
	wiretest.Fuzz(f, func(t *testing.T, file *File) {
		if verdict, _ := file.Follow(ledger, x.entry()); verdict == Current && file.Key.Public() != x.entry().Key {
			t.Fatal("a file is current without the key that the ledger lists")
		}
	}, first, x.file, x.reset(1), &File{})
}
