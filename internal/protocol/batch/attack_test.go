package batch_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
)

// cheat returns a split whose dealing was changed before it was committed to.
func (w world) cheat(change func(*share.Dealing)) *share.Split {
	d := w.Splitter.Deal(w.Draft(w.t, 100))
	change(d)
	return w.Splitter.Seal(d)
}

// withoutItsSecret is a split under someone else's R.
func (w world) withoutItsSecret() *share.Split {
	return w.cheat(func(d *share.Dealing) { d.Commitment.R = sharetest.Public(w.Scalar()) })
}

// failedBy returns the seats that give the batch no ack.
func (w world) failedBy(b *batch.Batch) (seats quorum.Seats) {
	w.t.Helper()
	for seat := range int(w.Scope.Size) {
		if _, refused, err := w.open(b, seat); errors.Is(err, code.BadBatch) {
			seats.Add(seat)
		} else if err != nil || refused != nil {
			w.t.Fatalf("seat %d: refused %v, %v", seat, refused, err)
		}
	}
	return seats
}

// B3: a cheater's shares are refused by its victims, and cost no other trade anything.
func TestCheatersAreRefusedByTheirVictims(t *testing.T) {
	sharetest.InBothForms(t, cheatersAreRefusedByTheirVictims)
}

func cheatersAreRefusedByTheirVictims(t *testing.T, form share.Form) {
	w := worldIn(t, 64, form)
	victims := w.Seats(21)
	offPolynomial := w.cheat(func(d *share.Dealing) {
		for seat := range victims.Each() {
			d.KeyShares[seat] = w.Scalar()
		}
	})
	// The blind makes up for the key share, but d comes only after both are fixed.
	balanced := w.cheat(func(d *share.Dealing) {
		guess := share.Challenge(w.Splitter.Seal(d).Commitment.Digest(w.Scope))
		one := group.ScalarOf(1)
		for seat := range victims.Each() {
			d.KeyShares[seat].Add(&d.KeyShares[seat], &one)
			d.Blinds[seat].Sub(&d.Blinds[seat], &guess)
		}
	})
	corrupt, withheld := w.cheat(func(*share.Dealing) {}), w.cheat(func(*share.Dealing) {})
	for seat := range victims.Each() {
		corrupt.Sealed[seat][0] ^= 1
		withheld.Sealed[seat] = share.Sealed{}
	}
	highDegree := w.cheat(func(d *share.Dealing) { append(d.F, w.Scalar()).AtSeats(d.KeyShares) })

	_, trades := w.trades(2, 100)
	for _, s := range []*share.Split{offPolynomial, balanced, corrupt, withheld, highDegree} {
		trades = slices.Insert(trades, len(trades)-1, w.prepare(s))
	}
	want := []quorum.Seats{0, victims, victims, victims, victims, w.Scope.Size.All(), 0}
	if got := w.refusers(w.build(trades)); !slices.Equal(got, want) {
		t.Errorf("refusers\n got %x\nwant %x", got, want)
	}
}

func TestSeatWithoutAKeyRefusesAll(t *testing.T) {
	w := newWorld(t, 7)
	w.Delivery[3] = group.Encoded{}
	var err error
	if w.Splitter, err = share.NewSplitter(w.Scope, w.Vault, w.Audit, w.Delivery); err != nil {
		t.Fatal(err)
	}
	_, trades := w.trades(1, 10)
	if got := w.refusers(w.build(trades))[0]; got != 1<<3 || trades[0].Split.Sealed[3] != (share.Sealed{}) {
		t.Errorf("refusers %b, seal %x", got, trades[0].Split.Sealed[3])
	}
}

// B2: the gateway drops each trade that fails the Schnorr equation, and if it does
// not, no dealer acks, so none multiplies a stranger's R by its secret.
func TestTradesWithoutTheirSecret(t *testing.T) { sharetest.InBothForms(t, tradesWithoutTheirSecret) }

