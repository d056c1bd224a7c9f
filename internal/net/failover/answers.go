package failover

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/retry"
)

// leastSent is what a gateway must send in each CallTimeout to keep a large call open. It is more than pings take.
const leastSent = 1 << 10

// listenEvery is how often a large call looks whether bytes are arriving.
const listenEvery = CallTimeout / 60

// A timing is how the longest large call of one attempt went. An attempt makes its calls one after another.
type timing struct {
	took    time.Duration // until its last byte
	waited  time.Duration // until its first byte
	silence time.Duration // the longest time in which no gateway's bytes arrived
}

type timingKey struct{}

// LargeCall makes a call whose answer may be large. It has as long as the link needs, unless its gateway falls silent.
func LargeCall[T any](ctx context.Context, l *Pool, g *Gateway, call func(context.Context) (T, error)) (T, error) {
	calling, cancel := context.WithCancelCause(ctx)
	began, silence := time.Now(), make(chan time.Duration, 1)
	go func() {
		silence <- l.listen(calling, g)
		cancel(ErrNoAnswer)
	}()
	waited := sync.OnceValue(func() time.Duration { return time.Since(began) })
	response, err := call(api.WithProgress(calling, func() {
		waited()
		g.arrived.Store(monotonic.Now())
	}))
	cancel(nil)
	if err != nil && context.Cause(calling) == ErrNoAnswer {
		err = context.DeadlineExceeded
	}
	if longest, racing := ctx.Value(timingKey{}).(*timing); racing && err == nil && time.Since(began) >= longest.took {
		*longest = timing{time.Since(began), waited(), <-silence}
	}
	return response, err
}

// listen returns the link's longest silence, once ctx has ended or g has sent too little for a CallTimeout. It looks
// at the sockets' counts, because an answer shows only when a TLS record is whole, which takes a slow link seconds.
func (l *Pool) listen(ctx context.Context, g *Gateway) (longest time.Duration) {
	own, all := meter{g.API.Received(), time.Now()}, meter{l.received(), time.Now()}
	for ctx.Err() == nil && own.silence(g.API.Received()) < CallTimeout {
		all.silence(l.received())
		retry.Sleep(ctx, listenEvery)
		longest = max(longest, time.Since(all.heard))
	}
	return longest
}

// received returns the bytes that have come from the gateways in use.
func (l *Pool) received() (bytes int64) {
	for _, g := range l.InUse() {
		bytes += g.API.Received()
	}
	return bytes
}

// A meter notes when a count of bytes last grew by leastSent.
type meter struct {
	count int64
	heard time.Time
}

// silence takes the present count, and returns for how long it has not grown.
func (m *meter) silence(count int64) time.Duration {
	if count-m.count >= leastSent || count < m.count { // a sum falls when a gateway is removed
		m.count, m.heard = count, time.Now()
	}
	return time.Since(m.heard)
}
