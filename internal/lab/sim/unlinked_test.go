//go:build !race

package sim

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// withoutLinks kills two of seven dealers, and cuts each of the others off from one or two of the rest.
func withoutLinks(t *testing.T, rest func(*testing.T, *handoverRig)) {
	Run(t, Options{Seats: 7}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		nodes[5].Crash()
		nodes[6].Crash()
		c.Network.Cut(func(from, to netip.Addr) bool {
			return slices.ContainsFunc([][2]int{{0, 1}, {2, 3}, {3, 4}}, func(gap [2]int) bool {
				a, b := nodes[gap[0]].IP, nodes[gap[1]].IP
				return from == a && to == b || from == b && to == a
			})
		})
		must(t, r.save(30*time.Second))
		rest(t, r)
	})
}

func TestADealerRestartsBesideAMissingLink(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 470, `nothing is saved after the restart`, func(t *testing.T) {
		withoutLinks(t, func(t *testing.T, r *handoverRig) {
			r.Nodes()[0].Crash()
			r.Nodes()[0].Start()
			if err := r.save(30 * time.Second); err != nil {
				t.Errorf("nothing is saved after the restart: %v", err)
			}
		})
	})
}

func TestSavingGoesOnThoughEveryHonestDealerLacksALink(t *testing.T) {
	t.Parallel()
	withoutLinks(t, func(t *testing.T, r *handoverRig) {
		var batch sync.WaitGroup // so large that dealers fetch spares from each other
		for range 40 {
			batch.Go(func() {
				if _, err := r.member.WithTimeout(30*time.Second).Submit(t.Context(), r.member.Address(), make([]byte, 2048)); err != nil {
					t.Error(err)
				}
			})
		}
		batch.Wait()
	})
}

// Two of seven dealers are dead, so a large batch needs two spares at each of the others. One of those has a link to only one.
func TestALargeTradeIsSavedThoughADealerHasOneLink(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 7}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		nodes[5].Crash()
		nodes[6].Crash()
		lost := []netip.Addr{nodes[1].IP, nodes[2].IP, nodes[3].IP}
		c.Network.Cut(func(from, to netip.Addr) bool {
			return from == nodes[0].IP && slices.Contains(lost, to) || to == nodes[0].IP && slices.Contains(lost, from)
		})
		must(t, r.save(30*time.Second))
		for range 3 {
			_, err := r.member.WithTimeout(30*time.Second).Submit(t.Context(), r.member.Address(), make([]byte, 40_000))
			must(t, err)
		}
	})
}

// In each case f dealers are faulty, and every two honest ones have a link or an honest third in common.
func TestLargeTradesArePromptThoughManyDealersHaveFewLinks(t *testing.T) {
	t.Parallel()
	for name, sc := range map[string]struct {
		seats, live int
		dripper     bool // the last live one
		linked      func(a, b int) bool
	}{
		"in a ring":        {seats: 16, live: 11, linked: func(a, b int) bool { return slices.Contains([]int{1, 3, 8, 10}, b-a) }},
		"by a bridge":      {seats: 16, live: 11, linked: func(a, b int) bool { return a >= 3 || b < 3 || b == 10 }},
		"beside a dripper": {seats: 13, live: 10, dripper: true, linked: func(a, b int) bool { return a >= 2 || b >= 8 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Options{Seats: sc.seats}, func(t *testing.T, c *Cluster) {
				r, nodes := newHandoverRig(t, c), c.Nodes()
				for _, p := range nodes[sc.live:] {
					p.Crash()
				}
				if sc.dripper {
					nodes[sc.live-1].Wear("dripper")
				}
				at := func(ip netip.Addr) int { return slices.IndexFunc(nodes, func(p *Process) bool { return p.IP == ip }) }
				c.Network.Cut(func(from, to netip.Addr) bool {
					a, b := min(at(from), at(to)), max(at(from), at(to))
					return a >= 0 && a != b && !sc.linked(a, b)
				})
				must(t, r.save(30*time.Second))
				time.Sleep(10 * time.Second) // for the lost links to be noticed
				for range 3 {
					began := time.Now()
					// Relayed votes take seconds for any trade. Waiting for four neighbours in turn would take 16 s more.
					_, err := r.member.WithTimeout(15*time.Second).Submit(t.Context(), r.member.Address(), make([]byte, 40_000))
					must(t, err)
					t.Log(time.Since(began))
				}
			})
		})
	}
}