func tradesWithoutTheirSecret(t *testing.T, form share.Form) {
	w := worldIn(t, 7, form)
	// Two errors that would cancel in an unweighted sum.
	up, down, one := w.cheat(func(*share.Dealing) {}), w.cheat(func(*share.Dealing) {}), group.ScalarOf(1)
	up.Proof[0].Add(&up.Proof[0], &one)
	down.Proof[0].Sub(&down.Proof[0], &one)
	cheats := map[string][]*share.Split{
		"a victim's R": {w.withoutItsSecret()},
		"no point":     {w.cheat(func(d *share.Dealing) { d.Commitment.R = group.Encoded{1} })},
		"the identity": {w.cheat(func(d *share.Dealing) {
			d.Commitment.R, d.F[0] = group.Encoded{}, group.Scalar{}
			d.F.AtSeats(d.KeyShares)
		})},
		"errors that cancel": {up, down},
	}
	for _, forgery := range sharetest.Forgeries {
		if form == share.KeyedForm && forgery.Failure == "schnorr" {
			cheats[forgery.Name] = []*share.Split{w.cheat(func(d *share.Dealing) { forgery.Forge(w.World, d) })}
		}
	}
	for name, splits := range cheats {
		_, trades := w.trades(3, 10)
		for _, s := range splits {
			trades = slices.Insert(trades, 1, w.prepare(s))
		}
		b, rejected := batch.Build(w.Scope, gateway, trades)
		if !slices.Equal(rejected, []int{1, 2}[:len(splits)]) || len(b.Trades) != 3 || w.failedBy(b) != 0 {
			t.Errorf("%s: rejected %v", name, rejected)
		}
		b = batch.Assemble(w.Scope, gateway, trades)
		if b.Seal(w.Scope); w.failedBy(b) != w.Scope.Size.All() {
			t.Errorf("%s: a dealer acked", name)
		}
	}
}

func TestBuildFindsEveryBadTrade(t *testing.T) { sharetest.InBothForms(t, buildFindsEveryBadTrade) }

func buildFindsEveryBadTrade(t *testing.T, form share.Form) {
	w := worldIn(t, 4, form)
	_, good := w.trades(1, 10)
	bad := w.prepare(w.withoutItsSecret())
	for pattern := range 1 << 7 {
		trades := slices.Repeat(good, 7)
		want := slices.Collect(quorum.Seats(pattern).Each())
		for _, i := range want {
			trades[i] = bad
		}
		b, rejected := batch.Build(w.Scope, gateway, trades)
		if !slices.Equal(rejected, want) || (b == nil) != (len(want) == 7) {
			t.Errorf("rejected %v, want %v", rejected, want)
		}
	}
}

// B2: a gateway that helps a cheater hands each victim a z(i) that suits its bad share.
func TestResponsesOffThePolynomial(t *testing.T) { sharetest.InBothForms(t, responsesOffThePolynomial) }

func responsesOffThePolynomial(t *testing.T, form share.Form) {
	w := worldIn(t, 7, form)
	const victim = 5
	var keyShare, blind group.Scalar
	s := w.cheat(func(d *share.Dealing) {
		d.KeyShares[victim] = w.Scalar()
		keyShare, blind = d.KeyShares[victim], d.Blinds[victim]
	})
	_, trades := w.trades(2, 10)
	p := w.prepare(s)
	challenge := share.Challenge(p.Digest)
	p.SetResponse(victim, *blind.MulAdd(&challenge, &keyShare, &blind))
	if got := w.failedBy(w.build(append(trades, p))); got != 1<<victim {
		t.Errorf("failed by %b", got)
	}
}

// B2: the key shares are of one secret and R is of another, so that the two roads
// would part. The gateway sends a z(0) that suits R.
func TestZeroOffThePolynomial(t *testing.T) { sharetest.InBothForms(t, zeroOffThePolynomial) }

func zeroOffThePolynomial(t *testing.T, form share.Form) {
	w := worldIn(t, 7, form)
	other := w.Scalar()
	var blind group.Scalar
	p := w.prepare(w.cheat(func(d *share.Dealing) { d.Commitment.R, blind = sharetest.Public(other), d.G[0] }))
	challenge, honest := share.Challenge(p.Digest), p.Split.Proof[0]
	p.Split.Proof[0].MulAdd(&challenge, &other, &blind)
	b := batch.Assemble(w.Scope, gateway, []*batch.Prepared{p})
	p.Split.Proof[0] = honest
	if b.Seal(w.Scope); w.failedBy(b) != w.Scope.Size.All() {
		t.Error("a dealer acked")
	}
}

