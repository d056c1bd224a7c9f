//go:build typescript

package client_test

import (
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
)

func TestTypeScriptStopsOnlyForAProvenVersion(t *testing.T) {
	s, ts := scripted(t, 4)
	s.bad.set(claimsANewerVersion)
	submit := task{Profile: s.profile(t, ann, s.bad, s.good), Verb: "submit", To: "bob", Body: body}
	old := ts.expect("", submit).Receipt
	ts.expect(code.Unavailable, task{Profile: s.profile(t, ann, s.bad), Verb: "submit", To: "bob", Body: body, TimeoutMs: 300})

	s.Protocol = committee.Version + 1
	s.Handover()
	ts.expect(code.TooOld, submit)
	ts.expect(code.TooOld, task{Profile: s.profile(t, ann, s.good), Verb: "submit", To: "bob", Body: body})
	ts.expect("", task{Profile: submit.Profile, Verb: "verify", Receipt: old})
}
