package handover

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/draw"
)

// refuses checks that the ledger blames a node for body, for the given reason.
func (m *sim) refuses(nd *node, body Body, reason string) {
	m.t.Helper()
	err := m.head().Clone().Apply(m.sign(nd, body), m.env())
	if !errors.Is(err, code.BadNote) || !strings.Contains(err.Error(), reason) || !strings.Contains(err.Error(), nd.Name) {
		m.t.Fatalf("got %v, want %s blamed with %q", err, nd.Name, reason)
	}
}

func TestCopiedKeysAreRefused(t *testing.T) {
	m := founded(t, 7, 1)
	m.hold = func(_ *node, n *Note) bool { return offers(n) }
	m.call = true
	m.untilPhase(Keying)
	sc, thief := m.head().Scope(), m.winner(1)
	secret := func() *group.Scalar { return new(group.RandomScalar(m.source)) }
	signing, delivery := m.signingKey(), secret()
	victim := sc.Offer(0, signing, delivery, secret())

	taken := func(o *Offer) bool {
		t.Helper()
		s := m.head().Clone()
		if err := s.Apply(m.offer(thief, o), m.env()); err != nil {
			t.Fatalf("the rekey should count whatever it carries: %v", err)
		}
		return s.offered.Has(1)
	}
	refuses := func(o *Offer) {
		t.Helper()
		if taken(o) {
			t.Fatal("the offer was taken")
		}
	}
	if !taken(sc.Offer(1, m.signingKey(), secret(), secret())) {
		t.Fatal("an honest offer was refused")
	}

	// Before the victim's offer is on the ledger, only the proofs stand in the way.
	refuses(victim)
	for _, steal := range []func(*Offer){
		func(o *Offer) { o.Delivery, o.DeliveryProof = victim.Delivery, victim.DeliveryProof },
		func(o *Offer) { o.Resharing, o.ResharingProof = victim.Resharing, victim.ResharingProof },
		func(o *Offer) { o.Signing, o.SigningProof = victim.Signing, victim.SigningProof },
	} {
		// The thief proves afresh what it can.
		key, d, r := m.signingKey(), secret(), secret()
		o := sc.Offer(1, key, d, r)
		own := *o
		steal(o)
		context := o.context(sc, 1)
		if o.Signing == own.Signing {
			o.SigningProof = key.Sign(context)
		}
		if o.Delivery == own.Delivery {
			o.DeliveryProof = vault.ProveKnowledge(context, d)
		}
		if o.Resharing == own.Resharing {
			o.ResharingProof = vault.ProveKnowledge(context, r)
		}
		refuses(o)
	}

	// Accomplices can prove each other's keys.
	if err := m.head().Apply(m.offer(m.winner(0), victim), m.env()); err != nil || !m.head().offered.Has(0) {
		t.Fatal(err)
	}
	refuses(sc.Offer(1, m.signingKey(), delivery, secret()))
	refuses(sc.Offer(1, m.signingKey(), secret(), delivery))
	refuses(sc.Offer(1, signing, secret(), secret()))
	refuses(sc.Offer(1, m.key(m.winner(2), m.head().NodeKey(m.winner(2).Key)), secret(), secret()))
	refuses(sc.Offer(1, m.signingKey(), thief.p.Keys(1).Delivery, secret()))
	same := secret()
	refuses(sc.Offer(1, m.signingKey(), same, same))
	refuses(sc.Offer(1, m.signingKey(), new(group.Scalar), secret()))
}

