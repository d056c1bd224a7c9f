package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/wake"
)

const (
	// targetDelay is how long the link should take to carry all that a stream has in flight. It is above
	// the 3 s for which a gateway waits for dealers, so silent dealers do not pass for a slow link.
	targetDelay = CallTimeout / 3
	// maxGain is how many times its load one answer can show the link to carry, since a slow link may pass a burst at once.
	maxGain = 50
	// maxGainOverLatency is the same for an answer whose time was mostly latency.
	maxGainOverLatency = 5

	// StreamBytes bounds the ciphertext that a stream reads ahead, and so any page.
	StreamBytes = 192 << 20

	firstWindow, leastWindow = 32 << 10, 8 << 10
	// maxEntryWindows is the size, in windows, above which an entry is fetched in parts.
	maxEntryWindows = 2
	// overtakingFactor is how many times an entry's size the later ones must have, that were served promptly, to have overtaken it.
	overtakingFactor = 2
)

// A Congestion window bounds the bytes that a stream has in flight by what its link carries in the targetDelay.
// Only verified answers measure the link. A slow one takes at most its own size from the window.
//
// Dealers' answers are encrypted for one attempt, so they cannot be pulled in pieces from different gateways.
type Congestion struct {
	// GrantClaim is an encoded read.GrantClaim or nil. A crowded gateway serves settlement first once it has
	// seen that. It goes with every page and every read, since the two go to different gateways.
	GrantClaim []byte

	mu       sync.Mutex
	window   int64
	inFlight int64       // the bytes of the entries that are being fetched
	queue    []*Transfer // the entries that wait for room, by position
	flying   []*Transfer // those that are being fetched, in the order of their admission
	dividing bool        // an entry is being fetched in parts
	rotation rotation
	speeds   speeds
	crowding crowding

	latency time.Duration // how long an answer takes to begin when nothing is ahead of it on the link
	heard   meter         // of the bytes from all gateways
	served  time.Time     // when an answer was last verified
	took    time.Duration // by that answer
	reset   wake.Signal   // raised when the window is found to be far too large
}

// NewCongestion returns the window of a new stream.
func NewCongestion(grantClaim []byte) *Congestion {
	return &Congestion{
		GrantClaim: grantClaim, window: firstWindow,
		rotation: rotation{latest: make(map[*Gateway]entryTime)}, speeds: speeds{usual: make(timings), blockAges: make(timings)},
	}
}

// A Transfer is the fetching of one page of blocks, or of some of one entry's trades.
type Transfer struct {
	link     *Congestion
	Bytes    int64
	position uint64 // its place in the queue; zero for a page, which takes no room

	// InParts, if set, does the work by smaller transfers when the window is small.
	InParts func(context.Context) error

	since    time.Time // when it, or the entry that it is part of, was first run
	flownAt  time.Time // when it was last admitted
	admitted chan struct{}
	divided  bool
	ahead    int64  // the bytes in flight when it was admitted
	passedBy int64  // the bytes of the entries that were admitted after it, and have been served promptly
	winner   timing // of the longest call of the gateway that served it

	CameEmpty atomic.Bool  // some gateway has answered that the page has no blocks
	Fetching  atomic.Int32 // attempts that are waiting for the page
}

// partsPlace puts the parts of a divided entry before all entries, some of which wait for it to end.
const partsPlace = 1

// Entry returns the transfer of an entry's trades from a position on. Earlier ones go first.
func (c *Congestion) Entry(position uint64) *Transfer {
	return &Transfer{link: c, position: partsPlace + position}
}

// Page returns the transfer of a page of blocks.
func (c *Congestion) Page() *Transfer { return &Transfer{link: c} }

// Link returns the window that the transfer is in.
func (t *Transfer) Link() *Congestion { return t.link }

// Part returns the transfer of one trade of a divided entry.
func (t *Transfer) Part() *Transfer {
	return &Transfer{link: t.link, position: partsPlace, since: t.since}
}

// FitsWhole reports whether an entry would be fetched undivided if it were admitted now.
func (t *Transfer) FitsWhole() bool {
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	return t.Bytes <= maxEntryWindows*t.link.window
}

type transferKey struct{}

