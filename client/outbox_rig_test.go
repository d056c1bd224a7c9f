package client_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/queue"
)

func always(body []byte) func(_, _ client.Address) ([]byte, error) {
	return func(_, _ client.Address) ([]byte, error) { return body, nil }
}

// holdTrades has both gateways hold every trade until release is called.
func (g *grid) holdTrades() (release func()) {
	released := make(chan struct{})
	v := vice{gate: func(ctx context.Context, _ string) error {
		select {
		case <-released:
		case <-ctx.Done():
		}
		return ctx.Err()
	}}
	g.bad.set(v)
	g.good.set(v)
	return sync.OnceFunc(func() { close(released) })
}

// atSubmit has both gateways call a function before they take a trade.
func (g *grid) atSubmit(do func() error) {
	g.bad.set(beforeSubmit(do))
	g.good.set(beforeSubmit(do))
}

func beforeSubmit(do func() error) vice {
	return vice{gate: func(_ context.Context, procedure string) error {
		if procedure != api.GatewayServiceSubmitProcedure {
			return nil
		}
		return do()
	}}
}

// offerToAnn returns bob's offer. It looks at no clock.
func (g *grid) offerToAnn(expires time.Time) *deal.Offer {
	start := time.Unix(1_900_000_000, 0).UTC()
	o := &deal.Offer{Kind: deal.KindDeal, Ledger: g.Genesis.ID(), Maker: "bob", Terms: deal.Terms{
		Seller: "bob", Buyer: "ann", AmountWh: 1, Start: start, End: start.Add(time.Hour), Expires: expires.Truncate(time.Second).UTC(), Nonce: deal.Nonce{1},
	}}
	g.must(o.Sign(client.NewKeys([32]byte{2})))
	return o
}

// saveOffer saves an acceptance as a call does that comes before the deadline.
func (g *grid) saveOffer(profile string, offer *deal.Offer) *client.Receipt {
	accepted, err := offer.Body()
	g.must(err)
	_, o := g.start(profile)
	receipt, err := o.Submit(within(g.t, ample), offer.Reference(), counterparty, accepted)
	g.must(err)
	return receipt
}

// backUp copies a profile with all that a backup can keep.
func (g *grid) backUp(profile string) string {
	copied := filepath.Join(g.t.TempDir(), "copy")
	time.Sleep(20 * time.Millisecond) // the kernel dates files by a coarse clock
	repeatUntil(g.t, "no temporary file of a running member vanished during the copy", func() bool {
		g.must(os.RemoveAll(copied))
		return exec.Command("cp", "-a", profile, copied).Run() == nil
	})
	return copied
}

// order has a new process save a trade with bob.
func (g *grid) order(profile, reference string, body []byte) *client.Receipt {
	g.t.Helper()
	_, o := g.start(profile)
	receipt, err := o.SubmitTo(within(g.t, ample), reference, "bob", always(body))
	g.must(err)
	return receipt
}

// answers checks the position and the code that an outbox gives for the reference "order".
func (g *grid) answers(o *client.Outbox, body []byte, position uint64, want client.Code) {
	g.t.Helper()
	r, err := o.SubmitTo(within(g.t, ample), "order", "bob", always(body))
	if r == nil {
		g.t.Fatalf("the order gets no receipt: %v", err)
	}
	if r.Position != position || client.CodeOf(err) != want {
		g.t.Fatalf("the order gets position %d and %v, in place of %d and %q", r.Position, err, position, want)
	}
}

// outboxAt opens the outbox as a process that has one gateway.
func (s *site) outboxAt(t *testing.T, dir string, gateway *fake) *client.Outbox {
	l, err := client.Connect(s.Genesis, client.Options{Gateways: []client.Gateway{gateway.Gateway}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	o, err := l.Member(readtest.Author).Outbox(dir)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

// outboxOn opens ann's outbox on a simulated disk, as a new process. However slow the machine is, it sends each order once.
func (g *grid) outboxOn(disk queue.Disk) *client.Outbox {
	return g.connect(g.t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author).OutboxOn(disk)
}

func (g *grid) listed(o *client.Outbox) []client.Queued {
	g.t.Helper()
	list, err := o.List(within(g.t, ample))
	g.must(err)
	return list
}

// trades returns how many the ledger has.
func (g *grid) trades() uint64 { return g.Blocks()[len(g.Blocks())-1].Header.End() - 1 }

func request(key string) client.Request { return client.Request{Reference: key, To: "bob", Body: body} }
