package handover

import (
	"errors"
	"math"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// settled returns a founded ledger on which every node has rekeyed, and a thief.
func settled(t *testing.T, n quorum.Size, poolSize int) (*sim, *thief) {
	m := founded(t, n, poolSize)
	m.run(1_000)
	m.rushing = true
	return m, m.newThief()
}

// draw runs a whole draw, and the rekeys that follow it.
func (m *sim) draw() {
	m.t.Helper()
	m.call = true
	m.untilEpoch(m.epoch()+1, 15_000)
	m.run(1_000)
}

// untilKeying calls a draw, and stops at the block that names its winners.
func (m *sim) untilKeying() {
	m.t.Helper()
	m.call = true
	m.untilPhase(Keying)
}

// seize locks a node out with a fresh copy of it.
func (th *thief) seize(nd *node) {
	th.m.t.Helper()
	nd.disturbed = true
	th.copy(nd)
	th.rekey(nd, th.nodeKey(nd), nil, nil)
	th.m.until("alarm", 1_000, nd.p.WantsReset)
}

// cure has a node's operator reset it, and waits for the alarm to end.
func (m *sim) cure(nd *node) {
	m.t.Helper()
	if err := m.takeReset(nd, m.reset(nd)); err != nil {
		m.t.Fatal(err)
	}
	m.until("end of the alarm", 3_000, func() bool { return !nd.p.LockedOut() })
}

// The thief copies every standby once, and a different 21 dealers in each epoch. When node keys
// never changed, it then offered keys in the standbys' names and was dealt their shares.
func TestOldCopiesWinNoShares(t *testing.T) {
	t.Parallel()
	m, th := settled(t, 64, 2)
	old := slices.DeleteFunc(slices.Clone(m.nodes), func(nd *node) bool { return m.dealer(nd.seat) == nd && nd.seat >= 21 })
	keys := map[*node]*sign.PrivateKey{}
	for _, nd := range old {
		th.copy(nd)
		keys[nd] = th.nodeKey(nd)
	}
	m.draw()
	for seat := range 21 {
		th.copy(m.dealer(21 + seat))
	}
	m.untilKeying()
	forged := 0
	for _, nd := range old {
		if m.winner(nd.seat) == nd {
			nd.disturbed = true // so that, without the ratchet, the test gets as far as the vault
			th.rekey(nd, keys[nd], nil, th.offer(nd.seat))
			forged++
		}
	}
	m.until("epoch 3", 15_000, func() bool { th.speak(0); return m.epoch() == 3 })
	m.run(1_000)
	for seat := range 21 {
		th.copy(m.dealer(42 + seat))
	}
	if th.opensVault() {
		t.Fatal("the thief has the vault key")
	}
	if forged < 22 || len(m.refused) != forged || !errors.Is(m.refused[0], code.Unauthenticated) {
		t.Fatalf("%d of %d forged offers were refused", len(m.refused), forged)
	}
	if th.copy(m.dealer(63)); !th.opensVault() {
		t.Fatal("a 22nd dealer should be enough")
	}
}

// 21 liars cheat 22 winners, whose complaints are delayed. The liars and the other 21 make 42
// accepts. When a node key could sign the 43rd, the epoch closed with 21 good shares.
func TestACopiedNodeKeyForgesNoAccept(t *testing.T) {
	t.Parallel()
	m, th := settled(t, 64, 1)
	victim := m.nodes[63]
	m.corrupt(first(21), spoiler{m.n.All() &^ first(42)})
	m.hold = func(from *node, n *Note) bool { return m.liarsDealFirst(from, n) || n.Body.kind() == kindComplaint }
	m.call = true
	m.until("42 accepts", 10_000, func() bool { return m.head().acceptors().Len() == 42 })

	// The thief has every node key that the victim ever had, the current one included.
	for _, file := range victim.keyFiles {
		for _, key := range decode[ratchet.File](t, file).Keys() {
			th.send(m.head().Scope().Sign(victim.seat, key, &Accept{Dealers: dealersOf(m.head().deals)}))
		}
	}
	m.run(500)
	m.hold = nil
	m.untilEpoch(2, 15_000)
	m.run(1_000)
	m.checkKey()
}

// The thief lets no ex-dealer see a block of the next committee, and then copies them all. When
// erasure waited for such a block, that gave it the key. It keeps the closing block itself from 21.
func TestCutOffExDealersHoldNothingOrAreOverdue(t *testing.T) {
	t.Parallel()
	m, th := settled(t, 64, 3)
	m.untilKeying()
	var leaving []*node
	for seat := range 64 {
		if m.dealer(seat) != m.winner(seat) {
			leaving = append(leaving, m.dealer(seat))
		}
	}
	blind, informed := leaving[:21], leaving[21:]
	cut := func(nodes []*node, untilMs uint64) {
		for _, nd := range nodes {
			nd.cutUntilMs = untilMs
		}
	}
	cut(blind, math.MaxUint64)
	m.untilEpoch(2, 5_000)
	cut(informed, math.MaxUint64)
	m.run(5_000)
	for _, nd := range leaving {
		th.copy(nd)
	}
	if len(informed) == 0 || th.opensVault() || len(th.shares[1]) != len(blind) {
		t.Fatalf("the thief has %d shares from %d ex-dealers", len(th.shares[1]), len(leaving))
	}

	cut(informed, 0)
	m.draw()
	overdue := m.head().Overdue()
	if len(overdue) != len(blind) || slices.ContainsFunc(blind, func(nd *node) bool { return !slices.Contains(overdue, nd.Key) }) {
		t.Fatalf("%d nodes are overdue, and should be the %d that have not erased", len(overdue), len(blind))
	}
}

// A winner is cut off, is seated with its node key, and looks dead to its operator, who resets it.
// That seat does not count as faulty, so the reset must not destroy the key that it votes with.
func TestAResetKeepsALateWinnersVote(t *testing.T) {
	for name, lockedOut := range map[string]bool{"needless": false, "after a forged reset": true} {
		t.Run(name, func(t *testing.T) {
			m, th := settled(t, 7, 1)
			nd := m.nodes[6]
			nd.cutUntilMs, nd.unready = math.MaxUint64, true
			m.draw()
			if err := m.takeReset(nd, m.reset(nd)); !errors.Is(err, code.Unavailable) {
				t.Errorf("a node that is not locked out answered a reset with %v", err)
			}
			if lockedOut {
				nd.disturbed = true
				th.reset(nd)
				m.step()
			}
			nd.cutUntilMs = 0
			m.step()
			if lockedOut {
				m.cure(nd)
			}
			m.run(2_000)
			m.crash(nd, 0)
			m.step()
			voting := m.head().sitting.Seats[6].Signing
			if k := nd.p.Keys(2); k == nil || k.Signing.Public() != voting || m.head().NodeKey(nd.Key) == voting {
				t.Fatal("the late winner should have rekeyed, and kept its voting key")
			}
		})
	}
}

func TestAResetEvictsAThiefWhoRekeysAsFastAsItCan(t *testing.T) {
	m, th := settled(t, 4, 1)
	nd := m.nodes[3]
	th.copy(nd)
	nd.disturbed = true
	m.untilKeying()
	th.rekey(nd, th.nodeKey(nd), nil, th.offer(nd.seat))
	m.untilEpoch(2, 2_000)
	m.step()
	if th.keys[m.head().sitting.Seats[3].Signing] == nil || !nd.p.LockedOut() {
		t.Fatal("a copy that is used at once should take the seat, and raise the alarm")
	}
	if err := m.takeReset(nd, m.reset(nd)); err != nil {
		t.Fatal(err)
	}
	m.until("renewal", 10_000, func() bool {
		th.rekey(nd, th.nodeKey(nd), nil, nil)
		return m.epoch() == 3 && m.whole()
	})
	if th.keys[m.head().sitting.Seats[3].Signing] != nil || th.keys[m.head().NodeKey(nd.Key)] != nil || nd.p.LockedOut() {
		t.Fatal("the thief is still there")
	}
}

// The thief rekeys to the very key that the node has pending, with an offer of its own inside.
func TestAThiefCannotHideBehindThePendingKey(t *testing.T) {
	m, th := settled(t, 4, 1)
	nd := m.nodes[3]
	m.untilKeying()
	th.copy(nd)
	nd.disturbed = true
	th.rekey(nd, th.nodeKey(nd), new(*nd.p.key.Pending.Key), th.offer(nd.seat))
	m.step()
	if !nd.p.LockedOut() {
		t.Fatal("there is no alarm")
	}
}

func TestANodeReturnsByItselfAfterManyRounds(t *testing.T) {
	t.Parallel()
	m, _ := settled(t, 4, 2)
	down, wiped := m.nodes[0], m.nodes[1]
	m.crash(down, math.MaxUint32)
	for range 100 {
		m.draw()
	}
	if overdue := m.head().Overdue(); !slices.Equal(overdue, []sign.PublicKey{down.Key}) {
		t.Fatalf("%d nodes are overdue", len(overdue))
	}
	down.upAtMs = 0
	m.rollBack(wiped, 0)
	m.until("return", 10_000, func() bool { return len(m.head().Overdue()) == 0 && m.whole() })
}

// With f winners late and f liars silent, the ledger needs the late winners' votes and late offers.
func TestLateWinnersAndSilentLiars(t *testing.T) {
	m, _ := settled(t, 7, 1)
	m.hold = func(nd *node, _ *Note) bool { return nd.seat >= 5 }
	m.call = true
	m.untilEpoch(2, 12_000)
	m.hold = nil
	m.corrupt(first(2), silent{})
	late := m.nodes[5:]
	late[0].unready, late[1].unready = true, true // they need no columns to claim their shares
	m.until("late winners' rekeys", 5_000, func() bool {
		return !slices.ContainsFunc(late, func(nd *node) bool { return m.head().keys.Entry(nd.Key).Draws < m.head().drawsEnded() })
	})
	for seat := 2; seat < 7; seat++ {
		if k := m.dealer(seat).p.Keys(2); k == nil || k.Signing.Public() != m.head().sitting.Seats[seat].Signing {
			t.Fatalf("seat %d cannot vote", seat)
		}
	}
	m.until("shares", 5_000, func() bool { return m.epoch() == 2 && m.whole() })
}

func TestEveryNodeLosesPowerJustAfterErasing(t *testing.T) {
	m, _ := settled(t, 7, 2)
	m.call = true
	m.untilEpoch(2, 2_000)
	m.packets = nil
	for _, nd := range m.nodes {
		m.crash(nd, 1_000)
	}
	m.run(2_000)
	m.checkKey()
	m.draw()
}

// The most that an honest node needs between two renewals: a rekey that was left over from an
// earlier round, the one that it owes for the last, its offer, and the one that follows the draw.
func TestTheAllowanceIsEnough(t *testing.T) {
	m, _ := settled(t, 4, 1)
	nd := m.nodes[3]
	nd.unready = true
	m.hold = func(from *node, _ *Note) bool { return from == nd }
	m.draw()
	m.draw()
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindPartial || m.head().phase == Idle }
	before := m.head().keys.Entry(nd.Key).Count
	m.call = true
	m.run(3_000)
	m.hold, nd.unready = nil, false
	m.untilEpoch(4, 3_000)
	m.run(1_000)
	if e := m.head().keys.Entry(nd.Key); e.Count-before != ratchet.Allowance || e.Draws != m.head().drawsEnded() {
		t.Fatalf("the node rekeyed %d times, last after draw %d", e.Count-before, e.Draws)
	}
}

