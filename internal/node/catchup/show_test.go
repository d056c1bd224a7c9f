//go:build show

package catchup_test

import (
	"testing"
	"time"
)

// This fails, by under 2 s: a node that has learned to ask for little spends round
// trips on unlearning it. See journal/catch-up.md.
func TestNearLiarsAfterASlowSpell(t *testing.T) {
	for seed := uint64(40); seed < 80; seed++ {
		w, n := behind(t, trickler{}, seed)
		n.link = &link{rate: 2}
		w.run(30 * time.Second)
		n.link, n.far = nil, 600*time.Millisecond
		if !w.until(15*time.Second, func() bool { return n.life.votes && n.tip+10 >= w.sealed }) {
			w.failf("%s is at %d of %d", n.Name, n.tip, w.sealed)
		}
	}
}
