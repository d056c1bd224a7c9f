package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/agent"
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

func TestAnAgentStoresAKeyAsItIsGiven(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	var first agent.Receipt
	g.serveAgent(profile)("POST /v1/trades?to=bob&wait=300", `"order"`, body, &first)
	if g.order(profile, `"order"`, body).ID != first.ID {
		t.Error("a build that takes the key as it is would miss its trade")
	}
}

func TestAnEncodingRefusesNoSavedTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", gzipMagic)
	if status := g.serveAgent(profile)("POST /v1/trades?to=bob&wait=300", "order", gzipMagic, nil); status != 200 {
		t.Errorf("the repeat gets %d", status)
	}
}

func TestAnAgentWithdrawsNoTradeThatWasSavedAfterItsImage(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, image := g.install(1), g.install(1)
	call, release := g.serveAgent(profile), g.holdTrades()
	var entry agent.OutboxEntry
	call("POST /v1/trades?to=bob&wait=0", "order", body, &entry)
	g.must(os.CopyFS(filepath.Join(image, "agent"), os.DirFS(filepath.Join(profile, "agent"))))
	release()
	call("POST /v1/trades?to=bob&wait=300", "order", body, nil)

	defer g.holdTrades()()
	if status := g.serveAgent(image)("DELETE /v1/outbox/"+entry.Ticket, "", nil, nil); status != 409 {
		t.Errorf("the withdrawal gets %d", status)
	}
}

func TestOnlyTheRequestThatAcceptedAnOfferIsToldSo(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	restored := g.backUp(profile)
	offer, err := json.Marshal(g.offerToAnn(time.Now().Add(time.Hour)))
	g.must(err)
	g.serveAgent(profile)("POST /v1/deals?wait=300", "first", offer, nil)
	call := g.serveAgent(restored)
	for range 2 {
		if second, first := call("POST /v1/deals?wait=300", "second", offer, nil), call("POST /v1/deals?wait=300", "first", offer, nil); second != 409 || first != 200 {
			t.Errorf("after a restoration another key gets %d, and the first %d", second, first)
		}
	}
}

func TestAQueuedAcceptanceThatAProgramOvertakesIsNotTheFirst(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, offer := g.install(1), g.offerToAnn(time.Now().Add(time.Hour))
	text, err := json.Marshal(offer)
	g.must(err)
	call, release := g.serveAgent(profile), g.holdTrades()
	call("POST /v1/deals?wait=0", "queued", text, nil)
	third := newFake(t, g.World, "third")
	third.roster.Store(g.inForce)
	_, err = deal.Accept(within(t, ample), g.outboxAt(t, filepath.Join(profile, "outbox"), third), offer)
	g.must(err)
	release()
	if status := call("POST /v1/deals?wait=300", "queued", text, nil); status != 409 {
		t.Errorf("the request that was overtaken gets %d", status)
	}
}

func TestAKeylessTradeBlocksNoEqualOneOnceItsOutcomeIsKnown(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	call, release := g.serveAgent(profile), g.holdTrades()
	call("POST /v1/trades?to=bob&wait=0", "", body, nil)
	release()
	repeatUntil(t, "the trade was saved", func() bool {
		var listed agent.Outbox
		call("GET /v1/outbox", "", nil, &listed)
		return len(listed.Entries) == 0
	})
	var problem agent.Problem
	if call("POST /v1/trades?to=bob&wait=300", "", body, &problem); problem.SavedAs == nil {
		t.Errorf("a prompt repeat is not told of the first trade: %+v", problem)
	}
	if status := g.serveAgent(g.backUp(profile))("POST /v1/trades?to=bob&wait=300", "", body, nil); status != 200 {
		t.Errorf("in a later run an equal trade gets %d", status)
	}
}

func TestAnAgentNamesNoOtherTradeAsARequestsOwn(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	defer g.holdTrades()()
	var problem agent.Problem
	if g.serveAgent(profile)("POST /v1/trades?to=bob&wait=0", "order", []byte("another"), &problem); problem.SavedAs != nil {
		t.Errorf("a trade that was never saved gets %+v", problem)
	}
}

func TestAnAgentListsNoSavedKeyAsFailed(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	call, release := g.serveAgent(profile), g.holdTrades()
	call("POST /v1/trades?to=nobody&wait=0", "order", body, nil)
	release()
	var listed agent.Outbox
	repeatUntil(t, "the request failed", func() bool {
		call("GET /v1/outbox", "", nil, &listed)
		return listed.Entries[0].State == "failed"
	})
	g.order(profile, "order", body)
	if call("GET /v1/outbox", "", nil, &listed); len(listed.Entries) > 0 {
		t.Error("the key is still listed")
	}
}