// A liar offers keys that it has copied from a winner, so that the winner's own offer is refused
// as a duplicate. If the winner repeated that offer, it would use up its allowance, and its
// ratchet would stand still until the next draw with no alarm.
func TestARefusedOfferDoesNotStopTheRatchet(t *testing.T) {
	m, th := settled(t, 7, 1)
	liar, victim := m.nodes[0], m.nodes[6]
	liar.disturbed = true
	th.copy(liar)
	m.untilKeying()
	th.rekey(liar, th.nodeKey(liar), nil, th.offerOf(liar.seat, victim.p.saved.Secrets[1]))
	m.run(2_000)
	m.crash(victim, 0)
	m.run(2_000)
	if m.head().offered.Has(victim.seat) {
		t.Fatal("the attack is not mounted properly")
	}
	th.copy(victim)
	m.untilEpoch(2, 10_000)
	if m.run(1_000); th.keys[m.head().NodeKey(victim.Key)] != nil {
		t.Fatal("a copy from before the draw ended is still good")
	}
}

// A thief with the operator's key locks a dealer out again after each true reset, while the dealer
// tries to offer keys. That seat does not count in the sitting committee, and must keep its links.
func TestResetsDoNotCrowdOutTheVotingKey(t *testing.T) {
	m, th := settled(t, 7, 1)
	nd := m.nodes[6]
	nd.disturbed = true
	m.hold = func(from *node, n *Note) bool { return offers(n) }
	m.untilKeying()
	for range 2 {
		th.reset(nd)
		m.until("alarm", 1_000, nd.p.WantsReset)
		m.cure(nd)
	}
	voting := m.head().sitting.Seats[6].Signing
	if !slices.ContainsFunc(nd.p.Shown(), func(key *sign.PrivateKey) bool { return key.Public() == voting }) {
		t.Fatal("the dealer no longer shows its voting key")
	}
}

