package books

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/stall"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/internal/service/daemon"
	"tidewater.example/sealed/internal/storage/config"
)

// RunOffice runs the office of a config file until ctx ends, which is no error, or until it cannot go on.
func RunOffice(ctx context.Context, path string, o daemon.Options) error {
	c, err := config.LoadOffice(path)
	if err != nil {
		return err
	}
	daemon.PaceOfficesCollector()
	daemon.RelaxTimers()
	var options client.Options
	var sockets peer.Sockets = peer.TCP{}
	if o.Sockets != nil {
		sockets, options.Dial = o.Sockets, o.Sockets.Dial
	}
	m, err := client.OpenWith(c.Profile, options)
	if err != nil {
		return err
	}
	defer m.Close()
	listener, err := sockets.Listen(c.Listen)
	if err != nil {
		return code.BadConfig.Errorf("listen: %v; give an address of this machine, with a port that nothing else uses", err)
	}
	defer listener.Close()

	var opened atomic.Pointer[Books] // the log and the monitor come first, since the database may keep the office waiting
	caughtUp := func(ctx context.Context) error {
		b := opened.Load()
		if b == nil {
			return code.Unavailable.Errorf("the office is opening its database")
		}
		end, err := m.End(ctx)
		if err == nil {
			err = b.Await(ctx, end-1)
		}
		if err != nil {
			return err
		}
		return cmp.Or(b.probe(ctx), b.keeper.Load().checkRoom())
	}
	waits := func() []stall.Wait {
		switch b := opened.Load(); {
		case b == nil || !b.answering():
			return []stall.Wait{{For: "database", Detail: "it does not answer, is being migrated, or another session holds the office's lock"}}
		case b.unchecked.Load() > 0:
			next := b.Position() + 1
			return []stall.Wait{{For: "trade", Item: next, Detail: fmt.Sprintf("the office confirms answers once it has read the ledger again, and trade %d may be in an archive that is down", next)}}
		case len(b.doubts.get()) > 0:
			if left := b.doubts.get().all(); len(left) > 0 {
				detail := fmt.Sprintf("the office is reading trade %d again after an upgrade, and it may be in an archive that is down", left[0].First)
				return []stall.Wait{{For: "trade", Item: left[0].First, Detail: detail}}
			}
		}
		return nil
	}
	var incomplete error // it fails even a stop that was asked for, since a backup may follow
	err = daemon.RunService(ctx, o, c.Monitor, caughtUp, func(log *slog.Logger, metrics *prometheus.Registry) error {
		var watching sync.WaitGroup
		defer watching.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		watching.Go(func() { stall.NewWatch(log, metrics).Run(ctx, waits) })
		var err error
		incomplete, err = withBooks(ctx, c.Database, m.Ledger().ID(), func(b *Books) error {
			b.Zone = c.Location()
			opened.Store(b)
			if b.staleLog != "" {
				log.Warn("the database's file has been replaced, as by a backup, so the log of the one before it was set aside", "file", b.staleLog)
			}
			if unchecked := b.unchecked.Load(); unchecked > 0 {
				log.Info("checking the rows of an earlier build against the ledger, and confirming no answer until that is done", "through", unchecked)
			}
			metrics.MustRegister(b.ages, prometheus.NewGaugeFunc(
				prometheus.GaugeOpts{Name: "sealed_office_position", Help: "The position of the last trade in the office's database."},
				func() float64 { return float64(b.Position()) }))
			log.Info("starting", "ledger", m.Ledger().ID(), "position", b.Position(), "listen", c.Listen)
			waiting := func(err error) { log.Warn("no gateway has answered for a minute", "error", err) }
			w := Watching{
				Proofs: c.Proofs, Keep: time.Duration(c.ProofDays) * 24 * time.Hour, Capacity: c.WatchersPerProcess,
				Limits: watchers.Limits{Workers: c.MaxProcesses - 1, WorkersLog: o.Log}, Metrics: metrics,
			}
			return Run(ctx, m.OnDelay(time.Minute, waiting), b, listener, w, log)
		})
		if incomplete != nil && ctx.Err() != nil {
			log.Error("failed to copy the database's log into its file", "error", incomplete)
		}
		return err
	})
	return cmp.Or(err, incomplete)
}

// withBooks opens the books for use, and completes their file before it closes them. It does that
// even if the context's end interrupts the opening, since an earlier office may have left commits in the log.
func withBooks(ctx context.Context, database string, ledger digest.Hash, use func(*Books) error) (incomplete, err error) {
	b := newBooks(ledger)
	defer b.Close()
	err = b.open(ctx, database)
	if err == nil {
		err = use(b)
	}
	return b.CompleteFile(context.WithoutCancel(ctx)), err
}
