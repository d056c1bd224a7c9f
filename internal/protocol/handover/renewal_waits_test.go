package handover

import (
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// renewsAfterAMove moves a dealer, after a draw that lapsed or with none.
func renewsAfterAMove(t *testing.T, lapse bool) {
	m := foundedAsShipped(t, 4, escrowVersion, 0)
	if lapse {
		m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindAccept && m.head().lapses == 0 }
		m.call = true
		m.until("lapse", 3*LapseMs, func() bool { return m.head().lapses > 0 })
	}
	moved := m.dealer(0).Node
	moved.Address = "elsewhere:1"
	m.head().Move(moved)
	if m.run(60_000); m.epoch() == 1 {
		t.Error("a minute after the move, the committee has the old address")
	}
}

func TestAMoveBringsARenewal(t *testing.T) { renewsAfterAMove(t, false) }

func TestAMoveAfterALapseBringsARenewal(t *testing.T) {
	knownbug.Fails(t, 373, `has the old address`, func(t *testing.T) { renewsAfterAMove(t, true) })
}

func TestAResetEndsTheKeysOfItsSeat(t *testing.T) {
	knownbug.Fails(t, 374, `still votes with the key`, func(t *testing.T) {
		m := foundedAsShipped(t, 4, escrowVersion, 0)
		m.run(60_000)
		nd, stolen := m.dealer(0), m.head().sitting.Seats[0].Signing
		m.transmit(nd, nil, (&Rekey{m.reset(nd).Pending.Note}).Encode())
		nd.disturbed = true
		m.until("reset", 5_000, func() bool { return m.head().KeyEntry(nd.Key).Generation > 0 })
		if m.run(60_000); m.head().sitting.Seats[0].Signing == stolen {
			t.Error("a minute after its reset, the seat still votes with the key that a thief may have")
		}
	})
}
