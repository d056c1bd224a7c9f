package admission

import (
	"testing"
	"time"
)

func newLimiter(places int) *Limiter {
	r := new(Limiter)
	r.Resize(places, places/2)
	return r
}

// MaxBatches full batches are 20,480 trades a second at 300 ms, and 5,120 at 1.2 s. A gateway that has just
// started takes a few trips to learn that, so it is given the highest rates only after a ramp of ten seconds.
func TestNothingIsShedWithinCapacity(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, c := range []struct {
		latency    time.Duration
		rate, ramp int
	}{{100 * ms, 20_000, 0}, {300 * ms, 18_000, 0}, {300 * ms, 20_000, 10}, {1200 * ms, 2000, 0}, {1200 * ms, 4000, 10}, {1500 * ms, 3000, 10}} {
		m, shed := newModel(c.rate*21/20, c.latency), 0
		for second := range c.ramp {
			shed += m.run(c.rate*(second+1)/c.ramp, time.Second).shed
		}
		if shed += m.run(c.rate, time.Minute).shed; shed > 0 {
			t.Errorf("%+v: %d trades were shed", c, shed)
		}
	}
}

func TestOverloadKeepsTheLedgerBusyAndTheBacklogShort(t *testing.T) {
	t.Parallel()
	for _, capacity := range []int{500, 2000, 10_000} {
		m := newModel(capacity, 400*time.Millisecond)
		onset := m.run(5*capacity, 30*time.Second)
		r := m.run(5*capacity, time.Minute)
		t.Logf("capacity %5d: at the onset %5d unsaved and %5v; then %3d%% saved, %5d unsaved and %v",
			capacity, onset.mostUnsaved, onset.worstDelay, 100*r.saved/(60*capacity), r.mostUnsaved, r.worstDelay)
		if r.saved < 60*capacity*95/100 || r.worstDelay > Patience*5/4 || onset.mostUnsaved > MaxWindow {
			t.Errorf("capacity %d: %+v, then %+v", capacity, onset, r)
		}
	}
}

func TestABurstIsTakenWholeOnceOverloadHasPassed(t *testing.T) {
	m := newModel(5000, 400*time.Millisecond)
	m.run(25_000, 20*time.Second)
	m.run(100, 10*time.Second)
	if r := m.run(100*20_000, 10*time.Millisecond); r.shed > 0 {
		t.Errorf("%d of a burst of 20,000 were shed", r.shed)
	}
}

func TestTheWindowClosesInAStallAndOpensAfterIt(t *testing.T) {
	m := newModel(0, 400*time.Millisecond)
	if r := m.run(100, time.Minute); r.mostUnsaved > 100*12 {
		t.Errorf("%d trades were kept in a stall, so some waited for over 12 s", r.mostUnsaved)
	}
	m = newModel(0, 400*time.Millisecond)
	if r := m.run(5000, 10*time.Second); r.mostInFlight > firstInFlight || r.mostUnsaved > 5000*9/4 || m.limiter.Places() > 2*firstInFlight {
		t.Errorf("%d places in a stall: %+v", m.limiter.Places(), r)
	}
	m.capacity = 10_000
	m.run(5000, 3*time.Second)
	if r := m.run(5000, 10*time.Second); r.shed > 0 {
		t.Errorf("%d trades were shed well after the stall", r.shed)
	}
}

func TestHogsLeaveRoom(t *testing.T) {
	limiter := newLimiter(3000)
	fill := func() (held int) {
		for hog := new(Share); limiter.Enter(hog, 1); {
			held++
		}
		return held
	}
	if first, second := fill(), fill(); first != 2000 || second != 667 {
		t.Errorf("two hogs took %d and %d places", first, second)
	}
	for limiter.Taken() < limiter.Places() {
		if !limiter.Enter(new(Share), 1) {
			t.Fatalf("a newcomer was turned away with %d places taken", limiter.Taken())
		}
	}
	if fill() != 0 {
		t.Error("the limiter is over full")
	}
}

func TestACrowdReturnsAsATrickle(t *testing.T) {
	limiter := newLimiter(1000)
	returning := map[time.Duration]int{}
	for range 9000 {
		returning[limiter.Book(new(Share), start)/time.Second]++
	}
	for second, count := range returning {
		if count > limiter.Places() {
			t.Errorf("%d return in second %d", count, second)
		}
	}
	for range 5000 {
		if retry := limiter.Book(new(Share), start); retry > maxRetry {
			t.Fatalf("told to wait %v", retry)
		}
	}
}

func TestAClosedQueueCallsFewBack(t *testing.T) {
	d := NewQueue(Bounds{Least: 8, Open: 1024, Most: 1024})
	d.Adjust(0, start)
	soon := 0
	for range 1000 {
		if d.Book(Crowd, new(Flow), start) <= time.Second {
			soon++
		}
	}
	if soon == 0 || soon > turnover*8 {
		t.Errorf("%d are to return within a second", soon)
	}
}

