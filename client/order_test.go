package client_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// startOnLongLedger opens an outbox whose ledger has grown too much for any search that nobody asked for.
func (g *grid) startOnLongLedger(profile string) *client.Outbox {
	_, o := g.start(profile)
	return o
}

// loseSlips leaves an outbox with a gap behind its stamp, as a disk image does once a later trade has been saved.
func (g *grid) loseSlips(profile string) {
	slips, err := filepath.Glob(filepath.Join(profile, "outbox", "*.slip"))
	g.must(err)
	for _, path := range slips {
		g.must(os.Remove(path))
	}
	g.forgetUses(profile)
}

func (g *grid) forgetUses(profile string) {
	g.must(os.Truncate(filepath.Join(profile, "outbox", "stamp"), 128)) // where the list of uses begins
}

func TestARestoredDiskImageDoublesNothingOnALongLedger(t *testing.T) {
	t.Parallel()
	for _, replaced := range [][]string{nil, {"ann"}, {"bob"}, {"ann", "bob"}} {
		g := newGrid(t)
		profile := g.install(1)
		first, err := g.startOnLongLedger(profile).SubmitTo(within(t, ample), "order", "bob", namingBoth)
		g.must(err)
		g.loseSlips(profile)
		g.Handover()
		for _, name := range replaced {
			g.replaceKeysOf(name, profile)
		}
		for range 2 {
			if again, err := g.startOnLongLedger(profile).SubmitTo(within(t, ample), "order", "bob", namingBoth); err != nil || again.ID != first.ID {
				t.Errorf("with new keys for %v, the retry made a second trade, or failed: %v", replaced, err)
			}
		}
	}
}

func TestARestoredDiskImageRefusesAnotherBodyOnALongLedger(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 316, `made a second trade`, func(t *testing.T) {
		g := newGrid(t)
		profile, _ := g.rolledBack()
		if again, _ := g.startOnLongLedger(profile).SubmitTo(within(t, ample), "order", "bob", always([]byte("changed"))); again != nil {
			t.Error("the reference made a second trade")
		}
	})
}

func TestARestoredDiskImageRefusesAnotherBody(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, _ := g.rolledBack()
	_, o := g.start(profile)
	if _, err := o.SubmitTo(within(t, ample), "order", "bob", always([]byte("changed"))); !errors.Is(err, client.ErrReplayed) {
		t.Error(err)
	}
}

func TestTwoRunningCopiesSaveATradeInFlightOnce(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	held, release := make(chan struct{}), make(chan struct{})
	arrived := sync.OnceFunc(func() { close(held) })
	g.bad.set(vice{gate: func(_ context.Context, procedure string) error {
		if procedure == submits {
			arrived()
			<-release
		}
		return nil
	}})
	saves := func(o *client.Outbox) {
		if r, err := o.SubmitTo(ctx, "order", "bob", namingBoth); err != nil || r.Position != 1 {
			t.Errorf("a copy made a second trade, or failed: %v", err)
		}
		arrived()
	}
	dir := filepath.Join(g.install(1), "outbox")
	slow, quick := g.outboxAt(t, dir, g.bad), g.outboxAt(t, g.backUp(dir), g.good)
	var first sync.WaitGroup
	first.Go(func() { saves(slow) })
	<-held
	saves(quick)
	close(release)
	first.Wait()
}

func TestNoRefusalTakesADiskImageAtItsWord(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	open, expired, outdated := g.offerToAnn(time.Now().Add(time.Hour)), g.offerToAnn(time.Now().Add(-time.Minute)), g.offerToAnn(time.Now().Add(2*time.Hour))
	for _, offer := range []*deal.Offer{open, expired, outdated} {
		first := g.saveOffer(profile, offer)
		g.loseSlips(profile)
		if offer == outdated {
			g.replaceKeys("bob", newBob)
		}
		if again, err := deal.Accept(ctx, g.startOnLongLedger(profile), offer); again == nil || again.ID != first.ID || err == nil {
			t.Errorf("the repeat of trade %d is not answered as one: %v", first.Position, err)
		}
	}
}

func TestATypedReferenceIsFoundHoweverItIsSpelled(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	restored := g.backUp(profile)
	pairs := [][2]string{{"a\r", "a"}, {"b", "b\r"}, {`"c"`, "c"}, {"d", `"d"`}, {"\ufeffe\r", `"e"`}, {"\u00e4", "a\u0308"}, {"o\u0308", "\u00f6"}}
	for _, pair := range pairs {
		g.order(profile, pair[0], body)
	}
	for _, dir := range []string{profile, restored} {
		_, o := g.start(dir)
		for i, pair := range pairs {
			r, _, err := o.SubmitOrRepeat(ctx, client.Order{Reference: pair[1], Typed: true, To: "bob", Body: always(body)})
			if err != nil || r.Position != uint64(i+1) {
				t.Errorf("%q is not found under %q: %v", pair[0], pair[1], err)
			}
		}
	}
	if r := g.order(profile, "a", body); r.Position == 1 {
		t.Error("a program's references, which may be any bytes, are taken for typed ones")
	}
}

func TestAnOddlyTypedReferenceIsRefusedUnlessItIsKnown(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "known\u200e", body)
	_, o := g.start(profile)
	for reference, want := range map[string]client.Code{"known\u200e": "", "a\u200e": client.ErrMalformed, "a\u00adb": client.ErrMalformed, "b\r": ""} {
		if _, _, err := o.SubmitOrRepeat(within(t, ample), client.Order{Reference: reference, Typed: true, To: "bob", Body: always(body)}); client.CodeOf(err) != want {
			t.Errorf("%+q gives %v", reference, err)
		}
	}
}

func TestACheckThatCannotEndStopsNoTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "earlier", body)
	g.Trade(1, 100)
	v := vice{gate: func(ctx context.Context, procedure string) error {
		if procedure == api.GatewayServiceBlocksProcedure {
			<-ctx.Done()
		}
		return ctx.Err()
	}}
	g.bad.set(v)
	g.good.set(v)
	repeatUntil(t, "a call with a short deadline saved its trade", func() bool {
		_, o := g.start(profile)
		_, err := o.SubmitTo(within(t, 4*time.Second), "order", "bob", always(body))
		return err == nil
	})
}

func TestARemovedMemberIsNotToldToRetry(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "earlier", body)
	g.setBoth(refusing(client.ErrUnknownMember))
	for dir, final := range map[string]bool{profile: true, g.backUp(profile): false} {
		_, o := g.start(dir)
		if _, err := o.SubmitTo(within(t, ample), "order", "bob", always(body)); client.IsFinal(err) != final {
			t.Errorf("from a folder that seems complete: %v, the order gives %v", final, err)
		}
	}
}

func TestAReplacedKeyIsNotToldThatItsSavedTradeFailed(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, _ := g.rolledBack()
	g.bad.set(refusing(client.ErrUnknownMember))
	g.good.set(refusing(api.ErrKeyReplaced))
	g.retryIsNotRefused(profile)
}

func (g *grid) retryIsNotRefused(profile string) {
	_, o := g.start(profile)
	if _, err := o.SubmitTo(within(g.t, ample), "order", "bob", always(body)); client.IsFinal(err) {
		g.t.Errorf("a saved trade is refused for good: %v", err)
	}
}

// tidy deletes every file of an outbox but its stamp.
func (g *grid) tidy(profile string) {
	g.must(exec.Command("find", filepath.Join(profile, "outbox"), "-type", "f", "!", "-name", "stamp", "-delete").Run())
}
