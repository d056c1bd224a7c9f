//go:build typescript

package client_test

import (
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/profiles"
)

func TestTypeScriptSendsToTheKeysInForce(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile := g.install(ann)
	submit := task{Profile: profile, Verb: "submit", To: "bob", Body: body}
	ts.saves(g.Genesis, submit)

	g.hideNewBlocks()
	g.replaceKeys("bob", newBob)
	heir, _ := g.start(g.install(newBob))
	reachesTheHeir := func(ts *script) {
		t.Helper()
		if _, err := heir.Read(within(t, ample), ts.saves(g.Genesis, submit).ID); err != nil {
			t.Fatalf("bob's new keys cannot read the trade: %v", err)
		}
	}
	reachesTheHeir(ts)

	// The fetched roster is kept, in the form that Go reads too.
	g.bad.roster.Store(nil)
	g.good.roster.Store(nil)
	reachesTheHeir(newScript(t))
	_, err := client.LoadRoster(filepath.Join(profile, "fetched-roster.json"), g.Genesis)
	must(t, err)
}

func TestTypeScriptSendsNoDraftToARetiredKey(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile := g.install(ann)
	prepare := func() task {
		draft := ts.expect("", task{Profile: profile, Verb: "prepare", To: "bob", Body: body}).Draft
		return task{Profile: profile, Verb: "save", Draft: draft}
	}
	inTime, late, relayed := prepare(), prepare(), prepare()
	first := ts.saves(g.Genesis, inTime)
	g.replaceKeys("bob", newBob)
	height := len(g.Blocks())

	if got := ts.expect(code.UnknownMember, late); got.Draft != nil || len(g.Blocks()) != height {
		t.Errorf("the draft was sent, or is left in doubt: %s", got.Message)
	}
	if again := ts.saves(g.Genesis, inTime); again.ID != first.ID {
		t.Error("a trade that was saved in time lost its receipt")
	}

	// Another client ignores the retirement, and has the draft saved under the new roster.
	var draft share.Draft
	must(t, wire.Unmarshal(relayed.Draft, &draft))
	_, err := g.Save(0, g.Splitter().Split(&draft))
	must(t, err)
	ts.expect(code.UnknownMember, relayed)

	// A trade that is saved needs no quorum for its receipt.
	g.Break(readtest.Faults{Down: 0b11})
	ts.saves(g.Genesis, inTime)
}

func TestTypeScriptSavesNothingForAKeyThatIsRetiredInAnOutage(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile := g.install(ann)
	draft := ts.expect("", task{Profile: profile, Verb: "prepare", To: "bob", Body: body}).Draft
	g.retireInAnOutage()
	if got := ts.expect(code.UnknownMember, task{Profile: profile, Verb: "save", Draft: draft}); g.end() > 0 {
		t.Errorf("the trade was saved for a retired key: %s", got.Message)
	}
}

func TestTypeScriptFollowsANameWhoseKeyIsRetiredInAnOutage(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	g.retireInAnOutage()
	receipt := ts.saves(g.Genesis, task{Profile: g.install(ann), Verb: "submit", To: "bob", Body: body})
	heir, _ := g.start(g.install(newBob))
	if _, err := heir.Read(within(t, ample), receipt.ID); err != nil || g.end() != 1 {
		t.Errorf("%d trades were saved, and bob's new keys get %v", g.end(), err)
	}
}

func TestTypeScriptFetchesTheRosterOfATradeThatItReads(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	reader := g.install(bob)
	g.replaceKeys("ann", newAnn)
	newcomer, _ := g.start(g.install(newAnn))
	receipt, err := newcomer.Submit(within(t, ample), counterparty, body)
	must(t, err)
	if got := ts.expect("", task{Profile: reader, Verb: "parties", ID: receipt.ID}); got.Author != "ann" {
		t.Errorf("the author is %q", got.Author)
	}
}

func TestTypeScriptReadsWithAFormerKey(t *testing.T) {
	s, ts := scripted(t, 4)
	drafts, _ := s.Trade(1, 100)
	p, err := profiles.Load(s.profile(t, bob, s.good))
	must(t, err)
	must(t, p.ReplaceKey([32]byte{newBob}))
	ts.reads(p.Dir, drafts[0].ID(), "any", drafts[0].Body)
}

// No block follows the handover, so the true tip is a header of the epoch before.
func TestTypeScriptIsServedJustAfterAHandover(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile := g.install(ann)
	draft := ts.expect("", task{Profile: profile, Verb: "prepare", To: "bob", Body: body}).Draft
	save := task{Profile: profile, Verb: "save", Draft: draft}
	g.Handover()
	first := ts.saves(g.Genesis, save)
	for range 3 {
		g.Handover()
	}
	g.Break(readtest.Faults{Down: 0b11})
	for _, process := range []*script{ts, newScript(t)} {
		if again := process.saves(g.Genesis, save); again.ID != first.ID {
			t.Error("a saved trade lost its receipt")
		}
	}
}
