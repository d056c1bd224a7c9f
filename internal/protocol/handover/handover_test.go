package handover

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// Times in these tests are simulated: a block, and a message's trip, take 250 ms.

func TestPromptHandover(t *testing.T) {
	t.Parallel()
	m := founded(t, 64, 2)
	key := m.checkKey()
	m.call = true
	took := m.untilEpoch(2, 2_000)
	if c := m.head().sitting; c.Round != 2 || c.First != uint64(len(m.blocks)) || !m.whole() || m.checkKey() != key {
		t.Fatalf("round %d from height %d, whole %v", c.Round, c.First, m.whole())
	}
	notes, bytes := m.traffic(1)
	t.Logf("%d ms, %d notes, %d bytes", took, notes, bytes)
}

// traffic counts the notes in an epoch's blocks.
func (m *sim) traffic(epoch uint64) (notes, bytes int) {
	for _, b := range m.blocks {
		if b.epoch == epoch {
			notes, bytes = notes+len(b.notes), bytes+len(slices.Concat(b.notes...))
		}
	}
	return notes, bytes
}

func TestAThirdOfEachCommitteeCannotStopAHandover(t *testing.T) {
	n, gang := quorum.Size(64), first(21)
	for name, l := range map[string]liar{
		"silent": silent{}, "impostor": impostor{}, "spoiler": spoiler{n.All()}, "accuser": accuser{},
		"staggerer": staggerer{friends: gang, lastMs: new(uint64)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := founded(t, n, 2)
			m.corrupt(gang, l)
			m.hold, m.rushing, m.call = m.liarsDealFirst, true, true
			took := m.untilEpoch(2, 12_000)
			m.until("shares", 2_000, m.whole)
			m.checkKey()
			notes, bytes := m.traffic(1)
			var struck quorum.Seats
			for _, b := range m.blocks {
				struck |= b.state.struck
			}
			t.Logf("%s: %d ms, %d notes, %d bytes, %d struck, %d refused", name, took, notes, bytes, struck.Len(), len(m.refused))
			if (name == "spoiler" || name == "staggerer") && struck == 0 {
				t.Fatal("the attack is not mounted properly")
			}
			if (name == "impostor" || name == "accuser") && !strings.Contains(m.refused[0].Error(), "from node-") {
				t.Fatalf("the liar is not named: %v", m.refused[0])
			}
		})
	}
}

func TestFoundingRetries(t *testing.T) {
	m := newSim(t, 1, 4, 1, 0)
	m.nodes[0].upAtMs, m.nodes[1].upAtMs = startMs+2*LapseMs+5_000, startMs+2*LapseMs+5_000
	m.untilEpoch(1, 3*LapseMs)
	if s := m.head().Status(); s.Lapses != 2 || m.head().sitting.Round != 1 || !m.whole() {
		t.Fatalf("%+v", s)
	}
	m.checkKey()
}

func TestRoundsFollowTheSchedule(t *testing.T) {
	m := newSim(t, 1, 4, 2, 60_000)
	m.untilEpoch(1, 2_000)
	m.run(59_000)
	if blocks := len(m.blocks); m.head().phase != Idle || m.blocks[blocks-1].env.TimeMs > startMs+2_000 {
		t.Fatal("the ledger was not quiet before the draw was due")
	}
	m.run(5*60_000 - 50_000)
	if round := m.head().sitting.Round; round != 6 {
		t.Fatalf("round %d after five periods", round)
	}
}

func TestCallDuringAnAttemptIsKept(t *testing.T) {
	for _, phase := range []Phase{Drawing, Keying, Dealing} {
		m := founded(t, 4, 2)
		m.call = true
		m.untilPhase(phase)
		m.call = true
		m.untilEpoch(3, 5_000)
		if m.run(5_000); m.head().sitting.Round != 3 {
			t.Fatalf("two calls, the second while %v, led to round %d", phase, m.head().sitting.Round)
		}
	}
	m := founded(t, 4, 1)
	m.rollBack(m.dealer(0), 0)
	m.untilPhase(Keying)
	m.call = true
	if m.untilEpoch(3, 5_000); m.head().sitting.Round != 2 {
		t.Fatal("a call during a renewal was lost")
	}
}

