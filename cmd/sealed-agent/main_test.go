package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/agent"
)

var delivery = time.Now().Add(24 * time.Hour).Truncate(time.Hour).UTC()

// terms returns a proposal, with any further fields.
func terms(to, more string) string {
	return fmt.Sprintf(`{"to": %q, "side": "buy", "amount_wh": 7, "price_millionths_per_kwh": 0,
		"start": %q, "end": %q%s}`, to, delivery.Format(time.RFC3339), delivery.Add(15*time.Minute).Format(time.RFC3339), more)
}

// signOffline returns a member's offer to buy. An agent would need the ledger for it.
func signOffline(t *testing.T, profile, to string, wh uint64) string {
	m, err := client.Open(profile)
	must(t, err)
	defer m.Close()
	name, err := m.Name(t.Context())
	must(t, err)
	offer, err := deal.ProposeOnce(t.Context(), m, m.NewKey(), deal.Terms{Seller: to, Buyer: name, AmountWh: wh, Start: delivery, End: delivery.Add(15 * time.Minute)})
	must(t, err)
	text, err := json.Marshal(offer)
	must(t, err)
	return string(text)
}

// The scenes share one cluster, and each has members of its own.
func TestOnARunningCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Dealers: 4, Office: true})
	haveListed(t, c.ProfileDir("m6"), c.ProfileDir("m7")) // their scene has no office
	t.Run("examples", func(t *testing.T) { runExamples(t, c) })
	t.Run("deals", func(t *testing.T) { dealAndCancel(t, c) })
	t.Run("waiting", func(t *testing.T) { waitForTheInbox(t, c) })
	t.Run("kills", func(t *testing.T) { killUnderLoad(t, c) })
	t.Run("outage", func(t *testing.T) { queueThroughAnOutage(t, c) })
}

func runExamples(t *testing.T, c *devnet.Cluster) {
	seller, buyer := start(t, c.ProfileDir("m0")), start(t, c.ProfileDir("m1"))
	for _, program := range []string{"curl", "jq", "python3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the examples need %s, which .ci/run installs", program)
		}
	}
	for example, want := range map[string]string{
		"trade.sh": "10 kWh at 6.90\nm0 sold m1 4200 Wh\n",
		"deal.py":  "the meter stands at 1204 kWh\nm0 sold m1 5000 Wh\n",
	} {
		for range 2 {
			got, err := exec.Command("../../examples/agent/"+example, seller.url, seller.profile, "m1", buyer.url, buyer.profile).CombinedOutput()
			if err != nil || string(got) != want {
				t.Fatalf("%s: %v\n%s", example, err, got)
			}
		}
	}
	if counts := slices.Collect(maps.Values(bodiesOnLedger(t, buyer.profile))); !slices.Equal(counts, []int{1, 1, 1, 1}) {
		t.Errorf("two runs of each example saved their four trades so many times: %v", counts)
	}
}

