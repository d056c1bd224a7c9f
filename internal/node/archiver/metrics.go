package archiver

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Register adds the archiver's metrics to a registry.
func (a *Archiver) Register(registry prometheus.Registerer) {
	with := promauto.With(registry)
	opts := func(name, help string, labels prometheus.Labels) prometheus.Opts {
		return prometheus.Opts{Namespace: "sealed", Subsystem: "archive", Name: name, Help: help, ConstLabels: labels}
	}
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help, nil)), func() float64 { return float64(value()) })
	}
	gauge("volumes", "Volumes that the node has packed.", func() int64 { return int64(a.catalogue.Len()) })
	gauge("dropped_volumes", "Volumes that have left the node's disk.", func() int64 { return int64(a.Store.Base().Volumes) })
	gauge("backlog_volumes", "Volumes that are complete, and not yet in every archive.", a.backlog)
	gauge("overdue_volumes", "Volumes that are due to leave the disk, and have not been read back.", a.overdue.Load)
	registry.MustRegister(stockGauges{a})
	gauge("fewest_seats", "The fewest seats that could show their column of a dropped volume, in this node's samples.", a.fewestSeats.Load)
	gauge("seats_needed", "The seats that it takes to rebuild a trade.", func() int64 { return int64(a.Genesis.Size().Threshold()) })
	for i, site := range a.Reader.Sites {
		labels := prometheus.Labels{"archive": strconv.Itoa(i + 1)}
		with.NewGaugeFunc(prometheus.GaugeOpts(opts("up", "Whether the last request to an archive succeeded.", labels)), func() float64 {
			if site.Up() {
				return 1
			}
			return 0
		})
		with.NewCounterFunc(prometheus.CounterOpts(opts("failures_total", "Requests that an archive failed, or left unanswered for too long.", labels)),
			func() float64 { return float64(site.Failures.Load()) })
		with.NewCounterFunc(prometheus.CounterOpts(opts("false_copies_total", "Times that a copy in an archive was found damaged or forged.", labels)),
			func() float64 { return float64(site.FalseCopies.Load()) })
	}
}

// stockGauges are read at one moment, or a volume could pass from one to another between two readings, and be in neither.
type stockGauges struct{ *Archiver }

var (
	lostGauge       = prometheus.NewDesc("sealed_archive_lost_volumes", "Dropped volumes of which an archive lacks a file that this node answers for.", nil, nil)
	unreadableGauge = prometheus.NewDesc("sealed_archive_unreadable_volumes", "Dropped volumes of which an archive lists a file, and has long failed to read it.", nil, nil)
	unlistedGauge   = prometheus.NewDesc("sealed_archive_unlisted_volumes", "Dropped volumes that are not known to be lost, and that some archive has yet to prove that it holds.", nil, nil)
	unprovenGauge   = prometheus.NewDesc("sealed_archive_unproven_volumes", "Dropped volumes that an archive has lost, or has yet to prove that it holds.", []string{"archive"}, nil)
)

func (g stockGauges) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(g, to) }

func (g stockGauges) Collect(to chan<- prometheus.Metric) {
	c := g.count()
	to <- prometheus.MustNewConstMetric(lostGauge, prometheus.GaugeValue, float64(c.lost))
	to <- prometheus.MustNewConstMetric(unreadableGauge, prometheus.GaugeValue, float64(c.unreadable))
	to <- prometheus.MustNewConstMetric(unlistedGauge, prometheus.GaugeValue, float64(c.unlisted))
	for i, volumes := range c.unproven {
		to <- prometheus.MustNewConstMetric(unprovenGauge, prometheus.GaugeValue, float64(volumes), strconv.Itoa(i+1))
	}
}

func (a *Archiver) backlog() int64 {
	packed := uint64(1)
	if last := a.catalogue.Last(); last != nil {
		packed = last.EndPosition
	}
	return a.unstored.Load() + int64(max(a.Host.State().Tip.End(), packed)-packed)/int64(a.VolumeTrades)
}
