package handover

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
)

func TestANoticeGrowsWithTheLedger(t *testing.T) {
	for _, c := range []struct{ roundMs, trades, wantMs uint64 }{
		{0, 0, 0}, {0, 3_999, 0}, {0, 4_000, 1_000}, {defaultRoundMs, 40_000, 10_000}, {defaultRoundMs, 1 << 40, 10_000}, {10_000, 1 << 40, 2_000},
	} {
		if got := (Rules{RoundMs: c.roundMs}).NoticeMs(c.trades); got != c.wantMs {
			t.Errorf("%+v: got %d ms", c, got)
		}
	}
}

// A liar has cheated another, who complains only in the notice. One winner is absent, and rekeys in it.
// The authority allows a later version and calls a round, and the ledger stops for longer than a lapse takes.
func TestNothingInANoticeChangesTheComingCommittee(t *testing.T) {
	const cheated, absent = 1, 6
	m := founded(t, 7, 1)
	m.run(2_000)
	m.corrupt(first(2), spoiler{1 << cheated})
	m.trades, m.call = 40_000, true
	m.hold = func(from *node, n *Note) bool { return m.liarsDealFirst(from, n) || from.seat == absent }
	m.untilPhase(Notice)
	s := m.head()
	hint, oldKey := s.Coming(), s.IncomingKey(absent)
	complaint := dealOf(s.deals, 0).Complain(cheated, &m.nodes[cheated].p.duties.secrets.Resharing)
	if err := s.Clone().Apply(m.sign(m.nodes[cheated], complaint), m.env()); !errors.Is(err, code.Replayed) {
		t.Fatalf("a complaint in the notice is met with %v", err)
	}
	m.hold, m.halted = nil, true
	m.run(2 * LapseMs)
	for _, nd := range m.nodes {
		if slices.ContainsFunc(secretsOn(t, nd.disk()), func(k *Secrets) bool { return k.Seated && k.Epoch == 2 }) {
			t.Fatalf("%s is seated before the closing, which a lost watermark would take for a vote", nd.Name)
		}
	}
	m.halted, m.call = false, true
	if took := m.untilEpoch(2, 10_000); took < 7_000 {
		t.Errorf("the notice ended %d ms after the outage", took)
	}
	c := m.head().sitting
	if !slices.Equal(c.Vault, hint.Vault) || !slices.Equal(c.DeliveryKeys(), hint.DeliveryKeys()) || c.Seats[absent].Signing == oldKey {
		t.Error("the committee has other keys than its hint, or the late winner a voting key that it has erased")
	}
	m.until("shares", 3_000, m.whole)
	m.untilEpoch(3, 20_000)
	for _, b := range m.blocks {
		decode[State](t, wire.Marshal(b.state))
	}
	if !bytes.Equal(wire.Marshal(m.replay()), wire.Marshal(m.head())) {
		t.Error("the blocks replay to another state")
	}
}

func TestADecreeInANoticeChangesNoVersion(t *testing.T) {
	m := founded(t, 4, 1)
	m.trades, m.call = 40_000, true
	m.untilPhase(Dealing)
	for _, offer := range m.head().offers[:m.n] {
		offer.Version = 4
	}
	m.untilPhase(Notice)
	m.head().Allow(4)
	m.untilEpoch(2, 11_000)
	if version := m.head().sitting.Version; version != 2 {
		t.Errorf("the hint named version 2, and version %d sits", version)
	}
}

func TestVersion1GivesNoNotice(t *testing.T) {
	m := foundedAsShipped(t, 4, 1, defaultRoundMs)
	m.trades, m.call = 40_000, true
	m.untilEpoch(2, 3_000)
}
