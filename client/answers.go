package client

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/api"
)

// leastSent is what a gateway must send in each callTimeout to keep a large call open. It is more than pings take.
const leastSent = 1 << 10

// listenEvery is how often a call of a stream looks whether bytes are arriving.
const listenEvery = callTimeout / 60

// answers is what the attempts of one race have seen of their large answers.
type answers struct {
	transfer *transfer // or nil outside a stream

	mu      sync.Mutex
	longest map[*gateway]timing
}

// A timing is how one call's answer came.
type timing struct {
	took    time.Duration // until its last byte
	waited  time.Duration // until its first byte
	silence time.Duration // the longest part of that wait in which no answer of the stream used the link
}

type answersKey struct{}

func newAnswers(ctx context.Context) *answers {
	t, _ := ctx.Value(transferKey{}).(*transfer)
	if t == nil {
		return new(answers)
	}
	return &answers{transfer: t, longest: make(map[*gateway]timing)}
}

// won tells the stream's transfer, if there is one, how the gateway that served it did.
func (a *answers) won(g *gateway) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.transfer != nil {
		a.transfer.winner = a.longest[g]
	}
}

// largeCall makes a call whose answer may be large. It has as long as the link needs, unless its gateway falls silent.
func largeCall[T any](ctx context.Context, g *gateway, call func(context.Context) (T, error)) (T, error) {
	a, racing := ctx.Value(answersKey{}).(*answers)
	if !racing {
		a = newAnswers(ctx)
	}
	calling, cancel := context.WithCancel(ctx)
	defer cancel()
	tick := callTimeout
	if a.transfer != nil {
		tick = listenEvery
	}
	this, received := &answer{answers: a, from: g, began: time.Now()}, g.api.Received()
	watch := time.AfterFunc(tick, func() {
		this.listen(calling, received, tick)
		cancel()
	})
	defer watch.Stop()

	response, err := call(api.WithProgress(calling, func() { this.heard(true) }))
	this.end(err)
	if err != nil && calling.Err() != nil && ctx.Err() == nil {
		err = context.DeadlineExceeded
	}
	return response, err
}

// listen returns once a gateway has sent too little for a callTimeout, or ctx has ended. It looks at the
// socket's count, because an answer shows only when a TLS record is whole, which takes a slow link seconds.
func (a *answer) listen(ctx context.Context, received int64, tick time.Duration) {
	for silent := tick; ; silent += tick {
		if count := a.from.api.Received(); count-received >= leastSent {
			received, silent = count, 0
			a.heard(false)
		}
		if silent >= callTimeout || !outlasts(ctx, tick) {
			return
		}
	}
}

// An answer is one that a large call is waiting for.
type answer struct {
	*answers
	from  *gateway
	began time.Time

	// These are under the lock of the answers.
	timing
	begun, over bool
}

// heard takes note of bytes from the gateway, which may be known to be part of this answer.
func (a *answer) heard(own bool) {
	now := time.Now()
	silence := min(now.Sub(a.began), a.transfer.hear(now))
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.begun || a.over {
		return
	}
	a.begun, a.waited, a.silence = own, now.Sub(a.began), max(a.silence, silence)
	if own {
		a.from.arriving.Add(1)
	}
}

func (a *answer) end(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.over, a.took = true, time.Since(a.began)
	if err == nil && a.transfer != nil && a.took >= a.longest[a.from].took {
		a.longest[a.from] = a.timing
	}
	if a.begun {
		a.from.arriving.Add(-1)
	}
}
