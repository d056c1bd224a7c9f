package handover

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// Two seats miss two handovers in a row. The liars spoilt the first escrows, and deal the second honestly.
// All that was said about the first is said again, by a thief who has the first late key.
func TestNothingOfOneEscrowServesAnother(t *testing.T) {
	const honest, other, away = 4, 5, 6
	m, _ := missHandover(t, 7, true)
	m.dealer(away).upAtMs = m.nowMs
	m.until("share", 10_000, func() bool { return m.shares(m.dealer(away)) != nil })
	old, key := m.head(), m.dealer(away).p.tenure.secrets.Resharing
	offer, release := old.LateOffer(away, &key), m.dealer(honest).p.release(old, away)
	spoilt := []EscrowPartials{partialsOf(m, old.origin.deals[0], first(3), away)}
	taken := func(s *State, seat int, offer []byte) bool {
		s = s.Clone()
		s.takeLateOffer(&Rekey{ratchet.Note{Node: m.dealer(seat).Key, Payload: offer}})
		return s.LateKey(seat) != group.Encoded{}
	}
	if taken(old, other, offer) || taken(old, honest, old.LateOffer(honest, &key)) || !taken(old, other, old.LateOffer(other, &key)) {
		t.Error("a late offer serves another seat, or one with no escrow, or none")
	}
	if m.pleadWith(m.dealer(honest), old, away, &Opening{Epoch: 2, Spoilt: spoilt}) == nil {
		t.Fatal("the complaint convicts nobody in its own epoch")
	}

	m.corrupt(first(2), spoiler{})
	m.crash(m.dealer(away), dayMs)
	m.call = true
	m.untilEpoch(3, 20_000)
	if taken(m.head(), away, offer) {
		t.Error("a late offer serves another epoch")
	}
	m.dealer(away).upAtMs = m.nowMs
	m.until("share", 10_000, func() bool { return m.shares(m.dealer(away)) != nil })
	s := wire.Clone(m.head())
	if dealOf(s.origin.deals, 0) == nil || m.pleadWith(m.dealer(honest), s, away, &Opening{Epoch: 3, Spoilt: spoilt}) != nil {
		t.Error("the accused did not deal again, or is convicted of another epoch's fault")
	}
	for _, sealed := range [][]byte{release, m.dealer(honest).p.release(s, away)} {
		if _, err := s.OpenRelease(honest, away, &key, sealed); err == nil {
			t.Error("the last epoch's late key opens a release")
		}
	}
}
