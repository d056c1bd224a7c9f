package batch_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
)

func (w world) decode(data []byte) *batch.Delivery {
	w.t.Helper()
	d := new(batch.Delivery)
	if err := wire.Unmarshal(data, d); err != nil {
		w.t.Fatal(err)
	}
	return d
}

// Whichever seats have signed, the dealer of any one cover can give each of the rest its column.
func TestACoverAnswersForEverySeat(t *testing.T) { sharetest.InBothForms(t, aCoverAnswersForEverySeat) }

func aCoverAnswersForEverySeat(t *testing.T, form share.Form) {
	for _, n := range []quorum.Size{4, 5, 6, 7, 13, 64} {
		w := worldIn(t, n, form)
		_, trades := w.trades(9, 300, 2048)
		b := w.build(trades)
		for _, count := range []int{0, 1, n.Quorum() - 1, n.Quorum(), min(n.Quorum()+1, int(n)), int(n) - 1, int(n)} {
			signers := w.Seats(count)
			for seat := range w.Seats(3).Each() {
				d := w.decode(w.covered(b, seat, signers))
				if err := d.CheckCover(w.Scope, b.ID, w.Signing); err != nil {
					t.Fatalf("seat %d of %d, with %d signatures: %v", seat, n, count, err)
				}
				spares := d.Cover.Spares
				for other := range search(t, batch.NewSources(), d, w.Now, promptly).got.Each() {
					spares = append(spares, b.Columns[other])
				}
				for other := range (n.All() &^ signers &^ (1 << seat)).Each() {
					got := batch.Supply(w.Scope.Ledger, b.Manifest, other, d.Column, spares)
					if len(got) != 1 || got[0].Seat != other || !bytes.Equal(got[0].Pieces, b.Columns[other].Pieces) {
						t.Fatalf("seat %d of %d, with %d signatures, has no column for seat %d", seat, n, count, other)
					}
				}
			}
		}
	}
}

var errMustSearch = errors.New("the dealer must fetch spares")

// Seats 0 and 1 of 13 have not signed, and a gateway tries to do without their columns.
func TestAFalseCoverIsRefused(t *testing.T) { sharetest.InBothForms(t, aFalseCoverIsRefused) }

