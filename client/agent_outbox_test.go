package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/internal/storage/queue"
)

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

func TestAnEncodingRefusesNoSavedTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", gzipMagic)
	if status := g.serveAgent(profile)("POST /v1/trades?to=bob&wait=300", "order", gzipMagic, nil); status != 200 {
		t.Errorf("the repeat gets %d", status)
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

func TestCallersThatWaitKeepNoRequestOffTheAgentsDisk(t *testing.T) {
	t.Parallel()
	const callers = 70
	g, ctx := newGrid(t), within(t, ample)
	call := g.serveAgent(g.install(1))
	var calling sync.WaitGroup
	defer calling.Wait()
	defer g.holdTrades()() // which lets the callers go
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
}

func TestAnAgentRefusesAnOrderWithNoKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	g.must(err)
	profile := g.install(1)
	call := g.serveAgentOn(profile, listener)
	token, err := os.ReadFile(filepath.Join(profile, agent.TokenFile))
	g.must(err)
	offer, err := json.Marshal(g.offerToAnn(time.Now().Add(time.Hour)))
	g.must(err)
	bodies := map[string][]byte{"/v1/trades?to=bob": body, "/v1/offers": proposal("2030-01-01T00:00:00Z", time.Time{}), "/v1/deals": offer}
	for path, content := range bodies {
		for _, header := range [][2]string{
			{"Accept", "*/*"}, {"Idempotency-Key", ""}, {"Idempotency-Key", `""`}, {"Idempotency-Key", `" "`}, {"Idempotency-Key", `"sealed/void/1"`},
			{"X-Idempotency-Key", "order"}, {"Idempotency_Key", "order"}, {"Idempotence-Key", "order"}, {"IdempotencyKey", "order"},
		} {
			if path == "/v1/deals" && header[0] == "Accept" {
				continue // an offer names its own acceptance
			}
			request, err := http.NewRequest("POST", "http://"+listener.Addr().String()+path, bytes.NewReader(content))
			g.must(err)
			request.Header.Set("Authorization", "Bearer "+string(token))
			request.Header.Set(header[0], header[1])
			request.Close = true
			response, err := http.DefaultClient.Do(request)
			g.must(err)
			if response.Body.Close(); response.StatusCode != 400 {
				t.Errorf("%s with %q gets %d", path, header, response.StatusCode)
			}
		}
	}
	var listed agent.Outbox
	if call("GET /v1/outbox", "", nil, &listed); len(listed.Entries) > 0 || g.trades() > 0 {
		t.Errorf("%d trades were saved, and %v queued", g.trades(), listed.Entries)
	}
}

// drained waits until an agent has nothing queued, and returns what has failed.
func (g *grid) drained(call func(operation, key string, body []byte, answer any) int) []agent.OutboxEntry {
	var listed agent.Outbox
	repeatUntil(g.t, "the queue was drained", func() bool {
		listed = agent.Outbox{}
		call("GET /v1/outbox", "", nil, &listed)
		return !slices.ContainsFunc(listed.Entries, func(e agent.OutboxEntry) bool { return e.State == "queued" })
	})
	return listed.Entries
}

func TestAnAgentSaysWithdrawnOnlyOnceTheLedgerHasEndedTheKey(t *testing.T) {
	t.Parallel()
	for _, saved := range []bool{false, true} {
		g := newGrid(t)
		if saved { // as by a run that a disk image has undone
			g.order(g.install(1), "order", body)
		}
		call, release := g.serveAgent(g.install(1)), g.holdTrades()
		var entry agent.OutboxEntry
		var problem agent.Problem
		call("POST /v1/trades?to=bob&wait=0", "order", body, &entry)
		withdraw := "DELETE /v1/outbox/" + entry.Ticket
		if status, repeat := call(withdraw+"?wait=0", "", nil, nil), call("POST /v1/trades?to=bob&wait=0", "order", body, nil); status != 409 || repeat != 409 {
			t.Errorf("in an outage the withdrawal gets %d, and a repeat of the order %d", status, repeat)
		}
		release()
		if failed := g.drained(call); len(failed) != 1 || failed[0].Kind != "withdrawal" {
			t.Fatalf("the outcome is not listed: %+v", failed)
		}
		want := 410
		if saved {
			want = 200
			if status := call(withdraw, "", nil, &problem); status != 422 || problem.SavedAs == nil {
				t.Errorf("the withdrawal of a saved trade gets %d and %+v", status, problem)
			}
		} else if status := call(withdraw, "", nil, nil); status != 204 {
			t.Errorf("the withdrawal gets %d", status)
		}
		if status := call("POST /v1/trades?to=bob&wait=300", "order", body, nil); status != want || g.trades() != 1 || len(g.drained(call)) > 0 {
			t.Errorf("saved %t: a repeat of the order gets %d, and the ledger has %d trades", saved, status, g.trades())
		}
	}
}

