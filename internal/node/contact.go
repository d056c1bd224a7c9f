package node

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
)

// A node that is cut off cannot know which columns it lacks. A dealer sees that from its links. A standby has few
// links, and its pool may be cut off with it, so it goes by the statuses that dealers give it when it audits its source.
// So does a dealer without keys, which has no term.

const (
	// probeAfter is how long a standby goes without word before it asks one more dealer in each probeEvery. An audit comes sooner.
	probeAfter, probeEvery = 6 * time.Second, time.Second
	// standbySilence is how long it goes without word before it counts as cut off. That leaves time to pass over dead dealers.
	standbySilence = 15 * time.Second
)

// contacts holds what dealers have told a node of themselves.
type contacts struct {
	mu      sync.Mutex
	ahead   map[sign.PublicKey]dealerWord // each dealer's first word of a height that the node has yet to reach
	reached map[sign.PublicKey]time.Time  // when the node last reached such a height

	// These are only for watchHoles.
	inTouch, asked time.Time
	unasked        []int  // seats, in a random order
	backAt         uint64 // the tip when the node last ceased to be cut off
}

type dealerWord struct {
	height  uint64
	stocked bool
}

func newContacts() *contacts {
	return &contacts{ahead: make(map[sign.PublicKey]dealerWord), reached: make(map[sign.PublicKey]time.Time)}
}

func (c *contacts) heard(dealer sign.PublicKey, s *remote.StatusReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first, waits := c.ahead[dealer]; !waits || s.Height <= first.height {
		c.ahead[dealer] = dealerWord{s.Height, s.Stocked()}
	}
}

// confirm reports whether the node has newly reached the height of a dealer that is stocked, and so not cut off itself.
// None may be stocked, as when their archives are down. Any dealer then counts, once a threshold of them have answered.
func (c *contacts) confirm(v *view) (confirmed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := v.Committee.Size()
	maps.DeleteFunc(c.reached, func(_ sign.PublicKey, at time.Time) bool {
		return time.Since(at) > 2*time.Duration(size)*probeEvery
	})
	for dealer, word := range c.ahead {
		if word.height <= v.Tip.Height {
			delete(c.ahead, dealer)
			c.reached[dealer] = time.Now()
			confirmed = confirmed || word.stocked || len(c.reached) >= size.Threshold()
		}
	}
	return confirmed
}

// cutOff reports whether a node has for some time reached too few dealers to know of new blocks, or has yet to fetch the columns of that time.
func (bf *backfill) cutOff(v *view) bool {
	c := bf.sources.contacts
	inTouch, limit := c.confirm(v), standbySilence
	t := bf.rotation.term(v.Committee.Epoch)
	if t != nil {
		inTouch, limit = t.reaches().Len() >= v.Committee.Size().Threshold(), columnLag
	}
	if inTouch && !c.inTouch.IsZero() && time.Since(c.inTouch) > limit {
		c.backAt = v.Tip.Height
	}
	if inTouch || c.inTouch.IsZero() {
		c.inTouch = time.Now()
	}
	if t == nil && v.seat >= 0 && bf.proof.complete.Load() && time.Since(c.inTouch) > probeAfter {
		bf.sources.askNextDealer(v)
	}
	return time.Since(c.inTouch) > limit || c.backAt > 0 && bf.store.MissingUpTo(c.backAt)
}

// askNextDealer asks the dealers for their status in turn, one in each probeEvery of the clock.
func (so *sources) askNextDealer(v *view) {
	c, now := so.contacts, time.Now().Truncate(probeEvery)
	if now.Equal(c.asked) {
		return
	}
	if len(c.unasked) == 0 {
		c.unasked = rand.Perm(len(v.dealers))
	}
	dealer := v.dealers[c.unasked[0]]
	c.asked, c.unasked = now, c.unasked[1:]
	so.running.Go(func() { so.heightOf(catchup.Question{To: dealer}) })
}
