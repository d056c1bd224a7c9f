//go:build typescript

package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
)

func TestTypeScriptNewcomerGoesBySealsOrByAnAnchor(t *testing.T) {
	s, ts := scripted(t, 4)
	bySeals, byAnchor := s.profile(t, ann, s.bad), s.profile(t, ann, s.bad, s.good)
	s.pinRoster(t, byAnchor, 365*24*time.Hour)
	for range 700 {
		s.Handover()
	}
	s.pinRoster(t, bySeals, 365*24*time.Hour)
	for range 40 {
		s.Handover()
	}
	ts.saves(s.Genesis, task{Profile: bySeals, Verb: "submit", To: "bob", Body: body, TimeoutMs: 300_000})
	if crossed, fetches := s.bad.crossed.Swap(0), s.bad.count(committees); crossed < 39 || fetches > 20 {
		t.Errorf("%d fetches for the seals of %d handovers", fetches, crossed)
	}

	s.good.anchor.Store(s.Anchor())
	ts.saves(s.Genesis, task{Profile: byAnchor, Verb: "submit", To: "bob", Body: body, TimeoutMs: 300_000, PatienceMs: 100_000})
	if crossed := s.bad.crossed.Load(); crossed > 600 {
		t.Errorf("a gateway that hides the anchor led the member through %d handovers", crossed)
	}
}

func TestTypeScriptHoldsAReceiptAgainstAnAnchor(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	ts, profile := newScript(t), s.profile(t, ann, s.good)
	verify := task{Profile: profile, Verb: "verifyAnchored", Body: s.anchorFile()}
	verify.Receipt = ts.expect("", task{Profile: profile, Verb: "submit", To: "bob", Body: body}).Receipt
	ts.saves(s.Genesis, verify)
	for epoch, want := range anchorVerdicts {
		thief.forgesEpoch(s, early, committee.Version, epoch)
		verify.Receipt = forgedReceipt(t, s, thief)
		ts.expect(want, verify)
	}
	verify.Body[len(verify.Body)-40] ^= 1
	ts.expect(code.BadConfig, verify)
}

func TestTypeScriptBelievesNoCommitteeThatAPagePassesOver(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	id := thief.passesOverItsForgery(t, s, early)
	// The first attempt fails as stale_committee. The call is stopped once a later one has failed to have the forgery confirmed.
	stop, ctx := filepath.Join(t.TempDir(), "stop"), t.Context()
	go func() {
		await := func(procedure string, above int) {
			for thief.count(procedure) <= above && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		}
		await(reads, 0)
		await(api.GatewayServiceLookupProcedure, thief.count(api.GatewayServiceLookupProcedure))
		os.WriteFile(stop, nil, 0o600)
	}()
	newScript(t).expect(code.Unavailable, task{Profile: s.profile(t, ann, s.bad), Verb: "lookup", ID: id, TimeoutMs: 300_000, StopFile: stop})
	if thief.count(reads) == 0 {
		t.Error("the dealers were not asked")
	}
}

func TestTypeScriptSparesAFetchByAHintAndNeverTrustsIt(t *testing.T) {
	for hint := range hints {
		t.Run(hint, func(t *testing.T) {
			s, ts := scripted(t, 4)
			submit := task{Profile: s.profile(t, ann, s.good), Verb: "submit", To: "bob", Body: body}
			meetAClosing(t, s.good, hint, func() { ts.saves(s.Genesis, submit) })
		})
	}
}

func TestTypeScriptSparesAFetchForATradeByName(t *testing.T) {
	for hint := range hints {
		t.Run(hint, func(t *testing.T) {
			t.Parallel()
			g, ts := newGrid(t), newScript(t)
			g.enact(g.withGateways(g.good))
			submit := task{Profile: g.install(ann), Verb: "submit", To: "bob", Body: body, TimeoutMs: ample.Milliseconds()}
			meetAClosing(t, g.good, hint, func() { ts.saves(g.Genesis, submit) })
		})
	}
}
