package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

var small = Bounds{Least: 8, Open: 8, Most: 8}

// A crowd is callers who ask again as soon as they are served, until the test ends. Its queue is adjusted meanwhile.
type crowd struct {
	*Queue
	ctx     context.Context
	running sync.WaitGroup
}

func newCrowd(t *testing.T, b Bounds) *crowd { return newCrowdUnder(t, b, MaxWindow) }

func newCrowdUnder(t *testing.T, b Bounds, ceiling int) *crowd {
	c := &crowd{Queue: NewQueue(b), ctx: t.Context()}
	t.Cleanup(c.running.Wait)
	c.running.Go(func() {
		for c.ctx.Err() == nil {
			time.Sleep(Tick)
			c.Adjust(ceiling, time.Now())
		}
	})
	return c
}

type tally struct{ served, refused atomic.Int64 }

// member starts one that keeps so many calls open.
func (c *crowd) member(class Class, calls, places int, serve func()) *tally {
	flow, count := new(Flow), new(tally)
	for range calls {
		c.running.Go(func() {
			for c.ctx.Err() == nil {
				release := c.Acquire(c.ctx, class, flow, places)
				if release == nil {
					count.refused.Add(1)
					time.Sleep(minRetry)
					continue
				}
				serve()
				release(true)
				count.served.Add(1)
			}
		})
	}
	return count
}

func aTenth() { time.Sleep(100 * time.Millisecond) }

func TestAQueueClosesOnItsOwnDelay(t *testing.T) {
	const capacity = 200 // a second
	bubble.Test(t, func(t *testing.T) {
		c, dealer := newCrowd(t, Bounds{Least: 8, Open: 1024, Most: 1024}), make(chan struct{}, 1)
		for range 1100 {
			c.member(Crowd, 1, 1, func() {
				dealer <- struct{}{}
				time.Sleep(time.Second / capacity)
				<-dealer
			})
		}
		time.Sleep(50 * time.Second)
		if delay := time.Duration(c.Places()) * time.Second / capacity; delay < Patience/2 || delay > Patience*5/4 {
			t.Errorf("%d calls at once, which take %v", c.Places(), delay)
		}
	})
}

// More holders of a grant than the queue has places ask again as soon as they are served.
func TestPreferredMembersCannotTakeEveryTurn(t *testing.T) {
	for _, grantees := range []int{small.Most + 1, 2 * maxWaiting} {
		bubble.Test(t, func(t *testing.T) {
			c := newCrowd(t, small)
			for range grantees {
				c.member(Grantees, 1, 1, aTenth)
			}
			time.Sleep(time.Second)
			other := c.member(Crowd, 1, 1, aTenth)
			time.Sleep(time.Second)
			if other.served.Load() < 4 || other.refused.Load() > 0 {
				t.Errorf("beside %d grantees, a member was served %d times and refused %d", grantees, other.served.Load(), other.refused.Load())
			}
		})
	}
}

// Settlement cannot go past any call that is refused, however many of its later ones are served.
func TestAGranteeWithManyCallsHasNoneRefusedBesideACrowd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCrowd(t, small)
		for range 2 * maxWaiting {
			c.member(Crowd, 1, 1, aTenth)
			c.Book(Crowd, new(Flow), time.Now())
		}
		settlement := c.member(Grantees, 64, 1, aTenth)
		if retry := c.Book(Grantees, new(Flow), time.Now()); retry > time.Second {
			t.Errorf("it would be told to wait %v", retry)
		}
		time.Sleep(10 * time.Second)
		if served, refused := settlement.served.Load(), settlement.refused.Load(); served < 380 || served > 420 || refused > 0 {
			t.Errorf("of 800 turns it had %d, and %d of its calls were refused", served, refused)
		}
	})
}

func TestMembersGetEqualPlacesWhateverTheyAskFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCrowd(t, small)
		for range 20 {
			c.member(Crowd, 1, 1, aTenth)
		}
		modest, many, large := c.member(Crowd, 1, 1, aTenth), c.member(Crowd, 300, 1, aTenth), c.member(Crowd, 1, 4, aTenth)
		time.Sleep(10 * time.Second)
		fair := modest.served.Load()
		for name, places := range map[string]int64{"many calls": many.served.Load(), "large calls": 4 * large.served.Load()} {
			if places < fair*3/4 || places > fair*3/2 {
				t.Errorf("a member with %s had %d places, and a modest one %d", name, places, fair)
			}
		}
	})
}

func TestUnderACeilingOnlyGranteesAreServedAsFastAsTheyAsk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, quickly := newCrowdUnder(t, small, small.Least), func() { time.Sleep(10 * time.Millisecond) }
		reader, settlement := c.member(Crowd, 4, 1, quickly), c.member(Grantees, 4, 1, quickly)
		time.Sleep(time.Second)
		reads, settled := reader.served.Load(), settlement.served.Load()
		time.Sleep(10 * time.Second)
		reads, settled = reader.served.Load()-reads, settlement.served.Load()-settled
		if reads < 300 || reads > 340 || settled < 3900 {
			t.Errorf("in 10 s a member had %d calls served, and a grantee %d", reads, settled)
		}
	})
}
