package load

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/lab/history"
)

type uncountedKey struct{}

// uncounted returns a context whose calls to gateways are left out of the history's Calls. It is for all that is no
// part of saving a trade or hearing of it. A call that a client makes for itself has no such mark, and so counts.
func uncounted(ctx context.Context) context.Context {
	return context.WithValue(ctx, uncountedKey{}, true)
}

func (l *Load) countCall(ctx context.Context) {
	if ctx.Value(uncountedKey{}) == nil {
		l.calls.Add(1)
	}
	if t, timed := ctx.Value(timerKey{}).(*callTimer); timed {
		t.note(time.Since(l.Start))
	}
}

type timerKey struct{}

// A callTimer notes the calls that are made under one context, which may overlap.
type callTimer struct {
	mu    sync.Mutex
	calls history.Calls
}

func timeCalls(ctx context.Context) (context.Context, *callTimer) {
	t := new(callTimer)
	return context.WithValue(ctx, timerKey{}, t), t
}

func (t *callTimer) note(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.calls.Count == 0 {
		t.calls.First = now
	}
	t.calls.Last = now
	t.calls.Count++
}

func (t *callTimer) read() history.Calls {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.calls
}