func TestDelayWinsNoSeatAndNoSecondThrow(t *testing.T) {
	const roundMs = 300_000
	start := func(delayed int) *sim {
		m := newSim(t, 1, 7, 3, roundMs)
		m.untilEpoch(1, 2_000)
		// The attacker holds back the first winners, and other dealers' partials than usual.
		m.hold = func(_ *node, n *Note) bool {
			return n.Seat < delayed && (offers(n) || n.Body.kind() == kindPartial)
		}
		m.call = true
		m.untilPhase(Keying)
		return m
	}
	fair := start(0).head().winners

	m := start(2)
	m.untilEpoch(2, 12_000)
	for seat, got := range m.head().sitting.Seats {
		if got.Node != fair[seat] || (got.Signing == m.head().NodeKey(got.Key)) != (seat < 2) {
			t.Fatalf("seat %d went to %s, and %s won it", seat, got.Name, fair[seat].Name)
		}
	}

	m = start(3)
	sitting := m.head().sitting
	m.until("lapse", LapseMs+2_000, func() bool { return m.head().phase == Idle })
	if got, want := m.head().Status().Lapse, "round 2 lapsed: only 4 of the 5 needed winners posted keys"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
	m.run(11_000)
	for _, nd := range m.nodes {
		if slices.ContainsFunc(secretsOn(t, nd.disk()), func(k *Secrets) bool { return k.Epoch != 1 }) {
			t.Fatalf("%s keeps the keys of a lapsed attempt", nd.Name)
		}
	}
	m.hold = nil
	if m.run(roundMs - 12_000); m.head().sitting != sitting || !m.whole() || m.head().phase != Idle {
		t.Fatal("the sitting committee should serve until the next draw is due")
	}
	if m.untilEpoch(2, 4_000); m.head().sitting.Round != 3 || m.head().sitting.Seed == sitting.Seed {
		t.Fatalf("round %d follows a lapse of round 2", m.head().sitting.Round)
	}
}

// Two liars of seven offer keys and never accept, so the handover needs every honest winner.
// One of those is late, by less than the 45 s that the specification asks of an attacker.
func TestOneLateWinnerGivesLiarsNoVeto(t *testing.T) {
	m := founded(t, 7, 3)
	var attempt, untilMs uint64
	m.hold = func(_ *node, n *Note) bool {
		if s := m.head(); s.phase == Keying && s.number != attempt {
			attempt, untilMs = s.number, m.nowMs+LapseMs-5_000
		}
		return n.Seat < 2 && n.Body.kind() == kindAccept || n.Seat == 2 && offers(n) && m.nowMs < untilMs
	}
	m.call = true
	m.untilPhase(Keying)
	winners := m.head().winners
	m.untilEpoch(2, 3*LapseMs)
	for seat, got := range m.head().sitting.Seats {
		if got.Node != winners[seat] || m.head().sitting.Round != 2 {
			t.Fatalf("seat %d went to %s, and %s won it", seat, got.Name, winners[seat].Name)
		}
	}
}

func TestADrawIsTriedOnlyTwice(t *testing.T) {
	m := founded(t, 7, 3)
	m.hold = func(_ *node, n *Note) bool {
		return n.Seat < 2 && n.Body.kind() == kindAccept || n.Seat == 2 && offers(n)
	}
	m.call = true
	m.untilPhase(Keying)
	m.until("lapse", 4*LapseMs, func() bool { return m.head().phase == Idle })
	if s := m.head().Status(); s.Lapses != 2 || m.epoch() != 1 {
		t.Fatalf("%+v", s)
	}
}

func TestUnacceptedResharingsLapse(t *testing.T) {
	m := founded(t, 4, 2)
	m.hold = func(_ *node, n *Note) bool { return n.Seat < 2 && n.Body.kind() == kindAccept }
	m.call = true
	m.run(LapseMs + 15_000)
	if s := m.head().Status(); m.epoch() != 1 || !m.whole() || !strings.Contains(s.Lapse, "only 2 of the 3 needed winners accepted") {
		t.Fatalf("%+v", s)
	}
	// The same shares go out again, on polynomials that have nothing else in common.
	m.hold, m.call = nil, true
	m.untilEpoch(2, 2_000)
	seen := map[group.Encoded]bool{}
	for _, deal := range m.deals() {
		for _, point := range slices.Concat(deal.Vault[1:], deal.Draw[1:], []group.Encoded{deal.Ephemeral}) {
			if seen[point] {
				t.Fatal("a re-sharing repeats part of another")
			}
			seen[point] = true
		}
	}
}

// Liars propose block after block, each a second later than the last by their claim.
func TestLyingClocksShutNobodyOut(t *testing.T) {
	m := founded(t, 7, 1)
	m.corrupt(first(2), nagger{})
	m.crash(m.nodes[6], PatienceMs-500)
	m.call = true
	m.until("quorum", 2_000, func() bool { return m.head().offered.Len() >= 5 })
	for ahead := uint64(1_000); ahead <= 10_000; ahead += 1_000 {
		m.aheadMs = ahead
		m.step()
	}
	if m.head().phase != Keying || m.head().waitedMs < PatienceMs {
		t.Fatalf("%v after ticks worth %d ms", m.head().phase, m.head().waitedMs)
	}
	if m.untilEpoch(2, PatienceMs); m.nodes[6].p.Keys(2).Vault == nil {
		t.Fatal("the latecomer was shut out")
	}
}

