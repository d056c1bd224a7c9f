//go:build typescript

package client_test

import (
	"testing"

	"tidewater.example/sealed/client"
)

func TestTypeScriptPutsAFailedQuestionAgainWithItsSeal(t *testing.T) {
	s, ts := scripted(t, 4)
	author := s.profile(t, ann, s.good)
	submit := func() *client.Receipt {
		return ts.saves(s.Genesis, request{Profile: author, Verb: "submit", To: "bob", Body: body})
	}
	showsSeals(t, s, submit, func(id client.ID) { ts.reads(author, id, "any", body) }, func(r *client.Receipt) {
		reader := s.profile(t, bob, s.good)
		file, err := r.MarshalJSON()
		must(t, err)
		ts.expect("", request{Profile: reader, Verb: "verify", Receipt: file})
		ts.reads(reader, r.ID, "any", body)
	})
}
