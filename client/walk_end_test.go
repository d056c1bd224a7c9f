package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// The end is proven beside the walk, and so may come just after the walk has found that it is not done.
// On an idle ledger no gateway will ever have the block that it would then ask for.
func TestAWalkWhoseEndIsProvenAtTheLastMomentAsksForNoMore(t *testing.T) {
	l := ledgertest.New(t, 4)
	tip := &l.Add(ledger.Proposal{}).Header
	connected, err := Connect(l.Genesis, Options{Dial: func(context.Context, string) (net.Conn, error) {
		return nil, errors.New("no gateway has a later block")
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	for name, last := range map[string]*ledger.Header{"has fetched the last block": tip, "begins after the last trade": nil} {
		w := &walk{member: connected.Member(l.Member), from: tip.End(), last: last}
		if w.done() {
			t.Fatal("the walk is done before its end is proven")
		}
		w.end.Store(tip)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		blocks, err := w.next(ctx)
		cancel()
		if len(blocks) > 0 || err != nil || !w.done() {
			t.Errorf("a walk that %s waits for another block: %v", name, err)
		}
	}
}
