package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// image returns the way to take a profile back to its present state, with the very same stamp.
func (g *grid) image(profile string) (restore func()) {
	image := g.backUp(profile)
	return func() {
		g.must(exec.Command("find", profile, "-type", "f", "!", "-name", "stamp", "-delete").Run())
		g.must(exec.Command("cp", "-a", image+"/.", profile).Run())
	}
}

// reuse forgets the reference "order", and expects its next trade at a position.
func (g *grid) reuse(o *client.Outbox, position uint64) {
	g.t.Helper()
	g.must(o.Forget("order"))
	g.answers(o, body, position, "")
}

// replayForget uses a reference three times, and repeats the last two from a disk image.
func replayForget(t *testing.T, recovered bool) {
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	restore := g.image(profile)
	for replay := range 2 {
		restore()
		if recovered && replay > 0 {
			g.recoverOutbox(profile)
		}
		o := g.startOnLongLedger(profile)
		g.reuse(o, 2)
		g.reuse(o, 3)
	}
}

func TestADiskImageThatReplaysForgetDoublesNothing(t *testing.T) {
	t.Parallel()
	replayForget(t, false)
}

func TestARecoveredImageThatReplaysForgetDoublesNothing(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 660, `gets position 4 and <nil>`, func(t *testing.T) { replayForget(t, true) })
}

// These are the calls of a replay too, so no outbox can pass this test and the first together.
func TestADiskImageSavesANewEqualOrderAfterForget(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 660, `gets position 2 and <nil>`, func(t *testing.T) {
		g := newGrid(t)
		profile := g.install(1)
		g.order(profile, "order", body)
		restore := g.image(profile)
		g.reuse(g.startOnLongLedger(profile), 2)
		restore()
		g.reuse(g.startOnLongLedger(profile), 3)
	})
}

func TestForgetFreesAReferenceInAFolderThatHasLostItsList(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, dir := g.install(1), filepath.Join(t.TempDir(), "outbox")
	for position := uint64(1); position <= 2; position++ {
		o := g.another(profile, dir)
		o.LimitScan(0)
		g.reuse(o, position)
		g.must(os.RemoveAll(dir))
		time.Sleep(20 * time.Millisecond) // the kernel dates files by a coarse clock
	}

	g.order(profile, "earlier", body)
	backup := g.backUp(profile)
	for position := uint64(4); position <= 5; position++ {
		o := g.startOnLongLedger(profile)
		g.reuse(o, position)
		g.must(o.Forget("order"), exec.Command("cp", "-a", backup+"/.", profile).Run())
		g.recoverOutbox(profile)
	}
}

// replayByAddress saves an order for bob's new address with the new roster at hand, and repeats it from a disk image that lacks that roster.
func replayByAddress(t *testing.T, inOutage bool) {
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	g.order(profile, "earlier", body)
	restore := g.image(profile)
	g.replaceKeys("bob", newBob)
	o := g.startOnLongLedger(profile)
	to, err := o.Member().Resolve(ctx, "bob")
	g.must(err)
	first, err := o.Submit(ctx, "order", to, body)
	g.must(err)
	o.Member().Close()
	restore()
	o = g.startOnLongLedger(profile)
	o.WaitUpTo(ample)
	if inOutage {
		g.setBoth(refusing(client.ErrUnavailable))
		_, err := o.Submit(within(t, 2*time.Second), "order", to, body)
		if _, kept := errors.AsType[*client.PendingError](err); !kept {
			t.Fatalf("no draft is kept: %v", err)
		}
		g.setBoth(vice{})
	}
	again, err := o.Submit(ctx, "order", to, body)
	g.must(err)
	if again.ID != first.ID {
		t.Error("the retry made a second trade")
	}
}

func TestAnOrderByAddressHasOneIDWhateverRosterIsAtHand(t *testing.T) {
	t.Parallel()
	replayByAddress(t, false)
}

func TestAnOrderByAddressHasTheSameIDInAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 661, `made a second trade`, func(t *testing.T) { replayByAddress(t, true) })
}

func TestFollowingTheAdviceForADamagedSlipDoublesNothing(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	first, restored := g.tradeAndRestore((*grid).backUp)
	g.recoverOutbox(restored)
	slip, _ := onlySlip(t, filepath.Join(restored, "outbox", "recovered"))
	g.must(os.Truncate(slip, 40))
	_, o := g.start(restored)
	_, advice := o.SubmitTo(ctx, "order", "bob", namingBoth)
	if !errors.Is(advice, client.ErrDamaged) {
		t.Fatal(advice)
	}
	_, err := o.Recover(ctx, 1)
	g.must(err)
	if !strings.Contains(advice.Error(), "Only if the file is then still called damaged") {
		g.must(os.Remove(slip))
	}
	if again, err := o.SubmitTo(ctx, "order", "bob", namingBoth); err != nil || again.ID != first.ID {
		t.Errorf("the retry made a second trade, or failed: %v", err)
	}
}

func TestADiskImageKnowsAnotherSpellingOnALongLedger(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 665, `made a second trade`, func(t *testing.T) {
		g := newGrid(t)
		profile, first := g.rolledBack()
		retry := client.Order{Reference: "order\r", Typed: true, To: "bob", Body: always(body)}
		again, _, err := g.startOnLongLedger(profile).SubmitOrRepeat(within(t, ample), retry)
		g.must(err)
		if again.ID != first.ID {
			t.Error("the retry made a second trade")
		}
	})
}
