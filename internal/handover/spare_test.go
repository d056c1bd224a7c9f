package handover

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/ratchet"
)

// loseKeyFile restarts a node on its data folder alone.
func (m *sim) loseKeyFile(nd *node) {
	nd.disturbed = true
	m.restore(nd, snapshot{disk: nd.disk(), keyFile: nd.noKeyFile()})
}

func TestADealerVotesWheneverItLosesItsKeyFile(t *testing.T) {
	// The loss comes at each step of a draw and of the rekey that follows, and another draw follows that.
	for steps := range 12 {
		m, _ := settled(t, 4, 1)
		nd := m.nodes[3]
		m.call = true
		m.run(uint64(steps) * stepMs)
		m.loseKeyFile(nd)
		m.untilEpoch(2, 12_000)
		m.run(2_000)
		m.draw()
		if k := nd.p.Keys(3); k == nil || k.Signing.Public() != m.head().sitting.Seats[3].Signing || !nd.p.LockedOut() {
			t.Errorf("after a loss at step %d, the dealer has no vote or raises no alarm", steps)
		}
	}
}

func TestARekeyErasesTheSpareOfTheOldKey(t *testing.T) {
	m, _ := settled(t, 4, 1)
	m.draw()
	m.run(2_000)
	m.call, m.hold = true, func(_ *node, n *Note) bool { return n.Body.kind() == kindAccept }
	m.untilPhase(Dealing) // each has offered, by another rekey
	for _, nd := range m.nodes {
		for _, file := range nd.keyFiles {
			key := decode[ratchet.File](t, file).Key
			seed := key.Seed()
			if held, current := bytes.Contains(nd.disk(), seed[:]), key.Public() == m.head().NodeKey(nd.Key); held != current {
				t.Errorf("%s holds a spare: %v, of its current key: %v", nd.Name, held, current)
			}
		}
	}
}

// If it began a new signing record, it would sign again where it has signed.
func TestADealerThatVotesByASpareIsNewlySeatedOnce(t *testing.T) {
	m, _ := settled(t, 4, 1)
	nd := m.nodes[3]
	m.loseKeyFile(nd)
	before := nd.disk()
	m.draw()
	newlySeated := func(disk []byte) bool { return m.restart(nd, disk).Step(m.head(), Input{NowMs: m.nowMs}).NewlySeated }
	if newlySeated(before) {
		t.Error("again on an old data folder")
	}
	m.halted = true
	if err := m.takeReset(nd, m.reset(nd)); err != nil {
		t.Fatal(err)
	}
	m.step()
	if newlySeated(before) {
		t.Error("again on an old data folder, after a reset")
	}
	m.loseKeyFile(nd)
	if newlySeated(nd.disk()) {
		t.Error("again after another loss of the key file")
	}
}