// This is a limit, which the specification states: no rekey ends the worth of a reset that the
// ledger has not taken. Within its day, only a later reset does.
func TestAnUnusedResetLastsUntilALaterOne(t *testing.T) {
	m, th := settled(t, 4, 1)
	nd := m.nodes[3]
	unused := (&Rekey{m.reset(nd).Pending.Note}).Encode()
	m.draw()
	m.draw()
	if err := m.head().Clone().Apply(unused, m.env()); err != nil {
		t.Fatal(err)
	}
	th.seize(nd)
	m.cure(nd)
	if err := m.head().Clone().Apply(unused, m.env()); !errors.Is(err, code.Replayed) {
		t.Fatal(err)
	}
}

func TestANodeRefusesABadResetFile(t *testing.T) {
	m, th := settled(t, 4, 1)
	nd, other := m.nodes[3], m.nodes[2]
	th.seize(nd)
	used := m.reset(nd).Marshal()
	m.cure(nd)
	m.run(1_000)
	th.seize(nd)
	renamed := m.reset(nd)
	renamed.ID = other.Key
	for name, c := range map[string]struct {
		file *ratchet.File
		want error
	}{
		"used":               {decode[ratchet.File](t, used), code.Replayed},
		"another node's":     {ratchet.Reset(m.rules.Ledger, other.Key, m.nowMs, m.nowMs+dayMs, nd.operator, m.source), code.Unauthenticated},
		"renamed":            {renamed, code.Unauthenticated},
		"another operator's": {ratchet.Reset(m.rules.Ledger, nd.Key, m.nowMs, m.nowMs+dayMs, other.operator, m.source), code.Unauthenticated},
		"another ledger's":   {ratchet.Reset(digest.Hash{1}, nd.Key, m.nowMs, m.nowMs+dayMs, nd.operator, m.source), code.Unauthenticated},
		"expired":            {ratchet.Reset(m.rules.Ledger, nd.Key, m.nowMs, m.nowMs, nd.operator, m.source), code.Replayed},
		"a key file":         {decode[ratchet.File](t, nd.keyFile()), code.Malformed},
	} {
		if err := m.takeReset(nd, c.file); !errors.Is(err, c.want) || !nd.p.WantsReset() || len(c.file.Keys()) > 0 {
			t.Errorf("%s: got %v, want %v and the file erased", name, err, c.want)
		}
	}
	m.cure(nd)
}

