package node

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A switched network has all its links, or none.
type switched struct {
	peer.Network
	up bool
}

func (n *switched) Up(peer.Addr) bool { return n.up }

func TestADealerThatIsCutOffIsNotStocked(t *testing.T) {
	l := ledgertest.New(t, 4)
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		c, links := l.State.Committee, new(switched)
		n := bare(l, c.Seats[0].Key)
		n.store = history
		n.backfill.proof.complete.Store(true)
		n.rotation.terms.add(&term{dealer: n.dealer, keys: new(handover.Keys), scope: l.State.Scope(c.Epoch), dealers: remote.Dealers(links, c)})
		for _, links.up = range []bool{true, false, true} {
			n.backfill.takeStock()
			time.Sleep(columnLag + time.Second)
			if n.backfill.takeStock(); n.backfill.holes.Load().stocked != links.up {
				t.Errorf("its links are up: %v, and it is stocked: %v", links.up, !links.up)
			}
		}
	})
}

func TestADealerWithNoKeysIsCutOffWhenNoOtherAnswers(t *testing.T) {
	l := ledgertest.New(t, 4)
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		seats := l.State.Committee.Seats
		n := bare(l, seats[0].Key)
		n.store = history
		for _, answers := range []bool{true, false, true} {
			n.backfill.cutOff(n.now())
			time.Sleep(standbySilence + time.Second)
			if answers {
				n.sources.contacts.heard(seats[1].Key, &remote.StatusReply{CaughtUp: true})
			}
			if n.backfill.cutOff(n.now()) == answers {
				t.Errorf("another dealer answers: %v, and it is cut off: %[1]v", answers)
			}
		}
	})
}
