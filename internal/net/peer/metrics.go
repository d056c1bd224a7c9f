package peer

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// A meter counts one method's traffic: requests and replies, with their frame
// headers but without TLS.
type meter struct{ sent, received, dropped prometheus.Counter }

type metrics struct {
	sent, received, dropped, refused *prometheus.CounterVec
	dialled, accepted                prometheus.Gauge
	meters                           [256]atomic.Pointer[meter]
}

func newMetrics(registry *prometheus.Registry) *metrics {
	counter := func(name, help, label string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: "sealed_peer_" + name, Help: help}, []string{label})
	}
	links := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "sealed_peer_links", Help: "Links that are up."}, []string{"side"})
	m := &metrics{
		sent:     counter("sent_bytes_total", "Bytes sent to peers.", "method"),
		received: counter("received_bytes_total", "Bytes received from peers.", "method"),
		dropped:  counter("dropped_total", "Requests not sent, for a full queue or a dead peer.", "method"),
		refused:  counter("refused_total", "Requests refused before they reached a handler.", "code"),
		dialled:  links.WithLabelValues("dialled"),
		accepted: links.WithLabelValues("accepted"),
	}
	if registry != nil {
		registry.MustRegister(m.sent, m.received, m.dropped, m.refused, links)
	}
	return m
}

func (m *metrics) of(method Method) *meter {
	slot := &m.meters[method.ID]
	if slot.Load() == nil {
		name := method.Name
		slot.Store(&meter{m.sent.WithLabelValues(name), m.received.WithLabelValues(name), m.dropped.WithLabelValues(name)})
	}
	return slot.Load()
}
