package main

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/office"
)

const (
	watchingControllers = 10               // beside all the traders
	hearingTimeout      = 75 * time.Second // within which a watch hears again after an outage
)

// A watcher is a member that follows its inbox for the whole run.
type watcher struct {
	member
	restarts bool          // it often ends its watch, stays away for a while, and goes on from the text of its cursor
	cursor   atomic.Uint64 // the position up to which it has heard
}

// startWatchers has the traders and some controllers watch. Every other one keeps a single watch, so that a restart cannot hide one that is stuck.
func (m *market) startWatchers() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	for i, one := range slices.Concat(m.traders, m.honest[:min(watchingControllers, len(m.honest))]) {
		w := &watcher{member: one, restarts: i%2 == 1}
		m.watchers = append(m.watchers, w)
		watching.Go(func() { m.keepWatching(ctx, w) })
	}
	return func() {
		cancel()
		watching.Wait()
	}
}

func (m *market) keepWatching(ctx context.Context, w *watcher) {
	stored := must(office.Cursor{}.MarshalText())
	for ; ctx.Err() == nil; time.Sleep(rand.N(5 * time.Second)) {
		var cursor office.Cursor
		check(cursor.UnmarshalText(stored))
		stored = must(m.follow(ctx, w, cursor).MarshalText())
	}
}

// follow records all the news of one watch, and returns its last cursor.
// An event's Start is a time before its connection was opened, its From the cursor before it, and its Position the cursor after.
func (m *market) follow(ctx context.Context, w *watcher, cursor office.Cursor) office.Cursor {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaveSoon := sync.OnceFunc(func() { time.AfterFunc(rand.N(20*time.Second), cancel) })
	offices := office.New(w.Member, office.Contact{Address: m.cluster.office[0].Address}, office.Contact{Address: secondOfficeAddress, Priority: 1})
	// A watch can report an outage and keep its connection, so only a dial after one shows that it has a new one.
	var connecting atomic.Pointer[float64]
	var outage atomic.Bool
	connecting.Store(new(m.record.now()))
	offices.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if outage.Swap(false) {
			connecting.Store(new(m.record.now()))
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	for news, err := range offices.Watch(cursor).Follow(ctx) {
		if err != nil {
			m.record.saw("watch", "B15 P61 P64", unless(ctx.Err() != nil, "that of %s has ended by itself: %v", w.name, err))
			break
		}
		e := m.record.begin(event{Op: "news", Who: w.name, Via: news.Office.Address, From: cursor.Position, Position: news.Cursor.Position})
		e.Start = *connecting.Load()
		if !news.Time.IsZero() {
			e.Time = news.Time.UnixMilli()
		}
		for _, it := range news.Items {
			e.Items = append(e.Items, inboxItem(it))
		}
		e = m.record.end(e, news.Outage)
		if news.Outage != nil {
			outage.Store(true)
		}
		if w.restarts && len(news.Items) > 0 { // no sooner, or it might never stay long enough to get past a dead office
			leaveSoon()
		}
		cursor = news.Cursor
		w.cursor.Store(cursor.Position)
	}
	return cursor
}

// requireHearing sends each watcher a trade. All must soon have heard past every trade that had a receipt before.
func (m *market) requireHearing(promises string) {
	e := m.record.begin(event{Op: "hear again", Must: promises})
	highest, _ := m.reached()
	for _, w := range m.watchers {
		m.running.Go(func() { m.saveBody(m.besides(w.member), w.member, body(), nil) })
	}
	var deaf []string
	await(hearingTimeout, func() bool {
		deaf = nil
		for _, w := range m.watchers {
			if w.cursor.Load() <= highest {
				deaf = append(deaf, w.name)
			}
		}
		return len(deaf) == 0
	})
	m.record.end(e, unless(len(deaf) == 0, "%v have not heard past position %d", deaf, highest))
}

// requireDeafness has a retired key watch from the beginning. It must be refused, and be given no trade.
func (m *market) requireDeafness(out member) {
	e := event{Op: "retired key's watch", Who: out.name, Must: "P53 P62", Want: "unknown_member"}
	m.record.call(e, hearingTimeout, func(ctx context.Context, e *event) error {
		for news, err := range m.officeOf(*e, out).Watch(office.Cursor{}).Follow(ctx) {
			if err != nil || len(news.Items) > 0 {
				return err
			}
		}
		return nil
	})
}
