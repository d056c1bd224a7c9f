package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
)

// heardWell returns a run of two deals between controllers 1 and 2, and a cancellation of the first at position 3.
// Each is saved a second after the last. Both parties hear of each in news of its own, controller 1 in Heard[2*i].
func heardWell() (*history.History, *Order) {
	h, order := &history.History{Failures: []history.Failure{{Code: code.BadInbox}, {Code: code.Unavailable}}}, new(Order)
	for i := range uint64(3) {
		at := time.Duration(i+1) * time.Second
		t := history.Trade{
			Index: i % 2, From: 1, To: 2, ID: history.ID{1, byte(i)}, Position: i + 1, Began: at, Done: at,
			Kind: history.Deal, Deal: history.DealID{byte(1 + i%2)}, Body: history.Sum{byte(i)},
		}
		if i < 2 {
			h.Trades = append(h.Trades, t)
		} else {
			t.Kind = history.Cancel
			h.Endings = append(h.Endings, t)
		}
		order.IDs = append(order.IDs, t.ID)
		for _, member := range []int32{1, 2} {
			h.Heard = append(h.Heard, history.Heard{
				Member: member, Asked: at + time.Millisecond, Through: t.Position, Position: t.Position, ID: t.ID, Kind: t.Kind, Got: h.Sent(&t),
			})
		}
	}
	h.Watches = []history.Watch{{Member: 1, Cursor: 3, Whole: 4 * time.Second}, {Member: 2, Cursor: 3, Whole: 4 * time.Second}}
	return h, order
}

// lastUnheard has controller 2 stop before the cancellation, with its last whole answer asked for at some time in some part.
func lastUnheard(part int32, asked time.Duration) func(*history.History) {
	return func(h *history.History) {
		h.Heard, h.Watches[1] = h.Heard[:5], history.Watch{Member: 2, Part: part, Cursor: 2, Whole: asked}
	}
}

func TestEachCheckOfHearingCanFail(t *testing.T) {
	const justAfterTheEnding = 3*time.Second + time.Millisecond
	for i, c := range []struct {
		want  string
		spoil func(*history.History)
	}{
		{"", func(*history.History) {}},
		{missed, func(h *history.History) { h.Heard, h.Watches[0].Whole = h.Heard[1:], 0 }},
		{missed, func(h *history.History) { h.Heard = slices.Delete(h.Heard, 1, 2) }},
		{missed, lastUnheard(0, justAfterTheEnding)},
		{"", lastUnheard(1, justAfterTheEnding)},
		{missed, lastUnheard(1, justAfterTheEnding+clockSkew)},
		{"", lastUnheard(0, 2*time.Second)},
		{heardTwice, func(h *history.History) { h.Heard = append(h.Heard, h.Heard[2]) }},
		{heardFalse, func(h *history.History) { h.Heard[0].Got.Body[1]++ }},
		{heardFalse, func(h *history.History) { h.Heard[0].Kind = history.Other }},
		{heardFalse, func(h *history.History) { h.Heard[0].Position = 9 }},
		{heardFalse, func(h *history.History) { h.Outages = []history.Outage{{Outcome: 1}} }},
		{"", func(h *history.History) { h.Outages = []history.Outage{{Outcome: 2}} }},
		{shown, func(h *history.History) { h.Heard[0].Member = 3 }},
		{shownAsLive, func(h *history.History) { h.Heard[0].Through = 3 }},
		{shownAsLive, func(h *history.History) { h.Heard[0].Asked = justAfterTheEnding }},
		{"", func(h *history.History) { h.Heard[0].Through, h.Heard[0].EndedBy = 3, 3 }},
		{falseLink, func(h *history.History) { h.Heard[0].EndedBy = 2 }},
		{falseLink, func(h *history.History) { h.Heard[2].EndedBy = 3 }},
		{falseLink, func(h *history.History) { h.Heard[2].Repeats = 1 }},
		{misplaced, func(h *history.History) { h.Endings[0].Position = 2 }},
	} {
		h, order := heardWell()
		c.spoil(h)
		var f Findings
		History(h, order, false, &f)
		if got := strings.Join(f.List(), "\n"); !strings.HasPrefix(got, c.want) || c.want == "" && got != "" {
			t.Errorf("case %d: got %q, want %q", i, got, c.want)
		}
	}
}
