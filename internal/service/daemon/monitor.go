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

	"tidewater.example/sealed/internal/base/code"
)

const (
	readyTimeout = 2 * time.Second
	// maxMonitorConnections keeps callers from using up the open files that the process needs.
	maxMonitorConnections = 64
)

func startMonitor(address string, metrics prometheus.Gatherer, ready func(context.Context) error, log *slog.Logger) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, code.BadConfig.Errorf("monitor: %v; give an address of this machine, with a port that nothing else uses", err)
	}
	server := &http.Server{
		Handler:           monitor(metrics, ready),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ConnState:         new(monitorConnections).track,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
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
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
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
