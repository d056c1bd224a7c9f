package client_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// startOnLongLedger opens an outbox whose ledger has grown too much for any search that nobody asked for.
func (g *grid) startOnLongLedger(profile string) *client.Outbox {
	_, o := g.start(profile)
	o.LimitScan(0)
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
	o.WaitUpTo(ample)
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

func TestDeletingASlipFreesItsReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	for week := uint64(1); week <= 4; week++ {
		for range 2 {
			if r := g.order(profile, "standing order", body); r.Position != week {
				t.Fatalf("in week %d the order gets the receipt of week %d", week, r.Position)
			}
		}
		slips, err := filepath.Glob(filepath.Join(profile, "outbox", "*.slip"))
		g.must(err, os.Remove(slips[0]))
		profile = g.backUp(profile)
		g.recoverOutbox(profile)
		if week == 3 {
			g.replaceKeysOf("ann", profile)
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

func TestARecoveryNeedsNoBlockFromBeforeItsBackup(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	_, restored := g.tradeAndRestore((*grid).backUp)
	blocks := g.Blocks()
	backedUp := blocks[slices.IndexFunc(blocks, func(b *readtest.Block) bool { return b.Header.End() == 2 })]
	v := vice{blocks: func(r *api.BlocksResponse) {
		if bytes.Equal(r.Blocks[0].Block, wire.Marshal(backedUp.Block)) {
			t.Error("the block of the backup's last trade was fetched")
		}
	}}
	g.bad.set(v)
	g.good.set(v)
	g.recoverOutbox(restored)
}

func TestARecoveryRevivesNoReferenceThatIsForgottenMeanwhile(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	dir := t.TempDir()
	g.Trade(1, 100)
	controller, recovering := g.outboxAt(t, dir, g.good), g.outboxAt(t, dir, g.bad)
	first, err := controller.SubmitTo(ctx, "order", "bob", always(body))
	g.must(err)
	// The slip is away while the recovery lists the folder, and is forgotten before the recovery reads its trade.
	slip, content := onlySlip(t, dir)
	g.must(os.Remove(slip))
	forget := sync.OnceValue(func() error { return errors.Join(os.WriteFile(slip, content, 0o600), controller.Forget("order")) })
	g.bad.set(vice{shown: func([]byte) error { return forget() }})
	_, err = recovering.Recover(ctx, 1)
	g.must(err)
	if next, err := controller.SubmitTo(ctx, "order", "bob", always(body)); err != nil || next.ID == first.ID {
		t.Errorf("the next order is not saved: %v", err)
	}
}

// retryAfterALaterKey has a trade stay in flight while ann's keys are replaced, and be made again. The outbox is then rolled back.
func retryAfterALaterKey(t *testing.T, second passage) {
	l := newLife(t, 0)
	c, u := l.copies[0], l.begin("order")
	l.submit(c, u, delayed)
	l.backups = []string{l.copyOf(c.dir)}
	l.replaceOwnKeys()
	l.submit(c, u, second)
	l.restore(0, true)
	late := l.post.inFlight[1:]
	l.post.inFlight = l.post.inFlight[:1]
	l.post.deliver()
	l.submit(c, u, arrives)
	l.post.inFlight = late
	l.post.deliver()
	l.judge()
}

func TestATradeThatALaterKeyHasMadeAgainIsNotCalledVoid(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { retryAfterALaterKey(t, unanswered) })
}

func TestATradeThatALaterKeyHasInFlightIsNotCalledVoid(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { retryAfterALaterKey(t, delayed) })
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

func TestARemovedMemberIsNotToldThatItsSavedTradeFailed(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 551, `a saved trade is refused for good`, func(t *testing.T) {
		g := newGrid(t)
		profile, _ := g.rolledBack()
		g.setBoth(refusing(client.ErrUnknownMember))
		g.retryIsNotRefused(profile)
	})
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

func TestAStandingOrderIsSavedEachWeekOfAnOutboxThatKeepsOnlyItsStamp(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, backup := g.install(1), ""
	for week := uint64(1); week <= 6; week++ {
		if r := g.order(profile, "standing order", body); r.Position != week {
			t.Fatalf("in week %d the order gets the receipt of week %d", week, r.Position)
		}
		switch week {
		case 1:
			backup = g.backUp(profile)
		case 4:
			profile = backup
			g.recoverOutbox(profile)
		}
		g.tidy(profile)
	}
}

// tar reads a slip while that has its draft, and the stamp once the trade is saved.
func TestABackupWithADraftAndALaterStampDoublesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.leavePending(profile, false)
	restored := g.backUp(profile)
	first := g.order(profile, "order", body)
	g.must(exec.Command("cp", filepath.Join(profile, "outbox", "stamp"), filepath.Join(restored, "outbox")).Run())
	g.recoverOutbox(restored)
	g.retryGives(restored, first)
}

func TestAFormerKeyIsNotLookedUpForEver(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		l := newLife(t, 0)
		c := l.copies[0]
		l.replaceOwnKeys()
		l.submit(c, l.begin("soon"), arrives)
		c.Member().Close()
		soon := l.post.count(api.GatewayServiceLookupProcedure)
		time.Sleep(8 * 24 * time.Hour)
		l.restart(c)
		l.submit(c, l.begin("later"), arrives)
		if later := l.post.count(api.GatewayServiceLookupProcedure) - soon; soon != 1 || later > 0 {
			t.Errorf("the first order takes %d look-ups, and the later %d", soon, later)
		}
	})
}

// lookUpsAfterANewKey returns how many the dealers see with a member's second and third trades under a new key.
func lookUpsAfterANewKey(l *life) int {
	c := l.copies[0]
	lost := l.begin("lost")
	l.submit(c, lost, arrives)
	l.restore(0, true)
	l.replaceOwnKeys()
	l.submit(c, lost, arrives)
	before := l.post.count(api.GatewayServiceLookupProcedure)
	l.submit(c, l.begin("second"), arrives)
	l.restart(c)
	l.submit(c, l.begin("third"), arrives)
	defer l.judge()
	return l.post.count(api.GatewayServiceLookupProcedure) - before
}

func TestOnAQuietLedgerANewKeyMarksNoTrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		if n := lookUpsAfterANewKey(newLife(t, 1)); n > 0 {
			t.Errorf("%d look-ups mark the trades", n)
		}
	})
}

func TestOnABusyLedgerANewKeyMarksNoTrade(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 430, `look-ups mark the trades`, func(t *testing.T) {
		if n := lookUpsAfterANewKey(newLife(t, 0)); n > 0 {
			t.Errorf("%d look-ups mark the trades", n)
		}
	})
}
