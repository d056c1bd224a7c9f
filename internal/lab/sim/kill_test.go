//go:build !race

package sim

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/storage/disk"
)

// A dealer is killed as it begins the signing record of a new epoch, with the record's name only in the
// page cache. Its next run loses power just before it votes. Beside a silent dealer it is then needed.
func TestAKillAndALossOfPowerAtANewSeatCostNoVote(t *testing.T) {
	t.Parallel()
	const record = "record-2" + disk.DraftSuffix
	var victim atomic.Pointer[Process]
	var step atomic.Int32
	writing := func(p *Process, op, path string) {
		switch name := filepath.Base(path); {
		case p != victim.Load():
		case op == "create" && name == record && step.CompareAndSwap(0, 1):
		case op == "sync" && name == node.EngineDir && step.CompareAndSwap(1, 2):
			p.PowerOff(Killed)
		case op == "create" && name == record && step.CompareAndSwap(2, 3):
			p.PowerOff(0)
		}
	}
	Run(t, Options{Seats: 4, Writing: writing}, func(t *testing.T, c *Cluster) {
		r, p, silent := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		victim.Store(p)
		r.callRound()
		r.require("the kill", func() bool { return step.Load() == 2 })
		silent.Crash()
		p.Crash()
		p.Start()
		r.require("the loss of power", func() bool { return step.Load() == 3 })
		p.Crash()
		p.Start()
		if err := r.save(time.Minute); err != nil {
			t.Errorf("with one silent dealer of four, nothing is saved: %v\n%s", err, r.describe())
		}
	})
}