func TestACopyOfAnUnusedResetExpires(t *testing.T) {
	m, _ := settled(t, 4, 1)
	stolen := m.reset(m.nodes[3]).Pending.Note
	post := func() error { return m.head().Clone().Apply((&Rekey{stolen}).Encode(), m.env()) }
	m.nowMs += dayMs - 1
	if err := post(); err != nil {
		t.Fatalf("within its day: %v", err)
	}
	m.nowMs++
	if err := post(); !errors.Is(err, code.Replayed) {
		t.Errorf("a day later, a copy of the reset gets %v", err)
	}
	stolen.ExpiresMs += dayMs
	if err := post(); !errors.Is(err, code.Unauthenticated) {
		t.Errorf("with a later expiry, it gets %v", err)
	}
}

// The node has taken its reset up, and the ledger makes no block for a day.
func TestANodeWhoseResetExpiresTakesAnother(t *testing.T) {
	m, th := settled(t, 4, 1)
	nd := m.nodes[3]
	th.seize(nd)
	m.halted = true
	if err := m.takeReset(nd, m.reset(nd)); err != nil {
		t.Fatal(err)
	}
	m.run(1_000)
	m.nowMs += dayMs
	m.halted = false
	m.run(1_000)
	if !nd.p.WantsReset() {
		t.Fatal("the node does not ask for another reset")
	}
	m.cure(nd)
}

