// Package stall tells the operator what a node or gateway has long been waiting for,
// and from whom. It only reports: no decision of the protocol depends on it.
package stall

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// Patience is how long a wait may last unreported. A handover with one dead winner takes 7 s.
	Patience = 10 * time.Second
	// repeatEvery spaces the lines about one wait.
	repeatEvery = 30 * time.Second
)

// A Wait is something that a process needs and does not have.
type Wait struct {
	For    string   // the kind of thing, in a word
	From   []string // the names of those who could end it
	Detail string

	// Item tells one wait of its kind from the next, such as the ID of the oldest batch.
	// It must be comparable. When it changes, the wait counts from zero.
	Item any
}

// A Watch follows the waits of one process. It is not safe for concurrent use.
type Watch struct {
	log     *slog.Logger
	longest prometheus.Gauge
	open    map[string]*entry
}

type entry struct {
	item          any
	began, logged time.Time
}

// NewWatch returns a watch whose metric is in the registry, unless that is nil.
func NewWatch(log *slog.Logger, registry *prometheus.Registry) *Watch {
	if registry == nil {
		registry = prometheus.NewRegistry()
	}
	opts := prometheus.GaugeOpts{Name: "sealed_waiting_seconds", Help: "The longest that the process has now been waiting for one thing."}
	return &Watch{log: log, longest: promauto.With(registry).NewGauge(opts), open: make(map[string]*entry)}
}

// Run observes the current waits once a second, until ctx ends.
func (w *Watch) Run(ctx context.Context, current func() []Wait) {
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-seconds.C:
			w.Observe(now, current())
		}
	}
}

// Observe takes all the waits of one moment, with at most one of each kind.
func (w *Watch) Observe(now time.Time, waits []Wait) {
	still := make(map[string]*entry, len(waits))
	var longest time.Duration
	for _, wait := range waits {
		e := w.open[wait.For]
		if e == nil || e.item != wait.Item {
			e = &entry{item: wait.Item, began: now}
		}
		still[wait.For] = e
		waited := now.Sub(e.began)
		longest = max(longest, waited)
		if waited >= Patience && (e.logged.IsZero() || now.Sub(e.logged) >= repeatEvery) {
			e.logged = now
			w.log.Warn("waiting", "for", wait.For, "from", wait.From, "seconds", int(waited.Seconds()), "detail", wait.Detail)
		}
	}
	for kind, e := range w.open {
		if still[kind] != e && !e.logged.IsZero() {
			w.log.Info("no longer waiting", "for", kind, "seconds", int(now.Sub(e.began).Seconds()))
		}
	}
	w.open = still
	w.longest.Set(longest.Seconds())
}
