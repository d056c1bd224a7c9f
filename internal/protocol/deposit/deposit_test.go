package deposit_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

var ledgerID = digest.Hash{1}

// A sitting is a committee in which each seat has an operator of its own.
type sitting struct {
	*committee.Committee
	key       group.Poly
	operators []*sign.PrivateKey
}

func seat(n quorum.Size) *sitting {
	s := &sitting{Committee: &committee.Committee{Version: committee.NodeVersion, Epoch: 1}}
	for range n.Threshold() {
		s.key = append(s.key, group.RandomScalar(rand.Reader))
	}
	s.Vault, s.Draw = vault.Commit(s.key), vault.Commit(s.key)
	for range n {
		operator := sign.NewKey()
		s.operators = append(s.operators, operator)
		s.Seats = append(s.Seats, committee.Seat{Node: committee.Node{OperatorKey: operator.Public()}})
	}
	return s
}

func (s *sitting) share(seat int) *vault.Share {
	return &vault.Share{Seat: seat, Secret: s.key.At(seat + 1)}
}

func (s *sitting) deal(seat int) *deposit.Dealing {
	return deposit.Deal(ledgerID, s.Committee, s.share(seat))
}

func (s *sitting) empty(t testing.TB) *deposit.Deposit {
	d, err := deposit.New(ledgerID, &ledger.ProvenCommittee{Committee: s.Committee})
	ok(t, err)
	return d
}

func (s *sitting) whole(t testing.TB) *deposit.Deposit {
	d := s.empty(t)
	for seat := 0; !d.Whole(); seat++ {
		ok(t, d.Add(wire.Marshal(s.deal(seat))))
	}
	return d
}

func open(d *deposit.Deposit, operators []*sign.PrivateKey) (parts []*deposit.Part) {
	for _, operator := range operators {
		parts = append(parts, d.Open(operator))
	}
	return parts
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each liar spoils just one sub-share, of a seat that is going to recover. Nobody else can tell.
func TestAThresholdOfSeatsRecoversBesideLiarsAndOneFewerDoesNot(t *testing.T) {
	for _, n := range []quorum.Size{4, 5, 6, 7, 64} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			s := seat(n)
			d, first := s.empty(t), int(n)-n.Threshold()
			for dealer := range n.Quorum() {
				dealing := s.deal(dealer)
				if dealer < n.Faulty() {
					dealing.Sealed[first+dealer] = group.RandomScalar(rand.Reader)
					d.Prove(dealing, &s.share(dealer).Secret)
				}
				if d.Whole() {
					t.Fatalf("%d dealings pass for a whole deposit", dealer)
				}
				ok(t, d.Add(wire.Marshal(dealing)))
			}
			parts := open(d, s.operators[first:])
			key, err := d.Recover(parts...)
			if ok(t, err); !d.Whole() || !key.Equal(&s.key[0]) {
				t.Error("a threshold of seats got another key")
			}
			if _, err := d.Recover(append(parts[1:], parts[1])...); !errors.Is(err, code.NotAuthorized) {
				t.Errorf("with one seat fewer, and one twice: %v", err)
			}
		})
	}
}

func TestAFalsePartIsPassedOver(t *testing.T) {
	s := seat(7)
	d := s.whole(t)
	parts := open(d, s.operators[:4])
	for i := range parts[0].SubShares {
		parts[0].SubShares[i].Secret, parts[0].SubShares[i].Seat = group.RandomScalar(rand.Reader), 1+i%2*62
	}
	key, err := d.Recover(parts...)
	if ok(t, err); !key.Equal(&s.key[0]) {
		t.Error("a false part changed the key")
	}
	if _, err := d.Recover(parts[:3]...); err == nil {
		t.Error("a false part counted for a seat")
	}
}

func TestFalseDealingsAreRefused(t *testing.T) {
	s, other := seat(7), seat(7)
	d := s.empty(t)
	proved := func(change func(*deposit.Dealing)) func(*deposit.Dealing) {
		return func(x *deposit.Dealing) {
			change(x)
			d.Prove(x, &s.share(0).Secret)
		}
	}
	later := *s.Committee
	later.Epoch++
	for name, change := range map[string]func(*deposit.Dealing){
		"spoilt by a relay":       func(x *deposit.Dealing) { x.Sealed[3] = x.Sealed[4] },
		"with another point":      func(x *deposit.Dealing) { x.Ephemeral = s.deal(1).Ephemeral },
		"for another seat":        proved(func(x *deposit.Dealing) { x.Dealer = 1 }),
		"for no seat":             proved(func(x *deposit.Dealing) { x.Dealer = 7 }),
		"of a higher degree":      proved(func(x *deposit.Dealing) { x.Commitments = append(x.Commitments, x.Commitments[1]) }),
		"of a lower degree":       proved(func(x *deposit.Dealing) { x.Commitments = x.Commitments[:2] }),
		"with too few sub-shares": proved(func(x *deposit.Dealing) { x.Sealed = x.Sealed[:6] }),
		"with no commitment":      proved(func(x *deposit.Dealing) { x.Commitments[1] = group.Encoded{1} }),
		"of another secret":       func(x *deposit.Dealing) { *x = *deposit.Deal(ledgerID, s.Committee, other.share(0)) },
		"of another ledger":       func(x *deposit.Dealing) { *x = *deposit.Deal(digest.Hash{2}, s.Committee, s.share(0)) },
		"of another committee":    func(x *deposit.Dealing) { *x = *deposit.Deal(ledgerID, &later, s.share(0)) },
	} {
		dealing := s.deal(0)
		change(dealing)
		if d.Add(wire.Marshal(dealing)) == nil || d.Dealers() != 0 {
			t.Fatalf("took a dealing %s", name)
		}
	}
	ok(t, d.Add(wire.Marshal(s.deal(0))))
}

