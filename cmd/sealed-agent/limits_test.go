package main

import (
	"os"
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