func TestARampToThePeakIsTakenWhole(t *testing.T) {
	m := newModel(4000, 400*time.Millisecond)
	for rate := 400; rate <= 3400; rate += 100 {
		if r := m.run(rate, Tick); r.shed > 0 {
			t.Fatalf("%d trades were shed at %d a second", r.shed, rate)
		}
	}
}

func TestTheWindowFollowsALinkThatLosesMostOfItsRate(t *testing.T) {
	m := newModel(1000, 50*time.Millisecond)
	m.run(700, 10*time.Second)
	m.capacity = 100
	if onset := m.run(700, 15*time.Second); onset.mostInFlight > 700/2 || onset.mostUnsaved > 2*700 || onset.worstDelay > 7*time.Second {
		t.Errorf("before the window closed: %+v", onset)
	}
	if r := m.run(700, 30*time.Second); r.saved < 30*95 || r.worstDelay > Patience*5/4 {
		t.Errorf("in the dip: %+v", r)
	}
	m.capacity = 1000
	m.run(700, 3*time.Second)
	if r := m.run(700, 10*time.Second); r.shed > 0 {
		t.Errorf("%d trades were shed after the dip", r.shed)
	}
}

func TestAnswersThatBecomeSlowAtAnyLoadDoNotKeepTheWindowClosed(t *testing.T) {
	m := newModel(10_000, 100*time.Millisecond)
	m.run(2000, 10*time.Second)
	m.latency = 1500 * time.Millisecond
	m.run(2000, 10*time.Second)
	if r := m.run(2000, 10*time.Second); r.shed > 0 {
		t.Errorf("%d trades were shed well after the latency rose", r.shed)
	}
}

func TestOneMemberCannotFillTheRetrySchedule(t *testing.T) {
	limiter, queue := newLimiter(1000), NewQueue(small)
	var hog Share
	for range 100_000 {
		limiter.Book(&hog, start)
	}
	if retry := limiter.Book(new(Share), start); retry > 2*minRetry {
		t.Errorf("another member's trade was sent away for %v", retry)
	}
	var reader Flow
	for range 100_000 {
		queue.Book(Crowd, &reader, start)
	}
	if retry := queue.Book(Crowd, new(Flow), start); retry > 2*minRetry {
		t.Errorf("another member's read was sent away for %v", retry)
	}
}

// Each member that is refused dials another gateway, so an overload costs least when few are.
func TestALastingOverloadSparesMostMembers(t *testing.T) {
	m := newModel(2000, 400*time.Millisecond)
	m.batch = 400 * time.Millisecond
	m.run(4000, 30*time.Second)
	m.refused = make(map[*Share]bool)
	r := m.run(4000, time.Minute)
	t.Logf("%d members were refused: %+v", len(m.refused), r)
	if len(m.refused) >= 2000 || r.saved < 60*2000*95/100 {
		t.Error("want under 2,000 members refused, and 95% of the capacity saved")
	}
}

func TestFewAreCalledBackInAnOverloadAndAllInAStall(t *testing.T) {
	for capacity, want := range map[int][2]int{300: {50, 150}, 0: {900, 1000}} {
		m := newModel(capacity, 400*time.Millisecond)
		m.run(600, 20*time.Second)
		later, soon := m.now.Add(maxRetry), 0
		for range 2000 {
			retry := m.limiter.Book(new(Share), later)
			if retry <= time.Second {
				soon++
			} else if retry > 8*time.Second {
				t.Fatalf("capacity %d: a member was sent away for %v", capacity, retry)
			}
		}
		if soon < want[0] || soon > want[1] {
			t.Errorf("capacity %d: %d members are to return within a second", capacity, soon)
		}
	}
}

// A limit that kept to the calm's rate would leave the dealers half idle, and would then measure only itself.
func TestTheCapacityIsUsedFromTheStartOfAnOverload(t *testing.T) {
	m := newModel(400, 30*time.Millisecond)
	m.run(200, 10*time.Second)
	for second := range 10 {
		if r := m.run(800, 2*time.Second); r.saved < 2*400*8/10 {
			t.Errorf("%d trades were saved from second %d", r.saved, 2*second)
		}
	}
}

// A quiet gateway's rate is only its load, so any burst looks like more than the dealers can carry.
func TestAQuietGatewayTakesASmallBurstThroughAHiccup(t *testing.T) {
	m := newModel(5000, 50*time.Millisecond)
	m.run(100, time.Second)
	m.run(0, 10*time.Second)
	m.capacity = 100
	shed := m.run(500, 1500*time.Millisecond).shed
	m.capacity = 5000
	if shed += m.run(500, time.Second).shed; shed > 0 {
		t.Errorf("%d trades were shed", shed)
	}
}

func TestAQuietGatewayStillMeetsAnOverload(t *testing.T) {
	for _, rate := range []int{200, 5000} {
		m := newModel(100, 50*time.Millisecond)
		m.run(0, 10*time.Second)
		if r := m.run(rate, 10*time.Second); r.mostInFlight > firstInFlight || r.mostUnsaved > 3*rate || r.worstDelay > 10*time.Second {
			t.Errorf("at %d a second, %+v", rate, r)
		}
	}
}
