package client_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// queueAsEarlierBuild writes a trade with bob into an agent's queue, as e4252846 and d4cfc1f8 did. It returns the file.
func (g *grid) queueAsEarlierBuild(profile, key string, changes map[string]any) string {
	quoted, err := json.Marshal(key)
	g.must(err)
	sum := sha256.Sum256(quoted)
	ticket, dir := fmt.Sprintf("%x", sum[:16]), filepath.Join(profile, "agent", "queue")
	fields := map[string]any{"ticket": ticket, "key": key, "kind": "trade", "to": "bob", "queued_at": time.Now(), "state": "queued", "body": body}
	maps.Copy(fields, changes)
	line, err := json.Marshal(fields)
	path := filepath.Join(dir, ticket)
	g.must(err, os.MkdirAll(dir, 0o700), os.WriteFile(path, fmt.Appendf(nil, "%s\n%x\n", line, sha256.Sum256(line)), 0o600))
	return path
}

func (g *grid) saveAsEarlierBuild(reference string, body []byte) {
	draft := sharetest.MarkedDraft(readtest.Author, g.Genesis.ID(), counterparty, body, sharetest.Origin{Mark: oldrefs.MarkOf(reference), Order: sha256.Sum256(body)})
	_, err := g.Save(0, g.Splitter().Split(draft))
	g.must(err)
}

func TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce(t *testing.T) {
	t.Parallel()
	g := newEarlierGrid(t)
	profile, offer := g.install(1), g.offerToAnn(time.Now().Add(time.Hour))
	text, err := json.Marshal(offer)
	g.must(err)
	for _, key := range []string{`"saved"`, "at:saved"} { // the second is no valid key now
		g.saveAsEarlierBuild(key, body)
		g.queueAsEarlierBuild(profile, key, nil)
	}
	g.queueAsEarlierBuild(profile, "unsaved", nil)
	g.queueAsEarlierBuild(profile, "at:unsaved", nil)
	g.queueAsEarlierBuild(profile, offer.Reference(), map[string]any{"kind": "deal", "body": text})
	g.queueAsEarlierBuild(profile, "failed", map[string]any{"state": "failed", "error": agent.Problem{Code: client.ErrUnknownMember, Message: "who?"}})
	g.must(os.Truncate(g.queueAsEarlierBuild(profile, "damaged", nil), 50))
	g.rise()

	for i, dir := range []string{g.backUp(profile), profile} {
		call := g.serveAgent(dir)
		failed := g.drained(call)
		if len(failed) != 2 || failed[0].Key != "failed" || failed[1].Error.Code != client.ErrDamaged || g.trades() != uint64(5+i) {
			t.Fatalf("the ledger has %d trades, and these failed: %+v", g.trades(), failed)
		}
		for _, key := range []string{"saved", "at:saved", "unsaved", "at:unsaved"} {
			if status := call("POST /v1/trades?to=bob&wait=300", key, body, nil); status != 200 {
				t.Errorf("a repeat under %q gets %d", key, status)
			}
		}
		var receipt agent.Receipt // the one trade more uses the key up
		if status := call("POST /v1/deals?wait=300", "accept", text, &receipt); status != 200 || receipt.Position > 5 || g.trades() != 6 {
			t.Errorf("the acceptance gets %d and trade %d, and the repeats have made %d trades", status, receipt.Position, g.trades()-5)
		}
		if _, err := os.Stat(filepath.Join(dir, "agent", "queue")); err == nil {
			t.Error("the earlier queue is left")
		}
	}
}

func TestAnAgentSavesWhatAnEarlierBuildQueuedUnderAnOddKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "saved", body)
	g.queueAsEarlierBuild(profile, "site\t7", nil)
	g.queueAsEarlierBuild(profile, "saved\u200b", nil)
	call := g.serveAgent(profile)
	for key, position := range map[string]uint64{"site\t7": 2, "saved\u200b": 1} {
		var receipt agent.Receipt
		if status := call("POST /v1/trades?to=bob&wait=300", key, body, &receipt); status != 200 || receipt.Position != position {
			t.Errorf("the key %+q gets %d, and position %d", key, status, receipt.Position)
		}
	}
	if status := call("POST /v1/trades?to=bob&wait=300", "site\t8", body, nil); status != 400 {
		t.Errorf("a new key with a tab gets %d", status)
	}
}

