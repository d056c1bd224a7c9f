package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/ops/devnet"
)

// awaitMonitor waits until a page of a process's monitor holds some text.
func awaitMonitor(ctx context.Context, p devnet.Process, page, text string) error {
	var said []byte
	for retry.Sleep(ctx, 100*time.Millisecond) {
		response, err := http.Get(p.LocalMonitor() + page)
		if err != nil {
			continue
		}
		said, _ = io.ReadAll(response.Body)
		response.Body.Close()
		if strings.Contains(string(said), text) {
			return nil
		}
	}
	return fmt.Errorf("%s of %s lacks %q: %.200s", page, p.Name, text, said)
}

// monitor NAME PAGE TEXT is awaitMonitor for a process of the cluster in run.
func monitor(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cluster, err := devnet.Open(ts.MkAbs("run"))
	ts.Check(err)
	defer cluster.Close()
	named := cluster.Where(func(p devnet.Process) bool { return p.Name == args[0] })
	ts.Check(awaitMonitor(ctx, named[0], args[1], args[2]))
}

func TestANodeOnAnotherPortIsReadyOnlyIfItsListedOneLeadsThere(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Nodes: 6, Gateways: 1})
	check(t, err)
	defer cluster.Close()
	cluster.Command = []string{"sealed"}
	check(t, cluster.Up(ctx))
	defer cluster.Down()

	// These two share a seat, so a quorum remains.
	moved, vacated := cluster.Nodes()[0], cluster.Nodes()[4]
	check(t, cluster.Kill(moved, vacated))
	path := cluster.ConfigPath(moved)
	check(t, os.WriteFile(path, []byte(strings.Replace(readFile(t, path), moved.Address, vacated.Address, 1)), 0o600))
	node := exec.CommandContext(ctx, "sealed", "node", "--config", path)
	check(t, node.Start())
	defer node.Wait()
	defer node.Process.Kill()
	check(t, awaitMonitor(ctx, moved, "/readyz", "does not answer at "+moved.Address))
	check(t, awaitMonitor(ctx, moved, "/metrics", "sealed_node_unlisted 1"))

	router, err := net.Listen("tcp", moved.Address)
	check(t, err)
	defer router.Close()
	go forwardPort(router, vacated.Address)
	check(t, awaitMonitor(ctx, moved, "/readyz", "ready"))
	check(t, awaitMonitor(ctx, moved, "/metrics", "sealed_node_unlisted 0"))
}

func forwardPort(from net.Listener, to string) {
	for {
		caller, err := from.Accept()
		if err != nil {
			return
		}
		callee, err := net.Dial("tcp", to)
		if err != nil {
			caller.Close()
			continue
		}
		go func() { io.Copy(caller, callee); caller.Close() }()
		go func() { io.Copy(callee, caller); callee.Close() }()
	}
}
