//go:build !race

package sim

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/peer"
)

// Nobody is faulty and every clock is right. Six proposals are lost, which raises the timeouts,
// and the ledger then lies idle. A proposer must not take that for the work of a slow clock.
func TestAnOutageDoesNotBackdateLaterReceipts(t *testing.T) {
	plot := new(censorship)
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return rekeyCensor{links, p, plot}
	}
	Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		plot.failBelow.Store(6)
		must(t, r.save(5*time.Minute))
		plot.failBelow.Store(0)
		time.Sleep(2 * time.Minute)
		sent := time.Now()
		must(t, r.save(time.Minute))
		if early := sent.Sub(r.trades[1].receipt.Time); early > 10*time.Second {
			t.Errorf("a receipt is dated %v before its trade was sent", early.Round(time.Second))
		}
	})
}
