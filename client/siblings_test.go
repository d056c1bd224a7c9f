package client_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/agent"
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
	for range 2 {
		g.answers(o, body, 1, client.ErrReplayed)
	}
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
	other, restored := g.install(1), g.backUp(profile)
	first := g.order(profile, "order", body)
	g.answers(g.another(other, filepath.Join(other, "outbox")), []byte("another"), 2, "")
	g.recoverOutbox(restored)
	g.retryGives(restored, first)
}

func TestAnOutboxThatIsLostAfterAMoveKnowsItsTrades(t *testing.T) {
	t.Parallel()
	for folder, unrecovered := range map[string]client.Code{"outbox": "", "elsewhere": client.ErrReplayed} {
		g := newGrid(t)
		profile := g.install(1)
		g.order(profile, "order", body)
		profile = g.backUp(profile)
		g.must(os.RemoveAll(filepath.Join(profile, "outbox")), os.Mkdir(filepath.Join(profile, "outbox"), 0o700))
		o := g.another(profile, filepath.Join(profile, folder))
		if r, err := o.SubmitTo(within(t, ample), "order", "bob", always([]byte("changed"))); r != nil || !errors.Is(err, client.ErrReplayed) {
			t.Errorf("in %s, another body gives %v", folder, err)
		}
		g.answers(o, body, 1, unrecovered)
		_, err := o.Recover(within(t, ample), 0)
		g.must(err)
		g.answers(o, body, 1, "")
	}
}

func TestAnotherOutboxsAcceptanceIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	offer := g.offerToAnn(time.Now().Add(time.Hour))
	for i, want := range []client.Code{"", client.ErrReplayed} {
		profile := g.install(1)
		r, err := deal.AcceptAs(within(t, ample), g.another(profile, filepath.Join(profile, "outbox")), offer, fmt.Sprint(i))
		if client.CodeOf(err) != want || r == nil || r.Position != 1 {
			t.Errorf("acceptance %d gives %v", i, err)
		}
	}
}

func TestAReceiptSaysIfItIsARepeat(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	for i, dir := range []string{profile, profile, g.backUp(profile)} {
		if r := g.order(dir, "order", body); r.Repeated != (i > 0) {
			t.Errorf("call %d is a repeat: %t", i, r.Repeated)
		}
	}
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

func TestAnAgentListsAnOrderThatAnotherOutboxHasSavedAsFailed(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.order(g.install(1), "order", body)
	call, release := g.serveAgent(g.install(1)), g.holdTrades()
	call("POST /v1/trades?to=bob&wait=0", "order", body, nil)
	release()
	var listed agent.Outbox
	repeatUntil(t, "the order had its outcome", func() bool {
		call("GET /v1/outbox", "", nil, &listed)
		return len(listed.Entries) == 0 || listed.Entries[0].State == "failed"
	})
	if len(listed.Entries) == 0 {
		t.Fatal("the order left the queue as if it were saved")
	}
	if status := call("DELETE /v1/outbox/"+listed.Entries[0].Ticket, "", nil, nil); status != 204 {
		t.Errorf("removing the entry gives %d", status)
	}
}

func TestAStandbyAdoptsTheLatestTradeOfAReference(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	_, first := g.start(g.install(1))
	standby := g.install(1)
	for week := uint64(1); week <= 3; week++ {
		weekly := fmt.Append(nil, week)
		g.answers(first, weekly, week, "")
		g.must(first.Forget("order"))
		g.recoverOutbox(standby)
		if week > 1 {
			g.answers(g.startOnLongLedger(standby), weekly, week, "")
		}
	}
}