func TestWhatAnEarlierBuildQueuedUnderATimeToComeWaitsForIt(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	keyIn := func(wait time.Duration) string {
		return "at:" + time.Now().Add(client.KeyLead+wait).UTC().Format(time.RFC3339) + "/a"
	}
	soon, later := keyIn(2*time.Second), keyIn(24*time.Hour)
	g.queueAsEarlierBuild(profile, later, nil)
	g.queueAsEarlierBuild(profile, soon, nil)
	call := g.serveAgent(profile)
	time.Sleep(2 * time.Second)
	g.Trade(1, 100) // this ledger's time moves only with a block
	if status := call("POST /v1/trades?to=bob&wait=300", soon, body, nil); status != 200 {
		t.Fatalf("a repeat gets %d", status)
	}
	var listed agent.Outbox
	call("GET /v1/outbox", "", nil, &listed)
	if len(listed.Entries) != 1 || listed.Entries[0].State != "queued" || g.trades() != 2 {
		t.Errorf("the ledger has %d trades, and the outbox %+v", g.trades(), listed.Entries)
	}
	for key, want := range map[string]int{later: 202, later + "b": 422} {
		if status := call("POST /v1/trades?to=bob&wait=300", key, body, nil); status != want {
			t.Errorf("the key %q gets %d", key, status)
		}
	}
}

func TestTheWithdrawalOfAnOrderUnderATimeToComeWaitsForIt(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, key := g.install(1), "at:2900-01-01T00:00:00Z/x"
	g.queueAsEarlierBuild(profile, key, nil)
	call := g.serveAgent(profile)
	var entry agent.OutboxEntry
	call("POST /v1/trades?to=bob", key, body, &entry)
	if status, repeat := call("DELETE /v1/outbox/"+entry.Ticket, "", nil, nil), call("POST /v1/trades?to=bob", key, body, nil); status != 409 || repeat != 409 {
		t.Errorf("the withdrawal gets %d, and a repeat of the order %d", status, repeat)
	}
	var listed agent.Outbox
	call("GET /v1/outbox", "", nil, &listed)
	if e := listed.Entries; len(e) != 1 || e[0].Kind != "withdrawal" || e[0].State != "queued" {
		t.Errorf("the outbox has %+v", e)
	}
}

func TestAnOrderThatWaitsForItsKeysTimeIsRefusedToNoProgram(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	_, o := g.start(g.install(1))
	r := request("at:2900-01-01T00:00:00Z/x")
	g.must(o.Import(ctx, r, time.Now(), nil))
	_, _, repeated := o.SubmitRequest(ctx, r)
	_, withdrawn := o.Withdraw(ctx, r.Reference)
	held, _, err := o.Find(ctx, r.Reference)
	if client.CodeOf(repeated) != client.ErrUnavailable || client.CodeOf(withdrawn) != client.ErrUnavailable || !held.Withdrawal || held.Failure != nil {
		t.Errorf("the repeat gives %v and the withdrawal %v, which leave %+v (%v)", repeated, withdrawn, held, err)
	}
}

func TestNoOldReferenceIsRefusedForItsTextBeforeTheMembersUpgrade(t *testing.T) {
	t.Parallel()
	g, ctx := newEarlierGrid(t), within(t, ample)
	references := []string{"at:2900-01-01T00:00:00Z/x", "at:noon"}
	for _, reference := range references {
		g.saveAsEarlierBuild(reference, body)
	}
	g.rise()
	for i, reference := range references {
		profile := g.install(1)
		m, o := g.start(profile)
		_, _, placed := m.Place(ctx, client.Order{Reference: reference, To: "bob", Body: func(_, _ client.Address) ([]byte, error) { return body, nil }})
		_, _, submitted := o.SubmitRequest(ctx, request(reference))
		_, withdrawn := o.Withdraw(ctx, reference)
		for call, err := range map[string]error{"Place": placed, "SubmitRequest": submitted, "Withdraw": withdrawn} {
			if client.CodeOf(err) != client.ErrNeedsUpgrade {
				t.Errorf("%s of %q gives %v", call, reference, err)
			}
		}
		var receipt agent.Receipt
		if status := g.serveAgent(profile)("POST /v1/trades?to=bob&wait=300", reference, body, &receipt); status != 200 || receipt.Position != uint64(i+1) {
			t.Errorf("an agent gives %q %d, and position %d", reference, status, receipt.Position)
		}
	}
}