func dealAndCancel(t *testing.T, c *devnet.Cluster) {
	maker, taker, stranger := start(t, c.ProfileDir("m2")), start(t, c.ProfileDir("m3")), start(t, c.ProfileDir("m0"))
	largest := strings.Repeat("\xff\x00\r\n", client.MaxBody/4)
	receipt := maker.call(200, "POST /v1/trades?to=m3&wait=300", "largest", largest)
	_, err := client.VerifyReceipt(c.Genesis, []byte(receipt))
	must(t, err)
	first := decode[agent.Receipt](t, receipt)
	if taker.call(200, fmt.Sprint("GET /v1/trades/", first.ID), "", "") != largest {
		t.Error("the largest trade was read back changed")
	}
	maker.refuses(422, "replayed", "POST /v1/trades?to=m3", "largest", "another body")
	maker.refuses(422, "replayed", "POST /v1/trades?to=m4", "largest", largest)
	maker.refuses(422, "unknown_member", "POST /v1/trades?to=nobody&wait=300", "typo", "x")
	maker.refuses(400, "malformed", "POST /v1/trades?to=m3&wait=300", "typo", "ENRG\x01 is no sale")
	maker.refuses(400, "malformed", fmt.Sprint("POST /v1/trades/", first.ID, "/cancellation"), "", "")
	maker.refuses(404, "unknown_id", fmt.Sprint("GET /v1/trades/", client.ID{}), "", "")
	stranger.refuses(403, "not_authorized", fmt.Sprint("GET /v1/trades/", first.ID), "", "")
	if left := maker.outbox(); len(left) > 0 {
		t.Errorf("refusals that their callers saw are still listed: %+v", left)
	}

	offer := maker.call(200, "POST /v1/offers", client.NewKey(), terms("m3", ""))
	accepted := decode[agent.Receipt](t, taker.call(200, "POST /v1/deals?wait=300", "first", offer))
	for _, key := range []string{"", "second", "second"} {
		if p := taker.refuses(422, "replayed", "POST /v1/deals", key, offer); p.SavedAs == nil || *p.SavedAs != accepted.ID {
			t.Errorf("a second acceptance does not name the first: %+v", p)
		}
	}
	trade := fmt.Sprint(" /v1/trades/", accepted.ID)
	if r := decode[deal.Record](t, maker.call(200, "GET"+trade+"/record", "", "")); r.Deal == nil || r.Deal.Buyer != "m2" {
		t.Errorf("the deal's record is %+v", r)
	}
	if r := decode[agent.Receipt](t, stranger.call(200, "GET"+trade+"/receipt", "", "")); r.Position != accepted.Position {
		t.Errorf("a look-up gave position %d, not %d", r.Position, accepted.Position)
	}
	disclosure := maker.call(200, "GET"+trade+"/disclosure", "", "")
	if v := decode[deal.Record](t, stranger.call(200, "POST /v1/verify", "", disclosure)); v.Deal == nil || v.Deal.Seller != "m3" {
		t.Errorf("the disclosure proves %+v", v)
	}
	secret := decode[agent.Disclosure](t, disclosure).Secret
	stranger.refuses(422, "bad_disclosure", "POST /v1/verify", "", strings.Replace(disclosure, secret, "01"+strings.Repeat("0", 62), 1))
	stranger.refuses(422, "bad_disclosure", "POST /v1/verify", "", strings.Replace(disclosure, `"position":`, `"position":1`, 1))

	maker.conforms("Record", decode[object](t, maker.call(200, "GET"+trade+"/record", "", "")))
	maker.conforms("Record", decode[object](t, maker.call(200, "POST /v1/verify", "", disclosure)))
	maker.conforms("Item", decode[struct{ Items []object }](t, maker.call(200, "GET /v1/inbox", "", "")).Items[0])
	maker.conforms("Offer", decode[object](t, offer))
	maker.conforms("Receipt", decode[object](t, receipt))
	maker.conforms("Disclosure", decode[object](t, disclosure))

	cancellation := taker.call(200, "POST"+trade+"/cancellation", "", "")
	cancelled := decode[agent.Receipt](t, maker.call(200, "POST /v1/deals?wait=300", "", cancellation))
	page := decode[agent.InboxPage](t, taker.call(200, "GET /v1/inbox?limit=2", "", ""))
	if len(page.Items) != 2 || !page.More || page.Items[1].EndedBy != cancelled.Position {
		t.Fatalf("the inbox begins with %+v", page)
	}
	page = decode[agent.InboxPage](t, taker.call(200, fmt.Sprint("GET /v1/inbox?after=", page.Cursor), "", ""))
	if len(page.Items) != 1 || page.More || page.Items[0].Kind != deal.KindCancel {
		t.Errorf("the inbox ends with %+v", page)
	}
}