// B1: a gateway commits to columns that are no codeword.
func TestColumnsOffTheCodeword(t *testing.T) { sharetest.InBothForms(t, columnsOffTheCodeword) }

func columnsOffTheCodeword(t *testing.T, form share.Form) {
	w := worldIn(t, 64, form)
	_, trades := w.trades(10, 2048)
	b := batch.Assemble(w.Scope, gateway, trades)
	victims := w.Seats(30) &^ quorum.Size(22).All()
	for seat := range victims.Each() {
		b.Columns[seat].Pieces[seat*13] ^= 0x40
		b.Manifest.ColumnRoots[seat] = b.Manifest.ColumnTree(&b.Columns[seat]).Root()
	}
	if b.Seal(w.Scope); w.failedBy(b) != victims {
		t.Errorf("failed by %b, want %b", w.failedBy(b), victims)
	}
}

// B1: a gateway that could keep the fingerprint's seed while it changes a column
// would only have to solve linear equations.
func TestFingerprintIsDrawnFromEveryRoot(t *testing.T) {
	w := newWorld(t, 7)
	_, trades := w.trades(1, 100)
	b := w.build(trades)
	for seat := range 7 {
		before := b.Manifest.Fingerprint
		b.Manifest.ColumnRoots[seat][31]++
		if b.Seal(w.Scope); bytes.Equal(b.Manifest.Fingerprint, before) {
			t.Errorf("the root of seat %d does not matter", seat)
		}
	}
}

// B1, B4: junk roots for 21 honest seats cost those seats space, and readers nothing.
func TestJunkColumnRoots(t *testing.T) { sharetest.InBothForms(t, junkColumnRoots) }

func junkColumnRoots(t *testing.T, form share.Form) {
	w := worldIn(t, 64, form)
	_, trades := w.trades(3, 2048)
	b, victims := batch.Assemble(w.Scope, gateway, trades), w.Seats(21)
	for seat := range victims.Each() {
		b.Manifest.ColumnRoots[seat] = digest.Hash(w.Bytes(32))
	}
	if b.Seal(w.Scope); w.failedBy(b) != victims {
		t.Fatal("the victims, and only they, should fail the batch")
	}
	for seat := range victims.Each() {
		kept, err := batch.Repair(w.Scope.Ledger, b.Manifest, seat, columns(b, ^victims))
		if err != nil || len(kept) != 22 {
			t.Fatalf("seat %d keeps %d columns: %v", seat, len(kept), err)
		}
		for i := range kept {
			if err := b.Manifest.CheckColumn(w.Scope.Ledger, &kept[i]); err != nil {
				t.Fatal(err)
			}
		}
		ciphertexts, err := batch.Ciphertexts(b.Manifest, kept)
		if err != nil || !bytes.Equal(ciphertexts[2], trades[2].Split.Ciphertext) {
			t.Fatalf("seat %d alone cannot serve the batch: %v", seat, err)
		}
	}
}

// B3: a gateway swaps in another ciphertext, and codes it properly.
func TestGatewayCannotAlterATrade(t *testing.T) { sharetest.InBothForms(t, gatewayCannotAlterATrade) }

func gatewayCannotAlterATrade(t *testing.T, form share.Form) {
	w := worldIn(t, 7, form)
	_, trades := w.trades(2, 100)
	b := batch.Assemble(w.Scope, gateway, trades)
	swapped := batch.Assemble(w.Scope, gateway, []*batch.Prepared{trades[0], trades[0]})
	b.Columns, b.Manifest.ColumnRoots = swapped.Columns, swapped.Manifest.ColumnRoots
	b.Seal(w.Scope)
	if got := w.refusers(b); got[0] != 0 || got[1] != w.Scope.Size.All() {
		t.Errorf("refusers %b", got)
	}
}
