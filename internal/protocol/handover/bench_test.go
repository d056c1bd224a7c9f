package handover

import (
	"testing"
)

// BenchmarkApply folds one whole handover among 64, as each of the nodes must.
func BenchmarkApply(b *testing.B) {
	m := founded(b, 64, 2)
	from := len(m.blocks)
	m.call = true
	m.untilEpoch(2, 2_000)
	for b.Loop() {
		s := m.blocks[from-1].state.Clone()
		for _, block := range m.blocks[from:] {
			block.applyTo(b, s)
		}
	}
}

// BenchmarkClose is the part of a handover during which ordering waits.
func BenchmarkClose(b *testing.B) {
	m := founded(b, 64, 2)
	nd, last := m.nodes[0], len(m.blocks)-1
	b.Run("commitments", func(b *testing.B) {
		for b.Loop() {
			s := m.blocks[last-1].state.Clone()
			s.beginNotice(m.env())
			s.closeIfDue(m.env())
			s.Advance()
		}
	})
	b.Run("shares", func(b *testing.B) {
		for b.Loop() {
			m.restart(nd, nd.disks[1]).Step(m.head(), Input{})
		}
	})
}

func BenchmarkIdleStep(b *testing.B) {
	m := founded(b, 64, 2)
	for b.Loop() {
		m.nodes[0].p.Step(m.head(), Input{NowMs: m.nowMs, Ready: true})
	}
}
