package watchers

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/api"
)

const (
	// restartGap is the least time from a worker's death to the start of another, in case each dies at once.
	restartGap = time.Second
	// localShare is how many watchers the pool's own process takes before it uses workers. Following the ledger makes
	// garbage so fast that watchers there cost half as much memory again, and each collection has to scan them.
	localShare = 1024
)

// A Pool serves an office's watchers, the first in this process, and the rest in workers that it starts as they are needed.
// A worker holds nothing but connections, so one that dies costs its members a reconnection. All end with the pool's process.
type Pool struct {
	settings    Settings
	source      Source
	log         *slog.Logger
	workersLog  io.Writer
	maxWorkers  int
	connections *api.Connections
	front       *front
	local       *Server
	localLoad   atomic.Int64
	tasks       sync.WaitGroup

	mu       sync.Mutex
	workers  []*worker
	failedAt time.Time
}

// Limits bound a Pool.
type Limits struct {
	// Workers is the most processes that it starts. The program must call RunIfWorker unless this is zero.
	Workers int
	// WorkersLog takes their log.
	WorkersLog io.Writer
}

// NewPool returns the pool of an office's listener. It lowers a Capacity that is zero, or too high, to what a process can hold.
func NewPool(listener net.Listener, settings Settings, limits Limits, source Source, log *slog.Logger) *Pool {
	connections := api.NewConnections()
	if most := connections.Lasting(); settings.Capacity == 0 || settings.Capacity > most {
		settings.Capacity = most
	}
	p := &Pool{
		settings: settings, source: source, log: log, workersLog: limits.WorkersLog, maxWorkers: limits.Workers,
		connections: connections, local: NewServer(settings, source, log),
	}
	p.front = &front{Listener: listener, pool: p, calls: make(chan net.Conn), ended: make(chan struct{})}
	return p
}

// Calls returns the listener of the connections that are no watches. They are of an api.Connections.
func (p *Pool) Calls() net.Listener { return p.front }

// Run serves until the context ends, the listener is closed or the source fails. Every watch has ended when it returns.
func (p *Pool) Run(ctx context.Context) error {
	defer p.tasks.Wait()
	defer p.local.Wait()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.local.Run(ctx) })
	tasks.Go(func() error { return p.front.run(ctx) })
	return tasks.Wait()
}

// Watchers returns how many connections of watchers are open, in all processes.
func (p *Pool) Watchers() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := int(p.localLoad.Load())
	for _, w := range p.workers {
		count += w.load()
	}
	return count
}

// Processes returns how many serve watchers, with this one.
func (p *Pool) Processes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return 1 + len(p.workers)
}

// take serves a connection whose hello asks for a watch.
func (p *Pool) take(ctx context.Context, c *rewound, tracked net.Conn) {
	socket := socketOf(c.Conn)
	if socket != nil {
		socket.SetKeepAlive(false) // the pings do that job, in half the bytes
	}
	w := p.choose(ctx, socket != nil)
	if w == nil {
		p.local.Serve(ctx, tracked, func() { p.localLoad.Add(-1) })
		return
	}
	defer tracked.Close()
	if wrapper, ok := c.Conn.(interface{ Preface() []byte }); ok {
		c.unread = append(wrapper.Preface(), c.unread...)
	}
	if err := w.hand(socket, c.unread); err != nil && ctx.Err() == nil {
		p.log.Warn("failed to hand a watcher to another process", "error", err)
	}
}

// choose counts a connection into the first process that has room, and returns that, or nil for this one.
// If no worker has room, this one takes it, and tells the member if it is full too.
func (p *Pool) choose(ctx context.Context, movable bool) *worker {
	p.mu.Lock()
	defer p.mu.Unlock()
	var w *worker
	if movable && int(p.localLoad.Load()) >= min(p.settings.Capacity, localShare) {
		w = p.workerWithRoom(ctx)
	}
	if w == nil {
		p.localLoad.Add(1)
	} else {
		w.handed.Add(1)
	}
	return w
}

// workerWithRoom starts one if it must and may. The caller holds p.mu.
func (p *Pool) workerWithRoom(ctx context.Context) *worker {
	if i := slices.IndexFunc(p.workers, func(w *worker) bool { return w.load() < p.settings.Capacity }); i >= 0 {
		return p.workers[i]
	}
	if len(p.workers) >= p.maxWorkers || time.Since(p.failedAt) < restartGap {
		return nil
	}
	w, err := startWorker(ctx, p.settings, p.source, p.workersLog)
	if err != nil {
		p.failedAt = time.Now()
		p.log.Error("failed to start another process for watchers", "error", err)
		return nil
	}
	p.workers = append(p.workers, w)
	p.log.Info("started another process for watchers", "pid", w.process.Process.Pid, "processes", 1+len(p.workers))
	p.tasks.Go(func() {
		err := w.run()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.workers, p.failedAt = slices.DeleteFunc(p.workers, func(other *worker) bool { return other == w }), time.Now()
		if ctx.Err() == nil {
			p.log.Error("a process for watchers has ended, so its members dial again", "pid", w.process.Process.Pid, "error", err)
		}
	})
	return w
}
