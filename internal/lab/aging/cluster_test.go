package aging

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/devnet"
)

// patience bounds the wait for anything that must happen. It is no test of speed.
const patience = 5 * time.Minute

// program is the path of the sealed command, which TestMain builds.
var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "sealed-aging-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "sealed")
	out, err := exec.Command("go", "build", "-o", program, "tidewater.example/sealed/cmd/sealed").CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("building sealed: %v\n%s", err, out))
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func within(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// newCluster lays out five nodes for four seats, so that one seat changes hands, and a gateway.
func newCluster(t *testing.T, round time.Duration) *devnet.Cluster {
	c, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Nodes: 5, Gateways: 1, Round: round})
	must(t, err)
	c.Command = []string{program}
	t.Cleanup(func() { must(t, errors.Join(c.Down(), c.Close())) })
	return c
}

func connect(t *testing.T, c *devnet.Cluster) *client.Member {
	m, err := client.Open(c.ProfileDir("m0"))
	must(t, err)
	t.Cleanup(m.Close)
	return m
}

// A trade is one that was saved.
type trade struct {
	*client.Receipt
	body []byte
}

func save(t *testing.T, m *client.Member) trade {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	body := []byte(rand.Text())
	receipt, err := m.Submit(ctx, m.Address(), body)
	must(t, err)
	return trade{receipt, body}
}

func readBack(t *testing.T, m *client.Member, saved trade) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	got, err := m.Read(ctx, saved.ID)
	must(t, err)
	if !bytes.Equal(got.Body, saved.body) {
		t.Fatalf("the trade at position %d reads as another", saved.Position)
	}
}
