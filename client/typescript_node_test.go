//go:build typescript

package client_test

import (
	"os/exec"
	"testing"
	"time"

	"tidewater.example/sealed/internal/devnet"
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
