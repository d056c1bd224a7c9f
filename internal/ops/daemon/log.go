package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// maxQueuedLines and maxQueuedBytes bound what waits for the log's reader.
	maxQueuedLines = 4096
	maxQueuedBytes = 1 << 20

	// logPatience is how long a process that is ending waits for the log's reader.
	logPatience = 2 * time.Second
)

// A logQueue is a writer that never waits. A line is often logged on the way to a vote or an
// erasure, so a reader that has stalled must cost lines and not time. See journal/files.md.
type logQueue struct {
	out     io.Writer
	lines   chan []byte
	queued  atomic.Int64 // bytes in lines
	untold  atomic.Int64 // lines dropped since the log last said so
	dropped prometheus.Counter

	closing, drained chan struct{}
}

func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{
		out: out, lines: make(chan []byte, maxQueuedLines), closing: make(chan struct{}), drained: make(chan struct{}),
		dropped: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "sealed_log_lines_dropped_total", Help: "Lines of the log that were dropped, because its reader was too slow or gone.",
		}),
	}
	go q.drain()
	return q
}

// Write queues one line, or drops it if the queue is full.
func (q *logQueue) Write(line []byte) (int, error) {
	size := int64(len(line))
	total := q.queued.Add(size)
	if total <= maxQueuedBytes {
		select {
		case q.lines <- bytes.Clone(line):
			return len(line), nil
		default:
		}
	}
	q.queued.Add(-size)
	q.drop()
	return len(line), nil
}

func (q *logQueue) drop() {
	q.untold.Add(1)
	q.dropped.Inc()
}

func (q *logQueue) drain() {
	defer close(q.drained)
	for {
		select {
		case line := <-q.lines:
			q.deliver(line)
		case <-q.closing:
			for range len(q.lines) {
				q.deliver(<-q.lines)
			}
			return
		}
	}
}

// deliver writes a line. Once the reader has caught up, it also says how many were dropped.
func (q *logQueue) deliver(line []byte) {
	q.queued.Add(-int64(len(line)))
	_, err := q.out.Write(line)
	if err != nil {
		q.drop()
	} else if len(q.lines) == 0 && q.untold.Load() > 0 {
		slog.New(slog.NewJSONHandler(q.out, nil)).Warn("lines of this log were dropped, because they could not be written", "lines", q.untold.Swap(0))
	}
}

// close waits until the queued lines are written, but for logPatience at most.
func (q *logQueue) close() {
	close(q.closing)
	select {
	case <-q.drained:
	case <-time.After(logPatience):
	}
}
