package client_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// withGateways returns the unsigned roster that follows the one in force, and lists these gateways.
func (g *grid) withGateways(gateways ...*fake) *client.Roster {
	before := g.inForce
	r := &client.Roster{
		Ledger: before.Ledger, Number: before.Number + 1, Earlier: append(slices.Clone(before.Earlier), before.Digest()), Cards: before.Cards,
		Gateways: before.Gateways, Removed: before.Removed,
	}
	var entries []client.Gateway
	for _, f := range gateways {
		entries = append(entries, f.Gateway)
	}
	r.SetGateways(g.Genesis, entries)
	return r
}

// join returns bob on a Ledger that has the first roster, and no profile.
func (g *grid) join(o client.Options) *client.Member {
	o.Roster, o.Patience = g.first, patience/5
	l, err := client.Connect(g.Genesis, o)
	g.must(err)
	g.t.Cleanup(l.Close)
	return l.Member(client.NewKeys([32]byte{2}))
}

func uses(m *client.Member, gateways ...*fake) bool {
	return slices.EqualFunc(m.Ledger().Gateways(), gateways, func(g client.Gateway, f *fake) bool { return g == f.Gateway })
}

// repeatUntil calls done until it is true.
func repeatUntil(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := within(t, ample); !done(); time.Sleep(patience / 5) {
		if ctx.Err() != nil {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// following runs Find until the test ends, and returns a function that waits for its next trade.
func following(t *testing.T, m *client.Member) (next func()) {
	ctx, cancel := context.WithCancel(within(t, ample))
	found := make(chan error, 16)
	go func() {
		defer close(found)
		for _, err := range m.Find(ctx, 1, true) {
			found <- err
		}
	}()
	t.Cleanup(func() {
		cancel()
		for range found {
		}
	})
	return func() {
		t.Helper()
		if err := <-found; err != nil {
			t.Fatalf("the follower missed a trade: %v", err)
		}
	}
}

func TestAFollowerMovesToTheGatewaysInForce(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m, heir := g.join(client.Options{}), newFake(t, g.World, "heir")
	noTips := refusingOnly(api.GatewayServiceTipProcedure, 1<<30, client.ErrUnavailable) // so that only the blocks tell
	g.bad.set(noTips)
	g.good.set(noTips)
	next := following(t, m.Via("bad"))
	g.Trade(1, 100)
	next()

	g.enact(g.withGateways(heir))
	repeatUntil(t, "the follower used the new gateway alone", func() bool { return uses(m, heir) })
	g.must(g.bad.stop(), g.good.stop())
	g.Trade(1, 100)
	next()
}

func TestAReaderOfOldTradesMovesToTheGatewaysInForce(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m, heir := g.join(client.Options{}), newFake(t, g.World, "heir")
	drafts, _ := g.Trade(1, 100)
	g.enact(g.withGateways(heir))
	repeatUntil(t, "the reader used the new gateway alone", func() bool {
		_, err := m.Read(within(t, ample), drafts[0].ID())
		g.must(err)
		return uses(m, heir)
	})
}

func TestACallUnderWayTakesUpANewRosterInTheProfile(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, heir := g.install(2), newFake(t, g.World, "heir")
	m, _ := g.start(profile)
	delays := make(chan error, 1)
	next := following(t, m.OnDelay(patience, func(err error) {
		select {
		case delays <- err:
		default:
		}
	}))
	g.must(g.bad.stop(), g.good.stop(), os.WriteFile(filepath.Join(profile, "roster"), []byte("half a copy"), 0o600))
	select {
	case <-delays:
	case <-within(t, ample).Done():
		t.Error("the outage was not reported")
	}

	g.enact(g.withGateways(heir))
	g.Trade(1, 100)
	g.must(g.inForce.Save(filepath.Join(profile, "roster")))
	next()
}

func TestNoOlderRosterBringsAGatewayBack(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, heir := g.install(1), newFake(t, g.World, "heir")
	m, _ := g.start(profile)
	g.enact(g.withGateways(g.bad, g.good, heir))
	second := g.inForce
	g.enact(g.withGateways(g.good))
	_, err := m.Resolve(within(t, ample), "bob")
	g.must(err)
	if !uses(m, g.good) {
		t.Fatalf("under the roster in force it uses %v", m.Ledger().Gateways())
	}

	_, err = m.RosterFor(within(t, ample), &client.Trade{Roster: second.Ref()})
	g.must(err, second.Save(filepath.Join(profile, "roster")))
	time.Sleep(1500 * time.Millisecond) // the profile is looked at each second
	if !uses(m, g.good) || m.Gateway() != "good" || m.Ledger().Roster().Number != 3 {
		t.Errorf("after an older roster it uses %v, and keeps to %s", m.Ledger().Gateways(), m.Gateway())
	}
}

func TestARosterThatWasNeverOrderedRemovesNoGateway(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m, heir := g.join(client.Options{}), newFake(t, g.World, "heir")
	resolve := func() {
		_, err := m.Resolve(within(t, ample), "bob")
		g.must(err)
	}
	g.enact(g.withGateways(g.bad, g.good, heir))
	g.endorse(g.withGateways(g.bad, heir))
	resolve()
	if !uses(m, g.bad, g.good, heir) {
		t.Errorf("with a roster that no block names it uses %v", m.Ledger().Gateways())
	}
	g.enact(g.withGateways(g.good))
	resolve()
	if !uses(m, g.good) {
		t.Errorf("once a rival of that roster is in force it uses %v", m.Ledger().Gateways())
	}
}

func TestGatewaysThatTheCallerNamedStay(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m := g.join(client.Options{Gateways: []client.Gateway{g.good.Gateway}})
	g.enact(g.withGateways(g.bad))
	if _, err := m.Resolve(within(t, ample), "bob"); err != nil || !uses(m, g.good) {
		t.Errorf("it uses %v: %v", m.Ledger().Gateways(), err)
	}
}

// removed is a gateway that the nodes refuse. It still serves tips, blocks and its roster.
var removed = vice{gate: func(_ context.Context, procedure string) error {
	if procedure == api.GatewayServiceReadProcedure || procedure == api.GatewayServiceSubmitProcedure {
		return client.ErrUnavailable
	}
	return nil
}}

// replaceGateways puts one new gateway in the place of the first two, which run on.
func (g *grid) replaceGateways() {
	g.enact(g.withGateways(newFake(g.t, g.World, "heir")))
	g.bad.set(removed)
	g.good.set(removed)
}

func TestACallThatIsStuckAtRemovedGatewaysLearnsTheRoster(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(context.Context, *client.Member, client.ID) error{
		"read": func(ctx context.Context, m *client.Member, id client.ID) error {
			_, err := m.Read(ctx, id)
			return err
		},
		"submit": func(ctx context.Context, m *client.Member, _ client.ID) error {
			_, err := m.Submit(ctx, readtest.Author.Address(), body)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGrid(t)
			drafts, _ := g.Trade(1, 100)
			g.replaceGateways()
			g.must(call(within(t, ample), g.join(client.Options{}), drafts[0].ID()))
		})
	}
}

// With this Patience, a call that waited for five times as long would never ask.
func TestACallWithAShortTimeoutLearnsTheRoster(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	drafts, _ := g.Trade(1, 100)
	g.replaceGateways()
	for _, call := range []func(context.Context, *client.Member) error{
		func(ctx context.Context, m *client.Member) error {
			_, err := m.Read(ctx, drafts[0].ID())
			return err
		},
		func(ctx context.Context, m *client.Member) error {
			_, err := m.Submit(ctx, readtest.Author.Address(), body)
			return err
		},
	} {
		repeatUntil(t, "a new process was served", func() bool {
			l, err := client.Connect(g.Genesis, client.Options{Roster: g.first, Patience: time.Hour})
			g.must(err)
			defer l.Close()
			return call(within(t, 2*time.Second), l.Member(client.NewKeys([32]byte{2}))) == nil
		})
	}
}

// hideGateway admits a gateway, and has the first two serve a roster that removes it and is never ordered.
func (g *grid) hideGateway() *fake {
	heir := newFake(g.t, g.World, "heir")
	g.enact(g.withGateways(g.bad, g.good, heir))
	g.endorse(g.withGateways(g.bad, g.good))
	return heir
}

func TestAMemberWithARosterThatWasNeverOrderedSeeksTheOneInForce(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m, heir := g.join(client.Options{}), newFake(t, g.World, "heir")
	g.enact(g.withGateways(g.good, heir))
	g.endorse(g.withGateways(g.good))
	resolve := func() {
		_, err := m.Resolve(within(t, ample), "bob")
		g.must(err)
	}
	resolve()
	g.good.roster.Store(g.inForce)
	repeatUntil(t, "the member used the gateways in force alone", func() bool {
		resolve()
		return uses(m, g.good, heir)
	})
}

func TestARosterThatWasNeverOrderedHidesNoGateway(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m, heir := g.join(client.Options{}), g.hideGateway()
	_, err := m.Resolve(within(t, ample), "bob")
	g.must(err)
	if !uses(m, g.bad, g.good, heir) {
		t.Errorf("a gateway in force is hidden: it uses %v", m.Ledger().Gateways())
	}
}

func TestARosterThatWasNeverOrderedHidesNoGatewayThatMovedWithItsKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	heir := newFake(t, g.World, "heir")
	before := &fake{Gateway: heir.Gateway}
	before.Address = "127.0.0.1:1"
	m := g.join(client.Options{})
	resolve := func() {
		_, err := m.Resolve(within(t, ample), "bob")
		g.must(err)
	}
	g.enact(g.withGateways(g.bad, g.good, before))
	resolve()
	g.enact(g.withGateways(g.bad, g.good))
	g.enact(g.withGateways(g.bad, g.good, heir))
	g.endorse(g.withGateways(g.bad, g.good, heir))
	resolve()
	if !slices.Contains(m.Ledger().Gateways(), heir.Gateway) {
		t.Errorf("a gateway in force is hidden: it uses %v", m.Ledger().Gateways())
	}
}

func TestARosterThatWasNeverOrderedBringsNoRemovedGatewayBack(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m := g.join(client.Options{})
	g.enact(g.withGateways(g.bad, g.good, newFake(t, g.World, "gone")))
	g.enact(g.withGateways(g.bad, g.good))
	heir := g.hideGateway()
	_, err := m.Resolve(within(t, ample), "bob")
	g.must(err)
	if !uses(m, g.bad, g.good, heir) {
		t.Errorf("it uses %v", m.Ledger().Gateways())
	}
}
