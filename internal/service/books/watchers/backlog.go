package watchers

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
)

// maxArriving is how many new watchers of one process may be asking the source for what they have missed. The rest of
// a crowd waits here, so a busy member that needs a page every second does not stand behind thousands each time.
const maxArriving = 64

// A backlog is what the source gives for one step.
type backlog struct {
	recalled []*Entry
	page     Page
	err      error
}

// awaitMissed asks the source, and answers pings meanwhile. Or a member would take a long queue for a dead office, and lose its
// place. The wait counts as staleness, so the member still turns to another office, as it does from any slow one.
func (w *watcher) awaitMissed(out *burst, next *step) backlog {
	s, roused := w.server, make(chan struct{}, 1)
	w.rouseBy(roused)
	defer w.rouseBy(nil)
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, abandon := context.WithCancel(w.ctx)
	defer abandon()
	answered := make(chan backlog, 1)
	asking.Go(func() { answered <- w.askSource(ctx, next) })

	out.flush()
	for last := time.Now(); out.err == nil; {
		select {
		case missed := <-answered:
			return missed
		case <-roused:
		}
		s.mu.Lock()
		end, pinged := w.end, w.progress.pinged
		w.progress.pinged, out.view.advancing = false, time.Since(s.answeredAt) < officeapi.AdvancingFor
		s.mu.Unlock()
		out.fail(end)
		if pinged {
			out.view.Stale, last = out.view.Stale+time.Since(last), time.Now()
			out.pong(&next.soFar)
			out.flush()
		}
	}
	return backlog{}
}

func (w *watcher) rouseBy(roused chan struct{}) {
	s := w.server
	s.mu.Lock()
	defer s.mu.Unlock()
	w.roused = roused
	s.wake(w)
}

// askSource moves the cursor past the page that it returns.
func (w *watcher) askSource(ctx context.Context, next *step) (b backlog) {
	s := w.server
	if next.greet || next.recall != nil { // the stream is beginning
		if b.err = s.arriving.Acquire(ctx, 1); b.err != nil {
			return b
		}
		defer s.arriving.Release(1)
	}
	if next.recall != nil {
		next.recall.Member = w.member
		b.recalled, b.err = s.source.Returned(ctx, *next.recall)
	}
	if next.page == nil || b.err != nil {
		return b
	}
	next.page.Member = w.member
	if b.page, b.err = s.source.Page(ctx, *next.page); b.err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		w.progress.cursor, s.answeredAt = max(w.progress.cursor, b.page.Through), time.Now()
	}
	return b
}
