package handover

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// missHandover closes epoch 1 while the last f winners are down. The first f seats lie, and their re-sharings are chosen.
func missHandover(t testing.TB, n quorum.Size, spoil bool) (m *sim, absent quorum.Seats) {
	m, absent = foundedAsShipped(t, n, escrowVersion, defaultRoundMs), n.All()&^first(n.Quorum())
	m.run(2_000)
	var victims quorum.Seats
	if spoil {
		victims = absent
	}
	m.corrupt(first(n.Faulty()), spoiler{victims})
	for seat := range absent.Each() {
		m.crash(m.dealer(seat), dayMs)
	}
	m.hold, m.call = m.liarsDealFirst, true
	m.untilEpoch(2, 20_000)
	m.run(2_000)
	if s := m.head(); s.Unclaimed() != absent || s.sitting.Absent() != absent {
		t.Fatalf("the state has %v in escrow and the committee %v, want %v", s.Unclaimed(), s.sitting.Absent(), absent)
	}
	return m, absent
}

func TestAThirdReturnsBesideAThirdOfLiars(t *testing.T) {
	for name, spoil := range map[string]bool{"silent": false, "who spoilt every escrow": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, absent := missHandover(t, 64, spoil)
			for seat := range first(m.n.Faulty()).Each() {
				m.crash(m.dealer(seat), dayMs)
			}
			for seat := range absent.Each() {
				m.dealer(seat).upAtMs, m.dealer(seat).height = m.nowMs, len(m.blocks)-2
			}
			t.Logf("21 seats have their shares from 22 peers after %d ms", m.until("shares", 5_000, m.whole))
			m.hold, m.call = nil, true
			m.untilEpoch(3, 20_000) // this takes the accepts of all who returned
			m.until("shares", 3_000, m.whole)
			m.checkKey()
			if m.head().sitting.Round != 3 || !bytes.Equal(wire.Marshal(m.replay()), wire.Marshal(m.head())) {
				t.Fatal("their return took an epoch, or the blocks replay to another state")
			}
		})
	}
}

// partialsOf has some seats, honest or not, make partials of any seat's escrow.
func partialsOf(m *sim, d *Deal, from quorum.Seats, seat int) (partials EscrowPartials) {
	for peer := range from.Each() {
		sub, _ := d.Open(peer, &m.dealer(peer).p.tenure.secrets.Resharing)
		partials = append(partials, d.escrowPartial(peer, &sub, seat))
	}
	return partials
}