func TestPoolsAreFixedBeforeTheDrawIsKnown(t *testing.T) {
	m := founded(t, 4, 1)
	m.call = true
	m.untilPhase(Drawing)
	m.pools[0][0].Key = m.signingKey().Public()
	if m.untilPhase(Keying); m.winner(0) != m.nodes[0] {
		t.Fatal("a node that joined after the draw opened won it")
	}
}

func TestOutageDoesNotLapseAHandover(t *testing.T) {
	for _, phase := range []Phase{Drawing, Keying, Dealing} {
		m := founded(t, 7, 2)
		m.call = true
		m.untilPhase(phase)
		m.halted, m.packets = true, nil
		for _, nd := range m.nodes {
			m.crash(nd, 10*LapseMs+m.rng.Uint64N(5_000))
		}
		m.run(10 * LapseMs)
		m.halted = false
		if m.untilEpoch(2, 10_000); m.head().lapses != 0 {
			t.Fatalf("lapsed after an outage while %v", phase)
		}
		if m.until("shares", 5_000, m.whole); m.epoch() != 2 {
			t.Fatalf("a dealer lost its place after an outage while %v", phase)
		}
	}
}

func TestSlowDealerGetsItsShareFromTheLedger(t *testing.T) {
	m := founded(t, 7, 2)
	m.call = true
	m.untilPhase(Dealing)
	slow := m.winner(3)
	m.crash(slow, 30_000)
	m.untilEpoch(2, 2_000)
	if m.until("shares", 31_000, m.whole); m.epoch() != 2 {
		t.Fatal("it took a renewal")
	}
}

func TestRenewal(t *testing.T) {
	round := func(m *sim, phase Phase) *node {
		m.call = true
		m.untilPhase(phase)
		return m.winner(2)
	}
	for name, harm := range map[string]func(*testing.T, *sim){
		"wiped": func(t *testing.T, m *sim) {
			m.rollBack(m.dealer(2), 0)
			if m.run(1_000); m.dealer(2).p.Keys(1) != nil {
				t.Fatal("a wiped dealer has keys")
			}
		},
		"several wiped": func(_ *testing.T, m *sim) {
			m.rollBack(m.dealer(2), 0)
			m.rollBack(m.dealer(5), 0)
		},
		"rolled back": func(_ *testing.T, m *sim) {
			before := []int{len(m.nodes[4].disks) - 1, len(m.nodes[5].disks) - 1}
			nd := round(m, Keying)
			m.untilEpoch(2, 2_000)
			m.rollBack(nd, before[slices.Index(m.nodes, nd)-4])
		},
		"wiped with its offer on the way": func(_ *testing.T, m *sim) {
			m.rollBack(round(m, Keying), 0)
			m.untilEpoch(2, 2_000)
		},
		"wiped while dealing": func(_ *testing.T, m *sim) {
			m.rollBack(round(m, Dealing), 0)
			m.untilEpoch(2, 2_000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := founded(t, 7, 2)
			harm(t, m)
			before := m.head().sitting
			m.untilEpoch(before.Epoch+1, 5_000)
			m.run(60_000)
			after := m.head().sitting
			if !m.whole() || after.Epoch != before.Epoch+1 || after.Round != before.Round || m.head().round != before.Round {
				t.Fatalf("epoch %d of round %d became epoch %d of round %d", before.Epoch, before.Round, after.Epoch, after.Round)
			}
			for seat, old := range before.Seats {
				if now := after.Seats[seat]; now.Node != old.Node || now.Signing == old.Signing || now.Delivery == old.Delivery {
					t.Fatalf("seat %d should have the same dealer and new keys", seat)
				}
			}
			m.checkKey()
		})
	}
}

