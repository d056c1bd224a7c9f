package pipeline

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
)

// Each instant at which certificates leave sets off a block. There must be one for each
// beat, and the same one at every gateway, whenever it started and however many its batches.
func TestGatewaysOfferTogetherOnceABeat(t *testing.T) {
	w := sharetest.New(t, 4)
	var want []time.Time
	for gateway, rate := range []int{300, 5000, 12_000, 40_000} {
		s := newSim(t, w, 1)
		late := time.Duration(gateway) * 17 * time.Millisecond
		s.now = s.now.Add(late)
		s.load(rate, time.Second-late)
		s.run()
		got := slices.CompactFunc(s.offerTimes, time.Time.Equal)
		if want == nil {
			want = got
		}
		if len(got) != 10 || !slices.EqualFunc(got, want, time.Time.Equal) {
			t.Errorf("at %d a second, certificates left at %d instants: %v", rate, len(got), got)
		}
	}
}

func TestTheBeatStretchesOnlyForAStandingQueue(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		took []time.Duration // repeated
		want time.Duration
		// The gateway's machine is short of CPU.
		machineBusy bool
	}{
		"near dealers":               {[]time.Duration{50 * ms, 70 * ms}, batch.ShortestBeat, false},
		"a third of proposers stall": {[]time.Duration{900 * ms, 500 * ms, 300 * ms, 60 * ms}, batch.ShortestBeat, false},
		"busy dealers":               {[]time.Duration{310 * ms, 330 * ms}, 2 * batch.ShortestBeat, false},
		"overworked dealers":         {[]time.Duration{5 * time.Second}, batch.LongestBeat, false},
		"just under a queue":         {[]time.Duration{190 * ms, 200 * ms}, batch.ShortestBeat, false},
		"just a queue":               {[]time.Duration{210 * ms, 220 * ms}, 2 * batch.ShortestBeat, false},

		"a busy machine, near dealers":       {[]time.Duration{50 * ms, 70 * ms}, batch.ShortestBeat, true},
		"a busy machine, proposers stall":    {[]time.Duration{900 * ms, 500 * ms, 300 * ms, 60 * ms}, batch.ShortestBeat, true},
		"a busy machine, busy dealers":       {[]time.Duration{120 * ms, 140 * ms}, 2 * batch.ShortestBeat, true},
		"a busy machine, overworked dealers": {[]time.Duration{5 * time.Second}, batch.LongestBeat, true},
	} {
		// Far dealers add the same delay to every block.
		for _, distance := range []time.Duration{0, 300 * ms} {
			b := beat{period: batch.ShortestBeat, machineBusy: c.machineBusy}
			b.observe(distance + 50*ms)
			for _, took := range slices.Repeat(c.took, 20) {
				b.observe(distance + took)
			}
			if b.period != c.want {
				t.Errorf("%s, %v away: the beat is %v, want %v", name, distance, b.period, c.want)
			}
			for range 32 {
				b.observe(distance + 60*ms)
			}
			if b.period != batch.ShortestBeat {
				t.Errorf("%s, %v away: the beat stays at %v once all is well", name, distance, b.period)
			}
		}
	}
}

// On 600 nodes a gateway took about as long to send a batch as its trades had taken to gather.
// It mistook that for a queue, and each longer beat then confirmed the mistake.
func TestTheBeatIsShortestWhenDelayFollowsTheSizeOfBatches(t *testing.T) {
	for _, start := range []time.Duration{batch.ShortestBeat, batch.LongestBeat} {
		const idle = 25 * time.Millisecond
		b := beat{period: start}
		b.observe(idle)
		for range 100 {
			b.observe(idle + b.period)
		}
		if b.period != batch.ShortestBeat {
			t.Errorf("from %v the beat went to %v", start, b.period)
		}
	}
}

func TestABusyMachineStretchesTheBeatSooner(t *testing.T) {
	for busy, want := range map[bool]time.Duration{false: batch.ShortestBeat, true: 2 * batch.ShortestBeat} {
		b := beat{period: batch.ShortestBeat, machineBusy: busy}
		b.observe(50 * time.Millisecond)
		for range 40 {
			b.observe(130 * time.Millisecond)
		}
		if b.period != want {
			t.Errorf("where busy is %v, the beat is %v", busy, b.period)
		}
	}
}

func TestSlowBlocksMakeFewerBatches(t *testing.T) {
	for machineBusy, step := range map[bool]time.Duration{false: 80 * time.Millisecond, true: 30 * time.Millisecond} {
		s := newSim(t, sharetest.New(t, 4), 1)
		s.p.SetMachineBusy(machineBusy)
		s.orders = func() (time.Duration, bool) {
			return time.Duration(min(len(s.batches), 10)) * step, true
		}
		s.load(100, 10*time.Second)
		s.run()
		if len(s.batches) > 40 || s.p.Beat() != batch.LongestBeat {
			t.Errorf("where busy is %v: %d batches in 10 s, and the beat is %v", machineBusy, len(s.batches), s.p.Beat())
		}
	}
}

