// Package logqueue keeps a log's reader from holding up the process that writes it.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLines and maxQueuedBytes bound what waits for the log's reader.
	maxQueuedLines = 4096
	maxQueuedBytes = 1 << 20

	// Patience is how long a process that is ending waits for the log's reader.
	Patience = 2 * time.Second
)

// A Queue is a writer that never waits. A line is often logged on the way to a vote or an
// erasure, so a reader that has stalled must cost lines and not time. See journal/files.md.
type Queue struct {
	out     io.Writer
	lines   chan []byte
	queued  atomic.Int64 // bytes in lines
	untold  atomic.Int64 // lines dropped since the log last said so
	dropped atomic.Int64

	closing, drained chan struct{}
}

// New returns a queue that writes to out until it is closed.
func New(out io.Writer) *Queue {
	q := &Queue{out: out, lines: make(chan []byte, maxQueuedLines), closing: make(chan struct{}), drained: make(chan struct{})}
	go q.drain()
	return q
}

// Write queues one line, or drops it if the queue is full.
func (q *Queue) Write(line []byte) (int, error) {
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

func (q *Queue) drop() {
	q.untold.Add(1)
	q.dropped.Add(1)
}

// Dropped counts the lines that were never written.
func (q *Queue) Dropped() int64 { return q.dropped.Load() }

func (q *Queue) drain() {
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
func (q *Queue) deliver(line []byte) {
	q.queued.Add(-int64(len(line)))
	_, err := q.out.Write(line)
	if err != nil {
		q.drop()
	} else if len(q.lines) == 0 && q.untold.Load() > 0 {
		slog.New(slog.NewJSONHandler(q.out, nil)).Warn("lines of this log were dropped, because they could not be written", "lines", q.untold.Swap(0))
	}
}

// Close waits until the queued lines are written, but for Patience at most.
func (q *Queue) Close() {
	close(q.closing)
	select {
	case <-q.drained:
	case <-time.After(Patience):
	}
}
