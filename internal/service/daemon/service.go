package daemon

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tidewater.example/sealed/internal/base/logqueue"
)

// RunService gives a program that is neither a node nor a gateway their kind of log, and their monitor
// if it has an address. It serves until ctx ends, which is no error, or until it cannot go on.
func RunService(ctx context.Context, o Options, monitor string, ready func(context.Context) error, serve func(*slog.Logger, *prometheus.Registry) error) error {
	queue := logqueue.New(o.Log)
	defer queue.Close()
	log, metrics := slog.New(slog.NewJSONHandler(queue, nil)), prometheus.NewRegistry()
	metrics.MustRegister(droppedLines(queue), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if monitor != "" {
		server, err := startMonitor(monitor, metrics, ready, log)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go outliveHangups(watching, o.reload, log)
	err := serve(log, metrics)
	if err != nil && ctx.Err() == nil {
		log.Error("stopped", "error", err)
		return logqueue.Logged(err)
	}
	log.Info("stopped")
	return nil
}

func droppedLines(q *logqueue.Queue) prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "sealed_log_lines_dropped_total", Help: "Lines of the log that were dropped, because its reader was too slow or gone.",
	}, func() float64 { return float64(q.Dropped()) })
}
