//go:build typescript

package client_test

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestTypeScriptTakesColumnsOneAtATime(t *testing.T) {
	s, ts := scripted(t, 64)
	id, b, faults := s.SaveJunkAmongLenders()
	for _, f := range faults {
		s.Break(f)
		ts.expect(code.MalformedTrade, task{Profile: s.profile(t, bob, s.good), Verb: "read", ID: id})
	}
	for _, q := range s.Queries() {
		if q.Text == read.Columns && q.ColumnSize != b.Manifest.ColumnSize() {
			t.Errorf("a query says that a column has %d bytes, not %d", q.ColumnSize, b.Manifest.ColumnSize())
		}
	}
}

func TestTypeScriptGoesOnToColumnsWhenItLacksLentRuns(t *testing.T) {
	s, ts := scripted(t, 64)
	draft := s.Draft(share.MaxBody)
	staller := s.SaveAmongStallers(draft, 1)
	s.good.set(vice{dealers: staller})
	ts.expect("", task{Profile: s.profile(t, bob, s.good), Verb: "read", ID: draft.ID()})
	if staller.Waits() > 9 {
		t.Errorf("the read waited for %d queries of 3 s each", staller.Waits())
	}
}

func TestTypeScriptOutlastsLiarsWhoFillEachResponse(t *testing.T) {
	s, ts := scripted(t, 64)
	for lacking, spoiled := range map[string]bool{"key share": false, "run": true} {
		s.Break(readtest.Faults{})
		draft := s.Draft(share.MaxBody)
		staller := s.SaveAmongFillers(draft, spoiled)
		staller.Pause = 2100 * time.Millisecond
		s.good.set(vice{dealers: staller})
		ts.expect("", task{Profile: s.profile(t, bob, s.good), Verb: "read", ID: draft.ID()})
		if staller.Waits() > 3 {
			t.Errorf("for one %s, the read waited for %d queries of 3 s each", lacking, staller.Waits())
		}
	}
}