// A liar copies an honest dealing's point and sub-shares, in the hope that operators hand it what those hold.
func TestAPartHasNothingThatTheDealerDidNotKnow(t *testing.T) {
	s := seat(4)
	d, honest, copied := s.empty(t), s.deal(0), s.deal(1)
	copied.Ephemeral, copied.Sealed = honest.Ephemeral, honest.Sealed
	d.Prove(copied, &s.share(1).Secret)
	ok(t, d.Add(wire.Marshal(copied)))
	if part := d.Open(s.operators[2]); len(part.SubShares) > 0 {
		t.Error("an operator opened a copied sub-share")
	}
	if part := s.whole(t).Open(sign.NewKey()); len(part.SubShares) > 0 {
		t.Error("a stranger opened a sub-share")
	}
}

// One pad for two seats of an operator would give away the difference of their sub-shares.
func TestNoPadRepeatsAndNothingIsSealedToAKeyOfSmallOrder(t *testing.T) {
	s := seat(4)
	s.Seats[1].OperatorKey, s.Seats[3].OperatorKey = s.Seats[0].OperatorKey, sign.PublicKey{1}
	pads := make(map[group.Scalar]bool)
	for _, sub := range s.whole(t).Open(s.operators[0]).SubShares {
		dealing := s.deal(sub.Dealer)
		pads[*new(group.Scalar).Sub(&dealing.Sealed[sub.Seat], &sub.Secret)] = true
		if !dealing.Sealed[3].IsZero() {
			t.Error("a sub-share is sealed to the identity")
		}
	}
	if len(pads) != 6 {
		t.Errorf("three dealings to two seats have %d pads", len(pads))
	}
}

func TestADealingRepeatsAndFitsItsBound(t *testing.T) {
	s := seat(64)
	if first := wire.Marshal(s.deal(9)); !bytes.Equal(first, wire.Marshal(s.deal(9))) || len(first) > deposit.MaxDealing {
		t.Errorf("a dealing of %d bytes differs from its repeat, or is too long", len(first))
	}
	if part := wire.Marshal(&deposit.Part{SubShares: make([]deposit.SubShare, 64*64)}); len(part) > deposit.MaxPart {
		t.Errorf("a part can have %d bytes", len(part))
	}
}

func TestADamagedFileLosesOnlyTheDealingThatWasHit(t *testing.T) {
	l := ledgertest.New(t, 4)
	closing := l.Blocks[len(l.Blocks)-1]
	c, err := ledger.Prove(1, func(uint64) (*ledger.Block, error) { return closing, nil })
	ok(t, err)
	d, err := deposit.New(l.Genesis.ID(), c)
	ok(t, err)
	for seat := range 3 {
		ok(t, d.Add(wire.Marshal(deposit.Deal(l.Genesis.ID(), c.Committee, l.Keys(seat).Vault))))
	}
	data := d.Encode()
	if _, err := deposit.Parse(ledgertest.New(t, 4).Genesis, data); err == nil {
		t.Error("took a deposit of another ledger")
	}
	for at := len(data) - 1; at > len(data)-700; at -= 41 {
		shorter, err := deposit.Parse(l.Genesis, slices.Delete(slices.Clone(data), at, at+1))
		if err != nil || shorter.Dealers().Len() < 2 {
			t.Fatalf("a file without byte %d of %d has too few dealings: %v", at, len(data), err)
		}
	}
	data[len(data)-100] ^= 1
	d, err = deposit.Parse(l.Genesis, data)
	ok(t, err)
	key, err := d.Recover(d.Open(l.Operator))
	if ok(t, err); d.Whole() || new(group.Point).BaseMul(&key).Encode() != c.Vault[0] {
		t.Error("the damage went unnoticed, or the rest gave another key")
	}
}

func TestOnlyTheFirstCommitteeOfAnAuditKeyDeposits(t *testing.T) {
	c := &committee.Committee{Epoch: 9}
	if deposit.MadeBy(c) {
		t.Error("a committee with no audit key deposits")
	}
	c.AuditEras = []committee.AuditEra{{FirstEpoch: 3}, {FirstEpoch: 9}, {FirstEpoch: 9}}
	if !deposit.MadeBy(c) || !slices.Equal(deposit.Epochs(c), []uint64{9, 3}) {
		t.Errorf("the deposits are of epochs %v", deposit.Epochs(c))
	}
	if c.Epoch++; deposit.MadeBy(c) {
		t.Error("a later committee deposits")
	}
}

func BenchmarkDeposit(b *testing.B) {
	s := seat(64)
	d := s.whole(b)
	dealings, parts := d.Except(0), open(d, s.operators[:22])
	for name, step := range map[string]func(){
		"deal":          func() { s.deal(0) },
		"check 43":      func() { ok(b, s.empty(b).AddEach(dealings)) },
		"open one seat": func() { d.Open(s.operators[0]) },
		"recover":       func() { _, _ = d.Recover(parts...) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(len(dealings[0])), "B/dealing")
		})
	}
}
