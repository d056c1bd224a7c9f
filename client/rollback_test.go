package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
)

// order has a new process save a trade with bob.
func (g *grid) order(profile, reference string, body []byte) *client.Receipt {
	g.t.Helper()
	_, o := g.start(profile)
	receipt, err := o.SubmitTo(within(g.t, ample), reference, "bob", always(body))
	g.must(err)
	return receipt
}

func (g *grid) retryGives(profile string, first *client.Receipt) {
	g.t.Helper()
	if g.order(profile, "order", body).ID != first.ID {
		g.t.Error("the retry made a second trade")
	}
}

// rolledBack returns a profile whose outbox is as it was before the trade "order", with the very same stamp, as in a disk image.
func (g *grid) rolledBack() (profile string, lost *client.Receipt) {
	profile = g.install(1)
	g.order(profile, "earlier", []byte("earlier"))
	image := g.backUp(profile)
	lost = g.order(profile, "order", body)
	files, err := filepath.Glob(filepath.Join(profile, "outbox", `*[.\-]*`))
	g.must(err)
	for _, path := range files {
		g.must(os.Remove(path))
	}
	g.must(exec.Command("cp", "-r", filepath.Join(image, "outbox"), profile).Run())
	return profile, lost
}

func TestARestoredDiskImageDoublesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.retryGives(g.rolledBack())

	g = newGrid(t)
	profile, first := g.rolledBack()
	_, o := g.start(profile)
	if again, err := o.Submit(within(t, ample), "order", counterparty, body); err != nil || again.ID != first.ID {
		t.Errorf("a retry by address made a second trade, or failed: %v", err)
	}
}

func TestASnapshotOfHardLinksDoublesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, snapshot := g.install(1), filepath.Join(t.TempDir(), "snapshot")
	g.order(profile, "earlier", body)
	g.must(exec.Command("cp", "-al", profile, snapshot).Run())
	g.retryGives(snapshot, g.order(profile, "order", body))
}

func TestAnEmptiedOutboxDoublesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	dir := filepath.Join(profile, "outbox")
	_, o := g.start(profile)
	var first *client.Receipt
	for range 2 {
		var err error
		if first, err = o.SubmitTo(within(t, ample), "order", "bob", always(body)); err != nil || first.Position != 1 {
			t.Fatalf("a running outbox made a second trade, or failed: %v", err)
		}
		g.must(os.RemoveAll(dir), os.Mkdir(dir, 0o700))
	}
	g.must(os.WriteFile(filepath.Join(dir, "stamp"), nil, 0o600)) // as a full disk leaves it
	g.retryGives(profile, first)
}

func TestARecoveredTradeThatBindsNobodyKeepsItsReference(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	restored := g.backUp(profile)
	g.inFlight(func() { g.replaceKeys("bob", newBob) })
	_, o := g.start(profile)
	o.Submit(ctx, "order", counterparty, body)
	_, o = g.start(restored)
	if r, err := o.SubmitTo(ctx, "order", "bob", always(body)); r == nil || r.Position != 1 || !errors.Is(err, client.ErrUnknownMember) {
		t.Errorf("the retry does not get the first verdict: %v", err)
	}
}

func TestATradeThatReturnsFromAWriteOffGetsItsReferenceBack(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	first := g.order(profile, "order", body)
	slip, _ := onlySlip(t, filepath.Join(profile, "outbox"))
	unread := filepath.Join(profile, "outbox", "recovered", "unread")
	g.must(os.Remove(slip), os.MkdirAll(unread, 0o700), os.WriteFile(filepath.Join(unread, first.ID.String()), nil, 0o600))
	g.retryGives(profile, first)
}

func TestARetryLearnsOfANewAuthority(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.replaceKeys("carl", 20)
	first := g.order(profile, "order", body)
	g.must(os.Remove(filepath.Join(profile, "fetched-roster.json")))
	g.retireAuthority()
	g.bad.roster.Store(g.inForce)
	g.retryGives(profile, first)
}

func TestASnapshotThatMissesTheStampsPositionDoublesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, snapshot := g.install(1), g.install(1)
	g.order(profile, "earlier", body)
	g.must(os.RemoveAll(filepath.Join(snapshot, "outbox")), exec.Command("cp", "-al", filepath.Join(profile, "outbox"), snapshot).Run())
	g.must(os.RemoveAll(filepath.Join(snapshot, "outbox", "stamp-1"))) // a receipt renamed it as it was to be linked
	g.retryGives(snapshot, g.order(profile, "order", body))
}
