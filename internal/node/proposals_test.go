//go:build !race

package node_test

import (
	"context"
	"flag"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

var backlogSeats = flag.Int("backlog-seats", 10, "the committee of TestABacklogOfCertificatesDoesNotStallOrdering")

// An uplink sends a dealer's votes one after another at a fixed rate, and counts what ordering moves.
type uplink struct {
	peer.Network
	perByte       time.Duration
	sent, fetched *atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func (u *uplink) Send(to peer.Addr, m peer.Method, message []byte) {
	if m != remote.Vote {
		u.Network.Send(to, m, message)
		return
	}
	u.sent.Add(int64(len(message)))
	u.mu.Lock()
	defer u.mu.Unlock()
	wait := max(time.Until(u.free), 0) + time.Duration(len(message))*u.perByte
	u.free = time.Now().Add(wait)
	time.AfterFunc(wait, func() { u.Network.Send(to, m, message) })
}

func (u *uplink) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	reply, err := u.Network.Call(ctx, to, m, request)
	if m == remote.Certificates {
		u.fetched.Add(int64(len(reply)))
	}
	return reply, err
}

func (w *mesh) withUplinks(perByte time.Duration) (sent, fetched *atomic.Int64) {
	sent, fetched = new(atomic.Int64), new(atomic.Int64)
	for _, end := range w.ends {
		end.Network = &uplink{Network: end.Network, perByte: perByte, sent: sent, fetched: fetched}
	}
	return sent, fetched
}

// backlog returns offers for so many batches of one trade, each acknowledged by every seat.
func (w *mesh) backlog(batches int) (offers [][]byte, bytes int) {
	sitting, all := w.verifier().Latest(), w.Genesis.Size().All()
	for range batches {
		var o batch.Offer
		ok(w.t, wire.Unmarshal(w.certificate(sitting, all, all), &o))
		o.Beat = batch.LongestBeat
		offers = append(offers, wire.Marshal(&o))
	}
	return offers, batches * len(offers[0])
}

// A proposer would need a second to send these certificates to every seat, which is over four times its turn.
func TestABacklogOfCertificatesDoesNotStallOrdering(t *testing.T) {
	inMesh(t, quorum.Size(*backlogSeats), func(w *mesh) {
		const batches = 60
		offers, bytes := w.backlog(batches)
		whole := bytes * (*backlogSeats - 1)
		sent, fetched := w.withUplinks(time.Second / time.Duration(whole))
		for _, offer := range offers {
			w.certify(w.Genesis.Size().All(), offer)
		}
		took := w.awaitTrades(0, "the backlog's block", batches)
		w.t.Logf("ordered in %v, with %d bytes of votes", took, sent.Load())
		if took > 700*time.Millisecond || sent.Load() > int64(whole/3) || fetched.Load() > 0 {
			w.t.Errorf("that is too slow or too much: a whole proposal to all has %d bytes, and %d were fetched", whole, fetched.Load())
		}
	})
}

// The gateway keeps each certificate from two seats, so that any proposer holds some that every other seat lacks.
func TestADealerFetchesOnlyTheCertificatesThatItWasNotOffered(t *testing.T) {
	inMesh(t, 7, func(w *mesh) {
		const batches = 42
		offers, bytes := w.backlog(batches)
		_, fetched := w.withUplinks(1)
		for i, offer := range offers {
			to := w.Genesis.Size().All()
			to.Remove(i % 7)
			to.Remove((i + 1) % 7)
			w.certify(to, offer)
		}
		took := w.awaitTrades(0, "the backlog's blocks", batches)
		if took > 1500*time.Millisecond || fetched.Load() == 0 || fetched.Load() > int64(2*bytes) {
			w.t.Errorf("ordering took %v, and dealers that lacked %d bytes fetched %d", took, 2*bytes, fetched.Load())
		}
	})
}