func TestAnAgentThatCannotQueueStillAnswersForASavedTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "order", body)
	path := filepath.Join(profile, "outbox", queue.FileName)
	g.must(os.Remove(path), os.Mkdir(path, 0o700))
	call := g.serveAgent(profile)
	if saved, unsaved := call("POST /v1/trades?to=bob&wait=300", "order", body, nil), call("POST /v1/trades?to=bob&wait=300", "new", body, nil); saved != 200 || unsaved != 500 || g.trades() != 1 {
		t.Errorf("the saved trade gets %d, and a new one %d", saved, unsaved)
	}
}

func TestAnAgentListsAnOrderWhoseKeyHasAnotherTradeAsFailed(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	first := g.order(g.install(1), "order", []byte("another"))
	call, release := g.serveAgent(g.install(1)), g.holdTrades()
	call("POST /v1/trades?to=bob&wait=0", "order", body, nil)
	release()
	failed := g.drained(call)
	if len(failed) != 1 || failed[0].Error.Code != client.ErrReplayed || *failed[0].Error.SavedAs != first.ID {
		t.Fatalf("the outbox lists %+v", failed)
	}
	var problem agent.Problem
	if status := call("DELETE /v1/outbox/"+failed[0].Ticket, "", nil, &problem); status != 422 || problem.SavedAs == nil || len(g.drained(call)) > 0 {
		t.Errorf("removing the entry gives %d and %v", status, &problem)
	}
	if status := call("POST /v1/trades?to=bob&wait=300", "order", body, nil); status != 422 {
		t.Errorf("a reused key gets %d", status)
	}
}

func TestAnAgentAcceptsAnOfferUnderOneKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call := g.serveAgent(g.install(1))
	offer, err := json.Marshal(g.offerToAnn(time.Now().Add(time.Hour)))
	g.must(err)
	accepts := func(key, wait string, want int) {
		t.Helper()
		if got := call("POST /v1/deals?wait="+wait, key, offer, nil); got != want {
			t.Errorf("under the key %q the answer is %d, and not %d", key, got, want)
		}
	}
	release := g.holdTrades()
	accepts("first", "0", 202)
	accepts("second", "0", 503) // the first may yet fail
	accepts("", "0", 503)
	release()
	for range 2 {
		accepts("first", "300", 200)
		accepts("second", "300", 422)
	}
}

func TestAnAgentAcceptsOneOfferUnderAKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	for i, want := range []int{200, 422} { // each agent has a disk of its own
		quote, err := json.Marshal(g.offerToAnn(time.Now().Add(time.Duration(i+1) * time.Hour)))
		g.must(err)
		if status := g.serveAgent(g.install(1))("POST /v1/deals?wait=300", "buy-17", quote, nil); status != want || g.trades() != 1 {
			t.Errorf("quote %d gets %d, and the ledger has %d trades", i, status, g.trades())
		}
	}
}

func TestAFirstRequestThatTakesTwoAttemptsIsNoRepeat(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call := g.serveAgent(g.install(1))
	offer, err := json.Marshal(g.offerToAnn(time.Now().Add(time.Hour)))
	g.must(err)
	g.setBoth(vice{receipt: func([]byte) ([]byte, error) { return nil, client.ErrUnavailable }})
	var mending sync.WaitGroup
	defer mending.Wait()
	mending.Go(func() {
		repeatUntil(t, "an attempt failed", func() bool {
			var listed agent.Outbox
			call("GET /v1/outbox", "", nil, &listed)
			return len(listed.Entries) > 0 && listed.Entries[0].Error != nil
		})
		g.setBoth(vice{})
	})
	if status := call("POST /v1/deals?wait=300", "", offer, nil); status != 200 || g.trades() != 1 {
		t.Errorf("the acceptance gets %d", status)
	}
}

