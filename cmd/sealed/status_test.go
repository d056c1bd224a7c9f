package main

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/cable"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/daemon"
)

// Four honest dealers are split two and two. The gateway and the operator still reach them all.
// It runs alone, because its nodes share this process, and must answer within the command's own timeouts.
func TestStatusDoesNotSayYesThroughAPartition(t *testing.T) {
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Gateways: 1})
	check(t, err)
	defer cluster.Close()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var panels []*cable.Panel
	for _, p := range cluster.Processes {
		panel := cable.NewPanel()
		run := daemon.RunGateway
		if !p.IsGateway() {
			run, panels = daemon.RunNode, append(panels, panel)
		}
		running.Go(func() { run(ctx, cluster.ConfigPath(p), daemon.Options{Log: io.Discard, Sockets: panel}) })
	}
	check(t, cluster.WaitReady(ctx)) // which has the first roster ordered
	sealed := func(args ...string) (string, error) {
		out, err := exec.CommandContext(ctx, "sealed", args...).CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	trade := filepath.Join(t.TempDir(), "trade")
	check(t, os.WriteFile(trade, []byte("3 kWh at 12"), 0o600))
	submit := []string{"submit", "--profile", cluster.ProfileDir("m0"), "--to", "m1", "--timeout", "30s", trade}
	status := []string{"status", "--genesis", cluster.GenesisPath()}
	for _, command := range [][]string{submit, status} {
		if out, err := sealed(command...); err != nil {
			t.Fatalf("before the partition: %v: %s", err, out)
		}
	}

	nodes := cluster.Nodes()
	for i, panel := range panels {
		far := nodes[2-i/2*2:]
		panel.Set(cable.Conditions{Unreachable: []string{far[0].Address, far[1].Address}})
		defer panel.Set(cable.Conditions{})
	}
	if out, err := sealed(submit...); err == nil {
		t.Fatalf("a trade was saved through the partition: %s", out)
	}
	if out, err := sealed(status...); err == nil {
		t.Errorf("a trade has waited for 30 s and none can be saved, but sealed status exits 0:\n%s", out)
	} else if strings.Contains(string(out), "reach a quorum") && (strings.Contains(string(out), "no: ") || strings.Contains(string(out), "cannot be saved")) {
		t.Errorf("missing links alone do not show that nothing is saved, but sealed status says so:\n%s", out)
	}

	for _, panel := range panels {
		panel.Set(cable.Conditions{})
	}
	for {
		out, err := sealed(status...)
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("after the partition: %v: %s", err, out)
		}
	}
}
