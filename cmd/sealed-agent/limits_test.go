package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/agent/notes"
)

// forgetARefusedAcceptance has m7 refuse an offer that stays open, and that would use up its limit.
func forgetARefusedAcceptance(t *testing.T, c *devnet.Cluster) {
	taker, used := start(t, c.ProfileDir("m7")), client.NewKey()
	taker.setLimits("max_wh_per_quarter = 1_000_000")
	offer := func(wh uint64) string { return signOffline(t, c.ProfileDir("settlement"), "m7", wh) }
	taker.call(200, "POST /v1/trades?to=m0&wait=300", used, "another order")
	refused := offer(600_000)
	taker.refuses(422, "replayed", "POST /v1/deals?wait=300", used, refused)
	taker.kill()
	taker = start(t, taker.profile)
	taker.call(200, "POST /v1/deals?wait=300", client.NewKey(), offer(600_001))
	taker.passes("max_wh_per_quarter", "POST /v1/deals?wait=300", client.NewKey(), refused)
}

// countEachOfferOnce has m5 repeat two offers that agent/keys lacks, and that together use up its limit.
func countEachOfferOnce(t *testing.T, c *devnet.Cluster) {
	p, taken := start(t, c.ProfileDir("m5")), client.NewKey()
	p.repeat("POST /v1/offers", taken, termsOf(1, "m2", ""))
	first := p.call(200, "POST /v1/offers", "with no time", termsOf(6000, "m2", ""))
	must(t, os.RemoveAll(filepath.Join(p.profile, "agent", "keys")))
	if again := p.call(200, "POST /v1/offers", "with no time", termsOf(6000, "m2", "")); again != first {
		t.Errorf("one key gave two offers:\n%s\n%s", first, again)
	}
	p.passes("max_wh_per_quarter", "POST /v1/offers", "another with no time", termsOf(6000, "m2", ""))

	// The command signs other terms under a pledged key, so the agent's pledge of those fails.
	must(t, exec.Command(c.Command[0], "deal", "offer", "--profile", p.profile, "--ref", taken, "--to", "m2", "--buy", "--wh", "3999", "--price", "0",
		"--start", delivery.Format(time.RFC3339), "--timeout", "5m").Run())
	p.refuses(422, "replayed", "POST /v1/offers", taken, termsOf(3999, "m2", ""))
	p.passes("max_wh_per_quarter", "POST /v1/offers", client.NewKey(), termsOf(1, "m2", ""))
}

// To the agent, a delivery that is long past looks like a coming one does under a clock that is fast.
func TestNoCommitmentIsDroppedByTheMachinesClockAlone(t *testing.T) {
	t.Parallel()
	profile := layOut(t, devnet.Options{Dealers: 4}).ProfileDir("m0")
	past := time.Now().AddDate(0, 0, -7)
	old := &deal.Offer{Kind: deal.KindDeal, Terms: deal.Terms{Seller: "m0", AmountWh: 1, Start: past, End: past.Add(time.Hour)}}
	must(t, os.MkdirAll(notes.Folder(profile), 0o700), notes.Leave(profile, old, "m0"))
	p := start(t, profile)
	waitUntil(t, "the agent has taken the note", func() bool {
		left, err := os.ReadDir(notes.Folder(profile))
		return err == nil && len(left) == 0
	})
	for range 10 {
		if metrics := p.call(200, "GET /metrics", "", ""); !strings.Contains(metrics, "sealed_agent_commitments 1\n") {
			t.Fatalf("with no ledger the metrics are:\n%s", metrics)
		}
	}
}

// haveListed runs the agent of each profile until an office has listed its deals, so that it can deal while none answers.
func haveListed(t *testing.T, profiles ...string) {
	for _, profile := range profiles {
		p := start(t, profile)
		waitUntil(t, "the agent's folder is complete", func() bool {
			marks, _ := filepath.Glob(filepath.Join(profile, "agent", "commitments", "complete-?*"))
			return len(marks) > 0
		})
		p.kill()
	}
}
