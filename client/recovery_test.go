package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// backUp copies a profile with all that a backup can keep.
func (g *grid) backUp(profile string) string {
	copied := filepath.Join(g.t.TempDir(), "copy")
	time.Sleep(20 * time.Millisecond) // the kernel dates files by a coarse clock
	repeatUntil(g.t, "no temporary file of a running member vanished during the copy", func() bool {
		g.must(os.RemoveAll(copied))
		return exec.Command("cp", "-a", profile, copied).Run() == nil
	})
	return copied
}

// restorations make what a member may be restored from. Each is called before the member's last trade.
var restorations = map[string]func(g *grid, profile string) string{
	"a backup older than the trade": (*grid).backUp,
	"a backup with no outbox": func(g *grid, profile string) string {
		restored := g.backUp(profile)
		g.must(os.RemoveAll(filepath.Join(restored, "outbox")))
		return restored
	},
	"the key in a new profile": func(g *grid, profile string) string {
		restored := g.install(99)
		g.must(exec.Command("cp", filepath.Join(profile, "key"), restored).Run())
		return restored
	},
}

// tradeAndRestore has ann make the trades "earlier" and "order". It returns the second's receipt, and a profile that knows nothing of it.
func (g *grid) tradeAndRestore(restore func(*grid, string) string) (*client.Receipt, string) {
	profile, ctx := g.install(1), within(g.t, ample)
	_, o := g.start(profile)
	_, err := o.SubmitTo(ctx, "earlier", "bob", namingBoth)
	g.must(err)
	restored := restore(g, profile)
	first, err := o.SubmitTo(ctx, "order", "bob", namingBoth)
	g.must(err)
	return first, restored
}

func TestARestoredOutboxMakesNoTradeWithoutAQuorum(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	_, restored := g.tradeAndRestore((*grid).backUp)
	g.Break(readtest.Faults{Down: 0b11})
	_, o := g.start(restored)
	_, err := o.Submit(within(t, 5*patience), "order", counterparty, body)
	if slips, _ := filepath.Glob(filepath.Join(restored, "outbox", "*.slip")); err == nil || len(slips) != 1 {
		t.Errorf("the retry gives %v, and leaves %d slips", err, len(slips))
	}
}

// The backup holds a draft whose reference has since passed to another, for the counterparty's new keys.
func TestARestoredDraftThatWasPassedOnIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	g.leavePending(profile, false)
	restored := g.backUp(profile)
	g.replaceKeys("bob", newBob)
	for _, dir := range []string{profile, restored} {
		_, o := g.start(dir)
		r, err := o.SubmitTo(ctx, "order", "bob", func(_, _ client.Address) ([]byte, error) { return body, nil })
		if err != nil || r.Position != 1 {
			t.Fatalf("the retry made a second trade, or failed: %v", err)
		}
	}
}

// If these had to look through the ledger, an upgrade or a restart would make every controller do so at once.
func TestAnOutboxThatWasNotRestoredNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	g.Trade(1, 100)
	profile := g.install(1)
	own := filepath.Join(profile, "outbox")
	trades := func(how, dir string) {
		m, _ := g.start(profile)
		o, err := m.Outbox(dir)
		g.must(err)
		if _, err := o.SubmitTo(ctx, how, "bob", namingBoth); err != nil {
			t.Errorf("%s: %v", how, err)
		}
		g.Trade(1, 100)
	}
	trades("in a new profile", own)
	trades("in a new folder elsewhere", filepath.Join(t.TempDir(), "outbox"))
	g.must(os.Remove(filepath.Join(own, "stamp")))
	trades("as 8315baf left it", own)
	g.must(os.Chmod(filepath.Join(own, "stamp"), 0o640), os.Rename(own, own+".moved"))
	g.replaceKeysOf("ann", profile)
	trades("after a change of mode, name and key", own+".moved")
}

func TestASaleThatCanNeverSettleIsNotSent(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	m, o := g.start(g.install(1))
	sale := energy.Trade{Seller: m.Address().Sign, Buyer: counterparty.Sign, AmountWh: 1, Start: time.Unix(0, 0), End: time.Unix(900, 0)}
	stale, err := sale.MarshalBinary()
	g.must(err)
	g.replaceKeys("bob", newBob)
	sale.Buyer = addressOf(newBob).Sign
	good, err := sale.MarshalBinary()
	g.must(err)

	for name, body := range map[string][]byte{"names a former key": stale, "is cut short": good[:len(good)-1]} {
		_, plain := m.Submit(ctx, addressOf(newBob), body)
		_, kept := o.SubmitTo(ctx, "order", "bob", func(_, _ client.Address) ([]byte, error) { return body, nil })
		if !errors.Is(plain, client.ErrMalformed) || !errors.Is(kept, client.ErrMalformed) {
			t.Errorf("a sale that %s gives %v, and through an outbox %v", name, plain, kept)
		}
	}
	if r, err := o.Submit(ctx, "order", addressOf(newBob), good); err != nil || r.Position != 1 {
		t.Errorf("the corrected sale is not the first trade: %v", err)
	}
	if _, err := m.Submit(ctx, addressOf(newBob), []byte("ENRG report")); err != nil {
		t.Errorf("a text is taken for a sale: %v", err)
	}
}

// tar and rsync list a folder before they copy its files, so a backup can hold a later stamp than its slips bear out.
func TestABackupThatIsTakenDuringATradeDoublesNothing(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	var original string
	first, restored := g.tradeAndRestore(func(g *grid, profile string) string {
		original = profile
		return g.backUp(profile)
	})
	g.must(exec.Command("cp", filepath.Join(original, "outbox", "stamp"), filepath.Join(restored, "outbox")).Run())
	_, o := g.start(restored)
	if again, err := o.SubmitTo(ctx, "order", "bob", namingBoth); err != nil || again.ID != first.ID {
		t.Errorf("the retry made a second trade, or failed: %v", err)
	}
	if files, _ := filepath.Glob(filepath.Join(original, "outbox", "stamp-[1-9]*")); len(files) != 1 {
		t.Errorf("two trades have left %v", files)
	}
}
