package main

import (
	"net"
	"os/exec"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
)

// No node of genesis runs, so the seed is the console's only way to the ledger.
func TestTheConsoleAsksItsSeeds(t *testing.T) {
	t.Parallel()
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Gateways: 1})
	check(t, err)
	defer cluster.Close()
	seed, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer seed.Close()

	console := exec.Command("sealed", "console", "--no-browser", "--port", "0", "--genesis", cluster.GenesisPath(), "--seed", seed.Addr().String())
	check(t, console.Start())
	defer console.Wait()
	defer console.Process.Kill()

	check(t, seed.SetDeadline(time.Now().Add(time.Minute)))
	conn, err := seed.Accept()
	if err != nil {
		t.Fatalf("the console never asked its seed: %v", err)
	}
	conn.Close()
}
