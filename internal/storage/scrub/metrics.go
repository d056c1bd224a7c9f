package scrub

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	bytes, found, passes prometheus.Counter
	progress, finished   prometheus.Collector
}

func newMetrics(s *Scrub) metrics {
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "sealed", Subsystem: "scrub", Name: name, Help: help}
	}
	gauge := func(name, help string, value func(place) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), func() float64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			return value(s.place)
		})
	}
	return metrics{
		bytes:    prometheus.NewCounter(opts("read_bytes_total", "Bytes that the scrub has read from the disk.")),
		found:    prometheus.NewCounter(opts("found_total", "Damaged records and index files that the scrub has found.")),
		passes:   prometheus.NewCounter(opts("passes_total", "Passes that were finished.")),
		progress: gauge("progress_ratio", "The share of the blocks that the latest pass has checked.", place.progress),
		finished: gauge("last_pass_timestamp_seconds", "When the last full pass ended, or else when the first began.",
			func(p place) float64 { return float64(p.finishedMs / 1000) }),
	}
}

func (p place) progress() float64 {
	if !p.running || p.lastHeight == 0 {
		return 1
	}
	return float64(p.checked) / float64(p.lastHeight)
}

// Register adds the scrub's metrics to a registry.
func (s *Scrub) Register(r prometheus.Registerer) {
	m := s.metrics
	r.MustRegister(m.bytes, m.found, m.passes, m.progress, m.finished)
}
