package node

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func (*silent) Send(peer.Addr, peer.Method, []byte) {}

func TestAVoterWaitsOnlyOnceForABatchThatItCannotGet(t *testing.T) {
	l := ledgertest.New(t, 4)
	o := l.Offer(nil, l.Draft())
	bubble.Test(t, func(t *testing.T) {
		voter := bareDealer(t, l)
		n, id := voter.node, o.Certificate.Batch
		voter.ctx, voter.keys, n.Network = t.Context(), new(handover.Keys), new(silent)
		defer n.sources.fetcher.Close()
		defer n.running.Close()
		expect := func(when string, waits, refuses bool) {
			began := time.Now()
			err := voter.vouchForAll(t.Context(), l.State.Tip.Height+1, 1, []ledger.Offer{o})
			if (time.Since(began) > 0) != waits || (err != nil) != refuses {
				t.Errorf("%s, it took %v to say %v", when, time.Since(began), err)
			}
		}
		expect("at first", true, true)
		expect("in a later turn", false, true)
		if err := n.follower.keepPending(id, o.Manifest, []batch.Column{l.Column(id, 0)}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		expect("after a late delivery", false, false)
	})
}
