package watchers

// A worker is this program run again, with two sockets to the pool. On one it calls the Source, and on the other it is handed connections.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/service/daemon"
)

const (
	// workerArgument is the only one of a worker.
	workerArgument = "office-watchers"
	// A worker has its sockets as these files, which follow the three standard ones.
	callsFile, handsFile = 3, 4
	// handTimeout is how long a worker may take no connection before it is ended.
	handTimeout = 30 * time.Second
)

// A worker is the pool's end of one.
type worker struct {
	process       *exec.Cmd
	kill          context.CancelFunc
	calls, hands  *net.UnixConn
	service       *service
	handed, ended atomic.Int64 // connections; the worker reports the second with each call of Next
	handing       sync.Mutex
	queued        atomic.Int64 // the connections that wait for that lock
}

func startWorker(ctx context.Context, settings Settings, source Source, log io.Writer) (_ *worker, err error) {
	calls, theirCalls, err := socketPair(false)
	if err != nil {
		return nil, err
	}
	defer theirCalls.Close()
	hands, theirHands, err := socketPair(true)
	if err != nil {
		return nil, errors.Join(err, calls.Close())
	}
	defer theirHands.Close()
	ctx, kill := context.WithCancel(ctx)
	w := &worker{process: exec.CommandContext(ctx, thisProgram, workerArgument), kill: kill, calls: calls, hands: hands}
	w.service = &service{ctx: ctx, settings: settings, source: source, ended: &w.ended}
	w.process.Args[0], w.process.Stderr, w.process.ExtraFiles = os.Args[0], log, []*os.File{theirCalls, theirHands}
	if err := w.process.Start(); err != nil {
		kill()
		return nil, errors.Join(err, calls.Close(), hands.Close())
	}
	return w, nil
}

// run answers the worker's calls until its process has ended.
func (w *worker) run() error {
	var serving sync.WaitGroup
	defer serving.Wait()
	defer w.calls.Close()
	defer w.hands.Close()
	defer w.kill()
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, w.service); err != nil {
		panic(err) // its methods are fixed
	}
	serving.Go(func() { server.ServeConn(w.calls) })
	return w.process.Wait()
}

func (w *worker) load() int { return int(w.handed.Load() - w.ended.Load()) }

// hand passes on a connection that has been counted, with what was read from it. In a crowd it passes over one that has waited too long.
func (w *worker) hand(socket *net.TCPConn, hello []byte) error {
	w.queued.Add(1)
	defer w.queued.Add(-1)
	w.handing.Lock()
	defer w.handing.Unlock()
	if w.queued.Load() > maxArriving && lastHeard(socket) > handWait {
		w.handed.Add(-1)
		return nil
	}
	w.hands.SetWriteDeadline(time.Now().Add(handTimeout))
	err := sendSocket(w.hands, socket, hello)
	if err != nil {
		w.handed.Add(-1)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		w.kill()
	}
	return err
}

// RunIfWorker returns at once, unless a Pool has started this process. It then serves that pool's watchers, and exits when the pool does.
func RunIfWorker() { RunIfWorkerWith(func(c net.Conn) net.Conn { return c }) }

// RunIfWorkerWith is RunIfWorker for a program whose listener wraps its sockets. A wrapper stays behind when its socket
// is handed over, so the worker calls wrap on each. If the first wrapper has a method Preface, the socket gives those bytes first.
func RunIfWorkerWith(wrap func(net.Conn) net.Conn) {
	if len(os.Args) != 2 || os.Args[1] != workerArgument {
		return
	}
	go adaptThreads()
	daemon.RelaxTimers()
	err := daemon.Main(context.Background(), func(ctx context.Context, _ string, o daemon.Options) error {
		return work(ctx, wrap, slog.New(slog.NewJSONHandler(o.Log, nil)))
	}, "")
	if !errors.Is(err, errPoolEnded) {
		fmt.Fprintf(os.Stderr, "%s is for an office to run: %v\n", workerArgument, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func work(ctx context.Context, wrap func(net.Conn) net.Conn, log *slog.Logger) error {
	calls, err := unixConn(os.NewFile(callsFile, "calls"))
	if err != nil {
		return err
	}
	hands, err := unixConn(os.NewFile(handsFile, "hands"))
	if err != nil {
		return err
	}
	source := &remote{client: rpc.NewClient(calls)}
	go adaptGarbage(&source.trades)
	settings, err := call[Settings](ctx, source, "Settings", 0)
	if err != nil {
		return err
	}
	server, connections := NewServer(settings, source, log), api.NewConnections()
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { hands.Close() })
	tasks.Go(func() error { return server.Run(ctx) })
	tasks.Go(func() error {
		for buf := make([]byte, pin.FromClient); ; {
			conn, err := receiveSocket(hands, buf)
			if errors.Is(err, errSocketLost) {
				source.ended.Add(1)
				continue
			}
			if err != nil {
				return errPoolEnded
			}
			server.Serve(ctx, connections.Track(wrap(conn)), func() { source.ended.Add(1) })
		}
	})
	return tasks.Wait()
}

// errSocketLost says that a message came without its connection, as when the process has no file to spare.
var errSocketLost = errors.New("a connection was lost on its way to this process")

// unixConn takes the place of a file, which it closes.
func unixConn(f *os.File) (*net.UnixConn, error) {
	defer f.Close()
	conn, err := net.FileConn(f)
	if unix, ok := conn.(*net.UnixConn); ok {
		return unix, nil
	}
	return nil, fmt.Errorf("%s is no socket of a pool (%v)", f.Name(), err)
}
