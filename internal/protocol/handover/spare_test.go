package handover

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/protocol/ratchet"
)

// A node loses its key file, and a handover then makes the lost key its seat's voting key. The ledger
// stops, as it would beside f silent dealers. The reset alone must bring the vote back, through crashes at any write.
func TestAResetBringsBackAVoteWithoutABlock(t *testing.T) {
	t.Parallel()
	lose := func(m *sim, nd *node, keyFile []byte) {
		nd.disturbed = true
		m.restore(nd, snapshot{nd.disk(), keyFile})
	}
	for name, harm := range map[string]func(*sim) *node{
		"a dealer, before a renewal": func(m *sim) *node {
			nd := m.dealer(0)
			lose(m, nd, nd.noKeyFile())
			m.post(m.dealer(1), new(Ask))
			return nd
		},
		"a dealer with an old key file": func(m *sim) *node {
			nd := m.dealer(0)
			lose(m, nd, nd.keyFiles[0])
			m.post(m.dealer(1), new(Ask))
			return nd
		},
		"a whole pool, before a draw": func(m *sim) *node {
			lose(m, m.nodes[0], m.nodes[0].noKeyFile())
			lose(m, m.nodes[1], m.nodes[1].noKeyFile())
			m.call = true
			m.untilPhase(Keying)
			return m.winner(0)
		},
		"with a rekey on its way": func(m *sim) *node {
			nd := m.dealer(0)
			nd.p.rekey(m.head(), nil)
			m.step()
			lose(m, nd, nd.noKeyFile())
			m.post(m.dealer(1), new(Ask))
			return nd
		},
		"restored while a rekey is held back": func(m *sim) *node {
			nd := m.dealer(0)
			backup := nd.keyFile()
			m.hold = func(from *node, _ *Note) bool { return from == nd }
			nd.p.rekey(m.head(), nil)
			held := (&Rekey{nd.p.key.Pending.Note}).Encode()
			m.step()
			lose(m, nd, backup)
			m.run(1_000)
			m.hold = nil
			m.transmit(nd, nil, held)
			m.post(m.dealer(1), new(Ask))
			return nd
		},
		"lost again with a reset on its way": func(m *sim) *node {
			nd := m.dealer(0)
			lose(m, nd, nd.noKeyFile())
			m.run(1_000)
			if err := m.takeReset(nd, m.resetWithSpare(nd)); err != nil {
				m.t.Fatal(err)
			}
			m.step()
			lose(m, nd, nd.noKeyFile())
			m.post(m.dealer(1), new(Ask))
			return nd
		},
		"after a reset without the spare": func(m *sim) *node {
			nd := m.dealer(0)
			lose(m, nd, nd.noKeyFile())
			m.post(m.dealer(1), new(Ask))
			m.untilEpoch(2, 20_000)
			m.hold = func(from *node, _ *Note) bool { return from == nd }
			if err := m.takeReset(nd, m.reset(nd)); err != nil {
				m.t.Fatal(err)
			}
			m.until("the reset", 5_000, func() bool { return !nd.p.LockedOut() })
			m.hold = nil
			lose(m, nd, nd.noKeyFile()) // as the runbook says
			return nd
		},
	} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				m := newSim(t, seed, 4, 2, 0)
				m.untilEpoch(1, 5_000)
				m.run(1_000)
				nd := harm(m)
				m.untilEpoch(2, 20_000)
				m.run(1_000)
				if nd.p.Keys(2) != nil {
					t.Fatal("the node has not lost its vote")
				}
				m.halted, m.weather.tornStep = true, 0.5
				for range 200 {
					if nd.p != nil && nd.p.WantsReset() {
						_ = m.takeReset(nd, m.resetWithSpare(nd)) // the operator tries until the alarm changes
					}
					m.step()
				}
				m.weather.tornStep = 0
				m.crash(nd, 0)
				m.run(1_000)
				if keys := nd.p.Keys(2); keys == nil || keys.Signing.Public() != m.head().sitting.Seats[0].Signing {
					t.Fatal("the reset did not bring back the seat's voting key")
				}
				m.halted = false
				m.until("shares", 20_000, m.whole)
			})
		}
	}
}

// The record of what a late winner signs may be gone with its data folder. A second one would let it vote twice.
func TestARecoveredKeyBeginsNoSecondRecord(t *testing.T) {
	m, _ := settled(t, 4, 1)
	nd := m.dealer(0)
	nd.disturbed = true
	m.hold = func(from *node, _ *Note) bool { return from == nd }
	m.draw()
	m.restore(nd, snapshot{nd.disk(), nd.noKeyFile()})
	m.run(1_000)
	if err := m.takeReset(nd, m.resetWithSpare(nd)); err != nil {
		t.Fatal(err)
	}
	m.halted = true
	m.step()
	reset := decode[ratchet.File](t, nd.keyFile())
	reset.Voted = 0 // as it is until the node has taken its seat again
	m.restore(nd, snapshot{nd.disk(), reset.Marshal()})
	out := m.restart(nd, nd.disk()).Step(m.head(), Input{NowMs: m.nowMs})
	if out.NewlySeated || decode[ratchet.File](t, out.KeyFile).Voted != 2 {
		t.Fatal("the node begins a second record, or does not note that it has voted")
	}
}

// A late winner votes, loses its key file and takes up a reset. It then loses its data folder, and its record with that.
func TestAResetRemembersThatTheNodeHasVoted(t *testing.T) {
	m, _ := settled(t, 4, 1)
	nd := m.dealer(0)
	nd.disturbed = true
	m.hold = func(from *node, _ *Note) bool { return from == nd }
	m.draw()
	m.halted = true
	m.restore(nd, snapshot{nd.disk(), nd.noKeyFile()})
	m.run(1_000)
	if err := m.takeReset(nd, m.resetWithSpare(nd)); err != nil {
		t.Fatal(err)
	}
	m.step()
	if m.restart(nd, nil).Step(m.head(), Input{NowMs: m.nowMs}).NewlySeated {
		t.Fatal("the node begins a second record")
	}
}

// A late winner returns after its epoch, and gets the blocks, but is never told that it has caught up.
// It has then erased its voting key, so a copy of it must not give that to a later thief of its operator's key.
func TestASpareKeepsNoVotingKeyOfAPastEpoch(t *testing.T) {
	m, th := settled(t, 4, 1)
	nd := m.dealer(0)
	m.hold = func(from *node, _ *Note) bool { return from == nd }
	m.draw()
	voting := m.head().sitting.Seats[0].Signing
	m.transmit(nd, nil, (&Rekey{nd.p.key.Pending.Note}).Encode())
	m.crash(nd, dayMs)
	m.draw()
	nd.p, nd.height = m.restart(nd, nd.disk()), len(m.blocks)-1
	m.act(nd, nd.p.Step(m.head(), Input{NowMs: m.nowMs}))
	if th.copy(nd); th.keys[voting] != nil {
		t.Fatal("the copy holds the voting key of an epoch that the node has seen close")
	}
}
