//go:build !race

package sim

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// The dealer keeps its watermark, and with it a copy of its signing record.
func TestSavingResumesBesideADeadDealerAndAWipedOne(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 207, `the wiped dealer has its columns, and no trade is saved`, func(t *testing.T) {
		Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
			r, dead, wiped := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
			dead.Crash()
			must(t, r.save(time.Minute))
			wiped.Wipe()
			wiped.Start()
			time.Sleep(10 * time.Second)
			r.require("its columns", func() bool { s := wiped.Status(); return s.CaughtUp && s.Missing == 0 })
			if err := r.save(time.Minute); err != nil {
				t.Errorf("the wiped dealer has its columns, and no trade is saved: %v\n%s", err, r.describe())
			}
		})
	})
}
