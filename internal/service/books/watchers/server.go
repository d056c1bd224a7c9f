package watchers

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

// Settings are the same in all of an office's processes.
type Settings struct {
	Ledger   digest.Hash
	Seed     [32]byte // of the office's signing key
	Proofs   string   // the folder
	Capacity int      // the watchers of one process
}

const (
	// admitTimeout is how long a caller may take over its Watch, and the dealers to say who it is. It ends before the caller's own wait.
	admitTimeout = officeapi.PongTimeout - 2*time.Second
	// retryAfter is the wait that a refusal asks for if trying again may help.
	retryAfter = 2 * time.Second
	// wishEvery is how often a server looks for a time that its watchers wait for, and that has come.
	wishEvery = 250 * time.Millisecond
)

var (
	errStranger = code.UnknownMember.Errorf("the office does not find this key on the roster in force")
	errSkipped  = code.Unavailable.After(retryAfter, "this process of the office was held up for too long; watch again from your cursor")
	errCrowded  = code.Overloaded.After(officeapi.PingEvery, "the member has opened %d newer watches", officeapi.MaxMemberWatches)
)

// A Server serves the watchers of one process.
type Server struct {
	settings   Settings
	source     Source
	log        *slog.Logger
	handshakes *handshakes
	handovers  *handovers
	ready      chan struct{} // closed at the first news
	arriving   *semaphore.Weighted
	tasks      sync.WaitGroup

	mu         sync.Mutex
	horizon    Horizon
	heardAt    time.Time             // of that horizon
	advancedAt time.Time             // when its Through last rose
	answeredAt time.Time             // when the source last gave a page
	members    map[string][]*watcher // each one's, the oldest first
	count      int
	waiting    map[*watcher]struct{} // those whose progress waits
}

// NewServer returns a server, which admits nobody until Run has had the source's first news.
func NewServer(settings Settings, source Source, log *slog.Logger) *Server {
	config := pin.Server(sign.KeyFromSeed(settings.Seed))
	config.ClientAuth, config.NextProtos = tls.RequireAnyClientCert, officeapi.WatchProtocols()
	return &Server{
		settings: settings, source: source, log: log, handshakes: newHandshakes(config), handovers: newHandovers(source), ready: make(chan struct{}),
		members: make(map[string][]*watcher), waiting: make(map[*watcher]struct{}), arriving: semaphore.NewWeighted(maxArriving),
	}
}

// Run passes the source's news on to the watchers, until the context ends or the source fails.
func (s *Server) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go s.askForTime(ctx)
	for last := uint64(0); ; {
		all, err := s.source.Next(ctx, last)
		if err != nil {
			return err
		}
		for _, news := range all {
			s.apply(news, news.Number != last+1)
			if last == 0 {
				close(s.ready)
			}
			last = news.Number
		}
	}
}

