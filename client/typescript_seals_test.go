//go:build typescript

package client_test

import (
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/read"
)

func TestTypeScriptPutsAFailedQuestionAgainWithItsSeal(t *testing.T) {
	s, ts := scripted(t, 4)
	author := s.profile(t, ann, s.good)
	submit := func() *client.Receipt {
		return ts.saves(s.Genesis, task{Profile: author, Verb: "submit", To: "bob", Body: body})
	}
	showsSeals(t, s, submit, func(id client.ID) { ts.reads(author, id, "any", body) }, func(r *client.Receipt) {
		reader := s.profile(t, bob, s.good)
		file, err := r.MarshalJSON()
		must(t, err)
		ts.expect("", task{Profile: reader, Verb: "verify", Receipt: file})
		ts.reads(reader, r.ID, "any", body)
	})
}

// Until the seal is shown, each query is answered by one more of the 21 liars, who could each take 3 s over it.
func TestTypeScriptShowsItsSealOnceAReadFallsShort(t *testing.T) {
	s, ts := scripted(t, 64)
	author := s.profile(t, ann, s.good)
	receipt := ts.saves(s.Genesis, task{Profile: author, Verb: "submit", To: "bob", Body: body})
	var shown atomic.Bool
	var stalled atomic.Uint32
	s.good.set(vice{
		shown: func(sealed []byte) error {
			shown.Store(len(sealed) > 0)
			return nil
		},
		read: func(*read.Query) *api.ReadResponse {
			if shown.Load() {
				return nil
			}
			return &api.ReadResponse{Answers: []*api.Answer{{Seat: stalled.Add(1) % 21, Answer: []byte("junk")}}}
		},
	})
	ts.reads(author, receipt.ID, "any", body)
	if stalled.Load() != 1 {
		t.Errorf("%d queries came without the seal", stalled.Load())
	}
}
