package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/internal/storage/profiles"
	"tidewater.example/sealed/office"
)

func termsOf(wh int, to, more string) string {
	return strings.Replace(terms(to, more), `"amount_wh": 7`, fmt.Sprint(`"amount_wh": `, wh), 1)
}

func (p *process) setLimits(content string) {
	must(p.t, os.WriteFile(filepath.Join(p.profile, agent.LimitsFile), []byte(content), 0o600))
}

func (p *process) passes(setting, request, key, body string) {
	p.t.Helper()
	if problem := p.refuses(422, "over_limit", request, key, body); problem.Setting != setting {
		p.t.Errorf("the refusal names %q, not %s", problem.Setting, setting)
	}
}

func (p *process) fate(offer string) agent.Fate {
	p.t.Helper()
	return decode[agent.Fate](p.t, p.call(200, fmt.Sprint("GET /v1/offers/", decode[deal.Offer](p.t, offer).Deal), "", ""))
}

func waitUntil(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("gave up waiting until ", what)
		}
	}
}

func TestAControllerNeedsOnlyTheAgent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Dealers: 4, Office: true})
	t.Run("limits", func(t *testing.T) { keepWithinLimits(t, c) })
	t.Run("stolen token", func(t *testing.T) { boundAStolenToken(t, c) })
	t.Run("keys", func(t *testing.T) { enrollAndReplaceTheKey(t, c, "house") })
	t.Run("false office", func(t *testing.T) { outliveAFalseOffice(t, c) })
	t.Run("refused acceptance", func(t *testing.T) { forgetARefusedAcceptance(t, c) })
	t.Run("repeated offers", func(t *testing.T) { countEachOfferOnce(t, c) })
	t.Run("other deals", func(t *testing.T) { countOtherDeals(t, c) })
	t.Run("keys beside a dead gateway", func(t *testing.T) {
		gateway, err := c.Named("g1")
		must(t, err, c.Start(c.Offices()...)) // the last scene has killed them, and a new agent signs no offer until one answers
		enrollAndReplaceTheKey(t, c, "barn", gateway...)
	})
}

