package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/office"
)

const (
	// pollEvery is the time from one question of a member to the next. It is half of the wait that the grid's workloads allow.
	pollEvery = time.Second
	// pollsPerOffice bounds a part's questions that are under way at one office, since each takes a connection and a
	// port. Members that find no room ask later, and the time counts in full.
	pollsPerOffice = 256
)

// A watcher is a member that follows its inbox.
type watcher struct {
	history.Watch
	site int // of the office that it asks
	owed int // how many of its trades on the schedule it has yet to hear of
}

// newWatchers returns this part's. Every controller has one in exactly one part.
func (l *Load) newWatchers() (watchers []*watcher) {
	owed := make([]int, len(l.Members))
	for t := range l.Workload.Trades() {
		owed[t.From] += t.OnLedger()
		if t.To != t.From {
			owed[t.To] += t.OnLedger()
		}
	}
	for _, member := range l.residents {
		if l.RealClients || int(member)%l.Parts == l.Part {
			watchers = append(watchers, &watcher{Watch: history.Watch{Member: member, Part: int32(l.Part)}, site: l.Workload.SiteOf(int(member)), owed: owed[member]})
		}
	}
	return watchers
}

// A hearing is what a part's watchers share.
type hearing struct {
	*Load
	room     []chan struct{} // a semaphore for each office
	over     atomic.Int64    // the time since the start from which no part saves anything
	answered atomic.Int64    // when some watcher last had a whole answer
}

// hearAll has every watcher follow its inbox until it has heard all that it will. That may take longer than the drain,
// for as long as some office answers: the delay is reported, and every trade is checked.
func (l *Load) hearAll(ctx context.Context, sent <-chan struct{}) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	h := &hearing{Load: l}
	for range l.Offices {
		h.room = append(h.room, make(chan struct{}, pollsPerOffice))
	}
	h.over.Store(math.MaxInt64)
	go func() {
		defer stop()
		<-sent
		if l.Parts > 1 {
			follow.Sleep(ctx, l.Workload.Duration()+Drain-time.Since(l.Start))
		}
		h.over.Store(int64(time.Since(l.Start)))
		for follow.Sleep(ctx, pollEvery) {
			if time.Since(l.Start)-time.Duration(max(h.over.Load(), h.answered.Load())) > workload.HearAgainWithin {
				return
			}
		}
	}()
	var watching sync.WaitGroup
	for _, w := range l.watchers {
		watching.Go(func() {
			ctx, cancel := context.WithCancel(ctx) // as in a crew, so that watchers share no lock
			defer cancel()
			h.follow(ctx, w)
			l.record.Watch(w.Watch)
		})
	}
	watching.Wait()
}

// follow polls until the member is owed nothing after the load, or has had an answer since the last trade was saved.
func (h *hearing) follow(ctx context.Context, w *watcher) {
	w.Cursor = h.First - 1
	for next := h.Start.Add(rand.N(pollEvery)); follow.Sleep(ctx, time.Until(next)); {
		room := h.room[w.site]
		select {
		case room <- struct{}{}:
		case <-ctx.Done():
			return
		}
		now := time.Since(h.Start)
		if w.owed <= 0 && now > h.Workload.Duration() {
			<-room
			return
		}
		next = time.Now().Add(pollEvery)
		last := int64(now) > h.over.Load()
		err := h.poll(ctx, w)
		<-room
		if err != nil && ctx.Err() == nil {
			w.site = (w.site + 1) % len(h.Offices)
			h.record.FailedPoll(history.FailedPoll{Member: w.Member, Next: int32(w.site)}, err)
		}
		answered := err == nil || errors.Is(err, office.ErrBadInbox) // the check reports a false answer, and a repeat would not mend it
		if last && answered {
			return
		}
	}
}

// poll asks for all that is new in the member's inbox, as docs/billing.md does, and records it.
func (h *hearing) poll(ctx context.Context, w *watcher) (failure error) {
	c := office.New(h.members[w.Member], office.Contact{Address: h.Offices[w.site]})
	c.Dial = h.dialFrom(h.Workload.SiteOf(int(w.Member)))
	asked := time.Since(h.Start)
	var items []history.Heard
	for item, err := range c.Inbox(ctx, office.Query{After: w.Cursor}) {
		if err != nil {
			failure = err
			break
		}
		got := h.contentOf(item.Author, item.To, item.Data)
		items = append(items, history.Heard{
			Member: w.Member, Part: w.Part, Asked: asked, Done: time.Since(h.Start),
			Position: item.Position, ID: item.ID, Kind: kindOf(item.Kind), Got: got, Repeats: item.Repeats, EndedBy: item.EndedBy,
		})
		w.Cursor = item.Position
		if got.From >= 0 && int(got.From) < h.Workload.Honest() {
			w.owed--
		}
	}
	for i := range items {
		items[i].Through = w.Cursor
	}
	if len(items) > 0 {
		h.record.Heard(items)
	}
	if failure == nil {
		w.Whole = asked
		h.answered.Store(int64(time.Since(h.Start)))
	}
	return failure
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
