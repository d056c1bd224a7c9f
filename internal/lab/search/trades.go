package search

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/ops/devnet"
)

// A saved is a trade whose receipt the SDK has verified.
type saved struct {
	receipt *client.Receipt
	body    []byte
}

// counterparty is the number of the member with whom all others trade.
const counterparty = 7

func (t *rig) member(i int, l *client.Ledger) *client.Member {
	return l.Member(t.seed.Keys(devnet.MemberName(i)))
}

// save saves one trade within the limit, or else saves and reads the plan's burst.
func (t *trial) save(m *client.Member, limit time.Duration) error {
	if t.plan.Burst == 0 {
		_, err := t.saveOne(m, limit, 0)
		return err
	}
	var burst errgroup.Group
	for range t.plan.Burst {
		burst.Go(func() error {
			s, err := t.saveOne(m, limit, 1950)
			if err != nil {
				return err
			}
			return t.read(t.counterparty(), s, limit)
		})
	}
	return burst.Wait()
}

func (t *rig) saveOne(m *client.Member, limit time.Duration, padding int) (saved, error) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	body := fmt.Appendf(nil, "trade %d: 40 kWh at 0.21%*s", t.drafts.Add(1), padding, "")
	receipt, err := m.Submit(ctx, t.seed.Keys(devnet.MemberName(counterparty)).Address(), body)
	if err != nil {
		return saved{}, err
	}
	t.say("position %d is saved in block %d", receipt.Position, receipt.Height)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.saved = append(t.saved, saved{receipt, body})
	return saved{receipt, body}, nil
}

// receipts returns the trades that have been saved so far.
func (t *rig) receipts() []saved {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.saved)
}

// counterparty returns the member that reads bursts. It asks both gateways.
func (t *trial) counterparty() *client.Member {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reader == nil {
		t.reader = t.member(counterparty, t.Client())
	}
	return t.reader
}

func (t *trial) feed(f Feed) {
	m := t.member(1, t.Client(t.lyingGateway()))
	t.within(time.Hour, func(*view) bool { return t.stage() >= f.From })
	for i := 0; i < f.Count && t.stage() < Signed; i += 1 + t.plan.Burst/2 { // bursts are fewer, for CPU's sake
		go t.save(m, 5*time.Second)
		time.Sleep(ms(f.EveryMs))
	}
}

// checkTrades rebuilds every trade that has a receipt, twice.
func (t *trial) checkTrades() {
	all := t.receipts()
	t.timed("settlement", func() error { return t.settle(all, Bound) })

	// Any f+1 honest dealers must do, so each must come to hold its whole column of the history.
	t.require("columns", Bound, func(v *view) bool {
		return !slices.ContainsFunc(v.honestDealers(), func(p *sim.Process) bool {
			s := p.Status()
			return s.Missing > 0 || s.Height < v.Height
		})
	})
	// A winner that was late has no vault share until a refresh, which the ledger rations.
	threshold := quorum.Size(t.plan.Seats).Threshold()
	var kept []*sim.Process
	t.require("vault shares", Bound, func(v *view) bool {
		kept = slices.DeleteFunc(v.honestDealers(), func(p *sim.Process) bool { return !p.Status().Vault })
		return len(kept) >= threshold && v.settled()
	})
	r := generator(t.plan.Seed, "survivors")
	r.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
	kept = kept[:threshold]
	v := t.view.Load()
	t.say("the only honest nodes left: %s", v.describe(kept))
	for _, p := range t.Nodes() {
		if !v.liars[p.Key] && !slices.Contains(kept, p) {
			p.Crash()
		}
	}
	reader := t.member(counterparty, t.Client()).By(client.VaultRoad)
	t.timed("read", func() error {
		return forEach(all, func(s saved) error { return t.read(reader, s, Bound) })
	})
}

// forEach reads trades, eight at a time, and returns the first error.
func forEach(all []saved, read func(saved) error) error {
	var reads errgroup.Group
	reads.SetLimit(8)
	for _, s := range all {
		reads.Go(func() error { return read(s) })
	}
	return reads.Wait()
}

// settle streams the whole ledger under a grant, and finds each trade at its receipt's position.
// No trade may come twice, and the stream may be silent for no longer than the limit.
func (t *rig) settle(all []saved, limit time.Duration) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	silence := time.AfterFunc(limit, cancel)
	defer silence.Stop()
	unseen, seen := slices.Clone(all), make(map[client.ID]bool)
	for trade, err := range t.Client().Member(t.seed.Keys(devnet.Settlement)).Settle(ctx, 1, true) {
		if err != nil {
			return fmt.Errorf("with %d of %d receipts to go: %w", len(unseen), len(all), err)
		}
		silence.Reset(limit)
		if seen[trade.ID] || trade.Malformed { // every author is honest
			t.fail("wrong trade", "position %d is malformed, or a second one for its trade", trade.Position)
		}
		seen[trade.ID] = true
		for _, s := range unseen {
			if s.receipt.Position == trade.Position {
				t.compare(s, trade)
			} else if s.receipt.Position < trade.Position {
				t.fail("denial", "settlement gave position %d, and left out the trade at %d", trade.Position, s.receipt.Position)
			}
		}
		unseen = slices.DeleteFunc(unseen, func(s saved) bool { return s.receipt.Position == trade.Position })
		if len(unseen) == 0 {
			return nil
		}
	}
	return fmt.Errorf("the stream ended with %d receipts to go", len(unseen))
}

func (t *rig) read(m *client.Member, s saved, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	trade, err := m.ReadReceipt(ctx, s.receipt)
	if err != nil {
		return fmt.Errorf("position %d, in block %d: %w", s.receipt.Position, s.receipt.Height, err)
	}
	t.compare(s, trade)
	return nil
}

func (t *rig) compare(s saved, trade *client.Trade) {
	if trade.ID != s.receipt.ID || trade.Position != s.receipt.Position {
		t.fail("fork", "position %d has another trade than its receipt says", trade.Position)
	}
	if !bytes.Equal(trade.Body, s.body) {
		t.fail("wrong trade", "position %d was %.60q, and is read as %.60q", trade.Position, s.body, trade.Body)
	}
}
