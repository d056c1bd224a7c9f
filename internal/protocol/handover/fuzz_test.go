package handover

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// eventful returns a short history with every kind of note in it.
func eventful(f *testing.F) *sim {
	m := founded(f, 4, 1)
	m.corrupt(first(1), spoiler{m.n.All()})
	m.hold = m.liarsDealFirst
	m.nodes[3].unready, m.call = true, true
	m.untilEpoch(2, 12_000)
	m.nodes[3].unready = false
	m.run(2_000)
	m.post(m.nodes[3], new(Ask))
	m.untilEpoch(3, 12_000)
	return m
}

// FuzzNote signs what it is given, so as to get past the signature check.
func FuzzNote(f *testing.F) {
	m := eventful(f)
	var seeds []*Note
	for _, b := range m.blocks {
		for _, note := range b.notes {
			seeds = append(seeds, decode[Note](f, note))
		}
	}
	next := m.signingKey()
	wiretest.Fuzz(f, func(t *testing.T, n *Note) {
		for _, b := range m.blocks {
			s := b.state.Clone()
			note := Scope{m.rules.Ledger, n.Epoch, n.Attempt}.Sign(n.Seat, m.signerOf(s, m.nodes[n.Seat%4], n.Body), n.Body)
			if r, ok := n.Body.(*Rekey); ok {
				note = m.resign(s, *r, next)
			}
			if s.Apply(note, b.env) != nil && !bytes.Equal(wire.Marshal(s), wire.Marshal(b.state)) {
				t.Fatal("a refused note changed the state")
			}
		}
	}, seeds...)
}

// resign makes a rekey the next one of its node, so that the offer inside is looked at.
func (m *sim) resign(s *State, r Rekey, next *sign.PrivateKey) []byte {
	if nd := m.byKey[r.Node]; nd != nil {
		e, authority := s.keys.Entry(r.Node), nd.operator
		if !r.IsReset() {
			r.Generation, r.Count, authority = e.Generation, e.Count+1, m.key(nd, e.Key)
		}
		r.Sign(m.rules.Ledger, authority, next)
	}
	return r.Encode()
}

func FuzzState(f *testing.F) {
	m := eventful(f)
	var seeds []*State
	for _, b := range m.blocks {
		seeds = append(seeds, b.state)
	}
	wiretest.Fuzz(f, func(_ *testing.T, s *State) {
		m.restart(m.nodes[1], m.nodes[1].disk()).Step(s, Input{NowMs: m.nowMs, Ready: true})
		for _, b := range m.blocks {
			for _, note := range b.notes {
				if s.Apply(note, b.env) == nil && s.Closing() != nil {
					s.Advance()
				}
			}
			s.Status()
		}
	}, seeds...)
}

func FuzzSaved(f *testing.F) {
	m := eventful(f)
	var seeds []*Saved
	for _, disk := range m.nodes[1].disks[1:] {
		seeds = append(seeds, decode[Saved](f, disk))
	}
	wiretest.Fuzz(f, func(_ *testing.T, saved *Saved) {
		saved.Ledger, saved.Identity = m.rules.Ledger, m.nodes[1].Key
		p := m.restart(m.nodes[1], wire.Marshal(saved))
		for _, b := range m.blocks {
			p.Step(b.state, Input{NowMs: b.env.TimeMs, Ready: true})
			p.Keys(b.epoch)
		}
	}, seeds...)
}

func FuzzOpening(f *testing.F) {
	m, victim := cheat(f, 4)
	complaint := victim.p.tenure.rescue.gaps[0].complaint
	wiretest.Fuzz(f, func(t *testing.T, o *Opening) {
		for _, pair := range [][2]*node{{victim, m.dealer(1)}, {m.dealer(1), victim}} {
			p := m.restart(pair[1], pair[1].disk())
			p.Step(m.head(), Input{NowMs: m.nowMs})
			if out, _ := p.Receive(m.head(), pair[0].Key, wire.Marshal(o)); out.Save != nil {
				t.Fatal("one message changed a dealer's secrets")
			}
		}
	}, &Opening{Epoch: 2, Complaints: []Complaint{*complaint}}, &Opening{Epoch: 2, SubShares: make([]SubShare, 2)})
}
