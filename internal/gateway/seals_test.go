package gateway

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// sealCounter is dealers that keep the seals which they are sent.
type sealCounter struct {
	*fakeDealers
	mu   sync.Mutex
	sent [][]byte
}

func (n *sealCounter) Send(to peer.Addr, m peer.Method, message []byte) {
	if m != remote.Seal {
		n.fakeDealers.Send(to, m, message)
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sent = append(n.sent, message)
}

// take returns the seals that were sent since the last call.
func (n *sealCounter) take() (sent [][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	sent, n.sent = n.sent, nil
	return sent
}

// All members but one show forged and old seals as fast as they can. The last has the true one of the next block.
func TestForgersCannotCrowdOutAReadersSeal(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &sealCounter{fakeDealers: r.fakeDealers}
		r.client = r.startGatewayOn(dealers)
		id, _ := r.trade(0)
		var old, next []byte
		r.with(func() { // a quorum seals a block, and no dealer in reach hears of that
			blocks, chain := r.blocks, r.chain
			old, next = wire.Marshal(blocks[len(blocks)-1].Sealed()), wire.Marshal(r.seal(ledger.Body{}).Sealed())
			r.blocks, r.chain = blocks, chain
		})
		forged := bytes.Clone(next)
		forged[len(forged)-40] ^= 1
		show := func(member int, sealed []byte) {
			_, err := r.client.Lookup(r.ctx, r.as(member), &api.LookupRequest{Id: id[:], Challenge: make([]byte, 32), Sealed: sealed})
			r.must(err)
		}
		expect := func(copies int, when string) {
			t.Helper()
			sent := dealers.take()
			if len(sent) != copies {
				t.Errorf("%s, the dealers were sent %d seals, not %d", when, len(sent), copies)
			}
			for _, sealed := range sent {
				if !bytes.Equal(sealed, next) {
					t.Errorf("%s, a dealer was sent another seal than the true one", when)
				}
			}
		}
		flood := func() {
			for member := 1; member < rigMembers; member++ {
				for _, sealed := range [][]byte{old, forged, forged, []byte("junk")} {
					show(member, sealed)
				}
			}
		}

		show(0, next)
		expect(0, "while the ledger moves")
		time.Sleep(tipOfferGap)
		flood()
		expect(0, "after a flood")
		show(1, next)
		expect(0, "when a forger has had its one check")
		show(0, old)
		show(0, next)
		expect(4, "when an honest member shows it")
		flood()
		show(0, next)
		expect(0, "within the same second")
		time.Sleep(tipOfferGap)
		flood()
		expect(4, "a second later")
	})
}
