package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/agent"
)

func TestAWithdrawnAcceptanceFreesItsKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call := g.serveAgent(g.install(1))
	defer g.holdTrades()()
	for _, validity := range []time.Duration{time.Hour, 2 * time.Hour} {
		offer, err := json.Marshal(g.offerToAnn(time.Now().Add(validity)))
		g.must(err)
		var entry agent.OutboxEntry
		if taken, withdrawn := call("POST /v1/deals?wait=0", "order", offer, &entry), call("DELETE /v1/outbox/"+entry.Ticket, "", nil, nil); taken != 202 || withdrawn != 204 {
			t.Errorf("the acceptance gets %d, and its withdrawal %d", taken, withdrawn)
		}
	}
}

func TestAnAgentThatCannotQueueStillAnswersForASentTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	id := g.leavePending(profile, true)
	call := g.serveAgent(profile)
	g.must(os.Remove(filepath.Join(profile, "agent", "queue")))
	if status := call("POST /v1/trades?to=bob&wait=300", "order", body, nil); status != 200 {
		t.Errorf("the saved trade gets %d", status)
	}
	defer g.holdTrades()()
	var problem agent.Problem
	if call("POST /v1/trades?to=bob&wait=0", "order", body, &problem); problem.SavedAs == nil || *problem.SavedAs != id {
		t.Errorf("in an outage the answer does not name it: %+v", problem)
	}
}

func TestAnAgentReadsARequestAsItsCallerMeantIt(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	first := g.order(profile, "order", body)
	call := g.serveAgent(profile)
	var again agent.Receipt
	if call("POST /v1/trades?to=bob&wait=300", `"order"`, body, &again); again.ID != first.ID {
		t.Error("a key in quotes is taken for another")
	}
	if status := call("POST /v1/trades?to=bob&wait=300", "compressed", gzipMagic, nil); status != 400 {
		t.Errorf("a compressed body gets %d", status)
	}
}

func TestCallersThatWaitKeepNoRequestOffTheAgentsDisk(t *testing.T) {
	t.Parallel()
	const callers = 70
	g, ctx := newGrid(t), within(t, ample)
	call := g.serveAgent(g.install(1))
	var calling sync.WaitGroup
	defer calling.Wait()
	defer g.holdTrades()()
	for i := range callers {
		calling.Go(func() { call("POST /v1/trades?to=bob&wait=300", fmt.Sprint(i), body, nil) })
	}
	var listed agent.Outbox
	for len(listed.Entries) < callers {
		if ctx.Err() != nil {
			t.Fatalf("only %d requests were queued", len(listed.Entries))
		}
		time.Sleep(patience)
		call("GET /v1/outbox", "", nil, &listed)
	}
	for _, e := range listed.Entries {
		call("DELETE /v1/outbox/"+e.Ticket, "", nil, nil)
	}
}