// killUnderLoad kills an agent after every few answers, and a gateway and a dealer once. Callers repeat only what got no answer.
func killUnderLoad(t *testing.T, c *devnet.Cluster) {
	const callers, each, answersPerKill = 8, 12, 9
	var current atomic.Pointer[process]
	current.Store(start(t, c.ProfileDir("m4")))
	answered := make(chan string, callers*each)
	var calling sync.WaitGroup
	t.Cleanup(calling.Wait)
	for caller := range callers {
		calling.Go(func() {
			for i := 0; i < each && t.Context().Err() == nil; {
				key := fmt.Sprint("order-", caller, "-", i)
				r, err := current.Load().try(fmt.Sprint("POST /v1/trades?to=m5&wait=", 300*((caller+i)%2)), key, key)
				if err != nil {
					time.Sleep(10 * time.Millisecond)
					continue
				}
				if r.status != 200 && r.status != 202 {
					t.Errorf("%s: %d %s", key, r.status, r.body)
				}
				answered <- key
				i++
			}
		})
	}
	victims := []devnet.Process{c.Nodes()[0], c.Where(devnet.Process.IsGateway)[0]}
	want := make(map[string]int)
	for len(want) < callers*each {
		want[<-answered] = 1
		if len(want)%answersPerKill == 0 {
			current.Load().kill()
			current.Store(start(t, c.ProfileDir("m4")))
		}
		if len(want) == callers*each/2 {
			must(t, c.Kill(victims...), c.Start(victims...))
		}
	}
	failed := current.Load().drained()
	if got := bodiesOnLedger(t, c.ProfileDir("m5")); len(failed) > 0 || !maps.Equal(got, want) {
		t.Errorf("%d keys made %v, and %+v failed", len(want), got, failed)
	}
}

func queueThroughAnOutage(t *testing.T, c *devnet.Cluster) {
	gateways := c.Where(devnet.Process.IsGateway)
	maker, auction := start(t, c.ProfileDir("m7")), client.NewKey()
	offer := maker.call(200, "POST /v1/offers", auction, terms("m6", ""))
	must(t, c.Kill(gateways...))
	maker.kill()
	p, maker := start(t, c.ProfileDir("m6")), start(t, maker.profile)
	if again := maker.call(200, "POST /v1/offers", auction, "\ufeff"+terms("m6", "")+"\r\n"); again != offer {
		t.Errorf("one key gave two offers:\n%s\n%s", offer, again)
	}
	maker.refuses(422, "replayed", "POST /v1/offers", auction, terms("m2", ""))
	p.call(202, "POST /v1/trades?to=m7&wait=1", "kept", "kept")
	p.call(202, "POST /v1/trades?to=m7&wait=0", "kept", "kept")
	p.refuses(503, "unavailable", "POST /v1/trades?to=m7", "kept", "changed")
	p.call(202, "POST /v1/trades?to=nobody&wait=0", "typo", "typo")
	p.refuses(400, "malformed", "POST /v1/trades?to=m7&wait=0", "", "equal")
	p.call(202, "POST /v1/trades?to=m7&wait=0", client.NewKey(), "equal")
	p.call(202, "POST /v1/trades?to=m7&wait=0", "a second", "equal")
	regretted := decode[agent.OutboxEntry](t, p.call(202, "POST /v1/trades?to=m7&wait=0", "regretted", "regretted"))
	p.call(202, "POST /v1/deals?wait=0", "deal", offer)
	p.refuses(409, "in_doubt", "DELETE /v1/outbox/"+regretted.Ticket+"?wait=0", "", "")
	p.kill()
	backup := c.ProfileDir("backup")
	must(t, exec.Command("cp", "-a", p.profile, backup).Run())

	p = start(t, p.profile)
	if entries := p.outbox(); len(entries) != 6 || entries[0].Key != "kept" || entries[4].Kind != "withdrawal" || entries[5].Kind != "deal" {
		t.Fatalf("after a kill the outbox holds %+v", entries)
	}
	must(t, c.Revive(t.Context(), gateways...))
	parsed, err := deal.ParseOffer([]byte(offer))
	must(t, err)
	dealBody, err := parsed.Body()
	must(t, err)
	want := map[string]int{"kept": 1, "equal": 2, string(dealBody): 1}
	drain := func(p *process) {
		t.Helper()
		p.call(204, "DELETE /v1/outbox/"+regretted.Ticket+"?wait=300", "", "")
		p.refuses(410, "ended", "POST /v1/trades?to=m7&wait=300", "regretted", "regretted")
		if failed := p.drained(); len(failed) != 1 || failed[0].Key != "typo" || failed[0].Error.Code != client.ErrUnknownMember {
			t.Errorf("these failed: %+v", failed)
		}
		p.call(200, "POST /v1/trades?to=m7", "kept", "kept")
		p.refuses(422, "replayed", "POST /v1/trades?to=m7", "kept", "changed")
		p.call(200, "POST /v1/deals", "deal", offer)
		if got := bodiesOnLedger(t, maker.profile); !maps.Equal(got, want) {
			t.Errorf("the ledger holds %v", got)
		}
	}
	drain(p)
	drain(start(t, backup)) // a queue that is restored must not be saved again
}

