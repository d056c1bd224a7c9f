package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/permit"
	"tidewater.example/sealed/internal/protocol/handover"
)

type metrics struct {
	shares, refusedShares, reads prometheus.Counter
	fetched, refused, stale      *prometheus.CounterVec
	doubleVotes                  *prometheus.CounterVec

	spareFailures prometheus.Counter
	spareRequests *prometheus.CounterVec
	stageSeconds  *prometheus.HistogramVec

	blames      *rate.Limiter // a liar must not fill the log
	spareAlarms rate.Sometimes
	coldAlarms  rate.Sometimes
}

func newMetrics(n *node) *metrics {
	registry := n.Metrics
	if registry == nil {
		registry = prometheus.NewRegistry()
	}
	with := promauto.With(registry)
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "sealed", Subsystem: "node", Name: name, Help: help}
	}
	gauge := func(name, help string, value func() uint64) {
		with.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), func() float64 { return float64(value()) })
	}
	flag := func(name, help string, value func() bool) {
		with.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), oneIf(value))
	}
	gauge("height", "The last block.", func() uint64 { return n.now().Tip.Height })
	gauge("block_timestamp_seconds", "Time of the last block.", func() uint64 { return n.now().Tip.TimeMs / 1000 })
	gauge("trades", "Trades saved since genesis.", func() uint64 { return n.now().Tip.End() - 1 })
	gauge("epoch", "The sitting committee's epoch.", func() uint64 { return n.now().Committee.Epoch })
	gauge("round", "The sitting committee's round.", func() uint64 { return n.now().Committee.Round })
	gauge("protocol_version", "The version of the protocol in force.", func() uint64 { return uint64(n.now().Committee.Version) })
	gauge("protocol_allowed", "The highest version that the authority lets a handover bring in.", func() uint64 { return uint64(n.now().Handover.Status().Allowed) })
	gauge("handover_lapses", "Handovers that lapsed since genesis.", func() uint64 { return n.now().Handover.Status().Lapses })
	for _, phase := range []handover.Phase{handover.Drawing, handover.Keying, handover.Dealing, handover.Notice, handover.Idle} {
		o := opts("handover_phase", "1 for the phase that the latest handover is in.")
		o.ConstLabels = prometheus.Labels{"phase": phase.String()}
		with.NewGaugeFunc(prometheus.GaugeOpts(o), oneIf(func() bool { return n.now().Handover.Status().Phase == phase }))
	}
	gauge("missing_columns", "Ordered batches whose column is yet to be fetched, up to a cap.", func() uint64 { return uint64(n.backfill.holes.Load().missing) })
	gauge("damaged_records", "Blocks and batches that the disk has damaged and that are yet to be mended, up to a cap.", func() uint64 { return uint64(n.backfill.holes.Load().damaged) })
	gauge("fetch_window_bytes", "How many bytes of blocks, manifests and columns the node may have in flight.", func() uint64 { return uint64(n.sources.fetcher.Window()) })
	gauge("stuck_batches", "Batches that the node lacks and that the other nodes have not been able to supply.", func() uint64 { return uint64(n.backfill.holes.Load().stuck.Count) })
	gauge("written_off_trades", "Positions that the authority has written off.", func() uint64 { return n.now().WrittenOff.Len() })
	with.NewCounterFunc(opts("mended_records_total", "Records that were read or written again after a failed read."), func() float64 { return float64(n.store.Mended()) })
	gauge("spare_bytes", "What the columns that are kept for other seats take of the disk.", func() uint64 { return uint64(n.spares.Bytes()) })
	with.NewCounterFunc(opts("spare_dropped_bytes_total", "Spare columns that were dropped early, for want of room."), func() float64 { return float64(n.spares.Dropped()) })
	gauge("double_vote_proofs", "Proofs that a dealer signed twice, on the disk or refused by it.", func() uint64 { return uint64(n.dealer.evidence.Len()) })
	gauge("disk_free_bytes", "The room that is left on the data folder's disk.", n.room.free.Load)
	gauge("key_disk_free_bytes", "The room that is left on the volume of the key file.", n.keeper.KeyRoom)
	gauge("disk_shortfall", "1 if the node takes no trades for want of room, and 2 if it does not vote either.", func() uint64 { return uint64(n.room.shortfall()) })
	flag("stocked", "Whether the node has shown since its start that it holds its columns, and lacks none but of the latest blocks.", func() bool { return n.backfill.stocked(n.ctx, n.now()) })
	flag("caught_up", "Whether the node has caught up since it started.", n.caughtUp.Load)
	flag("volume_away", "Whether one of the node's two volumes is not mounted, so that it keeps one copy of its secrets.", n.keeper.VolumeAway)
	flag("deposit_usable", "Whether the node has a whole deposit of the vault key, of which the present operators' keys open a quorum of seats.", n.backfill.depositor.Usable)
	flag("locked_out", "Whether the node's key is not the one that the ledger lists for it.", n.keeper.LockedOut)
	gauge("overdue_nodes", "Nodes that have not rekeyed since the draw before last.", func() uint64 { return uint64(len(n.now().Handover.Overdue())) })
	flag("dealer", "Whether the node owns a seat.", func() bool { return n.now().dealer })
	gauge("ordering_round", "The round of voting on the next block, from 0.", func() uint64 { return uint64(n.rotation.waiting().Round) })
	gauge("ordering_timeout_level", "How many times the timeouts of voting have been doubled.", func() uint64 { return uint64(n.rotation.waiting().Level) })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("ordering_proposal_timeout_seconds", "How long this dealer waits for a proposal.")),
		func() float64 { return n.rotation.waiting().Timeout.Seconds() })
	flag("voting", "Whether the node votes.", func() bool { return n.backfill.facts(n.now()).against(permit.Vote) == permit.None })
	flag("vault_share", "Whether the node holds a share of the vault key.", func() bool {
		t := n.rotation.term(n.now().Committee.Epoch)
		return t != nil && t.vault.Load() != nil
	})
	return &metrics{
		shares:        with.NewCounter(opts("shares_total", "Shares checked, synced and acknowledged.")),
		refusedShares: with.NewCounter(opts("refused_shares_total", "Shares that failed their commitment.")),
		reads:         with.NewCounter(opts("reads_total", "Queries answered.")),
		fetched:       with.NewCounterVec(opts("fetched_total", "Things taken from other nodes."), []string{"what"}),
		refused:       with.NewCounterVec(opts("refused_total", "Messages that no honest peer would send."), []string{"what", "sender"}),
		stale:         with.NewCounterVec(opts("stale_notes_total", "Notes that were replayed, or came too late."), []string{"sender"}),
		doubleVotes:   with.NewCounterVec(opts("double_votes_total", "Epochs in which a dealer was seen to sign twice."), []string{"dealer"}),
		spareFailures: with.NewCounter(opts("spare_failures_total", "Times that spare columns could not be written, loaded or removed.")),
		spareRequests: with.NewCounterVec(opts("spare_requests_total", "Spare columns asked of other dealers, by outcome."), []string{"outcome"}),
		stageSeconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "sealed_node_stage_seconds", Help: "What a batch spends in each stage at a dealer.", Buckets: prometheus.ExponentialBuckets(1.0/256, 2, 12),
		}, []string{"stage"}),
		spareAlarms: rate.Sometimes{Interval: spareReview},
		coldAlarms:  rate.Sometimes{Interval: 10 * time.Second},
		blames:      rate.NewLimiter(rate.Every(100*time.Millisecond), 100),
	}
}

// stage notes that a batch has ended a stage, which it began at some time.
func (m *metrics) stage(name string, began time.Time) {
	m.stageSeconds.WithLabelValues(name).Observe(time.Since(began).Seconds())
}

func oneIf(holds func() bool) func() float64 {
	return func() float64 {
		if holds() {
			return 1
		}
		return 0
	}
}

// blame names the sender of something invalid, and returns err.
func (so *sources) blame(sender sign.PublicKey, what string, err error) error {
	if so.now().tooOld() || code.Of(err) == code.TooOld {
		return err // this build cannot tell what is invalid by now
	}
	name := so.now().names[sender]
	if name == "" {
		name = "stranger"
	} else {
		so.shun(sender)
	}
	so.metrics.refused.WithLabelValues(what, name).Inc()
	if so.metrics.blames.Allow() {
		so.Log.Warn("refused", "what", what, "sender", name, "error", err)
	}
	return err
}
