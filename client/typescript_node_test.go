//go:build typescript

package client_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/devnet"
	"tidewater.example/sealed/internal/sign"
)

// runScenarios runs scenarios of test/scenarios.ts on real processes. Each must exit with 0.
func runScenarios(t *testing.T, scenarios ...string) {
	c := newCluster(t, devnet.Options{Dealers: 4})
	ctx := within(t, 5*time.Minute)
	must(t, c.Up(ctx))
	for _, name := range scenarios {
		t.Run(name, func(t *testing.T) {
			node := exec.CommandContext(ctx, "node", "--expose-gc", typescriptDir+"/dist/test/scenarios.js", name, c.ProfileDir("m0"))
			if out, err := node.CombinedOutput(); err != nil {
				t.Errorf("the controller's process ended with %v:\n%s", err, out)
			}
		})
	}
}

// The first scenario is the control: the handshake is as late, but has no junk behind it.
func TestTypeScriptOutlivesJunkAfterAHandshake(t *testing.T) {
	runScenarios(t, "late-handshake", "late-handshake-and-junk")
}

// `sealed operator add-gateway` and the authority's commands take addresses that are no URL.
func TestTypeScriptGoesRoundAnOddAddress(t *testing.T) {
	s, ts := scripted(t, 4)
	gateways := []*fake{s.good}
	for i, address := range []string{"127.0.0.256:7000", "[::1%lo]:1"} {
		gateways = append(gateways, &fake{Gateway: client.Gateway{Name: fmt.Sprint("odd", i), Address: address, Key: sign.NewKey().Public()}})
	}
	profile := s.profile(t, ann, gateways...)
	gopher, err := client.Open(profile)
	must(t, err)
	defer gopher.Close()
	_, err = gopher.Submit(within(t, time.Minute), counterparty, body) // the control
	must(t, err)
	ts.saves(s.Genesis, request{Profile: profile, Verb: "burst", To: "bob", Body: body, PatienceMs: patience.Milliseconds()})
}

func TestTypeScriptLetsGoOfCallsThatHaveEnded(t *testing.T) { runScenarios(t, "shared-signal") }