func keepWithinLimits(t *testing.T, c *devnet.Cluster) {
	maker, taker, stranger := start(t, c.ProfileDir("m0")), start(t, c.ProfileDir("m1")), start(t, c.ProfileDir("m2"))
	maker.passes("max_wh_per_quarter", "POST /v1/offers", client.NewKey(), `{"to": "m1", "side": "sell", "amount_wh": 1000000000,
		"price_millionths_per_kwh": 1000000000, "start": "2020-01-01T00:00:00Z", "end": "2020-01-01T00:01:00Z"}`)

	// Offers count from when they are signed, and across a kill, until they lapse.
	var brief string
	waitUntil(t, "an offer is signed before it expires", func() bool {
		r, err := maker.try("POST /v1/offers", client.NewKey(), termsOf(4000, "m1", fmt.Sprintf(`, "expires": %q`, time.Now().Add(2*time.Second).Format(time.RFC3339))))
		brief = string(r.body)
		return err == nil && r.status == 200
	})
	key := client.NewKey()
	first := maker.call(200, "POST /v1/offers", key, termsOf(6000, "m1", ""))
	maker.kill()
	maker = start(t, maker.profile)
	maker.passes("max_wh_per_quarter", "POST /v1/offers", client.NewKey(), termsOf(4001, "m1", ""))
	waitUntil(t, "the offer has lapsed", func() bool { return maker.fate(brief).State == office.OfferLapsed })
	second := maker.call(200, "POST /v1/offers", client.NewKey(), termsOf(4000, "m1", ""))
	if fate := maker.fate(first); fate.State != office.OfferOpen || !fate.Expires.Equal(decode[deal.Offer](t, first).Expires) {
		t.Errorf("before its acceptance the offer is %+v", fate)
	}

	// The taker has limits of its own, and no later one refuses a repeat, even once the agent's folder is lost.
	taker.setLimits("max_wh_per_quarter = 9999")
	accepted := decode[agent.Receipt](t, taker.call(200, "POST /v1/deals?wait=300", "first", first))
	taker.passes("max_wh_per_quarter", "POST /v1/deals?wait=300", "second", second)
	acceptance, err := new(decode[deal.Offer](t, second)).Body()
	must(t, err)
	taker.passes("max_wh_per_quarter", "POST /v1/trades?to=m0&wait=300", "as a plain trade", string(acceptance))
	for _, p := range []*process{maker, taker} {
		p.setLimits("max_wh_per_quarter = 1")
		if fate := p.fate(first); fate.State != office.OfferAccepted || fate.Trade.ID != accepted.ID || fate.Trade.Deal.AmountWh != 6000 {
			t.Errorf("after its acceptance the offer is %+v", fate)
		}
	}
	maker.call(200, "POST /v1/offers", key, termsOf(6000, "m1", ""))
	taker.call(200, "POST /v1/deals?wait=300", "first", first)
	if fate := stranger.fate(first); fate.Trade != nil || fate.State != office.OfferOpen {
		t.Errorf("a stranger learns %+v", fate)
	}

	// A deal that has ended leaves room.
	taker.setLimits("max_wh_per_quarter = 9999")
	taker.call(200, "POST /v1/deals?wait=300", "", maker.call(200, fmt.Sprint("POST /v1/trades/", accepted.ID, "/cancellation"), "", ""))
	if fate := maker.fate(first); fate.State != office.OfferEnded || fate.Trade.EndedBy <= accepted.Position {
		t.Errorf("after its cancellation the offer is %+v", fate)
	}
	saved := taker.call(200, "POST /v1/deals?wait=300", "second", second)

	taker.kill()
	must(t, os.RemoveAll(filepath.Join(taker.profile, "agent")))
	taker.setLimits("max_wh_per_quarter = 1")
	taker = start(t, taker.profile)
	if again := taker.call(200, "POST /v1/deals?wait=300", "second", second); decode[agent.Receipt](t, again).ID != decode[agent.Receipt](t, saved).ID {
		t.Error("after a restore the repeat gets another trade")
	}
	maker.call(200, "GET /v1/health?probe=true", "", "")

	period := fmt.Sprint("GET /v1/statement?items=true&from=", delivery.Format(time.RFC3339), "&to=", delivery.Add(time.Hour).Format(time.RFC3339))
	for asOf, wh := range map[string]int64{"": 4000, fmt.Sprint("&as_of=", accepted.Position): 6000} {
		s := decode[agent.Statement](t, maker.call(200, period+asOf, "", ""))
		if len(s.Lines) != 1 || s.Lines[0].BoughtWh != office.SumOf(wh) || len(s.Items) != 1 || s.Items[0].Wh != wh {
			t.Errorf("the statement with %q is %+v", asOf, s)
		}
	}
	maker.conforms("Line", decode[struct{ Lines []object }](t, maker.call(200, period, "", "")).Lines[0])
	if s := decode[agent.Statement](t, stranger.call(200, period, "", "")); len(s.Lines)+len(s.Items) > 0 {
		t.Errorf("a stranger's statement is %+v", s)
	}
}

// countOtherDeals has m3 buy in three ways that pass its agent by. It kills the office.
func countOtherDeals(t *testing.T, c *devnet.Cluster) {
	profile, seller := c.ProfileDir("m3"), c.ProfileDir("m2")
	sealed := func(input string, args ...string) string {
		t.Helper()
		command := exec.Command(c.Command[0], append([]string{"deal"}, append(args, "--timeout", "5m")...)...)
		command.Stdin, command.Stderr = strings.NewReader(input), t.Output()
		out, err := command.Output()
		must(t, err)
		return string(out)
	}
	offer := func(maker, to, side string, wh int) string {
		return sealed("", "offer", "--profile", maker, "--to", to, side, "--wh", fmt.Sprint(wh), "--price", "0", "--start", delivery.Format(time.RFC3339))
	}
	copyOf := func(dir string) string {
		copied := dir + "-copy"
		must(t, exec.Command("cp", "-a", dir, copied).Run())
		return copied
	}
	elsewhere, p := copyOf(profile), start(t, profile)
	hasRoomUnder := func(wh int) {
		t.Helper()
		p.passes("max_wh_per_quarter", "POST /v1/offers", client.NewKey(), termsOf(wh, "m2", ""))
	}
	p.call(200, "POST /v1/offers", client.NewKey(), termsOf(1, "m2", ""))
	backup := copyOf(filepath.Join(profile, "agent"))

	offer(profile, "m2", "--buy", 999)
	hasRoomUnder(9001)
	sealed(offer(seller, "m3", "--sell", 2000), "accept", "--profile", profile, "-")
	hasRoomUnder(7001)
	sealed(offer(seller, "m3", "--sell", 3000), "accept", "--profile", elsewhere, "-")
	waitUntil(t, "the agent has heard of the deal", func() bool {
		return strings.Contains(p.call(200, "GET /metrics", "", ""), "sealed_agent_commitments 4\n")
	})
	hasRoomUnder(4001)

	// The backup lacks all three. The open offer is on no ledger, so only the two deals can come back.
	restore := func() {
		p.kill()
		must(t, os.RemoveAll(filepath.Join(profile, "agent")), os.Rename(copyOf(backup), filepath.Join(profile, "agent")))
		p = start(t, profile)
	}
	restore()
	waitUntil(t, "the office has listed the deals", func() bool {
		r, err := p.try("POST /v1/offers", client.NewKey(), termsOf(1, "m2", ""))
		return err == nil && r.status == 200
	})
	hasRoomUnder(4999)

	// With no office, a restart goes by its folder, and a restore cannot.
	must(t, c.Kill(c.Offices()...))
	p.kill()
	p = start(t, profile)
	hasRoomUnder(4999)
	p.call(200, "POST /v1/offers", client.NewKey(), termsOf(4998, "m2", ""))
	restore()
	p.refuses(503, "unavailable", "POST /v1/offers", client.NewKey(), termsOf(1, "m2", ""))
	waitUntil(t, "health fails too", func() bool {
		r, err := p.try("GET /v1/health", "", "")
		return err == nil && r.status == 503
	})

	// Nor can a new folder.
	p.kill()
	must(t, os.RemoveAll(filepath.Join(profile, "agent")))
	start(t, profile).refuses(503, "unavailable", "POST /v1/offers", client.NewKey(), termsOf(1, "m2", ""))
}