// apply moves the horizon. Retired keys go first, so that they are given nothing from their retirement on.
func (s *Server) apply(news *News, skipped bool) {
	retired := make(map[sign.PublicKey]bool, len(news.Retired))
	for _, key := range news.Retired {
		retired[key] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	forAll := skipped || news.Roster != s.horizon.Roster
	if news.Through > s.horizon.Through && !s.heardAt.IsZero() {
		s.advancedAt = time.Now()
	}
	s.horizon, s.heardAt = news.Horizon, time.Now()
	if forAll {
		for _, watchers := range s.members {
			for _, w := range watchers {
				if retired[w.key] {
					w.end = errStranger
				} else if skipped {
					w.end = errSkipped
				}
				s.wake(w)
			}
		}
	}
	s.hand(news.Entries, (*progress).add)
	s.hand(news.Returned, (*progress).addReturned)
	for w := range s.waiting {
		s.wake(w)
	}
}

// hand gives each entry to the watchers of its parties. The caller holds s.mu.
func (s *Server) hand(entries []*Entry, add func(*progress, *Entry, *Horizon)) {
	give := func(member string, e *Entry) {
		for _, w := range s.members[member] {
			add(&w.progress, e, &s.horizon)
			s.wake(w)
		}
	}
	for _, e := range entries {
		give(e.Author, e)
		if e.Counterparty != e.Author {
			give(e.Counterparty, e)
		}
	}
}

// wake starts a watcher's sender if it has work and none runs, so that an idle watcher has only its reader. The caller holds s.mu.
func (s *Server) wake(w *watcher) {
	switch {
	case w.roused != nil && (w.end != nil || w.progress.pinged):
		select {
		case w.roused <- struct{}{}:
		default:
		}
	case !w.sending && (w.end != nil || w.progress.due(&s.horizon)):
		w.sending = true
		w.senders.Go(w.send)
	}
}

// file keeps the set of those who wait up to date with a watcher's progress. The caller holds s.mu.
func (s *Server) file(w *watcher) {
	if w.end == nil && w.progress.waits() {
		s.waiting[w] = struct{}{}
	} else {
		delete(s.waiting, w)
	}
}

// askForTime asks for one block for all whose time has come by this machine's clock, but not by the ledger's.
// It names the earliest, since a block is dated as it is made, and since this clock may be fast.
func (s *Server) askForTime(ctx context.Context) {
	for ticks := time.Tick(wishEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now, wanted := uint64(time.Now().UnixMilli()), uint64(0)
		s.mu.Lock()
		for w := range s.waiting {
			if wish := w.progress.wish; wish != nil && wish.TimeMs > s.horizon.TimeMs && wish.TimeMs <= now {
				wanted = min(cmp.Or(wanted, now), wish.TimeMs)
			}
		}
		s.mu.Unlock()
		if wanted > 0 {
			s.source.WantTime(wanted)
		}
	}
}

// Serve serves one connection of an api.Connections in the background, until the context or the watch ends. It then calls done.
func (s *Server) Serve(ctx context.Context, conn net.Conn, done func()) {
	s.tasks.Go(func() {
		w := s.open(ctx, conn)
		if w == nil {
			done()
			return
		}
		s.tasks.Go(func() { // a goroutine of its own, since the handshake has grown this one's stack
			defer done()
			w.receive()
		})
	})
}

// Wait returns once every connection is closed. No call of Serve may be under way.
func (s *Server) Wait() { s.tasks.Wait() }

// open returns an admitted watcher, or else closes the connection.
func (s *Server) open(ctx context.Context, raw net.Conn) *watcher {
	stream, err := streamOf(ctx, raw)
	if err != nil {
		return nil
	}
	conn, err := s.handshakes.accept(ctx, stream)
	if err != nil {
		return nil
	}
	w := newWatcher(ctx, s, conn)
	admitting, cancel := context.WithTimeout(w.ctx, admitTimeout)
	defer cancel()
	conn.SetDeadline(time.Now().Add(admitTimeout))
	if err := s.admit(admitting, w); err != nil {
		w.refuse(err)
		return nil
	}
	return w
}

func (s *Server) admit(ctx context.Context, w *watcher) (err error) {
	if w.key, err = pin.Key(w.conn.ConnectionState()); err != nil {
		return err
	}
	first, err := officeapi.ReadFromMember(w.conn)
	request, opens := first.(*officeapi.Watch)
	switch {
	case err != nil || !opens:
		return code.Malformed.Errorf("a watch begins with its request")
	case request.Ledger != s.settings.Ledger:
		return code.BadConfig.Errorf("the office keeps another ledger's books")
	}
	w.out.unproved, w.out.trusted = request.Unproved, request.Epoch
	w.out.standings = w.conn.ConnectionState().NegotiatedProtocol == officeapi.StandingProtocol
	for joined := false; !joined; {
		admission, err := s.source.Admit(ctx, w.key)
		if err != nil {
			return err
		}
		select {
		case <-s.ready:
		case <-ctx.Done():
			return code.Unavailable.After(retryAfter, "the office is starting, or is checking the rows of an earlier build")
		}
		api.ServingMember(api.ConnContext(ctx, w.conn), w.key) // for as long as the connection lasts
		if joined, err = s.join(w, admission, request); err != nil {
			return err
		}
	}
	return nil
}

// join adds a watcher, unless the news of a later roster has passed since its admission, which may have retired its key.
func (s *Server) join(w *watcher, admission Admission, request *officeapi.Watch) (joined bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case admission.Roster < s.horizon.Roster.Number:
		return false, nil
	case s.count >= s.settings.Capacity:
		return false, code.Overloaded.After(officeapi.PingEvery, "the office has all the watchers that it can serve")
	}
	w.member, w.progress = admission.Member, newProgress(request, &s.horizon)
	own := append(s.members[w.member], w)
	if len(own) > officeapi.MaxMemberWatches { // the oldest may be one whose other end has died
		own[0].end = errCrowded
		own[0].conn.SetWriteDeadline(time.Now().Add(refusalTimeout))
		s.wake(own[0])
		own = slices.Delete(own, 0, 1)
	}
	s.members[w.member] = own
	s.count++
	s.file(w)
	s.wake(w)
	return true, nil
}

// leave forgets a watcher whose connection is closed. Nothing starts a sender for it afterwards.
func (s *Server) leave(w *watcher) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := slices.DeleteFunc(s.members[w.member], func(other *watcher) bool { return other == w })
	s.members[w.member] = own
	if len(own) == 0 {
		delete(s.members, w.member)
	}
	w.end = net.ErrClosed
	s.count--
	s.file(w)
}
