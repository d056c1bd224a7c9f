package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/ops/devnet"
)

func TestDemoLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("ps")
	check(t, err)
	for name, c := range map[string]struct {
		signals []syscall.Signal
		exit    int
		says    string
	}{
		"to the end":      {nil, 0, "The bakery still reads"},
		"a broken socket": {[]syscall.Signal{syscall.SIGPIPE}, 0, "The bakery still reads"},
		"Ctrl-C, twice":   {[]syscall.Signal{syscall.SIGINT, syscall.SIGINT}, 1, "Every process is stopped"},
		"terminal closed": {[]syscall.Signal{syscall.SIGHUP}, 1, "Every process is stopped"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			demo := exec.Command("sealed", "demo", "--dealers", "4")
			demo.Env, demo.Stderr = append(os.Environ(), "TMPDIR="+dir), t.Output()
			out, err := demo.StdoutPipe()
			check(t, err)
			check(t, demo.Start())

			var story string
			var pids []int
			for lines := bufio.NewScanner(out); lines.Scan(); {
				if story += lines.Text() + "\n"; strings.HasPrefix(lines.Text(), "2. ") {
					pids = runningIn(t, dir)
					for _, signal := range c.signals {
						demo.Process.Signal(signal)
					}
				}
			}
			demo.Wait()
			if demo.ProcessState.ExitCode() != c.exit || !strings.Contains(story, c.says) || len(pids) != 11 {
				t.Errorf("%v, with %d processes:\n%s", demo.ProcessState, len(pids), story)
			}
			for _, pid := range pids {
				// One that has ended but is not yet reaped has no arguments.
				if args, _ := exec.Command("ps", "-o", "args=", "-p", strconv.Itoa(pid)).Output(); strings.Contains(string(args), "--config") {
					t.Errorf("still running: %s", args)
				}
			}
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("left %v", left)
			}
		})
	}
}

func runningIn(t *testing.T, dir string) (pids []int) {
	folders, _ := filepath.Glob(filepath.Join(dir, "sealed-demo-*"))
	for _, folder := range folders {
		cluster, err := devnet.Open(folder)
		check(t, err)
		defer cluster.Close()
		for _, p := range cluster.All() {
			if cluster.Running(p) {
				pids = append(pids, cluster.PID(p))
			}
		}
	}
	return pids
}