// enrollAndReplaceTheKey kills the given processes before the decree that replaces the key.
func enrollAndReplaceTheKey(t *testing.T, c *devnet.Cluster, member string, down ...devnet.Process) {
	profile := filepath.Join(t.TempDir(), member)
	run := func(args ...string) []byte {
		t.Helper()
		out, err := exec.Command("sealed-agent", append(args, "--profile", profile)...).Output()
		must(t, err)
		return out
	}
	admit := func(act string) client.PublicKey {
		t.Helper()
		card := filepath.Join(t.TempDir(), "card")
		must(t, os.WriteFile(card, run("card", "--name", member), 0o600))
		ledger, proposal := []string{"--genesis", c.GenesisPath(), "--roster", c.RosterPath()}, card+".json"
		for _, step := range [][]string{
			{"propose", act, "--out", proposal, card},
			{"sign", "--key", filepath.Join(c.Dir, "authority", "key0"), proposal},
			{"sign", "--key", filepath.Join(c.Dir, "authority", "key1"), proposal},
			{"apply", proposal},
		} {
			if out, err := exec.Command(c.Command[0], slices.Concat([]string{"authority"}, step, ledger)...).CombinedOutput(); err != nil {
				t.Fatalf("%v: %v: %s", step, err, out)
			}
		}
		return decode[struct{ Sign client.PublicKey }](t, string(run("card", "--name", member))).Sign
	}
	run("init", "--genesis", c.GenesisPath(), "--roster", c.RosterPath())
	first := admit("admit-member")
	p := start(t, profile)
	p.call(200, "POST /v1/trades?to=m3&wait=300", client.NewKey(), "as a newcomer")
	offerKey, proposal := client.NewKey(), termsOf(1, "m3", "")
	contact, err := os.ReadFile(filepath.Join(c.ProfileDir("m0"), office.ContactFile))
	must(t, err, os.WriteFile(filepath.Join(profile, office.ContactFile), contact, 0o600))
	p.repeat("POST /v1/offers", offerKey, proposal)
	run("replace-key")
	p.refuses(422, "unknown_member", "POST /v1/trades?to=nobody&wait=300", client.NewKey(), "to a wrong name")
	p.call(200, "POST /v1/trades?to=m3&wait=300", client.NewKey(), "before the decree")
	must(t, c.Kill(down...))
	second := admit("replace-key")
	// A repeat needs no call to the ledger, so only the agent's own check keeps the retired key's signature from the caller.
	if got := decode[deal.Offer](t, p.repeat("POST /v1/offers", offerKey, proposal)).Key; got != second {
		t.Errorf("after the decree an offer has the key %v, and not %v", got, second)
	}
	p.call(200, "POST /v1/trades?to=m3&wait=300", client.NewKey(), "after the decree")
	if name := decode[agent.Member](t, p.call(200, "GET /v1/member", "", "")).Name; name != member || first == second {
		t.Errorf("the member is called %q, and its keys were %v and %v", name, first, second)
	}

	// With the old key lost, a key with no time needs first_card, which is set beside the running agent.
	p.kill()
	must(t, os.RemoveAll(filepath.Join(profile, "former")))
	p = start(t, profile)
	p.refuses(422, "lost_key", "POST /v1/trades?to=m3&wait=300", "order-1", "with no time")
	must(t, profiles.SetFirstCard(profile, second))
	_, _ = p.try("POST /v1/trades?to=m3&wait=0", "order-2", "with no caller waiting") // the agent may be starting again
	p.repeat("POST /v1/trades?to=m3&wait=300", "order-1", "with no time")
	if failed := p.drained(); len(failed) > 0 {
		t.Errorf("after first_card an order has failed: %+v", failed)
	}
}

