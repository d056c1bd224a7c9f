package node_test

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// The gateway has its links, and gets no batch acknowledged.
func TestStatusSeesAGatewayWhoseBatchesNoDealerTakes(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(_ peer.Addr, m peer.Method, _ []byte) bool { return m != remote.Deliver }}
	}
	o, _ := c.up().observe()
	trading, stop := context.WithCancel(c.ctx)
	ended := make(chan error, 1)
	go func() {
		_, err := c.author.WithTimeout(0).Submit(trading, c.recipient.Address(), []byte("40 kWh"))
		ended <- err
	}()
	for {
		report, err := o.Ledger(c.ctx)
		ok(t, err)
		if report.Problem == "no gateway says that it takes trades" {
			break
		}
		if !retry.Sleep(c.ctx, time.Second) {
			t.Fatalf("no trade can be saved, and the report's problem is %q", report.Problem)
		}
	}
	stop()
	if <-ended == nil {
		t.Error("a trade was saved with no delivery")
	}
}
