//go:build !race

package sim

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/storage/disk"
)

func TestANodeThatFilledItsDiskInAnOutageOfItsArchiveRecovers(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 1548, `it stays full beside a sound archive`, func(t *testing.T) {
		Run(t, Options{Seats: 4, Archives: true}, func(t *testing.T, c *Cluster) {
			r, p := newHandoverRig(t, c), c.Nodes()[3]
			place := p.Archives[0]
			p.Crash()
			must(t, c.shelf.Rename(place, place+".away"))
			must(t, disk.WriteAnew(c.shelf, place, nil)) // a file in place of the folder fails every call
			p.Start()
			must(t, r.saveLarge(60))
			for range 3 {
				must(t, r.save(time.Minute))
				r.draw(c.Nodes()[0])
			}
			leave(p, 0.01)
			p.Crash()
			must(t, c.shelf.Remove(place))
			must(t, c.shelf.Rename(place+".away", place))
			p.Start()
			if !r.within(2*time.Minute, func() bool { return p.Up() && isReady(p) && !p.Status().Full }) {
				t.Fatal("it stays full beside a sound archive")
			}
		})
	})
}
