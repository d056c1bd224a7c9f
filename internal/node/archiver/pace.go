package archiver

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/net/follow"
)

const (
	// A loop rests after a stint of work, so that it never keeps a core from live trades for long.
	stint = 2 * time.Millisecond
	// restFactor gives each loop a third of a core at most. Packing the grid's peak takes a fiftieth.
	restFactor = 2
	// maxStint is the most that counts as work. A longer stint was mostly a wait for the network.
	maxStint = 20 * time.Millisecond
)

// A pacer slows one loop. A busy processor or disk lengthens its stints, and so its rests.
type pacer struct {
	ctx     context.Context
	woke    time.Time
	hurried bool // it never rests
}

func newPacer(ctx context.Context) *pacer { return &pacer{ctx: ctx, woke: time.Now()} }

// pace is called between small steps. It fails once the loop is to end.
func (p *pacer) pace() error {
	if worked := time.Since(p.woke); worked >= stint && !p.hurried {
		follow.Sleep(p.ctx, min(worked, maxStint)*restFactor)
		p.woke = time.Now()
	}
	return p.ctx.Err()
}

// sleep is a pause that does not count as work. It reports whether the loop is to go on.
func (p *pacer) sleep(d time.Duration) bool {
	follow.Sleep(p.ctx, d)
	p.woke = time.Now()
	return p.ctx.Err() == nil
}
