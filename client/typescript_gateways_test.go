//go:build typescript

package client_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
)

func TestTypeScriptMovesToTheGatewaysInForce(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile, heir := g.install(ann), newFake(t, g.World, "heir")
	submit := task{Profile: profile, Verb: "submit", To: "bob", Body: body, TimeoutMs: ample.Milliseconds()}
	ts.saves(g.Genesis, submit)

	// A roster that no block names takes no gateway away.
	g.enact(g.withGateways(g.bad, g.good, heir))
	g.endorse(g.withGateways(g.bad, heir))
	ts.saves(g.Genesis, submit)
	g.bad.set(refusing(client.ErrUnavailable))
	heir.set(refusing(client.ErrUnavailable))
	ts.saves(g.Genesis, submit)

	heir.set(vice{})
	g.enact(g.withGateways(heir))
	ts.saves(g.Genesis, submit)

	// The good gateway would serve, but it was removed, and an older roster does not bring it back.
	must(t, g.first.Save(filepath.Join(profile, "roster")), heir.stop())
	submit.TimeoutMs = 2500
	ts.expect(code.Unavailable, submit)
}

func TestTypeScriptThatOnlyReadsMovesToTheGatewaysInForce(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	drafts, _ := g.Trade(1, 100)
	read, heir := task{Profile: g.install(bob), Verb: "read", ID: drafts[0].ID(), PatienceMs: 100}, newFake(t, g.World, "heir")
	g.enact(g.withGateways(heir))
	repeatUntil(t, "the reader used the new gateway", func() bool {
		ts.expect("", read)
		return heir.count(api.GatewayServiceLookupProcedure) > 0
	})
}

func TestTypeScriptTakesUpANewRosterInTheProfileDuringACall(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile, heir := g.install(ann), newFake(t, g.World, "heir")
	submit := task{Profile: profile, Verb: "submit", To: "bob", Body: body, TimeoutMs: ample.Milliseconds()}
	ts.saves(g.Genesis, submit)

	g.enact(g.withGateways(heir))
	path := filepath.Join(profile, "roster")
	must(t, os.WriteFile(path, []byte("half a copy"), 0o600))
	handOut := sync.OnceValue(func() error { return g.inForce.Save(path) })
	lost := vice{gate: func(context.Context, string) error {
		handOut()
		return client.ErrUnavailable
	}}
	g.bad.set(lost)
	g.good.set(lost)
	ts.saves(g.Genesis, submit)
	must(t, handOut())
}

func TestTypeScriptThatIsStuckAtRemovedGatewaysLearnsTheRoster(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	drafts, _ := g.Trade(1, 100)
	profile := g.install(bob)
	g.replaceGateways()
	ts.expect("", task{Profile: profile, Verb: "read", ID: drafts[0].ID(), PatienceMs: 500, TimeoutMs: ample.Milliseconds()})
}

func TestTypeScriptWithARosterThatWasNeverOrderedSeeksTheOneInForce(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile, heir := g.install(ann), newFake(t, g.World, "heir")
	g.enact(g.withGateways(g.bad, g.good, heir))
	later := g.withGateways(g.bad, g.good)
	later.Removed = nil // as after too many removals to list, so that only the roster in force has the heir
	g.endorse(later)
	submit := task{Profile: profile, Verb: "submit", To: "bob", Body: body, PatienceMs: 100, TimeoutMs: ample.Milliseconds()}
	ts.saves(g.Genesis, submit)
	g.good.roster.Store(g.inForce)
	g.bad.set(removed) // so that only the hidden gateway takes trades
	g.good.set(removed)
	ts.saves(g.Genesis, submit)
}

func TestTypeScriptWithARosterThatWasNeverOrderedMissesNoGateway(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	profile, _ := g.install(ann), g.hideGateway()
	g.bad.set(removed) // so that only the hidden gateway takes trades
	g.good.set(removed)
	ts.saves(g.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body, PatienceMs: 100, TimeoutMs: ample.Milliseconds()})
}

func TestTypeScriptWithAShortTimeoutLearnsTheRoster(t *testing.T) {
	t.Parallel()
	g, ts := newGrid(t), newScript(t)
	drafts, _ := g.Trade(1, 100)
	read := task{Profile: g.install(bob), Verb: "read", ID: drafts[0].ID(), PatienceMs: 600_000, TimeoutMs: 10_000}
	g.replaceGateways()
	ts.expect("", read)
}