// The table's own refusals are tested in package ratchet. These are the ones that State adds.
func TestRekeysOutOfPlace(t *testing.T) {
	m, th := settled(t, 4, 2)
	seated := m.dealer(0)
	standby := m.nodes[slices.Index(m.nodes, seated)^1]
	rekey := func(nd *node) []byte {
		th.copy(nd)
		th.rekey(nd, th.nodeKey(nd), nil, nil)
		note := m.packets[len(m.packets)-1].body
		m.packets = m.packets[:len(m.packets)-1]
		return note
	}
	apply := func(s *State, what string, note []byte, want error) {
		t.Helper()
		after := s.Clone()
		if err := after.Apply(note, m.env()); !errors.Is(err, want) || err != nil && !slices.Equal(wire.Marshal(after), wire.Marshal(s)) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	note, reset := rekey(standby), m.reset(standby).Pending.Note
	apply(m.head(), "whole", note, nil)
	apply(m.head(), "cut short", note[:len(note)-1], code.Malformed)
	apply(m.head(), "too long", append(slices.Clone(note), 0), code.Malformed)
	resetNote := (&Rekey{reset}).Encode()
	laden := slices.Clone(resetNote)
	laden[2+32+16+32] = 1 // a byte of the number of draws
	apply(m.head(), "a reset with more than a key", laden, code.Malformed)

	replaced := m.head().Clone()
	for _, nd := range []*node{standby, seated} {
		heir := nd.Node
		heir.Key = m.signingKey().Public()
		if err := replaced.Replace(nd.Key, heir); err != nil {
			t.Fatal(err)
		}
	}
	apply(replaced, "a replaced standby's rekey", note, code.Replayed)
	apply(replaced, "a replaced standby's reset", resetNote, code.Replayed)
	apply(replaced, "a replaced dealer's rekey", rekey(seated), nil)

	closed := m.head().Clone()
	closed.phase = Closed
	if err := closed.Apply(note, m.env()); !errors.Is(err, code.Replayed) {
		t.Errorf("after the closing note: %v", err)
	}
}

// Every standby lies, and gets all that it may onto the ledger while a draw runs.
func TestAFloodOfRekeysIsBoundedAndDelaysNothing(t *testing.T) {
	m, th := settled(t, 7, 2)
	m.untilKeying()
	from, size := len(m.blocks), len(wire.Marshal(&m.head().keys))
	standbys := slices.DeleteFunc(slices.Clone(m.nodes), func(nd *node) bool { return m.head().wonSeat(nd.Key) >= 0 })
	for _, nd := range standbys {
		nd.disturbed = true
		th.copy(nd)
	}
	for step := range 60 {
		for _, nd := range standbys {
			if th.rekey(nd, th.nodeKey(nd), nil, make([]byte, ratchet.MaxPayload)); step%6 == 5 {
				th.reset(nd)
			}
		}
		m.step()
		if step == 3 && m.epoch() != 2 {
			t.Fatal("the handover took longer than it does with no flood")
		}
	}
	taken := 0
	for _, b := range m.blocks[from:] {
		for _, note := range b.notes {
			if r := RekeyIn(note); r != nil && r.Node == standbys[0].Key {
				taken++
			}
		}
	}
	if most := ratchet.Allowance * (ratchet.Allowance + 2); taken != most || len(wire.Marshal(&m.head().keys)) != size {
		t.Fatalf("the ledger took %d notes of one liar, and should take %d and keep none", taken, most)
	}
}

// The thief copies a sitting dealer and then locks it out. The dealer's shares still work, but they are the thief's too.
func TestADealerThatIsResetReplacesItsSeatKeys(t *testing.T) {
	m, th := settled(t, 4, 1)
	nd := m.nodes[3]
	th.seize(nd)
	if m.run(20_000); m.epoch() != 1 || nd.p.Keys(1).Vault == nil {
		t.Fatal("a dealer that is locked out should go on serving")
	}
	m.cure(nd)
	m.untilEpoch(2, 10_000)
	if th.keys[m.head().sitting.Seats[3].Signing] != nil || !m.whole() {
		t.Fatal("the renewal did not evict the thief")
	}
}

// Only a request for a renewal can cross a rekey. Any other note under the wrong key is its sender's fault.
func TestASeatSpeaksOnlyUnderItsOwnKey(t *testing.T) {
	m, _ := settled(t, 4, 1)
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindAccept }
	refuses := func(body Body, keys ...sign.PublicKey) {
		t.Helper()
		s := m.head()
		for _, nd := range m.nodes {
			for _, public := range keys {
				if key := m.key(nd, public); key.Public() == public {
					if err := s.Clone().Apply(s.Scope().Sign(1, key, body), m.env()); !errors.Is(err, code.Unauthenticated) {
						t.Errorf("%T under a key of %s: %v", body, nd.Name, err)
					}
				}
			}
		}
	}
	m.call = true
	m.untilPhase(Drawing)
	s, id := m.head(), m.nodes[1].Key
	refuses(new(Partial), s.sitting.Seats[2].Signing, id, s.NodeKey(id))
	m.until("re-sharings", 2_000, func() bool { return m.head().chosen() != 0 })
	s = m.head()
	refuses(&Accept{Dealers: s.chosen()}, s.offers[2].Signing, s.sitting.Seats[1].Signing, id, s.NodeKey(id))
}

