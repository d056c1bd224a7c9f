package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

var start = time.Unix(1e9, 0)

const step, steps = 10 * time.Millisecond, 100 // of a model, in a second

// A model is a ledger that saves capacity trades a second in order of arrival,
// each no sooner than latency, behind a Limiter and a Window. Its members are drawn
// nearly as Zipf(1) does, and do not come back when they are turned away.
type model struct {
	capacity int
	latency  time.Duration
	batch    time.Duration // answers come together this often
	refused  map[*Share]bool

	now     time.Time
	limiter *Limiter
	shares  []Share
	window  *Window
	zipf    *rand.Zipf
	unsaved []arrival
}

type arrival struct {
	member *Share
	at     time.Time
}

type result struct {
	saved, shed, mostUnsaved int
	worstDelay               time.Duration
}

func newLimiter(places int) *Limiter {
	r := new(Limiter)
	r.Resize(places, Patience)
	return r
}

func newModel(capacity int, latency time.Duration) *model {
	return &model{
		capacity: capacity, latency: latency, batch: step, refused: make(map[*Share]bool),
		now: start, limiter: newLimiter(MaxWindow), shares: make([]Share, 40_001),
		window: NewWindow(), zipf: rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.001, 1, 40_000),
	}
}

func (m *model) run(rate int, span time.Duration) (r result) {
	for end := m.now.Add(span); m.now.Before(end); {
		for range rate / steps {
			a := arrival{&m.shares[m.zipf.Uint64()], m.now}
			if m.limiter.Enter(a.member, 1) {
				m.unsaved = append(m.unsaved, a)
			} else {
				r.shed++
				m.refused[a.member] = true
				m.limiter.Book(a.member, m.now)
			}
		}
		r.mostUnsaved = max(r.mostUnsaved, len(m.unsaved))
		m.now = m.now.Add(step)
		answers := 0
		if m.now.Sub(start)%m.batch == 0 {
			answers = m.capacity / steps * int(m.batch/step)
		}
		for range min(answers, len(m.unsaved)) {
			delay := m.now.Sub(m.unsaved[0].at)
			if delay < m.latency {
				break
			}
			m.limiter.Leave(m.unsaved[0].member, 1)
			m.window.Answered(1, delay)
			m.unsaved, r.saved, r.worstDelay = m.unsaved[1:], r.saved+1, max(r.worstDelay, delay)
		}
		if m.now.Sub(start)%Tick == 0 {
			var oldest time.Duration
			if len(m.unsaved) > 0 {
				oldest = m.now.Sub(m.unsaved[0].at)
			}
			m.limiter.Resize(m.window.Adjust(m.limiter.Taken(), oldest), m.window.Target())
			m.limiter.Ration(m.window.Overloaded())
		}
	}
	return r
}

func TestNothingIsShedWithinCapacity(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		if r := newModel(21_000, latency).run(20_000, time.Minute); r.shed > 0 {
			t.Errorf("with a latency of %v, %d trades were shed", latency, r.shed)
		}
	}
}

func TestOverloadKeepsTheLedgerBusyAndTheBacklogShort(t *testing.T) {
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
	if m.run(100, 10*time.Second); m.limiter.Places() != MinWindow {
		t.Errorf("%d places in a stall", m.limiter.Places())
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
	if onset := m.run(700, 15*time.Second); onset.mostUnsaved > 700 {
		t.Errorf("%d trades were let in before the window closed", onset.mostUnsaved)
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
	m.run(3000, 10*time.Second)
	m.latency = 1500 * time.Millisecond
	m.run(3000, 10*time.Second)
	if r := m.run(3000, 10*time.Second); r.shed > 0 {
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
	if len(m.refused) > len(m.shares)/4 || r.saved < 60*2000*95/100 {
		t.Error("want at most a quarter of the members refused, and 95% of the capacity saved")
	}
	t.Run("all but the busiest", func(t *testing.T) {
		knownbug.Fails(t, 473, `\d+ members were refused, and not under 2,000`, func(t *testing.T) {
			if len(m.refused) >= 2000 {
				t.Errorf("%d members were refused, and not under 2,000", len(m.refused))
			}
		})
	})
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

// A window that closed to the calm's rate would leave the dealers half idle, and would then measure only itself.
func TestTheWindowLeavesRoomForTheCapacityWhenAnOverloadBegins(t *testing.T) {
	w := NewWindow()
	tick := func(answered, taken int, oldest time.Duration) int {
		w.Answered(answered, 30*time.Millisecond)
		return w.Adjust(taken, oldest)
	}
	for range 40 {
		tick(50, 20, 100*time.Millisecond)
	}
	w.NoteWaits(0, 300*time.Millisecond)
	for range 6 {
		if places := tick(50, min(600, w.Places()), time.Second); places < 250 {
			t.Fatalf("%d places", places)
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
		if r := m.run(rate, 10*time.Second); r.mostUnsaved > max(rate, 500) {
			t.Errorf("at %d a second, %d trades were let in before the window closed", rate, r.mostUnsaved)
		}
	}
}