// cheat gets the re-sharings of f spoilers chosen while their victim is away.
func cheat(t testing.TB, n quorum.Size) (*sim, *node) {
	m, seat := founded(t, n, 2), int(n)-1
	m.corrupt(first(n.Faulty()), spoiler{1 << seat})
	m.hold = m.liarsDealFirst
	m.call = true
	m.untilPhase(Dealing)
	victim := m.winner(seat)
	m.crash(victim, 5_000)
	m.untilEpoch(2, 4_000)
	m.corrupt(first(n.Faulty()), silent{})
	m.until("victim", 6_000, func() bool { return victim.p != nil })
	return m, victim
}

func TestLateOpening(t *testing.T) {
	t.Parallel()
	m, victim := cheat(t, 64)
	// With 21 silent, the ledger needs the victim's vote, which needs no share.
	if k := victim.p.Keys(2); k.Vault != nil || k.Signing.Public() != m.head().sitting.Seats[63].Signing {
		t.Fatal("the victim should have its keys and no share")
	}
	// It needs no new block either, and survives restarts on both sides.
	m.halted, m.packets = true, nil
	for _, nd := range m.nodes {
		m.crash(nd, 500)
	}
	m.until("share", 3_000, m.whole)
	if !m.head().vault.Hold(victim.p.Keys(2).Vault) || !m.head().draw.Hold(&vault.Share{Seat: 63, Secret: m.shares(victim).Draw}) {
		t.Fatal("the victim's shares are wrong")
	}
}

func TestLateOpeningRevealsNothingOfAnHonestDealer(t *testing.T) {
	m, victim := cheat(t, 7)
	s, peer, liar := m.head(), m.dealer(4), m.dealer(0)
	guilty, honest := s.origin.deals[0], s.origin.deals[2]
	key := func(nd *node) *group.Scalar { return &nd.p.tenure.secrets.Resharing }
	renamed := guilty.Complain(6, key(victim))
	renamed.Dealer = honest.Dealer
	for name, c := range map[string]struct {
		from      *node
		complaint *Complaint
		want      error
	}{
		"true":                {victim, guilty.Complain(6, key(victim)), nil},
		"of a good sub-share": {liar, honest.Complain(0, key(liar)), code.BadNote},
		"with another key":    {liar, honest.Complain(0, key(victim)), code.BadNote},
		"another's":           {liar, guilty.Complain(6, key(victim)), code.BadNote},
		"renamed":             {victim, renamed, code.BadNote},
		"from a standby":      {m.nodes[slices.Index(m.nodes, victim)^1], guilty.Complain(6, key(victim)), code.Unauthenticated},
	} {
		peer.p.tenure.answers = answers{}
		out, err := peer.p.Receive(s, c.from.Key, wire.Marshal(&Opening{Epoch: 2, Complaints: []Complaint{*c.complaint}}))
		if !errors.Is(err, c.want) || (out.Direct != nil) != (c.want == nil) {
			t.Errorf("%s: %d answers, and error %v", name, len(out.Direct), err)
		}
	}
}

func TestBorrowedEphemeralKeyIsRefused(t *testing.T) {
	m := founded(t, 7, 1)
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindResharing && n.Seat != 3 }
	m.call = true
	m.until("re-sharing", 2_000, func() bool { return len(m.head().deals) == 1 })
	s, liar := m.head(), m.dealer(0)
	honest, k := s.deals[0], group.ScalarOf(5)
	r := m.reshare(s, 0, m.shares(liar))
	var multiple group.Point
	multiple.Mul(&k, &honest.ephemeral)

	// Were the multiple let through, the victim's complaint would open the honest sub-share.
	bait := &Deal{Scope: s.Scope(), Resharing: *r, ephemeral: multiple}
	shared, _ := bait.Complain(6, &m.winner(6).p.duties.secrets.Resharing).Shared.Decode()
	if _, opened := honest.unseal(6, shared.Mul(k.Invert(&k), &shared).Encode()); !opened {
		t.Fatal("the attack is not mounted properly")
	}
	r.Ephemeral = multiple.Encode()
	m.refuses(liar, r, "ephemeral key")
	r.Ephemeral, r.Proof = honest.Ephemeral, honest.Proof
	m.refuses(liar, r, "ephemeral key")
}

