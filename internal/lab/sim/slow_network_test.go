//go:build !race

package sim

import (
	"testing"
	"time"
)

// No dealer's own work shows that the others are slow to reach, and 5 of 16 turns may fail for liars.
func TestANetworkThatTurnsSlowCostsFewTurns(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 16}, func(t *testing.T, c *Cluster) {
		m, node := startGrid(t, c, 1).controller(0).WithTimeout(time.Minute), c.Nodes()[0]
		saveOnTheBeat(t, m, 1, func() {})
		first := headerAt(t, node, node.Status().Height)
		for _, p := range c.Nodes() {
			c.Network.Slow(p.IP, 250*time.Millisecond)
		}
		took := saveOnTheBeat(t, m, 1, func() {})
		time.Sleep(time.Second)
		last := headerAt(t, node, node.Status().Height)
		if lost := last.Turn.Number - first.Turn.Number - (last.Height - first.Height); lost > 2 || took > 4*time.Second {
			t.Errorf("%d turns were lost, and the save took %v", lost, took)
		}
	})
}
