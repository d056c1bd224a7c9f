//go:build !race

package sim

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// A dealer comes back with an old key folder and an empty disk, and abstains for two blocks. The liar tells it
// that nothing has happened since, and then shows it just those two. So abstaining does not make up for an old watermark.
func TestAnOldKeyFolderBesideAnEmptyDiskHelpsNoLiarToFork(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 97, `is sealed twice`, func(t *testing.T) {
		Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
			r, nodes := newHandoverRig(t, c), c.Nodes()
			victim, liar, witness, absent := nodes[0], nodes[1], nodes[2], nodes[3]
			time.Sleep(2 * time.Minute) // the rekeys that follow the founding
			absent.Crash()
			restoreVictim, tellOfNone := backUp(victim), backUp(liar)
			victim.Start()
			save := func() {
				liar.Start()
				must(t, r.save(time.Minute))
				must(t, r.save(time.Minute))
				time.Sleep(time.Second)
			}
			save()
			shown, tellOfSome := liar.Status().Height, backUp(liar)
			save()
			sealed := headerAt(t, witness, shown+1)

			witness.Crash()
			c.Gateways[0].Wipe()
			restoreVictim()
			victim.Wipe()
			tellOfNone()
			for _, p := range []*Process{liar, victim, absent} {
				p.Start()
			}
			time.Sleep(time.Minute)
			tellOfSome()
			liar.Start()
			c.Gateways[0].Start()
			seed, err := c.Seed()
			must(t, err)
			r.member = c.Client().Member(seed.Members(1)[0])
			err = r.save(time.Minute)
			time.Sleep(time.Second)
			if err == nil && headerAt(t, liar, shown+1) != sealed {
				t.Errorf("block %d is sealed twice", shown+1)
			}
		})
	})
}