// At the grid's peak a beat of 400 ms made as many batches as one of 200, and each trade waited longer.
func TestTheBeatStretchesNoFurtherThanFillsABatch(t *testing.T) {
	for rate, want := range map[int]time.Duration{1800: batch.LongestBeat, 3300: 2 * batch.ShortestBeat, 8000: batch.ShortestBeat} {
		for _, start := range []time.Duration{batch.ShortestBeat, batch.LongestBeat} {
			b, now := beat{period: start}, time.Unix(0, 0)
			b.observe(50 * time.Millisecond)
			for range 40 {
				now = now.Add(400 * time.Millisecond) // the trades come in bursts, as the blocks do
				for range rate / 2 {
					now = now.Add(time.Second / 5 / time.Duration(rate))
					b.add(now)
				}
				b.observe(time.Second)
			}
			if b.period != want {
				t.Errorf("at %d a second, the beat went from %v to %v", rate, start, b.period)
			}
		}
	}
}

func TestALongWaitForTurnsStretchesTheBeatAtOnce(t *testing.T) {
	for wait, want := range map[time.Duration]time.Duration{150 * time.Millisecond: batch.ShortestBeat, time.Second: batch.LongestBeat} {
		p := newSim(t, sharetest.New(t, 4), 1).p
		for range 3 {
			p.NoteTurnWait(wait)
		}
		if p.Beat() != want {
			t.Errorf("with turns after %v, the beat is %v", wait, p.Beat())
		}
	}
}

func TestTheBeatOutlastsAClosing(t *testing.T) {
	const near, far = 50 * time.Millisecond, 700 * time.Millisecond
	b := beat{period: batch.ShortestBeat}
	observe := func(blocks int, took time.Duration) {
		for range blocks {
			b.observe(took)
		}
	}
	observe(1, near)
	b = b.next().next() // one epoch orders nothing
	observe(2*blocksToStretch, far)
	if b.period != batch.LongestBeat {
		t.Errorf("a queue from the new committee's first block on left the beat at %v", b.period)
	}
	if period := b.next().period; period != batch.LongestBeat {
		t.Errorf("a closing cut the beat to %v", period)
	}
	observe(blocksToSettle+2*blocksToShrink, far)
	if b.period != batch.ShortestBeat {
		t.Errorf("dealers that are only further away kept the beat at %v", b.period)
	}
}

// Twenty gateways on noisy hosts kept the longest beat, whose own bursts made the delay that seemed to call for it.
func TestACrowdedLedgerKeepsToTheMiddleBeat(t *testing.T) {
	const ms = time.Millisecond
	for _, machineBusy := range []bool{false, true} {
		b, now := beat{period: batch.ShortestBeat, machineBusy: machineBusy}, time.Unix(0, 0)
		for _, c := range []struct {
			gateways   int
			took, want time.Duration
		}{
			{6, 200 * ms, batch.ShortestBeat},
			{20, 200 * ms, crowdedBeat},
			{20, 1200 * ms, crowdedBeat},
			{20, 3000 * ms, batch.LongestBeat},
			{20, 1200 * ms, crowdedBeat},
			{6, 200 * ms, batch.ShortestBeat},
		} {
			for block := range 120 {
				now = now.Add(b.period)
				b.noteListed(c.gateways, now)
				b.observe(c.took)
				if block >= 80 && b.period != c.want {
					t.Fatalf("with %d gateways and blocks after %v, the beat is %v; busy: %t", c.gateways, c.took, b.period, machineBusy)
				}
			}
		}
	}
}

func TestOtherGatewaysBatchesCountTowardACrowd(t *testing.T) {
	s := newSim(t, sharetest.New(t, 4), 1)
	const length = 5 * time.Second
	for at := time.Duration(0); at < length; at += batch.ShortestBeat / 20 {
		s.after(at, func() {
			s.p.Ordered(&batch.Certificate{}, func(int, int) { t.Error("a trade of this gateway was settled") })
		})
	}
	s.load(100, length)
	s.run()
	if s.p.Beat() != crowdedBeat {
		t.Errorf("the beat is %v", s.p.Beat())
	}
}

func TestTheBeatIsShortAgainSoonAfterABurst(t *testing.T) {
	const prompt = 50 * time.Millisecond
	for _, machineBusy := range []bool{false, true} {
		b := beat{period: batch.ShortestBeat, machineBusy: machineBusy}
		b.observe(prompt)
		for b.period < batch.LongestBeat {
			b.observe(2 * time.Second)
		}
		var took time.Duration
		for b.period > batch.ShortestBeat {
			took += b.period
			b.observe(prompt)
		}
		if took > 2500*time.Millisecond {
			t.Errorf("where busy is %t, it took %v", machineBusy, took)
		}
	}
}