func aFalseCoverIsRefused(t *testing.T, form share.Form) {
	const seat = 5
	w := worldIn(t, 13, form)
	_, trades := w.trades(3, 300)
	b, other := w.build(trades), w.build(trades)
	_, otherTrades := w.trades(3, 300)
	unrelated := w.build(otherTrades)
	epoch, ledger := w.Scope, w.Scope
	epoch.Epoch++
	ledger.Ledger[0]++
	inPlaceOfASpare := func(s batch.Stored) func(*batch.Cover) {
		return func(v *batch.Cover) { v.Signed, v.Spares = append(v.Signed, s), v.Spares[1:] }
	}
	only := func(seats ...int) func(*batch.Cover) {
		return func(v *batch.Cover) {
			*v = batch.Cover{}
			for _, seat := range seats {
				v.Spares = append(v.Spares, b.Columns[seat])
			}
		}
	}
	check := func(change func(*batch.Cover)) error {
		d := w.decode(w.covered(b, seat, w.Scope.Size.All()&^0b11))
		d.Cover.Spares, d.Cover.Relays = w.decode(b.Delivery(seat)).Cover.Spares[:2], nil
		change(&d.Cover)
		d = w.decode(wire.Marshal(d))
		if err := d.CheckCover(w.Scope, b.ID, w.Signing); err != nil || d.Covered() {
			return err
		}
		return errMustSearch
	}
	for name, change := range map[string]func(*batch.Cover){
		"as it was made":   func(*batch.Cover) {},
		"a late signature": inPlaceOfASpare(batch.NewStored(w.Scope, b.ID, 0, w.Signers[0])),
		"any f spares":     only(2, 7, 8, 12),
	} {
		if err := check(change); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, change := range map[string]func(*batch.Cover){
		"a spare is missing":     func(v *batch.Cover) { v.Spares = v.Spares[1:] },
		"a signature is missing": func(v *batch.Cover) { v.Signed = v.Signed[1:] },
	} {
		if err := check(change); err != errMustSearch {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, lie := range map[string]func(*batch.Cover){
		"no cover":                      only(),
		"too few signers to fetch from": func(v *batch.Cover) { v.Signed = v.Signed[:7] },
		"a relay that has not signed":   func(v *batch.Cover) { v.Relays = []batch.Request{{From: 0, Column: 1}} },
		"a relay of no seat":            func(v *batch.Cover) { v.Relays = []batch.Request{{From: 13, Column: 1}} },
		"a relay for a signer":          func(v *batch.Cover) { v.Relays = []batch.Request{{From: 2, Column: 3}} },
		"a relay twice":                 func(v *batch.Cover) { v.Relays = []batch.Request{{From: 2, Column: 0}, {From: 2, Column: 1}} },
		"a false spare":                 func(v *batch.Cover) { v.Spares[1].Pieces[7] ^= 1 },
		"an empty spare":                func(v *batch.Cover) { v.Spares[1].Pieces = nil },
		"a spare under another seat":    func(v *batch.Cover) { v.Spares[1].Pieces = v.Spares[0].Pieces },
		"a spare of another batch":      func(v *batch.Cover) { v.Spares[0] = unrelated.Columns[0] },
		"a spare twice":                 func(v *batch.Cover) { v.Spares[1] = v.Spares[0] },
		"a spare of no seat":            func(v *batch.Cover) { v.Spares[1].Seat = 13 },
		"a signature twice":             inPlaceOfASpare(batch.NewStored(w.Scope, b.ID, 2, w.Signers[2])),
		"the dealer's own signature":    inPlaceOfASpare(batch.NewStored(w.Scope, b.ID, seat, w.Signers[seat])),
		"a signature of no seat":        inPlaceOfASpare(batch.NewStored(w.Scope, b.ID, 13, w.Signers[0])),
		"another seat's key":            inPlaceOfASpare(batch.NewStored(w.Scope, b.ID, 0, w.Signers[2])),
		"a signature of another batch":  inPlaceOfASpare(batch.NewStored(w.Scope, other.ID, 0, w.Signers[0])),
		"a signature of another epoch":  inPlaceOfASpare(batch.NewStored(epoch, b.ID, 0, w.Signers[0])),
		"a signature of another ledger": inPlaceOfASpare(batch.NewStored(ledger, b.ID, 0, w.Signers[0])),
		"an ack for a signature":        inPlaceOfASpare(batch.Stored{Signature: batch.NewAck(w.Scope, b.ID, 0, nil, w.Signers[0]).Signature}),
		"too few spares to compute":     only(0, 1, 2),
		"f spares with one twice":       only(0, 1, 2, 2),
		"f spares with the dealer's":    only(0, 1, 2, seat),
		"more spares than are needed":   only(0, 1, 2, 3, 4),
		"f spares with a false one": func(v *batch.Cover) {
			only(0, 1, 2)(v)
			v.Spares = append(v.Spares, unrelated.Columns[3])
		},
	} {
		if err := check(lie); !errors.Is(err, code.BadBatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A dealer that passed on a spare which its disk had changed would be taken for a liar.
func TestAWrongSpareIsNotSupplied(t *testing.T) { sharetest.InBothForms(t, aWrongSpareIsNotSupplied) }

func aWrongSpareIsNotSupplied(t *testing.T, form share.Form) {
	w := worldIn(t, 7, form)
	_, trades := w.trades(3, 300)
	b := w.build(trades)
	spares := slices.Clone(b.Columns[:2])
	spares[0].Pieces = flip(spares[0].Pieces, 0)
	for _, seat := range []int{0, 3} {
		if got := batch.Supply(w.Scope.Ledger, b.Manifest, seat, b.Columns[6], spares); got != nil {
			t.Errorf("seat %d is given %d columns", seat, len(got))
		}
	}
}
