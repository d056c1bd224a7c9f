package books

import (
	"context"
	"log/slog"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
)

const (
	// probeTimeout is how long a probe of the database may take, and the least time between two that fail.
	probeTimeout = 5 * time.Second
	// maxFailedProbes lets a database restart, and the office be paused, without ending it.
	maxFailedProbes = 3
	// probeLife is how long after a probe the office still tells its callers that it is at work.
	probeLife = 3 * officeapi.Heartbeat
)

// probe fails unless the database answers, and holds all that the office has committed.
func (b *Books) probe(ctx context.Context) error {
	err := b.readOn(ctx, b.prober, probeTimeout, func(*view) error { return nil })
	if err == nil {
		b.probed.Store(new(time.Now()))
	}
	return err
}

// answering reports whether the database has lately passed a probe.
func (b *Books) answering() bool { return time.Since(*b.probed.Load()) < probeLife }

// Watch probes the database until the context ends, the database has failed, or the books have found that they can answer no more.
func (b *Books) Watch(ctx context.Context, log *slog.Logger) error {
	for failed := 0; ; {
		next := time.Now().Add(probeTimeout)
		switch err := b.probe(ctx); {
		case err == nil:
			failed, next = 0, time.Now().Add(officeapi.Heartbeat)
		case b.fault.Load() != nil || failed+1 == maxFailedProbes || ctx.Err() != nil:
			return err
		default:
			failed++
			log.Warn("the database has failed a probe", "error", err)
		}
		select {
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
