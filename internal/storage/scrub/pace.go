package scrub

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/retry"
)

const (
	// restFactor makes the scrub rest three times as long as it works. It counts all the
	// time between rests as work, and so also look-ups in the index and waits for a processor.
	restFactor = 3
	// shortestRest spares the scrub a timer for each small record.
	shortestRest = 10 * time.Millisecond
)

// A pacer holds the scrub to its rate and to its share of the time.
type pacer struct {
	bytesPerSecond int
	woke           time.Time // when the last rest ended
	bytes          int       // read since then
}

// pace counts a read, and rests if that is due. It fails once ctx has ended.
func (p *pacer) pace(ctx context.Context, bytes int) error {
	p.bytes += bytes
	worked := time.Since(p.woke)
	allowed := time.Duration(p.bytes) * time.Second / time.Duration(p.bytesPerSecond)
	rest := max(allowed-worked, restFactor*worked)
	if rest < shortestRest {
		return ctx.Err()
	}
	retry.Sleep(ctx, rest)
	p.woke, p.bytes = time.Now(), 0
	return ctx.Err()
}
