package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/base/code"
)

const (
	readyTimeout = 2 * time.Second
	// maxMonitorConnections keeps callers from using up the open files that the process needs.
	maxMonitorConnections = 64
	// maxGatherings bounds the scrapes whose metrics are being read. The others wait their turn.
	maxGatherings = 4

	// A profile adds its own length to the time for writing.
	monitorReadTimeout, monitorWriteTimeout = 10 * time.Second, 30 * time.Second
)

func startMonitor(address string, metrics prometheus.Gatherer, ready func(context.Context) error, log *slog.Logger) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, code.BadConfig.Errorf("monitor: %v; give an address of this machine, with a port that nothing else uses", err)
	}
	server := &http.Server{
		Handler:        monitor(metrics, ready),
		ReadTimeout:    monitorReadTimeout,
		WriteTimeout:   monitorWriteTimeout,
		MaxHeaderBytes: 64 << 10,
		IdleTimeout:    2 * time.Minute,
		ConnState:      new(monitorConnections).track,
		ErrorLog:       slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			log.Error("the monitor has stopped", "error", err)
		}
	}()
	return server, nil
}

// monitorConnections bounds the monitor's connections by closing the one that has been still
// for longest. Refusing the newest would let idle callers hide /healthz, on which a node is restarted.
type monitorConnections struct {
	mu   sync.Mutex
	open []net.Conn // in the order of their last change of state
}

func (m *monitorConnections) track(conn net.Conn, state http.ConnState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.Index(m.open, conn)
	if i < 0 && state != http.StateNew {
		return // it was closed to make room
	}
	if i >= 0 {
		m.open = slices.Delete(m.open, i, i+1)
	}
	if state == http.StateClosed {
		return
	}
	m.open = append(m.open, conn)
	if len(m.open) > maxMonitorConnections {
		m.open[0].Close()
		m.open = slices.Delete(m.open, 0, 1)
	}
}

func monitor(metrics prometheus.Gatherer, ready func(context.Context) error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", serveMetrics(metrics))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
		defer cancel()
		if err := ready(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.Handle("GET /debug/pprof/", localOnly(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", localOnly(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", localOnly(pprof.Trace))
	return mux
}

// serveMetrics has a scrape hold a turn only while its metrics are read. A caller that is slow to send or to receive so keeps nobody out.
func serveMetrics(metrics prometheus.Gatherer) http.HandlerFunc {
	turns := semaphore.NewWeighted(maxGatherings)
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), monitorWriteTimeout)
		defer cancel()
		gather := func() ([]*dto.MetricFamily, error) {
			if err := turns.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer turns.Release(1)
			return metrics.Gather()
		}
		promhttp.HandlerFor(prometheus.GathererFunc(gather), promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}
}

// localOnly guards profiles, which cost CPU and show the arguments on stacks.
func localOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
			http.Error(w, "profiles are served to this machine only", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}
