package gateway

import (
	"path"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/gateway/pipeline"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// metrics name seats and outcomes, and never a member.
type metrics struct {
	calls, refusedShares, missedBatches, forgedAcks *prometheus.CounterVec

	saveSeconds, batchTrades                prometheus.Histogram
	certificates, convictions               prometheus.Counter
	unsaved, window, throttled, dealersUp   prometheus.Gauge
	height, epoch, blockTime, ready, roster prometheus.Gauge

	stageSeconds *prometheus.HistogramVec

	auditKeys, anchorEpoch, anchorTime prometheus.Gauge

	readWindow, connections, beat, turnWait prometheus.Gauge
	flightLimit                             prometheus.Gauge
	callUps                                 prometheus.Counter

	minute minute
}

type seatMetrics struct{ refused, missed, forged prometheus.Counter }

func newMetrics(registry *prometheus.Registry) *metrics {
	if registry == nil {
		registry = prometheus.NewRegistry()
	}
	const prefix = "sealed_gateway_"
	with := promauto.With(registry)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	histogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return with.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	return &metrics{
		calls:         counters("calls_total", "Calls from members, by outcome.", "method", "code"),
		refusedShares: counters("refused_shares_total", "Shares that a seat refused.", "seat"),
		missedBatches: counters("missed_batches_total", "Batches given up before a seat had them.", "seat"),
		forgedAcks:    counters("forged_acks_total", "Acks with a wrong signature.", "seat"),
		certificates:  counters("certificates_total", "Certificates offered to the dealers, repeats included.").WithLabelValues(),
		callUps:       counters("reserve_call_ups_total", "Batches whose reserve had to unseal after all.").WithLabelValues(),
		beat:          gauge("beat_seconds", "Time between two cuts of batches."),
		turnWait:      gauge("turn_wait_seconds", "Longest recent wait of a new call for CPU."),
		convictions:   counters("convictions_total", "Times that a member's refusals were too many for chance.").WithLabelValues(),
		saveSeconds:   histogram("save_seconds", "From a trade's arrival to its receipt.", prometheus.ExponentialBuckets(1.0/64, 2, 12)),
		stageSeconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "stage_seconds", Help: "What a batch spends in each stage.", Buckets: prometheus.ExponentialBuckets(1.0/256, 2, 12),
		}, []string{"stage"}),
		batchTrades: histogram("batch_trades", "Trades in a batch.", prometheus.ExponentialBuckets(1, 2, 11)),
		unsaved:     gauge("unsaved", "Places taken by unsaved trades."),
		window:      gauge("window", "Places for unsaved trades."),
		flightLimit: gauge("flight_limit", "Places for trades that are with the dealers, and that no quorum has answered."),
		readWindow:  gauge("read_window", "Places for reads of single trades."),
		connections: gauge("connections", "Open connections of members and strangers."),
		throttled:   gauge("throttled_members", "Members turned away for bad shares."),
		dealersUp:   gauge("dealers_up", "Dealers within reach."),
		ready:       gauge("ready", "Whether a quorum of dealers that have keys is within reach."),
		roster:      gauge("roster", "Number of the roster in force."),
		height:      gauge("height", "Height of the latest block."),
		epoch:       gauge("epoch", "Epoch of the latest block."),
		auditKeys:   gauge("audit_keys", "How many audit keys the committee of the latest block lists."),
		anchorEpoch: gauge("anchor_epoch", "Epoch of the newest anchor, or 0 if there is none."),
		anchorTime:  gauge("anchor_timestamp_seconds", "When the committee of the newest anchor took its seats."),
		blockTime:   gauge("block_timestamp_seconds", "Time of the latest block."),
		minute:      minute{delays: hdrhistogram.New(1, time.Hour.Milliseconds(), 2)},
	}
}

func (m *metrics) seat(seat int) seatMetrics {
	label := strconv.Itoa(seat)
	return seatMetrics{m.refusedShares.WithLabelValues(label), m.missedBatches.WithLabelValues(label), m.forgedAcks.WithLabelValues(label)}
}

func (m *metrics) call(procedure string, err error) {
	outcome := code.Of(err)
	if err == nil {
		outcome = "ok"
	}
	m.calls.WithLabelValues(path.Base(procedure), string(outcome)).Inc()
	switch {
	case procedure == api.GatewayServiceTipProcedure && outcome == code.Unconfirmed: // with no quorum, a trade by name gets no further
		m.minute.shed.Add(1)
	case procedure != api.GatewayServiceSubmitProcedure:
	case err == nil:
		m.minute.saved.Add(1)
	case outcome == code.Overloaded || outcome == code.StaleEpoch || outcome == code.StaleRoster:
		m.minute.shed.Add(1)
	default:
		m.minute.refused.Add(1)
	}
}

// ordered takes the time from a trade's arrival to its block.
func (m *metrics) ordered(delay time.Duration) {
	m.saveSeconds.Observe(delay.Seconds())
	m.minute.mu.Lock()
	defer m.minute.mu.Unlock()
	m.minute.delays.RecordValue(delay.Milliseconds())
}

// stages takes the times of a batch that a block has just ordered.
func (m *metrics) stages(t pipeline.Timing) {
	m.stageSeconds.WithLabelValues("build").Observe(max(t.Sent.Sub(t.Beat), 0).Seconds())
	m.stageSeconds.WithLabelValues("signatures").Observe(t.Delivered.Sub(t.Sent).Seconds())
	m.stageSeconds.WithLabelValues("acks").Observe(t.Acked.Sub(t.Sent).Seconds())
	m.stageSeconds.WithLabelValues("block").Observe(time.Since(t.Acked).Seconds())
}

// stage notes that a stage has just ended.
func (m *metrics) stage(name string, began time.Time) {
	m.stageSeconds.WithLabelValues(name).Observe(time.Since(began).Seconds())
}

func (m *metrics) block(b *ledger.Block) {
	m.height.Set(float64(b.Header.Height))
	m.epoch.Set(float64(b.Header.Epoch))
	m.blockTime.Set(float64(b.Header.TimeMs) / 1000)
	m.minute.ordered.Add(uint32(b.Header.Trades))
}

// A minute sums up the last sixty seconds, one by one.
type minute struct {
	ordered, saved, shed, refused atomic.Uint32 // in this second

	mu     sync.Mutex
	delays *hdrhistogram.Histogram // in this second
	past   []*api.Second
}

// turn ends a second.
func (m *minute) turn(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.past = append(m.past[max(0, len(m.past)-59):], &api.Second{
		Unix: uint64(now.Unix()), Ordered: m.ordered.Swap(0), Saved: m.saved.Swap(0), Shed: m.shed.Swap(0), Refused: m.refused.Swap(0),
		P50Ms: uint32(m.delays.ValueAtQuantile(50)), P99Ms: uint32(m.delays.ValueAtQuantile(99)),
	})
	m.delays.Reset()
}

func (m *minute) read() []*api.Second {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.past)
}