func TestBadRequestsAreRefusedWithNoLedger(t *testing.T) {
	t.Parallel()
	c := layOut(t, devnet.Options{Dealers: 4})
	p, taker, auction := start(t, c.ProfileDir("m0")), start(t, c.ProfileDir("m1")), client.NewKey()
	for _, token := range []string{"", p.token[1:], taker.token} {
		stranger := *p
		stranger.token = token
		stranger.refuses(401, "bad_token", "POST /v1/trades?to=m1", "", "x")
		stranger.refuses(401, "bad_token", "GET /v1/outbox", "", "")
	}
	for _, bad := range []struct{ request, key, body, says string }{
		{"POST /v1/trades?to=m1", "", "x", "Idempotency-Key"},
		{"POST /v1/trades?to=m1", "at:noon", "x", "UTC"},
		{"POST /v1/trades", "k", "x", "to"},
		{"POST /v1/trades?to=m1", "k", "", "body"},
		{"POST /v1/trades?to=m1&to=m2", "", "x", "twice"},
		{"POST /v1/trades?to=m1&wait=", "", "x", "empty"},
		{"POST /v1/trades?to=m1&wait=-1", "k", "x", "wait"},
		{"POST /v1/trades?to=m1&ref=1", "k", "x", "ref"},
		{"POST /v1/trades?to=m1", " ", "x", "Idempotency-Key"},
		{"POST /v1/trades?to=m1", "\xe9", "x", "Idempotency-Key"},
		{"POST /v1/trades?to=m1", "sealed/accept/1", "x", "Idempotency-Key"},
		{"GET /v1/trades/17", "", "", "id"},
		{"GET /v1/inbox?since=yesterday", "", "", "since"},
		{"GET /v1/inbox?wait=301", "", "", "wait"},
		{"GET /v1/inbox?wait=-1", "", "", "wait"},
		{"GET /v1/inbox?wait=1&since=2027-01-01T00:00:00Z", "", "", "since"},
		{"GET /v1/inbox?read_expired=true", "", "", "only with wait"},
		{"POST /v1/offers", auction, "{", "EOF"},
		{"POST /v1/offers", auction, terms("m1", `, "amount_wh": 8`), "duplicate"},
		{"POST /v1/offers", auction, terms("m1", `, "Note": "x"`), "Note"},
		{"POST /v1/offers", auction, strings.Replace(terms("m1", ""), "7,", "7.5,", 1), "amount_wh"},
		{"POST /v1/offers", auction, strings.Replace(terms("m1", ""), " 0,", " null,", 1), "price"},
		{"POST /v1/offers", auction, strings.Replace(terms("m1", ""), `"price_millionths_per_kwh": 0,`, "", 1), "price"},
		{"POST /v1/offers", auction, terms("m0", ""), "seller is the buyer"},
	} {
		if problem := p.refuses(400, "malformed", bad.request, bad.key, bad.body); !strings.Contains(problem.Message, bad.says) {
			t.Errorf("%s: %q does not say %q", bad.request, problem.Message, bad.says)
		}
	}
	p.refuses(413, "too_large", "POST /v1/trades?to=m1", "k", strings.Repeat("x", client.MaxBody+1))
	p.refuses(404, "not_found", "PUT /v1/trades", "", "")
	p.refuses(404, "not_found", "DELETE /v1/outbox/..%2Flock", "", "")
	p.refuses(500, "bad_config", "GET /v1/inbox", "", "")
	p.refuses(500, "bad_config", "GET /v1/inbox?wait=1", "", "")
	p.refuses(422, "expired_offer", "POST /v1/offers", auction, terms("m1", `, "expires": "2020-01-01T00:00:00Z"`))

	offer := signOffline(t, p.profile, "m1", 7)
	p.refuses(422, "foreign_offer", "POST /v1/deals?wait=0", "", offer)
	taker.refuses(422, "bad_offer", "POST /v1/deals?wait=0", "", strings.Replace(offer, `"amount_wh":7`, `"amount_wh":8`, 1))
	if entries := append(p.outbox(), taker.outbox()...); len(entries) > 0 {
		t.Errorf("bad requests were queued: %+v", entries)
	}
}

