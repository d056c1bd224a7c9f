package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/storage/plain"
)

// another opens an outbox outside a profile, as a new process.
func (g *grid) another(profile, dir string) *client.Outbox {
	m, _ := g.start(profile)
	o, err := m.Outbox(dir)
	g.must(err)
	o.WaitUpTo(ample)
	return o
}

// answers checks the position and the code that an outbox gives for the reference "order".
func (g *grid) answers(o *client.Outbox, body []byte, position uint64, want client.Code) {
	g.t.Helper()
	r, err := o.SubmitTo(within(g.t, ample), "order", "bob", always(body))
	if r == nil {
		g.t.Fatalf("the order gets no receipt: %v", err)
	}
	if r.Position != position || client.CodeOf(err) != want {
		g.t.Fatalf("the order gets position %d and %v, in place of %d and %q", r.Position, err, position, want)
	}
}

func TestAnOutboxNeverPassesOffAnothersReceipt(t *testing.T) {
	t.Parallel()
	for _, replaced := range []string{"", "ann", "bob"} {
		for _, searched := range []uint64{0, 100} {
			g := newGrid(t)
			one, other, dir := g.install(1), g.install(1), filepath.Join(t.TempDir(), "outbox")
			g.order(one, "order", body)
			if replaced != "" {
				g.replaceKeysOf(replaced, other)
			}
			var o *client.Outbox
			for range 2 {
				o = g.another(other, dir)
				o.LimitScan(searched)
				g.answers(o, body, 1, client.ErrReplayed)
			}
			g.must(o.Forget("order"))
			g.answers(o, body, 2, "")
		}
	}
}

func TestACrashDoesNotMakeAnothersReceiptPass(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	retried, flushed := g.install(1), g.install(1)
	g.leavePending(retried, false)
	g.leavePending(flushed, false)
	g.order(g.install(1), "order", body)
	_, o := g.start(flushed)
	if receipts, err := o.Flush(within(t, ample)); len(receipts) > 0 || !errors.Is(err, client.ErrReplayed) {
		t.Errorf("Flush gives %d receipts, and %v", len(receipts), err)
	}
	_, o = g.start(retried)
	g.answers(o, body, 1, client.ErrReplayed)
	_, err := o.Recover(within(t, ample), 1)
	g.must(err)
	g.answers(o, body, 1, "")
}

func TestAReferenceThatOneOutboxForgetsIsFreeInAnother(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	for position := uint64(1); position <= 3; position++ {
		o := g.another(profile, t.TempDir())
		g.answers(o, body, position, "")
		g.answers(o, body, position, "")
		g.must(o.Forget("order"))
	}
}

func TestTwoOutboxesMayGiveAReferenceToDifferentTrades(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	g.answers(g.another(profile, filepath.Join(t.TempDir(), "outbox")), []byte("another"), 2, "")
}

func TestAFolderThatIsMadeWhereOneWasLostContinuesIt(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, dir := g.install(1), filepath.Join(t.TempDir(), "outbox")
	for range 2 {
		o := g.another(profile, dir)
		o.LimitScan(0)
		g.answers(o, body, 1, "")
		g.must(os.RemoveAll(dir))
	}
}

func TestARetryKnowsItsOwnTradeWithoutReadingIt(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.leavePending(profile, true)
	g.setBoth(vice{shown: func([]byte) error {
		t.Error("the trade was read")
		return nil
	}})
	g.order(profile, "order", body)
}

func TestNoSearchRevivesAReferenceThatWasFreed(t *testing.T) {
	deleteSlips := func(g *grid, profile string) {
		slips, err := filepath.Glob(filepath.Join(profile, "outbox", "*.slip"))
		g.must(err, os.Remove(slips[0]))
	}
	for name, tradeAndFree := range map[string]func(g *grid, profile string) string{
		"the stamp lags": func(g *grid, profile string) string {
			stamp := filepath.Join(profile, "outbox", "stamp")
			unlock, err := plain.Lock(within(g.t, ample), stamp) // as by a process that saves another trade
			g.must(err)
			g.order(profile, "order", body)
			unlock()
			deleteSlips(g, profile)
			return profile
		},
		"the slip was recovered": func(g *grid, profile string) string {
			restored := g.backUp(profile)
			g.retryGives(restored, g.order(profile, "order", body))
			deleteSlips(g, restored)
			return restored
		},
		"a pruned outbox is moved": func(g *grid, profile string) string {
			g.order(profile, "order", body)
			g.tidy(profile)
			return g.backUp(profile)
		},
		"a pruned outbox is recovered": func(g *grid, profile string) string {
			g.order(profile, "order", body)
			g.tidy(profile)
			g.recoverOutbox(profile)
			return profile
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGrid(t)
			_, o := g.start(tradeAndFree(g, g.install(1)))
			o.WaitUpTo(ample)
			g.answers(o, body, 2, "")
		})
	}
}