// A seat with no key has the identity in its place, and everyone knows that logarithm.
func TestNothingIsSealedToTheKeyOfAnAbsentWinner(t *testing.T) {
	m := founded(t, 4, 1)
	m.nodes[3].unready, m.call = true, true
	m.untilEpoch(2, 12_000)
	for _, deal := range m.head().origin.deals {
		if _, opened := deal.Open(3, new(group.Scalar)); opened || deal.holds(3, &deal.Sealed[3]) {
			t.Fatalf("dealer %d published the keyless seat's sub-shares", deal.Dealer)
		}
	}
}

func TestResharingOfHigherDegreeIsRefused(t *testing.T) {
	m := founded(t, 4, 1)
	m.call = true
	m.untilPhase(Dealing)
	r := m.reshare(m.head(), 0, m.shares(m.dealer(0)))
	r.Vault = append(r.Vault, r.Vault[1])
	m.refuses(m.dealer(0), r, "degree")
}

// One such re-sharing among the chosen would lose the vault key, and every trade with it.
func TestAResharingMustBeOfItsDealersShares(t *testing.T) {
	m := founded(t, 4, 1)
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindResharing }
	m.call = true
	m.untilPhase(Dealing)
	own, others := m.shares(m.dealer(0)), m.shares(m.dealer(1))
	for _, shares := range []*Pair{{Vault: others.Vault, Draw: own.Draw}, {Vault: own.Vault, Draw: others.Draw}} {
		m.refuses(m.dealer(0), m.reshare(m.head(), 0, shares), "other than its shares")
	}
}

// One bad vouch among the chosen re-sharings would leave the next committee without a proof for ever.
func TestAResharingMustVouchForTheSittingCommittee(t *testing.T) {
	m := founded(t, 4, 1)
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindResharing }
	m.call = true
	m.untilPhase(Dealing)
	s, shares := m.head(), m.shares(m.dealer(0))
	other := s.summary
	other.Epoch++
	r := m.reshare(s, 0, shares)
	for _, r.Vouch = range []vault.Proof{
		{},
		s.summary.Vouch(s.rules.Ledger, 1, &shares.Draw).Proof,
		other.Vouch(s.rules.Ledger, 0, &shares.Draw).Proof,
		s.summary.Vouch(digest.Hash{1, 2, 3}, 0, &shares.Draw).Proof,
		s.summary.Vouch(s.rules.Ledger, 0, &shares.Vault).Proof,
		s.summary.Vouch(s.rules.Ledger, 0, &m.shares(m.dealer(1)).Draw).Proof,
	} {
		m.refuses(m.dealer(0), r, "does not vouch")
	}
}

// deals returns every re-sharing on the ledger.
func (m *sim) deals() (deals []*Deal) {
	for _, b := range m.blocks {
		for _, note := range b.notes {
			n := decode[Note](m.t, note)
			if r, ok := n.Body.(*Resharing); ok {
				deal, _ := Scope{m.rules.Ledger, n.Epoch, n.Attempt}.Deal(n.Seat, r, m.n, escrowVersion)
				deals = append(deals, deal)
			}
		}
	}
	return deals
}

// crack tries to get the keys from the ledger and some stolen secrets. It opens
// every sub-share that it can, rebuilds what they share, and interpolates each
// epoch's shares alone and then all together.
func (m *sim) crack(stolen []*Secrets) bool {
	byEpoch := map[uint64]map[int]Pair{0: {}, 1: {}, 2: {}}
	for _, deal := range m.deals() {
		subs := map[int]Pair{}
		for _, k := range stolen {
			if sub, good := deal.Open(k.Seat, &k.Resharing); good {
				subs[k.Seat] = sub
			}
		}
		if share := atZero(subs); vault.Commit(group.Poly{share.Vault})[0] == deal.Vault[0] {
			byEpoch[deal.Scope.Epoch][deal.Dealer] = share
		}
	}
	for _, k := range stolen {
		if k.Shares != nil {
			byEpoch[k.Epoch][k.Seat] = *k.Shares
		}
	}
	mixed := map[int]Pair{}
	for epoch := range uint64(3) {
		if m.isKey(atZero(byEpoch[epoch])) {
			return true
		}
		maps.Copy(mixed, byEpoch[epoch])
	}
	return m.isKey(atZero(mixed))
}

