package books

import (
	"context"
	"math"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/storage/disk"
)

// metrics are those of the office's calls, and of what it lacks. docs/monitoring.md lists them with the rest.
type metrics struct {
	calls   *prometheus.CounterVec
	seconds *prometheus.HistogramVec
	lacking prometheus.Gauge
}

func newMetrics(w Watching, t *tips) *metrics {
	registry := promauto.With(w.Metrics)
	name := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "sealed_office_" + name, Help: help}
	}
	started := time.Now()
	registry.NewGaugeFunc(prometheus.GaugeOpts(name("unconfirmed_seconds", "For how long no quorum of dealers has told the office where the ledger ends.")),
		func() float64 { return time.Since(t.askedAt(started)).Seconds() })
	registry.NewGaugeFunc(prometheus.GaugeOpts(name("disk_free_bytes", "The room on the disk of the folder of proofs.")), func() float64 {
		usage, err := disk.OS.GetDiskUsage(w.Proofs)
		if err != nil {
			return math.NaN()
		}
		return float64(usage.AvailBytes)
	})
	return &metrics{
		calls: registry.NewCounterVec(prometheus.CounterOpts(name("calls_total", "Members' calls, by their outcome, which is an error's code or ok.")), []string{"call", "code"}),
		seconds: registry.NewHistogramVec(prometheus.HistogramOpts{
			Name: "sealed_office_call_seconds", Help: "How long a call took to succeed.", Buckets: prometheus.ExponentialBuckets(0.025, 4, 8),
		}, []string{"call"}),
		lacking: registry.NewGauge(prometheus.GaugeOpts(name("lacking_trades", "The written-off trades that the office has never read."))),
	}
}

// noteCall counts a call that has ended, unless its caller went away.
func (m *metrics) noteCall(ctx context.Context, urlPath string, began time.Time, err error) {
	call := path.Base(urlPath)
	switch {
	case err == nil:
		m.calls.WithLabelValues(call, "ok").Inc()
		m.seconds.WithLabelValues(call).Observe(time.Since(began).Seconds())
	case ctx.Err() == nil:
		m.calls.WithLabelValues(call, string(code.Of(err))).Inc()
	}
}

// countLacking keeps the count of the trades that the books lack, until the context ends.
func (s *server) countLacking(ctx context.Context) error {
	for {
		if spans, err := s.books.lostSpans(ctx); err == nil { // the probe of the database reports a failure
			s.metrics.lacking.Set(float64(positionsIn(spans)))
		}
		if !retry.Sleep(ctx, retryEvery) {
			return ctx.Err()
		}
	}
}

func positionsIn(spans []client.Span) (count uint64) {
	for _, span := range spans {
		count += span.Last - span.First + 1
	}
	return count
}

// askedAt returns when the latest tip was asked for, or the given time if there is none.
func (t *tips) askedAt(otherwise time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		return otherwise
	}
	return t.latest.askedAt
}
