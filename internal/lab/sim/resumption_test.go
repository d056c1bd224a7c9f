//go:build !race

package sim

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
)

// One dealer of four is cut off, perhaps through a draw, and another then dies. Once the cut
// has healed a quorum of honest dealers is connected, so saving must resume within 10 s.
func healBesideADeadDealer(t *testing.T, throughADraw bool, die func(*Cluster, *Process)) {
	o := Options{Seats: 4, Latency: func(_, _ netip.Addr) time.Duration { return 40 * time.Millisecond }}
	Run(t, o, func(t *testing.T, c *Cluster) {
		r, away, dead := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		must(t, r.save(time.Minute))
		heal := c.Network.Cut(func(from, to netip.Addr) bool { return from == away.IP || to == away.IP })
		if throughADraw {
			r.draw(dead)
		} else {
			time.Sleep(10 * time.Second)
		}
		die(c, dead)
		heal()
		began := time.Now()
		must(t, r.save(time.Minute))
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("saving resumed only %v after the partition", took)
		}
	})
}

func crashing(_ *Cluster, p *Process) { p.Crash() }

func TestSavingResumesWithinTenSecondsOfAPartitionBesideADeadDealer(t *testing.T) {
	t.Parallel()
	healBesideADeadDealer(t, false, crashing)
}

func TestSavingResumesWithinTenSecondsOfAPartitionThatHidADraw(t *testing.T) {
	t.Parallel()
	healBesideADeadDealer(t, true, crashing)
}

// No reset of a connection tells the others that the dealer is dead.
func TestSavingResumesWithinTenSecondsBesideADealerThatFellSilent(t *testing.T) {
	t.Parallel()
	healBesideADeadDealer(t, true, func(c *Cluster, p *Process) {
		c.Network.Cut(func(from, to netip.Addr) bool { return from == p.IP || to == p.IP })
	})
}

// The failed dealer answers pings and nothing else, as one does whose disk hangs.
func TestSavingResumesWithinTenSecondsBesideADealerThatOnlyAnswersPings(t *testing.T) {
	t.Parallel()
	healBesideADeadDealer(t, true, func(c *Cluster, p *Process) {
		p.Crash()
		links, err := peer.New(sign.NewKey(), peer.Options{Listen: p.Address, Sockets: c.Network.Sockets(p.IP)})
		must(t, err)
		context.AfterFunc(c.Context(), func() { links.Close() })
	})
}
