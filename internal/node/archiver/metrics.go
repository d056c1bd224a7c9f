package archiver

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/volume"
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
	gauge("fewest_seats", "The fewest seats that could show their column of a dropped volume, in this dealer's samples.", a.fewestSeats.Load)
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
	lostGauge     = prometheus.NewDesc("sealed_archive_lost_volumes", "Dropped volumes of which an archive lacks a file that this node answers for.", nil, nil)
	unlistedGauge = prometheus.NewDesc("sealed_archive_unlisted_volumes", "Dropped volumes that are not known to be lost, and that some archive has yet to prove that it holds.", nil, nil)
	unprovenGauge = prometheus.NewDesc("sealed_archive_unproven_volumes", "Dropped volumes that an archive has lost, or has yet to prove that it holds.", []string{"archive"}, nil)
)

func (g stockGauges) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(g, to) }

func (g stockGauges) Collect(to chan<- prometheus.Metric) {
	c := g.count()
	to <- prometheus.MustNewConstMetric(lostGauge, prometheus.GaugeValue, float64(c.lost))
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

// samplePause is the time between a dealer's samples, in waits. By default 64 dealers take about two a minute between them.
const samplePause = 6

// countSeats keeps fewestSeats up to date. No node sees another operator's archive, so it asks the dealers for the
// columns of a batch: in a volume that it picks by chance, and again in the one that was worst so far.
func (a *Archiver) countSeats(ctx context.Context) {
	loop := a.newLoop(ctx)
	var worst *volume.Record
	for pause := a.stagger * samplePause; loop.sleep(time.Duration(pause * float64(a.Wait))); pause = samplePause {
		dropped := a.Store.Base().Volumes
		if dropped == 0 {
			continue
		}
		fewest := int(a.Genesis.Size())
		samples := []*volume.Record{worst, a.catalogue.At(rand.Uint64N(dropped))}
		worst = nil
		for _, r := range samples {
			if seats, ok := a.sample(ctx, r); ok && seats < fewest {
				fewest, worst = seats, r
			}
		}
		a.fewestSeats.Store(int64(fewest))
	}
}

// sample counts the seats that hold one batch of a volume.
func (a *Archiver) sample(ctx context.Context, r *volume.Record) (seats int, ok bool) {
	if r == nil || r.Trades() == 0 {
		return 0, false
	}
	position := r.FirstPosition + rand.Uint64N(r.Trades())
	entry, err := a.entryAt(ctx, position)
	if err != nil {
		return 0, false // this node's own archive has its alerts
	}
	m, err := a.Reader.Manifest(ctx, a.Store.FirstOrdered(entry.Batch), entry.Batch)
	if err != nil || a.Host.State().WrittenOff.Covers(ledger.Span{First: position, Last: position}) {
		return 0, false
	}
	return a.Host.CountHolders(ctx, entry.Batch, m)
}
