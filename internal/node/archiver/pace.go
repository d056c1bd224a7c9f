package archiver

import (
	"context"
	"io"
	"time"

	"tidewater.example/sealed/internal/base/pacer"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// A loop rests after a stint of work, so that it never keeps a core from live trades for long.
	stint = 2 * time.Millisecond
	// restFactor gives each loop a third of a core at most. Packing the grid's peak takes a hundredth.
	restFactor = 2
	// maxStint is the most that counts as work. A longer stint was mostly a wait for the network.
	maxStint = 20 * time.Millisecond
	// spreadPerTrade is a little less than the time between two trades at the grid's peak.
	spreadPerTrade = 40 * time.Microsecond
)

// Spread returns the time over which the nodes finish and put a volume. All of them get its last block at once.
func Spread(trades uint64) time.Duration {
	return time.Duration(min(trades, volume.DefaultTrades)) * spreadPerTrade
}

// A loop paces one goroutine. A busy processor or disk lengthens its stints, and so its rests.
// It holds none of the pacer's turns, since any of its steps may wait for an archive.
type loop struct {
	ctx     context.Context
	pacer   *pacer.Pacer
	woke    time.Time
	hurried bool // it rests only for live work
}

func (a *Archiver) newLoop(ctx context.Context) *loop {
	return &loop{ctx: ctx, pacer: a.Pacer, woke: time.Now()}
}

// pace is called between small steps. It fails once the loop is to end.
func (l *loop) pace() error {
	if worked := min(time.Since(l.woke), maxStint); worked >= stint {
		if !l.hurried {
			retry.Sleep(l.ctx, worked*restFactor)
		}
		l.pacer.Yield(l.ctx, worked)
		l.wake()
	}
	return l.ctx.Err()
}

// wake ends a wait that does not count as work.
func (l *loop) wake() { l.woke = time.Now() }

// sleep reports whether the loop is to go on after a pause.
func (l *loop) sleep(d time.Duration) bool {
	retry.Sleep(l.ctx, d)
	l.wake()
	return l.ctx.Err() == nil
}

// A pacedWriter paces a loop at each page. A common file's last sections are made with no read of the history.
type pacedWriter struct {
	to   io.Writer
	loop *loop
}

func (w pacedWriter) Write(page []byte) (int, error) {
	if err := w.loop.pace(); err != nil {
		return 0, err
	}
	return w.to.Write(page)
}
