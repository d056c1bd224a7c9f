package handover

import "testing"

// A late winner votes with a key from its key file, which outlives its data folder. If it
// began a new signing record after losing that folder, it would sign again where it has signed.
func TestAWipedLateWinnerIsNotNewlySeatedAgain(t *testing.T) {
	m := founded(t, 7, 2)
	m.nodes[4].unready, m.nodes[5].unready = true, true
	m.call = true
	m.untilPhase(Keying)
	late := m.winner(2)
	late.p, late.upAtMs = nil, m.nowMs+60_000
	m.untilEpoch(2, 12_000)

	// Each start has an empty data folder, and the key file that the last one left.
	for _, first := range []bool{true, false, false} {
		p := m.restart(late, nil)
		out := p.Step(m.head(), Input{NowMs: m.nowMs, CaughtUp: true})
		if out.KeyFile != nil {
			late.keyFiles = append(late.keyFiles, out.KeyFile)
		}
		if p.Keys(2) == nil || out.NewlySeated != first {
			t.Fatalf("it has a key: %v, and is newly seated: %v", p.Keys(2) != nil, out.NewlySeated)
		}
	}
}