// The thief copies one data folder in each of two epochs, and never a key file. It tries all the bytes of
// the first as that dealer's node key, to ask for a renewal and to offer keys of its own in it.
func TestACopyOfADataFolderWinsNoLaterShare(t *testing.T) {
	m, th := settled(t, 4, 1)
	copyFolder := func(nd *node) {
		for _, k := range secretsOn(t, nd.disk()) {
			th.keepSecrets(k)
		}
	}
	victim := m.dealer(0)
	victim.disturbed = true
	copyFolder(victim)
	for rest := slices.Concat(victim.disk(), victim.spare); len(rest) >= 32; rest = rest[1:] {
		th.keepNodeKey(victim, sign.KeyFromSeed([32]byte(rest)))
	}
	key := th.nodeKey(victim)
	th.send(m.head().Scope().Sign(victim.seat, key, new(Ask)))
	m.post(m.dealer(2), new(Ask)) // so that there is a renewal in any case
	m.untilPhase(Keying)
	th.rekey(victim, key, nil, th.offer(victim.seat))
	m.untilEpoch(2, 15_000)
	m.run(1_000)
	if copyFolder(m.dealer(1)); th.opensVault() {
		t.Fatal("one data folder of each epoch gives the vault key")
	}
	if copyFolder(m.dealer(2)); !th.opensVault() {
		t.Fatal("two of one epoch should be enough")
	}
}
