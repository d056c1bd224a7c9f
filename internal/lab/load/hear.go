package load

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/office"
)

// blockLead is well over how far a block's time may lie ahead of the clock of the load.
const blockLead = 5 * time.Second

// A hearing is a part's watchers. Every controller has one in exactly one part.
type hearing struct {
	watchers []*watcher
	running  sync.WaitGroup
	stop     func()
	begun    chan struct{} // closed when the Load has its Session
	sent     atomic.Bool   // this part has no more to save
	over     atomic.Int64  // the time since the start from which no part saves anything, or zero until then
	answered atomic.Int64  // when some watcher last had news from an office
}

// A watcher is a member that follows its inbox, as docs/billing.md does.
type watcher struct {
	history.Watch
	watch *office.Watch
	stop  func()
	owed  atomic.Int64 // how many of its trades on the schedule it has yet to hear of

	site   int       // of the office that it dialled last
	dialed time.Time // when it did so
	outage error     // not yet recorded, since the member has yet to turn to another office
}

// openWatches returns once each of the part's watchers is connected, as a controller that is running would be.
func (l *Load) openWatches(ctx context.Context) error {
	end, err := l.shared[0].Member(l.Members[0]).End(ctx)
	if err != nil {
		return fmt.Errorf("finding where the members' inboxes end: %w", err)
	}
	h := &l.hearing
	var watching context.Context
	watching, h.stop = context.WithCancel(context.WithoutCancel(ctx))
	h.begun, h.watchers = make(chan struct{}), l.newWatchers(end-1)

	opening, ctx := errgroup.WithContext(ctx)
	opening.SetLimit(watchesPerCore * runtime.GOMAXPROCS(0))
	for _, w := range h.watchers {
		opening.Go(func() error {
			opened := make(chan error, 1)
			watching, stop := context.WithCancel(watching) // as in a crew, so that watchers share no lock
			w.stop = stop
			h.running.Go(func() { l.follow(watching, w, opened) })
			select {
			case err := <-opened:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	return opening.Wait()
}

func (l *Load) newWatchers(after uint64) (watchers []*watcher) {
	owed := make([]int, len(l.Members))
	for t := range l.Workload.Trades() {
		owed[t.From] += t.OnLedger()
		if t.To != t.From {
			owed[t.To] += t.OnLedger()
		}
	}
	for _, member := range l.residents {
		if l.Part < l.Parts && (l.RealClients || int(member)%l.Parts == l.Part) {
			w := &watcher{Watch: history.Watch{Member: member, Part: int32(l.Part), Cursor: after}}
			w.owed.Store(int64(owed[member]))
			w.watch = l.officesOf(w).Watch(office.Cursor{Position: after})
			watchers = append(watchers, w)
		}
	}
	return watchers
}

// officesOf returns a watcher's client, which prefers the office of the member's own site.
func (l *Load) officesOf(w *watcher) *office.Client {
	home, contacts := l.Workload.SiteOf(int(w.Member)), make([]office.Contact, len(l.Offices))
	for site, address := range l.Offices {
		contacts[site] = office.Contact{Address: address, Priority: 1}
	}
	contacts[home].Priority = 0
	dial := l.dialFrom(home)
	if dial == nil {
		dial = l.dialOffice
	}
	c := office.New(l.members[w.Member], contacts[0], contacts[1:]...)
	c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		w.site, w.dialed = slices.Index(l.Offices, address), time.Now()
		l.recordOutage(w)
		return dial(ctx, address)
	}
	return c
}

// follow runs a watcher. It sends opened one result, and then waits for the load to begin.
func (l *Load) follow(ctx context.Context, w *watcher, opened chan<- error) {
	began := time.Now()
	for news, err := range w.watch.Follow(ctx) {
		if opened != nil && err == nil && !news.Current && time.Since(began) > warmTimeout {
			err = fmt.Errorf("no office is up to date (%v)", news.Outage)
		}
		switch {
		case opened != nil && err != nil:
			opened <- fmt.Errorf("opening the watch of controller %d: %w", w.Member, err)
			return
		case opened != nil && news.Current:
			close(opened)
			opened = nil
			select {
			case <-l.hearing.begun:
			case <-ctx.Done():
				return
			}
			if w.site != l.Workload.SiteOf(int(w.Member)) { // the report must know whose office a fault strikes
				w.outage = client.ErrUnavailable.Errorf("the office of the member's own site had failed before the load")
				l.recordOutage(w)
			}
		case opened != nil, ctx.Err() != nil && err != nil:
		case err != nil:
			l.recordOutage(w)
			w.outage = err
		default:
			l.hear(w, news)
		}
	}
	if opened == nil {
		l.recordOutage(w)
		l.record.Watch(w.Watch)
	}
}

func (l *Load) recordOutage(w *watcher) {
	if w.outage != nil {
		l.record.Outage(history.Outage{Member: w.Member, Next: int32(w.site)}, w.outage)
		w.outage = nil
	}
}

// hear records some news, and stops the watcher if it has now heard all that it will.
func (l *Load) hear(w *watcher, news *office.News) {
	h, now := &l.hearing, time.Since(l.Start)
	var items []history.Heard
	for _, item := range news.Items {
		if item.Position < l.First {
			continue
		}
		got := l.contentOf(item.Author, item.To, item.Data)
		items = append(items, history.Heard{
			Member: w.Member, Part: w.Part, Asked: w.dialed.Sub(l.Start), Done: now, Dated: item.Time.Sub(l.Start), Through: news.Cursor.Position,
			Position: item.Position, ID: item.ID, Kind: kindOf(item.Kind), Got: got, Repeats: item.Repeats, EndedBy: item.EndedBy,
		})
		if got.From >= 0 && int(got.From) < l.Workload.Honest() {
			w.owed.Add(-1)
		}
	}
	if len(items) > 0 {
		l.record.Heard(items)
	}
	w.Cursor = news.Cursor.Position
	if news.Time.After(l.Start) {
		w.Whole = news.Time.Sub(l.Start) - blockLead
	}
	l.recordOutage(w)
	w.outage = news.Outage
	if len(items) > 0 {
		h.answered.Store(int64(now))
	}
	over := time.Duration(h.over.Load())
	if h.sent.Load() && w.owed.Load() <= 0 || over > 0 && w.Whole >= over {
		w.stop()
	}
}

// hearAll returns once every watcher has heard all that it will. That may take longer than the drain,
// for as long as some office gives trades: the delay is reported, and every trade is checked.
func (l *Load) hearAll(ctx context.Context, sent <-chan struct{}) {
	h := &l.hearing
	if h.begun == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	close(h.begun)
	go func() {
		defer h.stop()
		<-sent
		h.sent.Store(true)
		for _, w := range h.watchers {
			if w.owed.Load() <= 0 {
				w.stop()
			}
		}
		if l.Parts > 1 {
			retry.Sleep(ctx, l.Workload.Duration()+Drain-time.Since(l.Start))
		}
		// A member that is still owed a trade, which may never have been saved, waits until the ledger's time rules it out.
		over := time.Since(l.Start)
		h.over.Store(int64(over))
		for _, w := range h.watchers {
			w.watch.Expect(l.Start.Add(over + blockLead))
		}
		for retry.Sleep(ctx, time.Second) {
			if time.Since(l.Start)-max(over, time.Duration(h.answered.Load())) > workload.HearAgainWithin {
				return
			}
		}
	}()
	h.running.Wait()
}

// close ends the watchers of a load that has not run.
func (h *hearing) close() {
	if h.stop != nil {
		h.stop()
		h.running.Wait()
	}
}

func kindOf(kind energy.Kind) history.Kind {
	switch kind {
	case energy.KindOther:
		return history.Plain
	case deal.KindDeal:
		return history.Deal
	case deal.KindCancel:
		return history.Cancel
	}
	return history.Other
}