func TestEscrowsRevealNothingOfAnHonestDealer(t *testing.T) {
	m, _ := missHandover(t, 7, true)
	const liar, honest, away = 0, 4, 6
	answers := func(from int, plea Opening) bool {
		plea.Epoch, m.dealer(honest).p.tenure.answers = 2, answers{}
		return m.pleadWith(m.dealer(honest), m.head(), from, &plea) != nil
	}
	if answers(liar, Opening{Claim: true}) || answers(away, Opening{Claim: true}) {
		t.Error("a seat got a release with no late offer")
	}
	m.dealer(away).upAtMs = m.nowMs
	m.until("share", 10_000, func() bool { return m.shares(m.dealer(away)) != nil })

	guilty, innocent := m.head().origin.deals[0], m.head().origin.deals[2]
	twice, renamed := partialsOf(m, innocent, first(3), away), partialsOf(m, guilty, first(3), away)
	twice[2] = twice[1]
	for i := range renamed {
		renamed[i].Dealer = innocent.Dealer
	}
	for name, c := range map[string]struct {
		from   int
		spoilt EscrowPartials
	}{
		"true":                     {away, partialsOf(m, guilty, first(3), away)},
		"empty":                    {away, nil},
		"of a good escrow":         {away, partialsOf(m, innocent, first(3), away)},
		"of the liars alone":       {away, partialsOf(m, innocent, first(2), away)},
		"with a seat twice":        {away, twice},
		"renamed":                  {away, renamed},
		"of another seat's escrow": {away, partialsOf(m, innocent, first(3), away-1)},
		"of a seat with no escrow": {liar, partialsOf(m, innocent, first(3), liar)},
	} {
		if answers(c.from, Opening{Spoilt: []EscrowPartials{c.spoilt}}) != (name == "true") {
			t.Errorf("the complaint %q was misjudged", name)
		}
	}
	if innocent.confirmsSpoilt(liar, m.head().origin.keys, partialsOf(m, innocent, first(3), liar)) {
		t.Error("the second opinion convicts for a seat with no escrow")
	}

	// A seat in escrow is listed with zeros for a key. Under that key, whose secret is 0, any escrow looks bad.
	zero := innocent.Complain(away, new(group.Scalar))
	if innocent.convicts(away, group.Encoded{}, zero) == nil || answers(away, Opening{Complaints: []Complaint{*zero}}) {
		t.Error("a complaint under the key of zeros convicts an honest dealer")
	}

	// The liars' partials and one honest one open the escrow, which is why releases are encrypted. Theirs alone do not.
	if _, good, _ := innocent.OpenEscrow(away, partialsOf(m, innocent, first(2)|1<<honest, away)); !good {
		t.Error("the attack is not mounted properly")
	}
	var values []group.Point
	for _, partial := range partialsOf(m, innocent, first(2), away) {
		value, _ := partial.Value.Decode()
		values = append(values, value)
	}
	for _, guess := range []group.Encoded{{}, new(vault.Combine(first(2), values)).Encode()} {
		if _, good := innocent.unseal(away, guess); good {
			t.Error("the liars opened an escrow")
		}
	}
}

func TestAThiefsLateOfferMakesTheSeatCountAndRaisesTheAlarm(t *testing.T) {
	m := newSim(t, 1, 4, 1, 0)
	th := m.newThief()
	r, victim := m.newReferee(th), m.nodes[3]
	m.untilEpoch(1, 5_000)
	m.run(2_000)
	m.crash(victim, dayMs)
	m.call = true
	m.untilEpoch(2, 20_000)
	if r.sitting.counted != 0 {
		t.Fatal("an absent winner counts")
	}
	th.keys[victim.OperatorKey] = victim.operator
	th.reset(victim)
	m.run(1_000)
	th.rekey(victim, th.nodeKey(victim), nil, th.lateOffer(3))
	m.until("late offer", 2_000, func() bool { return m.head().Unclaimed() == 0 })
	r.check()
	th.claimEscrows()
	if len(th.shares[2]) != 1 || !r.sitting.counted.Has(3) {
		t.Fatalf("the thief has %d shares, and the seats %v count", len(th.shares[2]), r.sitting.counted)
	}
	taken := m.head().LateKey(3)
	th.rekey(victim, th.nodeKey(victim), nil, th.lateOffer(3))
	victim.upAtMs = m.nowMs
	m.until("alarm", 5_000, func() bool { return victim.p != nil && victim.p.LockedOut() })
	if m.head().LateKey(3) != taken {
		t.Error("the ledger took a second late offer")
	}
}

// A late winner votes with its old node key, and also signs a re-sharing with it. The thief has only
// that key. It spoils a liar's sub-share in the true note, to have the result opened after the closing.
func TestAnOldKeyFileGivesNoShareInSilence(t *testing.T) {
	const liar, seat = 0, 3
	m := founded(t, 4, 1)
	m.run(2_000)
	victim := m.dealer(seat)
	stolen := decode[ratchet.File](t, victim.keyFile()).Key
	m.crash(victim, dayMs)
	m.call = true
	m.untilEpoch(2, 20_000)
	victim.upAtMs = m.nowMs
	m.until("shares", 10_000, m.whole)

	var genuine *Resharing
	m.hold = func(from *node, note *Note) bool {
		r, ok := note.Body.(*Resharing)
		if ok && from == victim {
			genuine = r
		}
		return ok
	}
	m.call = true
	m.until("its re-sharing", 10_000, func() bool { return genuine != nil })
	for name, alter := range map[string]func(r *Resharing){
		"nothing":      func(*Resharing) {},
		"a sub-share":  func(r *Resharing) { spoil(m, r, 1<<liar) },
		"a commitment": func(r *Resharing) { r.Draw[1] = r.Vault[1] },
	} {
		forged := wire.Clone(genuine)
		alter(forged)
		if err := m.head().Clone().Apply(m.head().Scope().Sign(seat, stolen, forged), m.env()); (err == nil) != (name == "nothing") {
			t.Errorf("with %s changed, the ledger's verdict on the re-sharing is %v", name, err)
		}
	}
}

