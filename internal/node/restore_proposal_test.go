package node

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/abridge"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// proposalOf returns a proposal that lists one certificate many times, whole and abridged.
func proposalOf(entries int) (c *batch.Certificate, whole, abridged []byte) {
	c = &batch.Certificate{Count: 1, Acks: make([]batch.Ack, 64)}
	var body ledger.Body
	for range entries {
		body.Entries = append(body.Entries, ledger.Entry{Certificate: *c})
	}
	whole = wire.Marshal(&ibft.Message{Payload: &ibft.Proposal{Block: ibft.NewBlock(nil, wire.Marshal(&body))}})
	return c, whole, new(abridge.Cache).Abridge(sign.PublicKey{}, whole)
}

func TestAFloodOfAbridgedProposalsCostsOnlyItsSeatsBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _, full := proposalOf(117)
		_, _, overfull := proposalOf(ledger.MaxEntries)
		dealer := new(term)
		dealer.proposals.noteOffer(sign.PublicKey{1}, c)
		var copied [3]int
		receive := func(seat int, message []byte) { copied[seat] += len(message) }
		for range 100 {
			dealer.restore(0, full, receive)
		}
		dealer.restore(1, overfull, receive)
		dealer.restore(2, full, receive)
		if copied[0] > namedPerSecond || copied[1] > 0 || copied[2] == 0 {
			t.Errorf("bytes restored for a flood, for more than a block holds, and for an honest seat: %v", copied)
		}
	})
}

// A muteProposer counts calls, and answers none.
type muteProposer struct {
	peer.Network
	calls *atomic.Int32
}

func (m muteProposer) Call(ctx context.Context, _ peer.Addr, _ peer.Method, _ []byte) ([]byte, error) {
	m.calls.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestALateOfferCompletesAProposalWhoseProposerIsAskedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, whole, abridged := proposalOf(2)
		var calls, received atomic.Int32
		dealer := &term{ctx: t.Context(), dealers: []remote.Node{{Network: muteProposer{calls: &calls}}}}
		for range 10 {
			dealer.restore(0, abridged, func(_ int, message []byte) {
				received.Add(1)
				if !bytes.Equal(message, whole) {
					t.Error("the engine got a proposal that is not whole")
				}
			})
			time.Sleep(time.Second)
		}
		dealer.proposals.noteOffer(sign.PublicKey{1}, c)
		synctest.Wait()
		if calls.Load() != 1 || received.Load() != 1 {
			t.Errorf("%d calls to the proposer, and %d proposals for the engine", calls.Load(), received.Load())
		}
	})
}