func TestAStoppingAgentTellsItsCallersWhatIsQueued(t *testing.T) {
	t.Parallel()
	p := start(t, layOut(t, devnet.Options{Dealers: 4}).ProfileDir("m0"))
	answered := make(chan response, 1)
	go func() {
		r, _ := p.try("POST /v1/trades?to=m1&wait=300", "k", "x")
		answered <- r
	}()
	for len(answered)+len(p.outbox()) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	must(t, p.Process.Signal(syscall.SIGTERM), p.Wait())
	if r := <-answered; r.status != 202 || len(start(t, p.profile).outbox()) != 1 {
		t.Errorf("the caller got %d %s", r.status, r.body)
	}
}

func TestAnAgentStartsOnlyWhereItIsSafe(t *testing.T) {
	t.Parallel()
	p := start(t, layOut(t, devnet.Options{Dealers: 4}).ProfileDir("m0"))
	refuses := func(exit int, says string, flags ...string) {
		t.Helper()
		command := exec.Command("sealed-agent", append(flags, "--profile", p.profile)...)
		out, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != exit || !strings.Contains(string(out), says) {
			t.Errorf("%v: %v: %s", flags, command.ProcessState, out)
		}
	}
	// The first agent holds the profile, so none of these could listen even if its flag were taken.
	refuses(1, "another agent", "--listen=localhost:0")
	refuses(2, "loopback", "--listen=0.0.0.0:0")
	refuses(2, "loopback", "--listen=:0")
	refuses(2, "from 0.01", "--listen=localhost:0", "--drain-rate=0")
	p.kill()

	path := filepath.Join(p.profile, agent.TokenFile)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the token is not private: %v, %v", info, err)
	}
	must(t, os.WriteFile(path, []byte("\n"), 0o600))
	refuses(1, agent.TokenFile, "--listen=localhost:0")
	must(t, os.WriteFile(path, []byte("\ufeff"+p.token+" \r\n"), 0o600))
	resaved := start(t, p.profile)
	resaved.token = p.token
	resaved.outbox()
}

func TestTheGuideListsEveryOperation(t *testing.T) {
	t.Parallel()
	p := start(t, layOut(t, devnet.Options{Dealers: 4}).ProfileDir("m0"))
	p.token = ""
	description := decode[struct{ Paths map[string]map[string]any }](t, p.call(200, "GET /openapi.json", "", ""))
	guide, err := os.ReadFile("../../docs/agent.md")
	must(t, err)
	operations := 0
	for path, methods := range description.Paths {
		for method := range methods {
			operations++
			if row := fmt.Sprintf("| `%s %s`", strings.ToUpper(method), path); !strings.Contains(string(guide), row) {
				t.Errorf("the guide lacks %s", row)
			}
		}
	}
	if rows := len(regexp.MustCompile("(?m)^\\| `[A-Z]+ /").FindAll(guide, -1)); rows != operations || rows == 0 {
		t.Errorf("the guide has %d operations, and the description %d", rows, operations)
	}
}
