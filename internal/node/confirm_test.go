package node_test

import (
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// The draft is saved in one epoch and again in the next, so its receipt has to be confirmed.
func TestDealersConfirmOnlyTheirOwnBlocks(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	draft, err := c.author.Prepare(c.recipient.Address(), []byte("42 kWh"))
	ok(t, err)
	first, err := c.author.Save(c.ctx, draft)
	ok(t, err)
	ok(t, c.Handover(c.ctx))
	c.save(1)

	again, err := c.author.Save(c.ctx, draft)
	ok(t, err)
	if again.Position != first.Position || again.Epoch == c.saved[0].Epoch {
		t.Errorf("the receipts are %+v and %+v", first, again)
	}

	var receipt ledger.Receipt
	ok(t, wire.Unmarshal(first.Proof(), &receipt))
	league, forged := c.gatewayInLeague(), receipt.Header
	forged.First++
	confirmed := 0
	for _, p := range c.dealers() {
		ask := func(h *ledger.Header) error {
			q := read.Query{
				Epoch: c.saved[0].Epoch, Height: h.Height, Reader: league.nobody, Ephemeral: league.nobody,
				Secret: read.Confirmation, Block: h.Hash(),
			}
			dealer := remote.Node{Network: league.links, Addr: c.Remote(p).Addr}
			_, err := dealer.Read(c.ctx, wire.Marshal(&q))
			answers, listErr := dealer.ReadList(c.ctx, read.QueryList{q})
			listed := listErr == nil && answers[0] != nil
			if listed && h == &forged || !listed && err == nil {
				t.Errorf("%s answers %v alone, and %v, %v in a list", p.Name, err, answers, listErr)
			}
			return err
		}
		if ask(&receipt.Header) == nil {
			confirmed++
		}
		if ask(&forged) == nil {
			t.Errorf("%s confirms a header that never was", p.Name)
		}
	}
	if confirmed < 2 {
		t.Errorf("%d dealers confirm the true header", confirmed)
	}
}

// The recipient has slept through three handovers, and must fetch each committee in turn. Then
// all nodes stop, and only a threshold of the sitting dealers start again.
func TestAThresholdOfDealersConfirmsOldBlocks(t *testing.T) {
	c := newCluster(t, 4, 8).up()
	c.save(1)
	c.readAll(client.AnyRoad)
	first := c.saved[0].Receipt
	for range 3 {
		ok(t, c.Handover(c.ctx))
	}
	c.save(1)
	c.whole(c.Nodes()...)
	survivors := c.dealers()[:2]
	for _, p := range survivors {
		c.until(p, "got a vault share", func(s *remote.StatusReply) bool { return s.Vault })
	}
	c.stop(c.Nodes()...)
	c.start(survivors...)

	c.readAll(client.AnyRoad)
	found, err := c.recipient.Lookup(c.ctx, first.ID)
	ok(t, err)
	if found.Position != first.Position {
		t.Errorf("the receipts are %+v and %+v", first, found)
	}
	for entry, err := range c.recipient.Find(c.ctx, 1, true) {
		if err != nil || entry.ID != first.ID {
			t.Errorf("Find gave %+v: %v", entry, err)
		}
		break
	}
}