// awaitReleases brings back the last seat, as far as its late offer. The liars give it nothing, so it needs every honest peer.
func awaitReleases(t *testing.T) (m *sim, late, peer *node) {
	m, _ = missHandover(t, 7, false)
	late, peer = m.dealer(6), m.dealer(4)
	late.upAtMs = m.nowMs
	m.until("late offer", 10_000, func() bool { return !m.head().Unclaimed().Has(6) })
	m.crash(m.dealer(0), dayMs)
	m.crash(m.dealer(1), dayMs)
	return m, late, peer
}

func TestNoSingleFaultStrandsASeatInEscrow(t *testing.T) {
	for name, harm := range map[string]func(m *sim, late, peer *node){
		"control": func(*sim, *node, *node) {},
		"junk on an old link": func(m *sim, late, peer *node) {
			_, _ = late.p.Receive(m.head(), peer.Key, wire.Marshal(&Opening{Epoch: 2, Release: []byte{1}}))
		},
		"a flipped bit in the peer's copy of its release": func(m *sim, _, peer *node) {
			peer.p.release(m.head(), 6)[40] ^= 1
			peer.flaky = true
		},
		"a flipped bit in the seat's sum": func(m *sim, late, _ *node) { flipBit(t, &late.p.tenure.rescue.sum.Draw) },
	} {
		m, late, peer := awaitReleases(t)
		harm(m, late, peer)
		m.until("share after "+name, releaseMs+2_000, func() bool { return m.shares(late) != nil })
		if s := m.head(); !m.shares(late).liesOn(s.vault, s.draw, 6) {
			t.Errorf("%s: the shares are wrong", name)
		}
	}
}

// The thief reads the link, as an old copy may. One bit of the late key flips in a peer's memory.
func TestAFlippedLateKeyOpensNoRelease(t *testing.T) {
	m, _, peer := awaitReleases(t)
	for bit := range 256 {
		s := m.head().Clone()
		s.origin.late[6][bit/8] ^= 1 << (bit % 8)
		peer.p.tenure.answers = answers{}
		_, undecodable := s.origin.late[6].Decode()
		if reply := m.pleadWith(peer, s, 6, &Opening{Epoch: 2, Claim: true}); (reply == nil) != (undecodable != nil) {
			t.Fatalf("bit %d: the key decodes with %v, and the answer is %v", bit, undecodable, reply)
		}
	}
	for _, key := range []group.Encoded{{}, {1}} {
		if _, err := m.head().releaseCipher(4, 6, new(group.ScalarOf(5)), key); err == nil {
			t.Errorf("the key %v gives a cipher, whose key anyone can compute", key)
		}
	}
}

// A dealer that loses its data folder and keeps its share deals again in the same attempt.
func TestNoEscrowPadServesTwice(t *testing.T) {
	m, _ := missHandover(t, 7, false)
	sc, keys, shares := m.head().origin.deals[0].Scope, m.head().origin.keys, m.shares(m.dealer(4))
	var pads [2]group.Scalar
	for i := range pads {
		f, values := newPolynomials(shares, m.n, m.source), make([]group.Scalar, m.n)
		f.vault.AtSeats(values)
		pads[i].Sub(&sc.sealSubShares(4, f.vault, f.draw, &f.ephemeral, keys, escrowVersion).Sealed[6].Vault, &values[6])
	}
	if pads[0] == pads[1] {
		t.Error("two re-sharings have one pad")
	}
}

