package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/ops/devnet"
)

// fullPipe returns the writing end of a pipe whose reader has stalled.
func fullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	fd := int(writer.Fd())
	check(t, syscall.SetNonblock(fd, true))
	for err == nil {
		_, err = syscall.Write(fd, make([]byte, 512))
	}
	check(t, syscall.SetNonblock(fd, false))
	return writer
}

func TestDealersWhoseLogsAreNotReadEraseTheirSecretsAndStop(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Gateways: 1})
	check(t, err)
	defer cluster.Close()
	cluster.Command = []string{"sealed"}
	check(t, cluster.Up(ctx))
	defer cluster.Down()

	gone, broken, err := os.Pipe()
	check(t, err)
	gone.Close()
	defer broken.Close()
	var dealers []*exec.Cmd
	var secrets []string
	for i, log := range []*os.File{fullPipe(t), broken} {
		p := cluster.Nodes()[i]
		secrets = append(secrets, filepath.Join(cluster.DataDir(p), "secrets-1"))
		awaitFile(ctx, t, secrets[i], true)
		check(t, cluster.Kill(p))
		dealer := exec.CommandContext(ctx, "sealed", "node", "--config", cluster.ConfigPath(p))
		dealer.Stderr = log
		check(t, dealer.Start())
		defer dealer.Process.Kill()
		dealers = append(dealers, dealer)
	}
	if out, err := exec.CommandContext(ctx, "sealed", "dev", "handover", "--dir", cluster.Dir).CombinedOutput(); err != nil {
		t.Fatalf("no handover: %v: %s", err, out)
	}
	for _, path := range secrets {
		awaitFile(ctx, t, path, false)
	}
	for _, dealer := range dealers {
		check(t, dealer.Process.Signal(syscall.SIGTERM))
		check(t, dealer.Wait())
	}
}

func awaitFile(ctx context.Context, t *testing.T, path string, present bool) {
	t.Helper()
	for retry.Sleep(ctx, 20*time.Millisecond) {
		if _, err := os.Stat(path); (err == nil) == present {
			return
		}
	}
	t.Fatalf("%s never came to be present: %v", path, present)
}

func TestANodeThatFailsLogsNothingButJSON(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Gateways: 1})
	check(t, err)
	defer cluster.Close()
	p := cluster.Nodes()[0]
	check(t, os.RemoveAll(cluster.DataDir(p)))
	check(t, os.MkdirAll(filepath.Dir(cluster.DataDir(p)), 0o700))
	check(t, os.WriteFile(cluster.DataDir(p), nil, 0o600))

	node := exec.CommandContext(ctx, "sealed", "node", "--config", cluster.ConfigPath(p))
	log, err := node.CombinedOutput()
	if node.ProcessState.ExitCode() != 1 {
		t.Fatalf("it ended with %v: %s", err, log)
	}
	var cause string
	for line := range bytes.Lines(log) {
		var entry struct{ Level, Msg, Error string }
		if json.Unmarshal(line, &entry) != nil {
			t.Errorf("not JSON: %s", line)
		}
		if entry.Level == "ERROR" && entry.Msg == "stopped" {
			cause = entry.Error
		}
	}
	if cause == "" {
		t.Errorf("it does not say why it stopped: %s", log)
	}
}

func TestADaemonThatFailsExitsThoughItsLogIsNotRead(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	gateway := exec.CommandContext(ctx, "sealed", "gateway", "--config", "missing.toml")
	gateway.Stderr = fullPipe(t)
	err := gateway.Run()
	if gateway.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", err)
	}
}