func TestAnAgentWithdrawsNothingThatAnEarlierBuildSaved(t *testing.T) {
	t.Parallel()
	g := newEarlierGrid(t)
	profile := g.install(1)
	for _, key := range []string{"plain", "at:odd", "padded   "} {
		g.saveAsEarlierBuild(key, body)
		g.queueAsEarlierBuild(profile, key, nil)
	}
	g.rise()
	release, call := g.holdTrades(), g.serveAgent(profile)
	var listed agent.Outbox
	call("GET /v1/outbox", "", nil, &listed)
	for _, e := range listed.Entries {
		call("DELETE /v1/outbox/"+e.Ticket+"?wait=0", "", nil, nil)
	}
	release()
	g.drained(call)
	for _, e := range listed.Entries {
		if status := call("DELETE /v1/outbox/"+e.Ticket, "", nil, nil); status != 422 {
			t.Errorf("the withdrawal of %q gets %d", e.Key, status)
		}
	}
	if len(listed.Entries) != 3 || g.trades() != 3 {
		t.Errorf("%d entries were listed, and the ledger has %d trades", len(listed.Entries), g.trades())
	}
}

func TestAnAgentGivesNobodysWordForAnUpgrade(t *testing.T) {
	t.Parallel()
	g := newEarlierGrid(t)
	g.saveAsEarlierBuild("reused", []byte("first"))
	g.saveAsEarlierBuild("reused", []byte("second"))
	g.rise()
	call := g.serveAgent(g.install(1))
	for _, key := range []string{"first", "later"} {
		var problem agent.Problem
		if status := call("POST /v1/trades?to=bob&wait=300", key, body, &problem); status != 500 || problem.Code != client.ErrNeedsUpgrade || g.trades() != 2 {
			t.Errorf("the order gets %d and %v", status, &problem)
		}
	}
}

func TestADamagedListOfOldReferencesFailsNoQueuedOrder(t *testing.T) {
	t.Parallel()
	g, ctx := newEarlierGrid(t), within(t, ample)
	g.rise()
	profile := g.install(1)
	m, o := g.start(profile)
	_, err := m.Upgrade(ctx, client.UpgradeOptions{})
	g.must(err)
	_, err = o.Add(ctx, request("order"))
	path := filepath.Join(profile, "old-references")
	whole, unread := os.ReadFile(path)
	g.must(err, unread, os.WriteFile(path, whole[:len(whole)-1], 0o600))
	_, o = g.start(profile)
	if _, err := o.Flush(ctx); client.CodeOf(err) != client.ErrDamaged {
		t.Errorf("beside the damage Flush gives %v", err)
	}
	g.must(os.WriteFile(path, whole, 0o600))
	if receipts, err := o.Flush(ctx); len(receipts) != 1 || err != nil {
		t.Errorf("after the repair it gives %v, %v", receipts, err)
	}
}

func TestAnOldReferenceThatReadsAsAFutureDateKeepsItsReceipt(t *testing.T) {
	t.Parallel()
	const reference = "at:2900-01-01T00:00:00Z/x"
	g, ctx := newEarlierGrid(t), within(t, ample)
	g.saveAsEarlierBuild(reference, body)
	g.rise()
	profile := g.install(1)
	m, o := g.start(profile)
	_, err := m.Upgrade(ctx, client.UpgradeOptions{})
	g.must(err)
	g.order(profile, reference, body)
	if r, err := o.Withdraw(ctx, reference); r == nil || client.CodeOf(err) != client.ErrReplayed {
		t.Errorf("its withdrawal gives %v", err)
	}
	call := g.serveAgent(profile)
	if old, other := call("POST /v1/trades?to=bob&wait=300", reference, body, nil), call("POST /v1/trades?to=bob", reference+"y", body, nil); old != 200 || other != 422 || g.trades() != 1 {
		t.Errorf("an agent gives it %d, and a new key %d", old, other)
	}
}
