package agent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/office"
)

const (
	// maxWatches bounds the agent's connections to an office. Callers whose cursors are close share one.
	maxWatches = 4
	// watchLingers is how long a watch stays open for the caller's next request.
	watchLingers = time.Minute
)

var errStopping = client.ErrUnavailable.Errorf("the agent is stopping")

// watches serves the callers that wait for their inbox.
type watches struct {
	ctx     context.Context // of the agent's Serve
	running sync.WaitGroup

	mu     sync.Mutex    // guards all of each watch, too
	open   []*watch      // the one that was used last comes last
	passed office.Cursor // the latest that a caller has gone past, for its committee
}

// A watch fills one feed from the offices.
type watch struct {
	*office.Watch
	feed    *feed
	err     error         // that has ended it
	changed wake.Signal   // raised when the feed or err has changed
	room    chan struct{} // signalled when the feed is no longer full
	callers int
	stop    func()
	idle    *time.Timer // stops it
}

// awaitInbox returns a page as soon as there is news, or once the wait is over. An empty page always means that
// the watch is up to date, so if it is not, the caller gets an error.
func (a *Agent) awaitInbox(ctx context.Context, in *inboxInput) (InboxPage, error) {
	if !leavePlaces(ctx) {
		return InboxPage{}, client.ErrOverloaded.Errorf("%d requests are waiting already", waitPlaces)
	}
	w, err := a.watches.join(in, a.openOffices)
	if err != nil {
		return InboxPage{}, err
	}
	defer a.watches.leave(w)
	if !in.Lapse.IsZero() {
		w.Expect(in.Lapse)
	}
	wait := time.Duration(in.Wait.Value) * time.Second
	began := time.Now()
	over, givenUp := began.Add(wait), began.Add(max(wait, callTimeout/2))
	for {
		look, now := a.watches.look(w, in, &a.answers), time.Now()
		waited := !now.Before(over)
		switch {
		case look.news, waited && look.current:
			return look.page, nil
		case look.passedBy:
			return a.awaitInbox(ctx, in)
		case look.ended != nil:
			return InboxPage{}, look.ended
		case waited && look.outage != nil:
			return InboxPage{}, client.ErrUnavailable.Errorf("new trades may be missing: %v", look.outage)
		case !now.Before(givenUp):
			return InboxPage{}, client.ErrUnavailable.Errorf("the office has not brought the inbox up to date; ask again")
		}
		next := over
		if waited { // a new watch takes a moment to connect
			next = givenUp
		}
		select {
		case <-look.changed:
		case <-time.After(next.Sub(now)):
		case <-ctx.Done():
			return InboxPage{}, errStopping
		}
	}
}

// close waits for the watches, whose context has ended.
func (s *watches) close() {
	s.mu.Lock() // so no later request starts one
	for len(s.open) > 0 {
		s.drop(s.open[0])
	}
	s.mu.Unlock()
	s.running.Wait()
}

// A look is the state of a watch as one caller sees it.
type look struct {
	page          InboxPage
	news, current bool
	passedBy      bool // other callers have moved the feed past this one's cursor
	outage, ended error
	changed       <-chan struct{}
}

func (s *watches) look(w *watch, in *inboxInput, offers *answers) look {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !w.feed.covers(in.After) {
		return look{passedBy: true}
	}
	latest := &w.feed.latest
	l := look{current: latest.Current && w.err == nil, outage: latest.Outage, ended: w.err, changed: w.changed.Next()}
	w.feed.heldAt = offers.doubtfulFrom(latest.Losses)
	l.page, l.news = w.feed.page(in.After, in.Limit, in.Lapse)
	if in.After >= latest.Cursor.Position && latest.Cursor.Epoch() > 0 {
		s.passed = latest.Cursor
	}
	select {
	case w.room <- struct{}{}:
	default:
	}
	return l
}

// join returns a watch that covers the caller's cursor, and starts one if there is none.
func (s *watches) join(in *inboxInput, open func() (*office.Client, error)) (*watch, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil, errStopping
	}
	var w *watch
	for _, other := range s.open {
		if other.feed.covers(in.After) && other.ReadExpired == in.ReadExpired && other.err == nil {
			w = other
		}
	}
	if w == nil {
		if err := s.makeRoom(); err != nil {
			return nil, err
		}
		o, err := open()
		if err != nil {
			return nil, err
		}
		w = s.start(o, in)
	}
	s.open = append(slices.DeleteFunc(s.open, func(other *watch) bool { return other == w }), w)
	w.callers++
	w.idle.Stop()
	return w, nil
}

// makeRoom stops the watch that has been idle for longest, if there are too many.
func (s *watches) makeRoom() error {
	if len(s.open) < maxWatches {
		return nil
	}
	i := slices.IndexFunc(s.open, func(w *watch) bool { return w.callers == 0 })
	if i < 0 {
		return client.ErrOverloaded.Errorf("callers are waiting at %d other cursors; have one program follow the inbox", maxWatches)
	}
	s.drop(s.open[i])
	return nil
}

func (s *watches) drop(w *watch) {
	w.stop()
	w.idle.Stop()
	s.open = slices.DeleteFunc(s.open, func(other *watch) bool { return other == w })
}

func (s *watches) leave(w *watch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w.callers--
	if w.callers == 0 {
		w.idle.Reset(watchLingers)
	}
}

func (s *watches) start(o *office.Client, in *inboxInput) *watch {
	var from office.Cursor
	if s.passed.Position <= in.After {
		from = s.passed
	}
	from.Position = in.After
	ctx, stop := context.WithCancel(s.ctx)
	w := &watch{Watch: o.Watch(from), feed: newFeed(from), room: make(chan struct{}, 1), stop: stop}
	w.ReadExpired = in.ReadExpired
	w.idle = time.AfterFunc(watchLingers, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if w.callers == 0 {
			s.drop(w)
		}
	})
	s.running.Go(func() { s.fill(ctx, w) })
	return w
}

// fill runs a watch until it ends. While its feed is full it takes no news, and the office only lags.
func (s *watches) fill(ctx context.Context, w *watch) {
	for news, err := range w.Follow(ctx) {
		s.mu.Lock()
		w.err = err
		if err == nil {
			w.feed.take(news)
		}
		w.changed.Raise()
		full := w.feed.full()
		s.mu.Unlock()
		if !full || err != nil {
			continue
		}
		for s.isFull(w) {
			select {
			case <-w.room:
			case <-ctx.Done():
				return
			}
		}
		w.Expect(news.Time) // so that some news says whether the watch is current, even if no trade is waiting
	}
}

func (s *watches) isFull(w *watch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return w.feed.full()
}

// survey counts the open watches, and returns the outage of the one that was used last, if it has any.
func (s *watches) survey() (open int, outage error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) > 0 {
		outage = s.open[len(s.open)-1].feed.latest.Outage
	}
	return len(s.open), outage
}

// heard returns the terms of the deal in a trade, if a watch still holds that.
func (s *watches) heard(id client.ID) (terms *deal.Terms) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.open {
		if i := slices.IndexFunc(w.feed.items, func(item *office.Item) bool { return item.ID == id && item.Deal != nil }); i >= 0 {
			terms = cmp.Or(terms, w.feed.items[i].Deal.Terms)
		}
	}
	return terms
}
