//go:build typescript

package client_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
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
	for i, address := range []string{"127.0.0.256:7000", "[::1%lo]:1", "127.0.0.1:99999", "127.0.0.1:port", "127.0.0.1:"} {
		gateways = append(gateways, &fake{Gateway: client.Gateway{Name: fmt.Sprint("odd", i), Address: address, Key: sign.NewKey().Public()}})
	}
	profile := s.profile(t, ann, gateways...)
	gopher, err := client.Open(profile)
	must(t, err)
	defer gopher.Close()
	_, err = gopher.Submit(within(t, time.Minute), counterparty, body) // the control
	must(t, err)
	ts.saves(s.Genesis, task{Profile: profile, Verb: "burst", To: "bob", Body: body, PatienceMs: patience.Milliseconds()})
}

func TestTypeScriptLetsGoOfCallsThatHaveEnded(t *testing.T) { runScenarios(t, "shared-signal") }

// Two programs share a profile. The one that has been idle looks up a trade of epoch 2, and nobody lies.
func TestTypeScriptCheckpointNeverMovesBack(t *testing.T) {
	s, ts := scripted(t, 4)
	profile := s.profile(t, ann, s.good)
	idle, busy := profile, profile+"/."
	epoch := func() uint64 {
		data, err := os.ReadFile(filepath.Join(profile, "checkpoint"))
		must(t, err)
		kept, err := ledger.NewVerifier(s.Genesis).Resume(data)
		must(t, err)
		return kept.Epoch
	}
	ts.saves(s.Genesis, task{Profile: idle, Verb: "submit", To: "bob", Body: body})
	s.Handover()
	drafts, _ := s.Trade(1, 100)
	for range 3 {
		s.Handover()
	}
	ts.saves(s.Genesis, task{Profile: busy, Verb: "submit", To: "bob", Body: body})
	before := epoch()
	ts.saves(s.Genesis, task{Profile: idle, Verb: "lookup", ID: drafts[0].ID()})
	if after := epoch(); before != 5 || after < before {
		t.Errorf("the checkpoint went from epoch %d to epoch %d", before, after)
	}
}

// A link to a folder is a file that exists and that nobody can read, not even root.
func TestTypeScriptReplacesACheckpointThatCannotBeRead(t *testing.T) {
	s, ts := scripted(t, 4)
	profile := s.profile(t, ann, s.good)
	path := filepath.Join(profile, "checkpoint")
	must(t, os.Symlink(t.TempDir(), path))
	ts.saves(s.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body})
	data, err := os.ReadFile(path)
	must(t, err)
	_, err = ledger.NewVerifier(s.Genesis).Resume(data)
	must(t, err)
}

func TestTypeScriptSendsNoSplitThatDoesNotOpen(t *testing.T) {
	s, ts := scripted(t, 4)
	ts.expect(code.Malformed, task{Profile: s.profile(t, ann, s.good), Verb: "save", Draft: s.miscomputedDraft()})
	if sent := s.good.count(submits); sent > 0 {
		t.Errorf("it was sent %d times", sent)
	}
}