// The committee that brings in version 2 deals zeros to an absent winner. As an escrow, those would look spoilt.
func TestTheFirstCommitteeOfVersion2HasNoEscrow(t *testing.T) {
	const away = 6
	m := foundedAsShipped(t, 7, 1, defaultRoundMs)
	m.run(2_000)
	m.head().Allow(escrowVersion)
	th, victim := m.newThief(), m.dealer(away)
	m.crash(victim, dayMs)
	m.call = true
	m.untilEpoch(2, 20_000)
	th.copy(victim)
	th.rekey(victim, th.nodeKey(victim), nil, th.lateOffer(away))
	m.run(2_000)
	s := wire.Clone(m.head())
	if s.sitting.Version != escrowVersion || !s.sitting.Seats[away].Keyless() || s.Unclaimed() != 0 || s.LateKey(away) != (group.Encoded{}) {
		t.Fatal("the ledger took a late offer for a seat that was dealt zeros")
	}
	plea := &Opening{Epoch: 2, Spoilt: []EscrowPartials{partialsOf(m, s.origin.deals[0], first(3), away)}}
	// Each step takes away one more guard, as faults in a peer's memory might.
	for i, fault := range []func(){
		func() {},
		func() { s.origin.version, s.origin.late[away] = escrowVersion, s.origin.keys[0] },
		func() { s.origin.deals[0].version = escrowVersion },
	} {
		fault()
		if m.pleadWith(m.dealer(4), s, away, plea) != nil {
			t.Fatalf("after %d faults, zeros convict an honest dealer", i)
		}
	}
	m.call = true
	m.untilEpoch(3, 20_000)
	if m.head().Unclaimed() != 1<<away {
		t.Error("the next committee has no escrow either")
	}
}

func TestVersion1ReplaysARefreshAndBeginsNone(t *testing.T) {
	m := foundedAsShipped(t, 4, 1, defaultRoundMs)
	m.crash(m.dealer(3), 15_000)
	m.call = true
	m.run(120_000)
	if keys := m.dealer(3).p.Keys(2); m.epoch() != 2 || m.head().asked != 0 || keys == nil || keys.Vault != nil {
		t.Fatal("a keyless seat should vote, and ask for nothing")
	}
	// The simulated ledger applies notes as sealed blocks do.
	replayed := func(nd *node, body Body) {
		if err := m.head().Screen(m.sign(nd, body)); !errors.Is(err, code.Replayed) {
			t.Errorf("a new %T is met with %v", body, err)
		}
		m.post(nd, body)
	}
	m.crash(m.dealer(0), dayMs)
	replayed(m.dealer(3), new(Ask))
	m.until("offers", 2_000, func() bool { return m.head().offered.Len() == 3 })
	for _, nd := range m.nodes[1:] {
		replayed(nd, new(Unreachable))
	}
	m.untilEpoch(3, PatienceMs/2)
	if c := m.head().sitting; c.Round != 2 || slices.IndexFunc(c.DeliveryKeys(), func(key group.Encoded) bool { return key == group.Encoded{} }) != 0 {
		t.Error("the refresh did not follow the rules of version 1")
	}
}

func BenchmarkEscrow(b *testing.B) {
	m, _ := missHandover(b, 64, true)
	s, peer := m.head().Clone(), m.dealer(30).p
	s.origin.late[63] = s.origin.keys[0]
	var spoilt []EscrowPartials
	for _, d := range s.origin.deals[:21] {
		spoilt = append(spoilt, partialsOf(m, d, first(22), 63))
	}
	b.Run("release", func(b *testing.B) {
		for b.Loop() {
			peer.tenure.answers = answers{}
			b.ReportMetric(float64(len(peer.release(s, 63))), "bytes")
		}
	})
	b.Run("convict 21", func(b *testing.B) {
		for b.Loop() {
			peer.tenure.answers = answers{}
			if subs, err := peer.judgeEscrows(s, 63, spoilt); len(subs) != 21 {
				b.Fatal(err)
			}
		}
	})
}
