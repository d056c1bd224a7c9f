package pipeline

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
)

// A crowd is the beats of many gateways that see the same blocks. A batch takes as long as it did on the grid,
// where dealers were the slower the larger the gateways' batches were.
type crowd struct {
	beats  []beat
	flying []crowdBatch
	now    time.Time
	random *rand.Rand
}

type crowdBatch struct {
	gateway      int
	cut, ordered time.Time
}

func newCrowd(gateways int, seed uint64, machineBusy bool) *crowd {
	first := beat{period: crowdedBeat, quickest: 350 * time.Millisecond, machineBusy: machineBusy}
	c := &crowd{beats: slices.Repeat([]beat{first}, gateways), now: time.Unix(0, 0), random: rand.New(rand.NewPCG(seed, 0))}
	for i := range c.beats {
		c.beats[i].noteListed(10*gateways, c.now)
	}
	return c
}

// run returns how long a gateway had the longest beat, as a mean.
func (c *crowd) run(length time.Duration) (stretched time.Duration) {
	for range length / batch.ShortestBeat {
		c.now = c.now.Add(batch.ShortestBeat)
		var mean time.Duration
		for _, b := range c.beats {
			mean += b.period / time.Duration(len(c.beats))
			if b.period == batch.LongestBeat {
				stretched += batch.ShortestBeat / time.Duration(len(c.beats))
			}
		}
		for i, b := range c.beats {
			if time.Duration(c.now.UnixNano())%b.period == 0 {
				took := time.Duration(float64(mean) * (3 + c.random.Float64()))
				c.flying = append(c.flying, crowdBatch{i, c.now, c.now.Add(took)})
			}
		}
		c.order()
	}
	return stretched
}

func (c *crowd) order() {
	var block []crowdBatch
	c.flying = slices.DeleteFunc(c.flying, func(f crowdBatch) bool {
		if f.ordered.After(c.now) {
			return false
		}
		block = append(block, f)
		return true
	})
	for i := range c.beats {
		c.beats[i].noteListed(len(block), c.now)
	}
	for _, f := range block {
		c.beats[f.gateway].observe(c.now.Sub(f.cut))
	}
}

// handOver loses the batches in flight, and cuts none during a pause.
func (c *crowd) handOver(pause time.Duration) {
	c.flying, c.now = nil, c.now.Add(pause)
	for i := range c.beats {
		c.beats[i] = c.beats[i].next()
	}
}

// A pause lowers the count of batches, but the gateways are as many as before.
func TestAHandoverDoesNotStretchTheBeatOfACrowd(t *testing.T) {
	for _, gateways := range []int{15, 18, 20} {
		for _, pause := range []time.Duration{600 * time.Millisecond, time.Second, 3 * time.Second} {
			c := newCrowd(gateways, uint64(pause), false)
			before := c.run(10 * time.Second)
			c.handOver(pause)
			if after := c.run(time.Minute); before > 0 || after > 0 {
				t.Errorf("%d gateways had the longest beat for %v before a pause of %v, and for %v after it", gateways, before, pause, after)
			}
		}
	}
}

// The first to shorten its beat counts few batches in it, since the others have yet to.
func TestACrowdReturnsFromTheLongestBeat(t *testing.T) {
	for _, gateways := range []int{15, 18, 20} {
		for _, machineBusy := range []bool{false, true} {
			c := newCrowd(gateways, 1, machineBusy)
			for range 50 { // as while members' calls wait for the gateways' CPU
				for i := range c.beats {
					c.beats[i].period, c.beats[i].samples = batch.LongestBeat, nil
				}
				c.run(crowdedBeat)
			}
			if stretched := c.run(time.Minute); stretched > (blocksToShrink+1)*batch.LongestBeat {
				t.Errorf("%d gateways kept the longest beat for %v; busy: %t", gateways, stretched, machineBusy)
			}
		}
	}
}
