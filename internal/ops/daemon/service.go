package daemon

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// RunService gives a program that is neither a node nor a gateway their kind of log, and their monitor
// if it has an address. It serves until ctx ends, which is no error, or until it cannot go on.
func RunService(ctx context.Context, o Options, monitor string, ready func(context.Context) error, serve func(*slog.Logger, *prometheus.Registry) error) error {
	queue := newLogQueue(o.Log)
	defer queue.close()
	log, metrics := slog.New(slog.NewJSONHandler(queue, nil)), prometheus.NewRegistry()
	metrics.MustRegister(queue.dropped, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if monitor != "" {
		server, err := startMonitor(monitor, metrics, ready, log)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	err := serve(log, metrics)
	if ctx.Err() == nil {
		log.Error("stopped", "error", err)
		return err
	}
	log.Info("stopped")
	return nil
}
