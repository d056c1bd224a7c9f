package search

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A trial carries out a plan whose liars follow rules.
type trial struct {
	*rig
	rules *rulebook

	view     atomic.Pointer[view]
	current  atomic.Int64 // a Stage
	loss     atomic.Pointer[loss]
	wiped    atomic.Bool
	replaced sync.Map
	decrees  atomic.Int64   // that are not yet ordered
	reader   *client.Member // see counterparty; the rig's lock guards it
}

func newTrial(r *rig) *trial {
	t := &trial{rig: r, rules: newRulebook(r.plan)}
	t.view.Store(&view{StatusReply: &remote.StatusReply{Progress: new(remote.Progress)}, liars: make(map[sign.PublicKey]bool)})
	return t
}

func (t *trial) configure(o *sim.Options) {
	o.Scaled, o.Log = t.plan.Scaled, t.log
	o.Wrap = func(ctx context.Context, self *sim.Process, links peer.Network) peer.Network {
		return filter{links, ctx, self, t}
	}
	o.Exited = func(p *sim.Process, err error) { t.fail("exit", "%s stopped by itself: %v", p.Name, err) }
}

func (t *trial) run() {
	t.found()
	t.endure()
	t.progress()
	t.checkTrades()
}

func (t *trial) stage() Stage  { return Stage(t.current.Load()) }
func (t *trial) enter(s Stage) { t.current.Store(int64(s)) }

func (t *trial) found() {
	for _, p := range slices.Concat(t.Nodes(), t.Gateways) {
		p.Start()
	}
	go (&watcher{trial: t, checked: make(map[*sim.Process]uint64)}).run()
	// A founder that loses its disk before it has destroyed its founding key is outside the fault model.
	t.require("founding", Bound, func(v *view) bool {
		return v.TipEpoch > 0 && !slices.ContainsFunc(t.Nodes()[:t.plan.Seats*t.plan.Pool], func(p *sim.Process) bool {
			return !v.liars[p.Key] && p.Status().Epoch == 0
		})
	})
}

// endure runs the Faults stage. Trades are sent meanwhile, but need not be saved.
func (t *trial) endure() {
	for _, f := range t.plan.Feeds {
		go t.feed(f)
	}
	var striking atomic.Int64
	for _, e := range t.plan.Events {
		striking.Add(1)
		go func() {
			defer striking.Add(-1)
			t.strike(e)
		}()
	}
	m := t.member(0, t.Client())
	for first := true; first || striking.Load() > 0; first = false {
		t.save(m, 3*time.Second)
		time.Sleep(time.Second)
	}
}

// progress requires each thing that the ledger does to happen in time.
func (t *trial) progress() {
	t.enter(Trading)
	m := t.member(0, t.Client())
	t.trade(m)

	t.enter(Decree)
	_, key := t.seed.Keys("auditor").GrantKey()
	t.decree(ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}})
	t.awaitDecrees()

	// An attempt that began amid the faults may lapse, after two of the ledger's own
	// waits, and another may have been called. One that is called now may not lapse.
	const longestAttempt = 2*handover.LapseMs*time.Millisecond + Bound
	t.await("handover", 2*longestAttempt, (*view).idle)
	round := t.view.Load().Progress.Round + 1
	t.enter(Drawing)
	t.decree(ledger.Decree{Act: ledger.CallRound})
	t.awaitDecrees()
	t.require("handover", longestAttempt, func(v *view) bool {
		return v.Round >= round || v.Progress.Round >= round && (v.idle() || v.Progress.Renewal)
	})
	closed := t.view.Load()
	if closed.Round < round {
		t.fail("lapse", "a draw lapsed on a timely network")
	}

	t.enter(Closed)
	t.require("first block", Bound, func(v *view) bool { return v.TipEpoch >= closed.Epoch })

	t.enter(Signed)
	for _, p := range t.Nodes() {
		if t.plan.Vanish && !slices.Contains(closed.dealers, p) {
			p.Crash()
		}
	}
	t.trade(m)
}

func (t *trial) trade(m *client.Member) {
	for range 3 {
		t.timed("trade", func() error { return t.save(m, Bound) })
	}
}

func (t *trial) awaitDecrees() {
	t.require("decree", Bound, func(*view) bool { return t.decrees.Load() == 0 })
}

// decree has the authority repeat a decree through the honest gateway until it is ordered. It returns at once.
func (t *trial) decree(draft ledger.Decree) {
	t.decrees.Add(1)
	go func() {
		defer t.decrees.Add(-1)
		t.insist(draft)
	}()
}

func (t *trial) insist(draft ledger.Decree) {
	t.decreeing <- struct{}{}
	defer func() { <-t.decreeing }()
	number := t.view.Load().Decrees + 1
	var d *ledger.Decree
	t.within(time.Hour, func(v *view) bool {
		var err error
		d, err = t.Endorsed(draft, v.witness) // the witness may be down, or have gone back
		return err == nil && d.Number == number
	})
	for ordered := false; !ordered; ordered = t.within(time.Second, func(v *view) bool { return v.Decrees >= number }) {
		go t.post(d)
	}
}

// within reports whether a condition came to hold in time.
func (t *trial) within(limit time.Duration, holds func(*view) bool) bool {
	for began := time.Now(); !holds(t.view.Load()); time.Sleep(glance) {
		if time.Since(began) >= limit {
			return false
		}
	}
	return true
}

// await fails a check unless a condition comes to hold in time.
func (t *trial) await(check string, limit time.Duration, holds func(*view) bool) {
	if !t.within(limit, holds) {
		t.fail(check, "not within %v", limit)
	}
}

// require is await for a step whose time is reported.
func (t *trial) require(check string, limit time.Duration, holds func(*view) bool) {
	t.timed(check, func() error {
		t.await(check, limit, holds)
		return nil
	})
}

// describe says which honest dealers are not in full working order.
func (t *trial) describe() string {
	v := t.view.Load()
	lines := []string{
		fmt.Sprintf("in stage %d of epoch %d, at block %d of epoch %d; %s", t.stage(), v.Epoch, v.Height, v.TipEpoch, v.Handover),
		"dealers: " + v.describe(v.dealers),
	}
	for _, p := range v.honestDealers() {
		if s := p.Status(); !s.Voting || !s.Dealing || !s.Vault || s.Missing > 0 || s.Height+2 < v.Height {
			lines = append(lines, fmt.Sprintf("%s: up %v, caught up %v, locked out %v, votes %v, takes shares %v, has a vault share %v, lacks %d columns, at block %d",
				p.Name, p.Up(), s.CaughtUp, s.LockedOut, s.Voting, s.Dealing, s.Vault, s.Missing, s.Height))
		}
	}
	return strings.Join(lines, "\n")
}

func (t *trial) complete(o *Outcome) {
	v := t.view.Load()
	o.Blocks, o.Epochs = v.Height, v.Epoch
	o.Plan.Rules, o.Plan.Density = t.rules.all(), nil
}

func (t *trial) log(p *sim.Process) *slog.Logger {
	if !t.logs(p) {
		return nil
	}
	return slog.New(slog.NewTextHandler(t.hooks.Story, &slog.HandlerOptions{Level: slog.LevelDebug})).With("process", p.Name)
}
