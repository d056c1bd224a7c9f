package books

import (
	"context"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/internal/storage/disk"
)

// Watching says how an office serves watches.
type Watching struct {
	Proofs   string        // a folder, which is made if it is missing
	Keep     time.Duration // for how long after its block a proof is kept
	Capacity int           // the watchers of one process, or zero for as many as it can hold
	watchers.Limits

	Metrics prometheus.Registerer // or nil
}

// startWatching starts all that serves watches among the tasks, and returns the listener of the other connections.
func (s *server) startWatching(ctx context.Context, tasks *errgroup.Group, m *client.Member, listener net.Listener, w Watching, files *proofs.Writer) net.Listener {
	k := &keeper{
		books: s.books, files: files, disk: disk.OS, dir: w.Proofs, keep: w.Keep, tips: s.tips, source: m, log: s.log,
		woken: make(chan struct{}, 1), doubted: make(map[proofs.Segment]time.Time), retryFrom: make(map[proofs.Segment]time.Time),
	}
	s.books.keeper.Store(k)
	f := &feed{
		member: s.member, books: s.books, tips: s.tips, keeper: k, past: s.past, log: s.log,
		paging: semaphore.NewWeighted(s.books.pagers()),
	}
	s.books.beforeCommit = func(trades []*client.Trade, roster *client.Roster) {
		k.put(trades)
		f.noteRoster(roster, trades[len(trades)-1].Roster)
	}
	settings := watchers.Settings{Ledger: m.Ledger().ID(), Seed: m.Keys().Signer().Seed(), Proofs: w.Proofs, Capacity: w.Capacity}
	pool := watchers.NewPool(listener, settings, w.Limits, f, s.log)
	if w.Metrics != nil {
		gauge := func(name, help string, value func() int) {
			w.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) }))
		}
		gauge("sealed_office_ledger_position", "The position of the ledger's last trade, when the office last learned it.", s.tips.position)
		gauge("sealed_office_watchers", "The open watches, in all of the office's processes.", pool.Watchers)
		gauge("sealed_office_processes", "The processes that serve watches, with this one.", pool.Processes)
	}
	for _, run := range []func(context.Context) error{s.tips.run, s.tips.date, k.run, f.run, pool.Run} {
		tasks.Go(func() error { return run(ctx) })
	}
	return pool.Calls()
}
