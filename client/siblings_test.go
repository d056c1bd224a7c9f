package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/agent"
)

// another opens an outbox outside a profile, as a new process.
func (g *grid) another(profile, dir string) *client.Outbox {
	m, _ := g.start(profile)
	o, err := m.Outbox(dir)
	g.must(err)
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
