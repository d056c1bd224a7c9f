package handover

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
)

// lapseADraw has a draw lapse, and with it any attempt for as long as lapsing says so.
func (m *sim) lapseADraw(lapsing func() bool) {
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindAccept && (m.head().lapses == 0 || lapsing()) }
	m.call = true
	m.until("lapse", 3*LapseMs, func() bool { return m.head().lapses > 0 })
}

func noMore() bool { return false }

func (m *sim) move(nd *node, address string) {
	moved := nd.Node
	moved.Address = address
	m.head().Move(moved)
}

// resetSeat has the ledger take an operator's reset, and then the node.
func (m *sim) resetSeat(nd *node) {
	m.t.Helper()
	file := m.reset(nd)
	nd.disturbed = true
	m.transmit(nd, nil, (&Rekey{file.Pending.Note}).Encode())
	m.until("the alarm", 5_000, nd.p.WantsReset)
	if err := m.takeReset(nd, file); err != nil {
		m.t.Fatal(err)
	}
}

// Version 2 waits in each of these cases, since its builds could not follow.
func TestRenewalsThatDoNotWait(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(m *sim){
		"a move after a lapse": func(m *sim) {
			m.lapseADraw(noMore)
			m.move(m.dealer(0), "elsewhere:1")
		},
		"a crammed threshold after a lapse": func(m *sim) {
			m.lapseADraw(noMore)
			m.dealer(0).crammedIn, m.dealer(1).crammedIn = 1, 1
		},
		"a reset": func(m *sim) { m.resetSeat(m.dealer(0)) },
		"a reset after a lapse": func(m *sim) {
			m.lapseADraw(noMore)
			m.resetSeat(m.dealer(0))
		},
		"a reset after the thief's own request": func(m *sim) {
			m.post(m.dealer(0), new(Ask))
			m.run(2_000)
			m.resetSeat(m.dealer(0))
		},
		"a reset of a winner that has offered": func(m *sim) {
			m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindAccept }
			m.call = true
			m.untilPhase(Dealing)
			m.resetSeat(m.dealer(0))
			m.hold = nil
			m.untilEpoch(2, 10_000)
		},
	} {
		for version, want := range map[uint32]uint64{escrowVersion: 0, committee.UrgentVersion: 1} {
			m := foundedAsShipped(t, 4, escrowVersion, 0)
			if version == escrowVersion {
				m.head().Allow(version)
			}
			trouble(m)
			before := m.head().sitting
			m.run(10_000)
			soon := m.epoch()
			m.run(60_000)
			if after := m.head().sitting; soon != before.Epoch+want || after.Epoch != soon || after.Round != before.Round {
				t.Errorf("%s, in version %d: epoch %d became %d within 10 s, and then %d of round %d; want %d renewals",
					name, version, before.Epoch, soon, after.Epoch, after.Round, want)
			}
		}
	}
}

func TestAMoveBringsARenewal(t *testing.T) {
	m := foundedAsShipped(t, 4, escrowVersion, 0)
	m.head().Allow(escrowVersion)
	m.move(m.dealer(0), "elsewhere:1")
	m.untilEpoch(2, 60_000)
}

func TestOneFounderOfAnEarlierBuildLeavesUrgesToADecree(t *testing.T) {
	m := newSim(t, 1, 4, 1, 0)
	m.untilPhase(Dealing)
	m.head().offers[3].Version = escrowVersion
	if m.untilEpoch(1, 5_000); m.head().takesUrges() {
		t.Error("the ledger takes a note that a founder cannot read")
	}
}

func TestOnlyASealedBlockMayUrgeWithoutTheDecreeAndNoneWithoutAReason(t *testing.T) {
	m := foundedAsShipped(t, 4, escrowVersion, 0)
	m.head().Allow(escrowVersion)
	urge := wire.Marshal(&Note{Epoch: 1, Attempt: m.head().number, Body: new(Urge)})
	m.post(m.dealer(1), new(Ask))
	if m.run(2_000); m.head().Clone().Apply(urge, Env{TimeMs: m.nowMs}) == nil {
		t.Error("one request is taken for urgent")
	}
	m.resetSeat(m.dealer(0))
	m.run(2_000)
	if s := wire.Clone(m.head()); s.Screen(urge) == nil || s.Apply(urge, Env{TimeMs: m.nowMs}) != nil || s.phase != Keying {
		t.Error("a voter takes the note, or a replay does not")
	}
}

func TestAMoveBringsOneAttemptThoughThatLapses(t *testing.T) {
	m := foundedAsShipped(t, 4, escrowVersion, 0)
	m.lapseADraw(func() bool { return true })
	m.move(m.dealer(0), "elsewhere:1")
	if m.run(5 * LapseMs); m.head().lapses != 2 {
		t.Errorf("%d attempts lapsed, want the draw and one renewal", m.head().lapses)
	}
}

// Two lying operators of ten reset their dealers again and again. The thief of a third asks beforehand, to use up its turn.
func TestLyingOperatorsAddOneEpochEachAndDelayNoEviction(t *testing.T) {
	t.Parallel()
	m := foundedAsShipped(t, 10, escrowVersion, 0)
	for round := uint64(1); round <= 2; round++ {
		first := m.epoch()
		for i := range 6 {
			m.post(m.dealer(2), new(Ask))
			m.run(1_000)
			m.resetSeat(m.dealer(i % 2))
			m.run(10_000)
		}
		if extra := m.epoch() - first; extra != 2 {
			t.Fatalf("two liars added %d epochs to round %d", extra, round)
		}
		var restored State
		if err := wire.Unmarshal(wire.Marshal(m.head()), &restored); err != nil || restored.spent != m.head().spent {
			t.Fatalf("a snapshot forgets what the round has spent: %v", err)
		}
		m.resetSeat(m.dealer(2))
		m.untilEpoch(first+3, 10_000)
		m.call = true
		m.untilEpoch(first+4, 10_000)
		m.run(2_000)
	}
	m.checkKey()
}

// The draw makes the lost key the seat's voting key, and the reset brings that key back. A thief may have it too.
func TestAResetAfterADrawRetiresTheLostKey(t *testing.T) {
	m := foundedAsShipped(t, 4, escrowVersion, 0)
	nd := m.dealer(0)
	nd.disturbed = true
	m.restore(nd, snapshot{nd.disk(), nd.noKeyFile()})
	m.call = true
	m.untilEpoch(2, 20_000)
	m.run(1_000)
	lost := m.head().sitting.Seats[0].Signing
	if err := m.takeReset(nd, m.resetWithSpare(nd)); err != nil {
		t.Fatal(err)
	}
	if m.run(20_000); m.head().sitting.Seats[0].Signing == lost {
		t.Error("the seat still votes by the lost key")
	}
}