func TestPooledSecretsAcrossAHandover(t *testing.T) {
	t.Parallel()
	m := founded(t, 64, 2)
	held := func() (secrets []*Secrets) {
		for seat := range 64 {
			secrets = append(secrets, m.dealer(seat).p.tenure.secrets)
		}
		return decode[Saved](t, wire.Marshal(&Saved{Secrets: secrets})).Secrets
	}
	outgoing := held()
	m.call = true
	m.untilEpoch(2, 2_000)
	incoming := held()
	if m.crack(slices.Concat(outgoing[:21], incoming[21:42])) {
		t.Fatal("21 outgoing and 21 incoming dealers have the keys")
	}
	if !m.crack(slices.Concat(outgoing[:21], outgoing[63:], incoming[21:42])) || !m.crack(slices.Concat(outgoing[:21], incoming[21:43])) {
		t.Fatal("a 22nd dealer of either committee should be enough")
	}
	for _, k := range incoming {
		k.Shares = nil
	}
	if !m.crack(incoming[:22]) {
		t.Fatal("22 re-sharing keys and the ledger should be enough")
	}
}

func TestOldSecretsAreDestroyed(t *testing.T) {
	m := founded(t, 7, 2)
	var live []*Secrets
	var needles [][]byte
	for seat := range 7 {
		k := m.dealer(seat).p.tenure.secrets
		live, needles = append(live, k), append(needles, slices.Clone(k.Signing[:]), slices.Clone(k.Storage[:]))
		for _, secret := range []group.Scalar{k.Delivery, k.Resharing, k.Shares.Vault, k.Shares.Draw} {
			needles = append(needles, wire.Marshal(&secret))
		}
	}
	ex, shares := m.dealer(0), live[0].Shares
	found := func() (count int) {
		for _, needle := range needles {
			if slices.ContainsFunc(m.nodes, func(nd *node) bool { return bytes.Contains(nd.disk(), needle) }) {
				count++
			}
		}
		return count
	}
	restless := m.dealer(1)
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindAccept }
	m.call = true
	m.run(20_000)
	if m.head().phase != Dealing || found() != len(needles) {
		t.Fatal("secrets were destroyed before the epoch closed")
	}
	// No block follows the closing one, as for ex-dealers that the next committee leaves out.
	m.crash(restless, 0)
	m.hold = nil
	m.untilEpoch(2, 2_000)
	m.halted = true
	m.run(1_000)
	if found() != 0 || ex.p.Keys(1) != nil || *live[0] != (Secrets{}) || *shares != (Pair{}) {
		t.Fatalf("%d secrets are left on disk after the closing block, or some in memory", found())
	}
}

func TestNoClockOrRestartDelaysAnErasure(t *testing.T) {
	m := founded(t, 4, 2)
	ex := m.dealer(0)
	m.call = true
	m.untilPhase(Dealing)
	dealing, disk := m.head(), ex.disk()
	m.untilEpoch(2, 2_000)
	for _, backMs := range []uint64{0, 4_000, 60_000} {
		for _, restart := range []bool{false, true} {
			p := m.restart(ex, disk)
			p.Step(dealing, Input{NowMs: m.nowMs})
			if p.Keys(1) == nil {
				t.Fatal("the secrets should be there until the epoch closes")
			}
			if restart {
				p = m.restart(ex, disk)
			}
			out := p.Step(m.head(), Input{NowMs: m.nowMs - backMs})
			if p.Keys(1) != nil || out.Save == nil || slices.ContainsFunc(secretsOn(t, out.Save), func(k *Secrets) bool { return k.Epoch == 1 }) {
				t.Errorf("secrets outlived their epoch when the clock went back %d ms (restart: %v)", backMs, restart)
			}
		}
	}
}

func TestDrawCannotBeSteered(t *testing.T) {
	m := founded(t, 7, 2)
	m.hold = func(*node, *Note) bool { return true }
	m.call = true
	m.untilPhase(Drawing)
	liar := m.dealer(0)
	share := &vault.Share{Secret: m.shares(liar).Draw}
	for _, round := range []draw.Round{{Ledger: m.rules.Ledger, Number: 3}, {Ledger: digest.Hash{1}, Number: 2}} {
		m.refuses(liar, &Partial{round.Partial(share)}, "proof")
	}
	m.refuses(liar, &Partial{m.head().drawing().Partial(&vault.Share{Secret: m.shares(liar).Vault})}, "proof")
}
