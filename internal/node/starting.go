package node

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	startingBehind  = prometheus.NewDesc("sealed_node_caught_up", "Whether the node has caught up since it started.", nil, nil)
	startingSeconds = prometheus.NewDesc("sealed_waiting_seconds", "How long the node has been opening its history.", nil, nil)
)

// reportStarting stands in for the node's metrics until end is called, which must come before those are registered.
// A rebuild of the index can take a day or wait for an archive, and no alert fires on a series that is absent.
func reportStarting(registry *prometheus.Registry) (end func()) {
	var starting atomic.Bool
	began := time.Now()
	if registry != nil {
		// It has nothing to describe yet, so it reserves no name.
		registry.MustRegister(prometheus.CollectorFunc(func(to chan<- prometheus.Metric) {
			if starting.Load() {
				to <- prometheus.MustNewConstMetric(startingBehind, prometheus.GaugeValue, 0)
				to <- prometheus.MustNewConstMetric(startingSeconds, prometheus.GaugeValue, time.Since(began).Seconds())
			}
		}))
	}
	starting.Store(true)
	return func() { starting.Store(false) }
}
