//go:build !race

package sim

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"
)

// Two of seven dealers are dead, and each of the others lacks a link to one or two of the rest.
func TestSavingGoesOnThoughEveryHonestDealerLacksALink(t *testing.T) {
	t.Parallel()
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
		began := time.Now()
		must(t, r.save(30*time.Second))
		t.Log("saving resumed after", time.Since(began))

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