// GrantClaim returns that of the stream for which an attempt is made, or nil.
func GrantClaim(ctx context.Context) []byte {
	if t, streamed := ctx.Value(transferKey{}).(*Transfer); streamed {
		return t.link.GrantClaim
	}
	return nil
}

// errReset ends a race that is to be run again in a smaller window.
var errReset = errors.New("the stream's window was too large for the link")

// Run waits for room, and then runs race, which must call Call with the context and the member that it
// is given. The member's timeout ends a transfer only if the stream has been served nothing for that long.
func (t *Transfer) Run(ctx context.Context, m *Caller, race func(context.Context, *Caller) error) error {
	t.since = cmp.Or(t.since, time.Now())
	for {
		if err := t.runOnce(ctx, m, race); err != errReset {
			return err
		}
	}
}

func (t *Transfer) runOnce(ctx context.Context, m *Caller, race func(context.Context, *Caller) error) error {
	reset, admitted := t.acquire(ctx)
	if !admitted {
		return OutOfTime(ctx, "before the link had room")
	}
	defer t.release()
	if t.divided {
		return t.InParts(ctx)
	}
	racing, abort := context.WithCancelCause(context.WithValue(ctx, transferKey{}, t))
	defer abort(nil)
	go func() { abort(t.watch(racing, m, reset)) }()

	inTurn, served := t.inTurn(m)
	err := race(racing, inTurn.WithTimeout(0))
	excuse, excused := errors.AsType[*code.Error](err)
	switch cause := context.Cause(racing); {
	case err == nil:
		served()
		t.link.measure(t, m.pool.patience)
	case err == errCrowdedOut:
		served()
		t.link.crowdedOut(t)
		return errReset
	case ctx.Err() != nil || !errors.Is(err, context.Canceled):
	case cause == errReset:
		return errReset
	case excused:
		return fmt.Errorf("%w (%w)", excuse, cause)
	}
	return err
}

// isEntry reports whether t, which may be nil, fetches trades and not a page.
func (t *Transfer) isEntry() bool { return t != nil && t.position > 0 }

// overtaken reports whether the link has shown that it is not what holds an entry up. A stream yields in order,
// so all that comes after such an entry waits for it. The transfer may be nil.
func (t *Transfer) overtaken() bool {
	if !t.isEntry() {
		return false
	}
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	return t.passedBy > overtakingFactor*t.Bytes
}

// hold returns how long a transfer's first attempt should have before a hedge shares the link with it. That is zero unless
// answers are slow and bytes are arriving, so gateways that hang hold nothing back. The transfer may be nil.
func (t *Transfer) hold(l *Pool) time.Duration {
	if t == nil {
		return 0
	}
	c := t.link
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.took <= l.patience || c.heard.silence(l.received()) > targetDelay {
		return 0
	}
	return min(max(2*c.took, 2*targetDelay), 4*targetDelay)
}

// watch returns why a race must end: the member's timeout, or a reset of the window. It returns nil once ctx ends.
//
// Many large answers on a link that has turned slow all arrive at the very end. So if nothing is served
// for a CallTimeout, a window that has grown starts afresh, and what is on the way is given up.
func (t *Transfer) watch(ctx context.Context, m *Caller, reset <-chan struct{}) error {
	c := t.link
	for began := time.Now(); ; {
		c.mu.Lock()
		idle, starved := time.Since(monotonic.Later(began, c.served)), time.Since(monotonic.Later(t.since, c.served))
		stalled := idle >= CallTimeout+c.latency && c.window > firstWindow && !t.awaitsDealers()
		wait := CallTimeout + c.latency - idle%(CallTimeout+c.latency)
		if stalled {
			m.pool.hangUp()
			c.reset.Raise()
			c.window, c.latency = firstWindow, 0
		}
		c.mu.Unlock()
		if m.Timeout > 0 && starved >= m.Timeout {
			return context.DeadlineExceeded
		} else if m.Timeout > 0 {
			wait = min(wait, m.Timeout-starved)
		}
		select {
		case <-time.After(wait):
		case <-reset:
			return errReset
		case <-ctx.Done():
			return nil
		}
	}
}

// awaitsDealers reports whether what a page lacks is a proof of the tip, and not room on the link.
func (t *Transfer) awaitsDealers() bool { return t.CameEmpty.Load() && t.Fetching.Load() == 0 }

