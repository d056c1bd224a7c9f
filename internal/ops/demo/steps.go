package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/devnet"
)

// Every trade holds the mark, so that one search covers them all.
const (
	mark       = " cents a kWh"
	firstTrade = "Harbour School sells the Bakery 42 kWh at 7.25" + mark
)

const marketTrades = 500

func (d *demo) start(ctx context.Context) (err error) {
	c, began := d.cluster, time.Now()
	n := c.Genesis.Size()
	d.say("On %d cores and %d GB: %d nodes and %d gateways, each a process with its own disk.",
		cores(), gigabytes(), len(c.Nodes()), len(c.Genesis.Gateways))
	d.say("%d nodes sit as dealers, and up to %d of those may fail or lie. The rest stand by.", n, n.Faulty())
	if err := c.Start(c.Processes...); err != nil {
		return err
	}
	if err := c.WaitReady(ctx, c.Processes...); err != nil {
		return err
	}
	d.shown("The dealers made a vault key together, which none of them holds (%s).", since(began))
	d.served = d.dealers(ctx)
	for name, m := range map[string]**client.Member{"m0": &d.seller, "m1": &d.buyer, "m2": &d.stranger, devnet.Settlement: &d.office} {
		if *m, err = client.Open(c.ProfileDir(name)); err != nil {
			return err
		}
	}
	if err := c.OpenOffice(ctx); err != nil {
		return err
	}
	return d.watch()
}

func (d *demo) trade(ctx context.Context) (err error) {
	n, began := d.cluster.Genesis.Size(), time.Now()
	d.say("The school's controller splits %q", firstTrade)
	d.say("into %d shares. Any %d rebuild it; %d tell nothing.", n, n.Threshold(), n.Faulty())
	if d.first, err = d.seller.Prepare(d.buyer.Address(), []byte(firstTrade)); err != nil {
		return err
	}
	saved, err := d.seller.Save(ctx, d.first)
	if err != nil {
		return err
	}
	splitter, err := d.seller.Splitter(ctx)
	if err != nil {
		return err
	}
	d.public = splitter.Split(d.first).Commitment.R[:]
	d.saved[saved.ID] = []byte(firstTrade)
	d.shown("Saved at position %d as %v (%s).", saved.Position, saved.ID, since(began))

	receipt, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if _, err := client.VerifyReceipt(d.cluster.Genesis, receipt); err != nil {
		return err
	}
	d.shown("Its receipt proves, offline, that %d dealers signed its block and %[1]d hold its shares.", n.Quorum())
	forged := bytes.Replace(receipt, []byte(`"position":1`), []byte(`"position":2`), 1)
	if _, err := client.VerifyReceipt(d.cluster.Genesis, forged); !errors.Is(err, client.ErrBadReceipt) {
		return fmt.Errorf("a forged receipt was not refused: %v", err)
	}
	d.shown("The same receipt with one digit changed is refused.")

	began = time.Now()
	if err := d.same(d.buyer.Read(ctx, d.first.ID())); err != nil {
		return err
	}
	d.shown("The bakery rebuilds the trade (%s).", since(began))
	if _, err := d.stranger.Read(ctx, d.first.ID()); !errors.Is(err, client.ErrNotAuthorized) {
		return fmt.Errorf("a third member was not refused: %v", err)
	}
	d.shown("A neighbour who asks for it is told %s.", client.ErrNotAuthorized)
	return d.retry(ctx)
}

// retry shows that the ledger, and no file of the member's, knows whether an order is new.
func (d *demo) retry(ctx context.Context) error {
	body := []byte("5 kWh at 6.90" + mark)
	order := client.Order{Reference: d.seller.NewKey(), To: bakery, Body: fixed(body)}
	first, _, err := d.seller.Place(ctx, order)
	if err != nil {
		return err
	}
	d.saved[first.ID] = body
	restarted, err := client.Open(d.cluster.ProfileDir(school))
	if err != nil {
		return err
	}
	defer restarted.Close()
	if again, repeated, err := restarted.Place(ctx, order); err != nil || !repeated || again.ID != first.ID {
		return fmt.Errorf("a repeated order did not get its first receipt: %v", err)
	}
	order.Body = fixed([]byte("6 kWh at 6.90" + mark))
	if _, _, err := restarted.Place(ctx, order); !errors.Is(err, client.ErrReplayed) {
		return fmt.Errorf("a second trade under one key was not refused: %v", err)
	}
	d.say("The school saves another trade under a key of its own, restarts, and sends it again.")
	d.shown("It gets the first receipt, of position %d. Another amount under that key is told %s.", first.Position, client.ErrReplayed)
	return nil
}

// fixed returns the Body of an order whose bytes do not depend on its parties' keys.
func fixed(body []byte) func(from, to client.Address) ([]byte, error) {
	return func(_, _ client.Address) ([]byte, error) { return body, nil }
}

func (d *demo) market(ctx context.Context) error {
	began := time.Now()
	if err := d.save(ctx, marketTrades); err != nil {
		return err
	}
	d.shown("%d more trades are saved, each with a verified receipt (%s).", marketTrades, since(began))
	began = time.Now()
	if err := d.settle(ctx); err != nil {
		return err
	}
	d.shown("The settlement office, under its grant, rebuilds all %d in order (%s).", len(d.saved), since(began))
	return nil
}

