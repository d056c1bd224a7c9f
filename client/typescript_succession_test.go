//go:build typescript

package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestRetiredKeysOfTheAuthorityMisleadNoTypeScriptMember(t *testing.T) {
	retiredKeysMisleadNobody(t, sendToBobInTypeScript(t))
}

func TestHeirsOfAnUnorderedTransferMisleadNoTypeScriptMember(t *testing.T) {
	unorderedHeirsMisleadNobody(t, sendToBobInTypeScript(t))
}

func sendToBobInTypeScript(t *testing.T) func(g *grid, profile string) (client.ID, error) {
	return func(g *grid, profile string) (client.ID, error) {
		ts, submit := newScript(t), task{Profile: profile, Verb: "submit", To: "bob", Body: body}
		if g.good.roster.Load() != g.inForce {
			submit.TimeoutMs = 2000
		}
		got := ts.call(submit)
		for giveUp := time.Now().Add(ample); got.Code == client.ErrUnavailable && time.Now().Before(giveUp); {
			got = ts.call(submit) // on a busy machine the time may run out before the tip is proven
		}
		if got.Code != "" {
			return client.ID{}, got.Code.Errorf("%s", got.Message)
		}
		receipt, err := client.VerifyReceipt(g.Genesis, got.Receipt)
		must(t, err)
		_, err = client.LoadRoster(filepath.Join(profile, "fetched-roster.json"), g.Genesis)
		return receipt.ID, err
	}
}

func TestTypeScriptTakesAnchorsOnlyFromThePresentKeys(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	succession, heir := g.heirs()
	g.Succession = succession
	g.Handover()
	knowing, newcomer := g.install(ann), g.install(ann)
	submit := func(profile string) task {
		return task{Profile: profile, Verb: "submit", To: "bob", Body: body, TimeoutMs: 300_000}
	}
	ts := newScript(t)
	ts.saves(g.Genesis, submit(knowing))
	for range 8 {
		g.Handover()
	}
	byRetired := g.Anchor()
	byHeir := *byRetired
	byHeir.Succession, byHeir.Endorsements = succession, []genesis.Endorsement{genesis.Endorse(heir, byRetired.Digest(g.Genesis.ID()))}
	g.Handover()
	serve := func(d *ledger.Decree) { // they then give no seals before it
		g.bad.anchor.Store(d)
		g.good.anchor.Store(d)
	}

	serve(byRetired)
	short := submit(knowing)
	short.TimeoutMs = 2000
	if got := ts.call(short); got.Code == "" {
		t.Error("the member jumped by an anchor of the retired key")
	}
	serve(&byHeir)
	ts.saves(g.Genesis, submit(knowing))
	ts.saves(g.Genesis, submit(newcomer))
}

func TestTypeScriptLearnsOfANewAuthorityFromItsRoster(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	reader := g.install(bob)
	g.replaceKeys("ann", newAnn)
	newcomer, _ := g.start(g.install(newAnn))
	receipt, err := newcomer.Submit(within(t, ample), counterparty, body)
	must(t, err)
	ts.expect("", task{Profile: reader, Verb: "read", ID: receipt.ID})
	g.retireAuthority()
	g.bad.roster.Store(g.inForce)
	ts.expect("", task{Profile: reader, Verb: "rosterOfLastRead"})
}
