package pipeline

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share/sharetest"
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

// A loadedCrowd is one gateway among twenty that keep the same beat.
type loadedCrowd struct {
	beat
	now       time.Time
	perSecond int // its own trades
}

func newLoadedCrowd(period time.Duration, perSecond int) *loadedCrowd {
	c := &loadedCrowd{beat{period: period, quickest: 150 * time.Millisecond}, time.Unix(0, 0), perSecond}
	c.noteListed(400, c.now)
	c.arrivals.add(2*perSecond, c.now)
	return c
}

// A toll is how long batches take to their block, and how busy they keep the dealers, at each of the three beats.
type toll struct{ tookMs, load [3]int }

// play returns for what percent of a minute the gateway had each beat.
func (c *loadedCrowd) play(at toll) (percent [3]int) {
	var spent [3]time.Duration
	for end := c.now.Add(time.Minute); c.now.Before(end); {
		i := int(c.period / crowdedBeat)
		c.now, spent[i] = c.now.Add(c.period), spent[i]+c.period
		c.arrivals.add(int(c.period.Seconds()*float64(c.perSecond)), c.now)
		c.noteListed(20, c.now)
		second := c.now.Nanosecond() < int(c.period)
		if c.observe(time.Duration(at.tookMs[i]) * time.Millisecond); second {
			c.noteLoad(at.load[i], c.now)
		}
	}
	for i := range spent {
		percent[i] = int(100 * spent[i] / time.Minute)
	}
	return percent
}

func TestTheBeatOfACrowdFollowsTheDealersRoom(t *testing.T) {
	usual := [3]int{330, 380, 500}
	for name, c := range map[string]struct {
		toll
		perSecond   int
		machineBusy bool
		wantMs      int // for nearly all of the time
	}{
		"dealers with room":                  {toll{usual, [3]int{60, 43, 35}}, 1000, false, 100},
		"a gateway with none":                {toll{usual, [3]int{60, 43, 35}}, 1000, true, 200},
		"dealers that do not say":            {toll{usual, [3]int{UnknownLoad, UnknownLoad, UnknownLoad}}, 200, false, 200},
		"dealers that the short beat fills":  {toll{usual, [3]int{85, 45, 25}}, 200, false, 200},
		"dealers short of something but CPU": {toll{[3]int{500, 380, 500}, [3]int{30, 20, 15}}, 1000, false, 200},
		"dealers that are full of trades":    {toll{usual, [3]int{100, 95, 90}}, 1000, false, 200},
		"dealers that are full of batches":   {toll{usual, [3]int{100, 100, 80}}, 200, false, 400},
		"dealers that the middle beat fills": {toll{usual, [3]int{100, 95, 60}}, 200, false, 400},
	} {
		g := newLoadedCrowd(crowdedBeat, c.perSecond)
		g.machineBusy = c.machineBusy
		if percent := g.play(c.toll); percent[c.wantMs/200] < 88 {
			t.Errorf("%s: the three beats had %v percent of the time", name, percent)
		}
	}
}

func TestACrowdKeepsTheShortestBeatThroughAHandover(t *testing.T) {
	g, steady := newLoadedCrowd(batch.ShortestBeat, 1000), toll{[3]int{330, 380, 500}, [3]int{60, 55, 50}}
	g.noteLoad(60, g.now)
	g.play(steady)
	g.beat, g.now = g.next(), g.now.Add(time.Second)
	if percent := g.play(steady); percent[0] < 100 {
		t.Errorf("the three beats had %v percent of the minute after it", percent)
	}
}

// Twenty gateways began at the shortest beat, which left dealers no CPU for the blocks that would have stretched it.
func TestFullDealersStretchTheBeatThoughNoBlockComes(t *testing.T) {
	for load, want := range map[int]time.Duration{UnknownLoad: batch.ShortestBeat, 95: batch.LongestBeat} {
		s := newSim(t, sharetest.New(t, 4), 1)
		s.orders = func() (time.Duration, bool) { return 5 * time.Second, true }
		for at := time.Second / 2; at < 3*time.Second; at += time.Second {
			s.after(at, func() {
				if wants := s.p.WantsLoad(s.now); wants != (at > lateBatch) {
					t.Errorf("after %v the gateway asks for the load: %t", at, wants)
				} else if wants {
					s.p.NoteDealersLoad(load, s.now)
				}
			})
		}
		s.after(3*time.Second, func() {
			if s.p.Beat() != want {
				t.Errorf("at a load of %d the beat is %v", load, s.p.Beat())
			}
		})
		s.load(100, 3*time.Second)
		s.run()
	}
}
