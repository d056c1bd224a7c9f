package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

func TestAnEmptyOutboxSearchesAShortLedgerHoweverLongThatTakes(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	dir := filepath.Join(profile, "outbox")
	g.must(os.RemoveAll(dir), os.Mkdir(dir, 0o700))
	_, o := g.start(profile)
	if _, err := o.SubmitTo(within(t, ample), "order", "bob", always([]byte("changed"))); !errors.Is(err, client.ErrReplayed) {
		t.Errorf("another body under the reference gives %v", err)
	}
}

func TestRemovingADamagedDraftDoesNotDoubleItsTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.leavePending(profile, true)
	slip, _ := onlySlip(t, filepath.Join(profile, "outbox"))
	g.must(os.WriteFile(slip, []byte("damaged"), 0o600))
	o := g.startOnLongLedger(profile)
	if _, err := o.Flush(within(t, ample)); err == nil {
		t.Error("the damage is not reported")
	}
	g.must(os.Remove(slip))
	g.answers(o, body, 1, "")
}

func TestASnapshotFromBeforeADraftDoublesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, snapshot := g.install(1), filepath.Join(t.TempDir(), "snapshot")
	g.must(exec.Command("cp", "-al", profile, snapshot).Run())
	time.Sleep(20 * time.Millisecond) // the kernel dates files by a coarse clock
	g.leavePending(profile, true)
	g.answers(g.startOnLongLedger(snapshot), body, 1, "")
}

func TestDeletingAVoidTradesSlipFreesItsReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.inFlight(func() { g.replaceKeysOf("ann", profile) })
	for range 2 {
		g.answers(g.startOnLongLedger(profile), body, 1, client.ErrUnknownMember)
	}
	g.must(exec.Command("find", profile, "-name", "*.slip", "-delete").Run())
	g.answers(g.startOnLongLedger(profile), body, 3, "") // the second is the placeholder
}

func TestASecondDeviceThatIsRecoveredSwallowsNoOrder(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 559, `gets position 1 and <nil>`, func(t *testing.T) {
		g := newGrid(t)
		profile := g.install(1)
		g.order(profile, "order", body)
		_, o := g.start(restorations["the key in a new profile"](g, profile))
		g.answers(o, body, 2, "")
	})
}

func TestAnotherOutboxsVoidTradeTakesNoReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.inFlight(func() { g.replaceKeys("bob", newBob) })
	g.answers(g.startOnLongLedger(g.install(1)), body, 1, client.ErrUnknownMember)
	other := g.install(1)
	g.answers(g.another(other, filepath.Join(other, "outbox")), []byte("another"), 2, "")
}