func TestAnAgentFinishesWhatAnotherProgramLeavesLater(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.drained(g.serveAgent(profile))
	g.leavePending(profile, false)
	repeatUntil(t, "the order was saved", func() bool { return g.trades() == 1 })
}

func TestRemovingAFailedOrderThatMayBeSavedIsNoSuccess(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.order(g.install(1), "order", body)
	g.replaceKeys("ann", newAnn)
	call, release := g.serveAgent(g.install(newAnn)), g.holdTrades()
	var entry agent.OutboxEntry
	call("POST /v1/trades?to=bob&wait=0", "order", body, &entry)
	release()
	g.drained(call)
	var problem agent.Problem
	if status := call("DELETE /v1/outbox/"+entry.Ticket, "", nil, &problem); status != 422 || problem.Code != client.ErrLostKey || len(g.drained(call)) > 0 {
		t.Errorf("the removal gets %d and %v", status, &problem)
	}
}

// The gateways' word is unproved: they may only lack the roster.
func TestAnAgentWhoseKeyIsRefusedFailsNothingAndTakesNoMore(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call, release := g.serveAgent(g.install(1)), g.holdTrades()
	if status := call("POST /v1/trades?to=bob&wait=0", "taken", body, nil); status != 202 {
		t.Fatalf("in an outage the order gets %d", status)
	}
	g.setBoth(refusing(client.ErrUnknownMember))
	repeatUntil(t, "the agent stopped saying 202", func() bool { return call("POST /v1/trades?to=bob&wait=1", "taken", body, nil) == 500 })
	if status := call("POST /v1/trades?to=bob&wait=0", "later", body, nil); status != 500 {
		t.Errorf("a later order gets %d", status)
	}
	g.setBoth(vice{})
	release()
	if failed := g.drained(call); len(failed) > 0 || g.trades() != 1 {
		t.Errorf("%+v failed, and the ledger has %d trades", failed, g.trades())
	}
}

// Callers race two bodies and a withdrawal under each key, through an agent and through a program that shares its outbox.
func TestEveryAnswerOfAnAgentAgreesWithTheLedger(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	call := g.serveAgent(profile)
	m, o := g.start(profile)
	const keys = 12
	var claims [keys]sync.Map // each body that was called saved, or "" for a key that was called ended
	var racing sync.WaitGroup
	for caller := range 6 {
		racing.Go(func() {
			for i := range keys {
				key, content := fmt.Sprint("order-", i), fmt.Sprint("body ", caller%2)
				switch caller {
				case 0:
					if _, err := o.SubmitTo(ctx, key, "bob", always([]byte(content))); err == nil {
						claims[i].Store(content, true)
					}
				case 1:
					var entry agent.OutboxEntry
					call("POST /v1/trades?to=bob&wait=0", key, []byte(content), &entry)
					if i%2 == 0 && entry.Ticket != "" {
						call("DELETE /v1/outbox/"+entry.Ticket+"?wait=300", "", nil, nil)
					}
				default:
					switch call("POST /v1/trades?to=bob&wait=300", key, []byte(content), nil) {
					case 200:
						claims[i].Store(content, true)
					case 410:
						claims[i].Store("", true)
					}
				}
			}
		})
	}
	racing.Wait()
	g.drained(call)
	for i := range keys {
		id, err := m.OrderID(fmt.Sprint("order-", i))
		g.must(err)
		trade, err := m.Read(ctx, id)
		g.must(err)
		truth := string(trade.Body)
		if trade.To != counterparty {
			truth = ""
		}
		for claim := range claims[i].Range {
			if claim != truth {
				t.Errorf("key %d has %q, and a caller was told of %q", i, truth, claim)
			}
		}
	}
	if g.trades() != keys {
		t.Errorf("%d keys have %d trades", keys, g.trades())
	}
}
