//go:build linux

package main

import (
	"context"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/ops/devnet"
)

// These turn on the measurement of a gateway's memory and files. It is off because it takes minutes, and a
// file for each member. `make test-gateway-scale` turns it on. See journal/a-deal-in-its-members.md.
var (
	connectedMembers = flag.Int("connected-members", 0, "measure a gateway to which so many members each keep a connection")
	listedMembers    = flag.Int("listed-members", 200_000, "how many members its roster has")
	gatewayRate      = flag.Int("gateway-rate", 1334, "the trades a second that those members then send")
	gatewayLoadTime  = flag.Duration("gateway-load-time", time.Minute, "for how long they send them")
)

// The limits are those of one among twenty gateways, when a quarter are lost.
func TestAGatewayHoldsItsShareOfTheMembers(t *testing.T) {
	if *connectedMembers == 0 {
		t.Skip("give -connected-members")
	}
	const maxBytes, maxFiles = 2_000_000_000, 20_000
	l := newWatchedLedger(t, 4, *listedMembers, 0)
	gateway := l.Where(devnet.Process.IsGateway)[0]
	process, err := procfs.NewProc(l.PID(gateway))
	check(t, err)
	report := func(when string) {
		status, err := process.NewStatus()
		check(t, err)
		files, err := process.FileDescriptorsLen()
		check(t, err)
		t.Logf("%s, the gateway has %d open files and %d MB, and has had %d MB", when, files, status.VmRSS/1e6, status.VmHWM/1e6)
		if status.VmHWM > maxBytes || files > maxFiles {
			t.Errorf("that is over %d MB or %d files", int(maxBytes/1e6), maxFiles)
		}
	}
	report("at its start")

	splitter, err := l.member(0).Splitter(t.Context())
	check(t, err)
	traders := make([]func(context.Context) error, *connectedMembers)
	for i := range traders {
		traders[i] = l.trader(i, gateway, splitter)
	}
	trade := func(count int, next func(i int) func(context.Context) error) {
		trading, ctx := errgroup.WithContext(t.Context())
		trading.SetLimit(*gatewayRate)
		began := time.Now()
		for i := 0; i < count && ctx.Err() == nil; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(*gatewayRate))))
			trading.Go(func() error { return next(i)(ctx) })
		}
		check(t, trading.Wait())
		t.Logf("%d trades took %v", count, time.Since(began).Round(time.Second))
	}
	trade(len(traders), func(i int) func(context.Context) error { return traders[i] })
	report("once all have traded")
	trade(*gatewayRate*int(gatewayLoadTime.Seconds()), func(int) func(context.Context) error { return traders[rand.N(len(traders))] })
	report("after the load")
}

// trader returns a function that saves one trade over a member's own connection. The body makes the split as long as a deal's for 64 dealers.
func (l *watchedLedger) trader(number int, gateway devnet.Process, splitter *client.Splitter) func(context.Context) error {
	m := l.member(number)
	connection := api.NewClient(api.Audience{Ledger: l.Genesis.ID(), Gateway: gateway.Key}, gateway.Address)
	l.t.Cleanup(connection.HangUp)
	credential := api.NewCredential(m.Keys().Signer())
	return func(ctx context.Context) error {
		draft, err := m.Prepare(m.Address(), make([]byte, 6<<10))
		if err != nil {
			return err
		}
		split := wire.Marshal(splitter.Split(draft))
		for {
			_, err := connection.Submit(ctx, credential, split)
			if c := code.Of(err); c != code.Overloaded && c != code.Unavailable || ctx.Err() != nil {
				return err
			}
			time.Sleep(time.Second)
		}
	}
}