// repeat sends a request until it gets 200, as a controller does, and allows only the answers that a controller repeats after.
func (p *process) repeat(request, key, body string) string {
	p.t.Helper()
	var last response
	waitUntil(p.t, request+" gets 200", func() bool {
		r, err := p.try(request, key, body)
		if err == nil && r.status != 200 && r.status != 202 && r.status != 503 {
			p.t.Fatalf("%s: got %d %.600s", request, r.status, r.body)
		}
		last = r
		return err == nil && r.status == 200
	})
	return string(last.body)
}

func TestHealthAndMetricsShowAnOutage(t *testing.T) {
	t.Parallel()
	c := layOut(t, devnet.Options{Dealers: 4})
	p := start(t, c.ProfileDir("m0"))
	value := func(name string) float64 {
		t.Helper()
		parser := expfmt.NewTextParser(model.LegacyValidation)
		families, err := parser.TextToMetricFamilies(strings.NewReader(p.call(200, "GET /metrics", "", "")))
		must(t, err)
		return families["sealed_agent_"+name].GetMetric()[0].GetGauge().GetValue()
	}
	p.call(200, "GET /v1/health", "", "")
	p.setLimits("max_price = cheap")
	p.refuses(500, "bad_config", "GET /v1/health", "", "")
	p.refuses(500, "bad_config", "POST /v1/offers", client.NewKey(), terms("m1", ""))
	p.setLimits("# the defaults")
	p.passes("max_wh_per_quarter", "POST /v1/offers", client.NewKey(), termsOf(10_001, "m1", ""))
	if value("healthy") != 1 || value("commitments") != 0 {
		t.Errorf("the metrics are:\n%s", p.call(200, "GET /metrics", "", ""))
	}
	p.call(202, "POST /v1/deals?wait=0", client.NewKey(), signOffline(t, c.ProfileDir("m1"), "m0", 7))
	waitUntil(t, "an attempt has failed", func() bool { return value("healthy") == 0 })
	p.refuses(503, "unavailable", "GET /v1/health", "", "")
	if metrics := p.call(200, "GET /metrics", "", ""); value("queued") != 1 || value("commitments") != 1 || !strings.Contains(metrics, `{operation="offer",code="over_limit"} 1`) {
		t.Errorf("the metrics are:\n%s", metrics)
	}
}

// If the outbox were left to refuse it for its key, the acceptance would be queued whenever the other request had just failed.
func TestAnotherRequestUnderItsKeyTakesNoAcceptancePastTheLimits(t *testing.T) {
	t.Parallel()
	c := layOut(t, devnet.Options{Dealers: 4})
	taker, key := start(t, c.ProfileDir("m1")), client.NewKey()
	offer, queued := signOffline(t, c.ProfileDir("m0"), "m1", 6000), client.NewKey()
	taker.call(202, "POST /v1/deals?wait=0", queued, signOffline(t, c.ProfileDir("m0"), "m1", 2))
	taker.call(202, "POST /v1/trades?to=nobody&wait=0", key, "x")
	taker.setLimits("max_wh_per_quarter = 5999")
	for _, key := range []string{key, queued} { // with no ledger, either may be the repeat of a saved acceptance
		problem := taker.refuses(503, "unavailable", "POST /v1/deals?wait=0", key, offer)
		if !strings.Contains(problem.Message, "over_limit") || !strings.Contains(problem.Message, "max_wh_per_quarter is 5999") {
			t.Errorf("the acceptance is refused with %q", problem.Message)
		}
	}
}