func TestReplayNeitherPostsNorForgets(t *testing.T) {
	m := founded(t, 4, 1)
	for epoch := range uint64(3) {
		m.call = true
		m.untilEpoch(epoch+2, 2_000)
	}
	m.call = true
	m.untilPhase(Dealing)
	nd := m.nodes[1]
	p := m.restart(nd, nd.disk())
	for _, b := range m.blocks[:len(m.blocks)-1] {
		// It even believes at each block that it has caught up.
		if out := p.Step(b.state, Input{NowMs: m.nowMs, Ready: true}); out.Notes != nil || out.Rekey != nil || out.Save != nil || out.KeyFile != nil {
			t.Fatalf("acted on old block %d", b.env.Height)
		}
	}
	nd.p = p
	if m.untilEpoch(5, 2_000); !m.whole() {
		t.Fatal("the replay cost a dealer its secrets")
	}
}

func TestNotesAreBoundToTheirPlace(t *testing.T) {
	m := founded(t, 4, 1)
	m.halted = true
	s, nd := m.head().Clone(), m.dealer(1)
	sc, env := s.Scope(), m.env()
	ask := func(sc Scope) []byte { return sc.Sign(1, m.signerOf(s, nd, new(Ask)), new(Ask)) }
	relabelled := decode[Note](t, ask(Scope{sc.Ledger, sc.Epoch, sc.Attempt + 1}))
	relabelled.Attempt--
	for name, c := range map[string]struct {
		note []byte
		want code.Code
	}{
		"junk":           {[]byte{1, 2, 3}, code.Malformed},
		"other ledger":   {ask(Scope{Epoch: sc.Epoch, Attempt: sc.Attempt}), code.Unauthenticated},
		"past epoch":     {ask(Scope{sc.Ledger, sc.Epoch - 1, sc.Attempt}), code.Replayed},
		"past attempt":   {ask(Scope{sc.Ledger, sc.Epoch, sc.Attempt - 1}), code.Replayed},
		"next attempt":   {ask(Scope{sc.Ledger, sc.Epoch, sc.Attempt + 1}), code.Unavailable},
		"relabelled":     {wire.Marshal(relabelled), code.Unauthenticated},
		"another's seat": {sc.Sign(2, m.signerOf(s, nd, new(Ask)), new(Ask)), code.Replayed}, // like one that crossed a rekey
		"no such seat":   {sc.Sign(9, m.signerOf(s, nd, new(Ask)), new(Ask)), code.Unauthenticated},
		"tick not due":   {wire.Marshal(&Note{Epoch: sc.Epoch, Attempt: sc.Attempt, Body: new(Tick)}), code.Replayed},
	} {
		if err := s.Apply(c.note, env); !errors.Is(err, c.want) || s.progress != m.head().progress {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if err := s.Apply(ask(sc), env); err != nil {
		t.Fatal(err)
	}
	if err := s.Screen(ask(sc)); !errors.Is(err, code.Replayed) || m.head().asked != 0 {
		t.Fatalf("a repeated note gave %v, or a clone changed its original", err)
	}
}

func TestSecretsFileIsBoundToItsNode(t *testing.T) {
	m := founded(t, 4, 1)
	if _, err := NewParticipant(m.rules, decode[ratchet.File](t, m.nodes[0].keyFile()), m.nodes[1].disk(), m.source); !errors.Is(err, code.BadConfig) {
		t.Fatal(err)
	}
}

func TestLargestMessagesFitTheirLimits(t *testing.T) {
	m := newSim(t, 1, 4, 1, 0)
	note := m.sign(m.nodes[0], m.reshare(newSim(t, 1, 64, 1, 0).head(), 0, new(Pair)))
	opening := wire.Marshal(&Opening{Release: make([]byte, maxRelease), Spoilt: slices.Repeat([]EscrowPartials{make(EscrowPartials, 22)}, 22), Complaints: make([]Complaint, 22), SubShares: make([]SubShare, 22)})
	secrets := wire.Marshal(&Secrets{Shares: new(Pair)})
	if len(note) > MaxNote || len(opening) > MaxMessage || len(secrets) > secretsSize {
		t.Fatal(len(note), len(opening), len(secrets))
	}
}