// hangUp closes the connections over which large answers are arriving, since the rest of those would hold up the next.
func (l *Pool) hangUp() {
	for _, g := range l.InUse() {
		if monotonic.Since(g.arrived.Load()) < CallTimeout {
			g.API.HangUp()
		}
	}
}

// acquire waits until the window has room, or the context ends. It returns a channel that tells of the next reset.
func (t *Transfer) acquire(ctx context.Context) (reset <-chan struct{}, admitted bool) {
	c := t.link
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.position == 0 {
		t.ahead = c.inFlight
		return c.reset.Next(), true
	}
	t.admitted = make(chan struct{})
	i, _ := slices.BinarySearchFunc(c.queue, t.position+1, func(other *Transfer, p uint64) int { return cmp.Compare(other.position, p) })
	c.queue = slices.Insert(c.queue, i, t)
	c.admit()
	c.mu.Unlock()
	select {
	case <-t.admitted:
	case <-ctx.Done():
	}
	c.mu.Lock()
	waiting := len(c.queue)
	c.queue = slices.DeleteFunc(c.queue, func(other *Transfer) bool { return other == t })
	return c.reset.Next(), len(c.queue) == waiting
}

func (t *Transfer) release() {
	c := t.link
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.divided {
		c.dividing = false
	} else if t.position > 0 {
		c.inFlight -= t.Bytes
		c.flying = slices.DeleteFunc(c.flying, func(other *Transfer) bool { return other == t })
	}
	c.admit()
}

// admit starts the entries that fit. One that is larger than the window goes alone, and one that is much
// larger in parts. Only one is divided at a time, since the window may grow again meanwhile.
func (c *Congestion) admit() {
	for len(c.queue) > 0 && c.crowding.allows(len(c.flying)) && (c.inFlight == 0 || c.inFlight+c.queue[0].Bytes <= c.window) {
		t := c.queue[0]
		t.ahead, t.divided = c.inFlight, t.InParts != nil && t.Bytes > maxEntryWindows*c.window
		switch {
		case !t.divided:
			c.inFlight += t.Bytes
			c.flying, t.passedBy, t.flownAt = append(c.flying, t), 0, time.Now()
		case c.dividing:
			return
		default:
			c.dividing = true
		}
		c.queue = c.queue[1:]
		close(t.admitted)
	}
}

// measure moves the window towards what a transfer has shown, by its part of the load.
// A prompt answer never shrinks it, since the stream may have had too little to fill the link.
func (c *Congestion) measure(t *Transfer, patience time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := t.winner
	c.served, c.took = time.Now(), call.took
	if t.isEntry() {
		c.crowding.served(call.took)
	}
	if call.took <= patience {
		for _, earlier := range c.flying[:max(slices.Index(c.flying, t), 0)] {
			earlier.passedBy += t.Bytes
		}
	}
	// The wait for the first byte may have been spent behind other answers, and the silence cannot have been.
	c.latency = min(max(c.latency, call.silence), call.waited, 2*targetDelay)
	took := max(call.took-c.latency, min(call.took, targetDelay/maxGainOverLatency), targetDelay/maxGain)
	load := float64(max(t.ahead+t.Bytes, 1))
	shown := load * float64(targetDelay) / float64(took)
	change := int64((shown - float64(c.window)) * float64(t.Bytes) / load)
	if change > 0 || took > targetDelay {
		c.window = max(c.window+max(change, -t.Bytes), leastWindow)
	}
}

// MeasurePart takes a verified part of a manifest. One at a time they could never show that a
// link with a long latency is fast, so each that took little beyond the latency widens the window.
func (c *Congestion) MeasurePart(bytes int, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.served = time.Now()
	if took-c.latency <= targetDelay/maxGain {
		c.window += maxGainOverLatency * int64(bytes)
	}
}

// PartsInterval returns the interval for a transfer of a manifest's parts, given the usual one. A transfer asks for more
// pieces at once only if several come within an interval, so that must outlast the latency. It is bounded as a hedge's wait is.
func (c *Congestion) PartsInterval(usual time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(max(usual, 2*c.latency), maxHedgeDelay*usual)
}

// PageBytes returns how much a page of blocks should hold.
func (c *Congestion) PageBytes() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return uint32(min(c.window/2, StreamBytes))
}
