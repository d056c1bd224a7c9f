package handover

import (
	"maps"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
)

// A loot is what the first f seats of two committees know between them. They follow the protocol.
type loot struct {
	m        *sim
	outgoing map[int]Pair         // their shares of the epoch that ends
	keys     map[int]group.Scalar // their re-sharing keys as winners
	honest   *Deal                // a chosen re-sharing of another seat, as the ledger has it
}

// untilResharings runs a handover of 64 until the re-sharings of honest dealers are on the ledger, and holds it there.
func untilResharings(t *testing.T) *loot {
	m := founded(t, 64, 2)
	f := m.n.Faulty()
	l := &loot{m: m, outgoing: map[int]Pair{}, keys: map[int]group.Scalar{}}
	m.hold = func(_ *node, n *Note) bool {
		return n.Body.kind() == kindAccept || n.Body.kind() == kindResharing && n.Seat < f
	}
	m.call = true
	m.until("re-sharings", 10_000, func() bool { return m.head().chosen() != 0 })
	for seat := range f {
		l.outgoing[seat], l.keys[seat] = *m.shares(m.dealer(seat)), m.winner(seat).p.duties.secrets.Resharing
	}
	l.honest = m.head().deals[0]
	return l
}

// opens reports whether the liars have the vault key and the chain key, given these further sub-shares.
func (l *loot) opens(leaked map[int]Pair) bool {
	subs, shares := maps.Clone(leaked), maps.Clone(l.outgoing)
	for seat, key := range l.keys {
		subs[seat], _ = l.honest.Open(seat, &key)
	}
	shares[l.honest.Dealer] = atZero(subs)
	return l.m.isKey(atZero(shares))
}

// take reads a seat's sub-share out of its complaint. The liars need not care that the ledger would refuse it.
func (l *loot) take(leaked map[int]Pair, seat int, c *Complaint) {
	shared, _ := c.Shared.Decode()
	// If the lowest bit of the seat's key has flipped, the true point is one ephemeral key away.
	for _, guess := range []*group.Point{&shared, new(group.Point).Add(&shared, &l.honest.ephemeral), new(group.Point).Sub(&shared, &l.honest.ephemeral)} {
		if sub, good := l.honest.unseal(seat, guess.Encode()); good {
			leaked[seat] = sub
		}
	}
}

// flipBit changes one bit of a scalar.
func flipBit(t testing.TB, x *group.Scalar) {
	b := x.Bytes()
	b[0] ^= 1
	if err := x.SetBytes(b); err != nil {
		t.Fatal(err)
	}
}

// A flip is where a bit has changed in one node's memory.
type flip string

const (
	nowhere    flip = "nowhere"
	inMemory   flip = "in a sealed value"
	inSnapshot flip = "in a sealed value, before a snapshot and a restart"
	inOwnKey   flip = "in the node's re-sharing key"
)

// own returns one node's own copy of the state, in which the value that is sealed to a seat may have changed.
func (l *loot) own(seat int, where flip) *State {
	s := decode[State](l.m.t, wire.Marshal(l.m.head()))
	deals := s.deals
	if s.phase == Idle {
		deals = s.origin.deals
	}
	if where == inMemory || where == inSnapshot {
		flipBit(l.m.t, &dealOf(deals, l.honest.Dealer).Sealed[seat].Vault)
	}
	if where == inSnapshot {
		restarted := new(State)
		if wire.Unmarshal(wire.Marshal(s), restarted) == nil { // otherwise the node does not start from it
			return restarted
		}
	}
	return s
}

// Whatever goes wrong while a node checks a sub-share, the result is "bad", and "bad" makes it publish one.
// A fault in the arithmetic has the same effect as the faults in memory that these cases plant.
func TestOneFlippedBitGivesAwayNoSubShare(t *testing.T) {
	t.Parallel()
	const liar, victim = 0, 63
	l := untilResharings(t)
	m := l.m
	each := func(name string, leak func(where flip, leaked map[int]Pair)) {
		for _, where := range []flip{nowhere, inMemory, inSnapshot, inOwnKey} {
			leaked := map[int]Pair{}
			leak(where, leaked)
			if l.opens(leaked) {
				t.Errorf("%s, with a flip %s: 21 outgoing and 21 incoming dealers have the vault key and the chain key", name, where)
			}
		}
	}
	node := m.winner(victim)
	disk := node.disk()
	step := func(where flip) Output {
		p := m.restart(node, disk)
		if where == inOwnKey {
			flipBit(t, &p.find(func(k *Secrets) bool { return k.Epoch == 2 }).Resharing)
		}
		return p.Step(l.own(victim, where), Input{NowMs: m.nowMs, CaughtUp: true, Ready: true})
	}

	each("a winner complains", func(where flip, leaked map[int]Pair) {
		for _, note := range step(where).Notes {
			if c, ok := decode[Note](t, note).Body.(*Complaint); ok {
				l.take(leaked, victim, c)
			}
		}
	})

	m.hold = nil
	m.untilEpoch(2, 10_000)
	m.until("shares", 5_000, m.whole)
	if !slices.Contains(m.head().origin.deals, l.honest) {
		t.Fatal("the re-sharing was not chosen")
	}

	each("a new dealer pleads", func(where flip, leaked map[int]Pair) {
		for _, message := range step(where).Direct {
			for _, c := range decode[Opening](t, message.Body).Complaints {
				l.take(leaked, victim, &c)
			}
		}
	})

	// Each liar may ask each dealer this twice a second, for as long as the epoch lasts.
	plea := wire.Marshal(&Opening{Epoch: 2, Complaints: []Complaint{*l.honest.Complain(liar, new(l.keys[liar]))}})
	each("a dealer answers a false plea", func(where flip, leaked map[int]Pair) {
		node.p.tenure.answers = answers{}
		out, _ := node.p.Receive(l.own(liar, where), m.dealer(liar).Key, plea)
		for _, message := range out.Direct {
			leaked[victim] = decode[Opening](t, message.Body).SubShares[0].Pair
		}
	})
}

// A dealer that is wrong about a lying winner's key seals it a sub-share that is truly bad. If that
// re-sharing were chosen, the liar would complain after the closing block, and be sent the whole polynomial.
func TestAResharingToTheWrongKeysIsRefused(t *testing.T) {
	const liar, dealer = 0, 3
	m := founded(t, 4, 1)
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindResharing }
	m.call = true
	m.untilPhase(Dealing)
	for name, damage := range map[string]func(*State){
		"a bit of the key":          func(s *State) { s.offers[liar].Resharing[1] ^= 1 },
		"the bit that it has a key": func(s *State) { s.offered ^= 1 << liar },
	} {
		t.Log(name)
		own := wire.Clone(m.head())
		damage(own)
		m.refuses(m.dealer(dealer), m.reshare(wire.Clone(own), dealer, m.shares(m.dealer(dealer))), "other keys")
	}
}