func (d *demo) search(context.Context) error {
	secrets := [][]byte{[]byte(mark)}
	for _, m := range []*client.Member{d.seller, d.buyer, d.stranger} {
		a := m.Address()
		secrets = append(secrets, a.Sign[:], a.Read[:], []byte(a.Sign.String()))
	}
	found, err := searchNodes(d.cluster, secrets, d.public)
	switch {
	case err != nil:
		return err
	case found.leak != "":
		return fmt.Errorf("%s holds a trade's text or a member's key", found.leak)
	case found.controls == 0:
		return errors.New("the search does not even find a trade's commitment")
	}
	d.say("A search of every node's disk and log: %d files, %.1f MB.", found.files, float64(found.bytes)/1e6)
	d.shown("The first trade's commitment, which is public, turns up in %d of them.", found.controls)
	d.shown("No trade's text and no member's key turns up in any.")
	return nil
}

func (d *demo) kill(ctx context.Context) error {
	n := d.cluster.Genesis.Size()
	victims := slices.Clone(d.served)
	rand.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	if err := d.cluster.Kill(victims[:n.Faulty()]...); err != nil {
		return err
	}
	d.say("SIGKILL for %d of the %d dealers, picked at random.", n.Faulty(), n)
	began := time.Now()
	if err := d.save(ctx, marketTrades/5); err != nil {
		return err
	}
	d.shown("The other %d save %d more trades (%s).", int(n)-n.Faulty(), marketTrades/5, since(began))
	return nil
}

func (d *demo) handOver(ctx context.Context) error {
	began := time.Now()
	d.say("The dead stay dead. The living draw the next committee and re-share the vault key to it.")
	if err := d.cluster.Handover(ctx); err != nil {
		return err
	}
	sitting := d.dealers(ctx)
	d.shown("Round %d has begun, with a new dealer in %d of %d seats (%s).",
		d.cluster.Committee(ctx).Round, len(slices.DeleteFunc(sitting, d.hasServed)), d.cluster.Genesis.Size(), since(began))
	began = time.Now()
	if err := d.save(ctx, marketTrades/5); err != nil {
		return err
	}
	d.shown("It saves %d more trades (%s).", marketTrades/5, since(began))
	return nil
}

func (d *demo) rebuild(ctx context.Context) error {
	c, need := d.cluster, d.cluster.Genesis.Size().Threshold()
	var newcomers, veterans []devnet.Process
	for i, s := range c.Statuses(ctx, c.Nodes()) {
		if p := c.Nodes()[i]; s != nil && s.Dealing && s.Vault && d.hasServed(p) {
			veterans = append(veterans, p)
		} else if s != nil && s.Dealing && s.Vault {
			newcomers = append(newcomers, p)
		}
	}
	survivors := slices.Concat(newcomers, veterans)
	if len(survivors) < need {
		return fmt.Errorf("only %d dealers hold a share of the vault key", len(survivors))
	}
	survivors = survivors[:need]
	if err := c.Kill(slices.DeleteFunc(c.Nodes(), func(p devnet.Process) bool { return slices.Contains(survivors, p) })...); err != nil {
		return err
	}
	d.say("SIGKILL for every node but %d of the new dealers. %d of those were never sent its key shares.", need, min(need, len(newcomers)))

	began := time.Now()
	trade, err := d.buyer.By(client.VaultRoad).Read(ctx, d.first.ID())
	if err := d.same(trade, err); err != nil {
		return err
	}
	d.shown("The bakery still reads %q (%s).", trade.Body, since(began))
	return nil
}

// save saves so many trades, all at once.
func (d *demo) save(ctx context.Context, count int) error {
	members := []*client.Member{d.seller, d.buyer, d.stranger}
	group, ctx := errgroup.WithContext(ctx)
	for i := range count {
		from, to := members[i%len(members)], members[(i+1)%len(members)]
		body := fmt.Appendf(nil, "%d kWh at %.2f%s", 1+rand.IntN(90), 4+8*rand.Float64(), mark)
		order := client.Order{Reference: from.NewKey(), Address: to.Address(), Body: fixed(body)}
		id, err := from.OrderID(order.Reference)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		d.saved[id] = body
		group.Go(func() error {
			_, _, err := from.Place(ctx, order)
			return err
		})
	}
	return group.Wait()
}

func (d *demo) settle(ctx context.Context) error {
	next := uint64(1)
	for trade, err := range d.office.Settle(ctx, next, true) {
		if err := d.same(trade, err); err != nil {
			return err
		}
		if trade.Position != next {
			return fmt.Errorf("settlement skipped position %d", next)
		}
		if next++; next > uint64(len(d.saved)) {
			break
		}
	}
	return nil
}

// same checks the result of a read against what was saved.
func (d *demo) same(trade *client.Trade, err error) error {
	if err == nil && (trade.Malformed || !bytes.Equal(trade.Body, d.saved[trade.ID])) {
		return fmt.Errorf("trade %v came back changed", trade.ID)
	}
	return err
}

func (d *demo) dealers(ctx context.Context) []devnet.Process {
	sitting := d.cluster.Committee(ctx)
	return d.cluster.Where(func(p devnet.Process) bool { return p.Role(sitting) == devnet.Dealer })
}

func (d *demo) hasServed(p devnet.Process) bool { return slices.Contains(d.served, p) }
