package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

const (
	refused history.Outcome = iota + 1
	unanswered
	unknown
)

// sound returns a run of four trades in which nothing went wrong.
func sound() (*history.History, *Order) {
	h := &history.History{Failures: []history.Failure{{Code: code.NotAuthorized}, {Code: history.Unanswered}, {Code: code.UnknownID}}}
	order := new(Order)
	for i := range uint64(4) {
		t := history.Trade{Index: i, From: 1, To: 2, Bytes: 100, ID: history.ID{1, byte(i)}, Position: i + 1}
		got := history.Content{From: 1, To: 2, Body: history.SumOf(h.Bodies.Body(i, 100))}
		h.Trades, h.Resends = append(h.Trades, t), append(h.Resends, t)
		h.Reads = append(h.Reads, history.Read{Trade: i, Reader: 2, Got: got})
		h.Settled = append(h.Settled, history.Settled{Position: t.Position, ID: t.ID, Got: got})
		h.Lookups = append(h.Lookups, history.Lookup{Trade: i, Position: t.Position})
		order.IDs = append(order.IDs, t.ID)
	}
	h.Reads = append(h.Reads, history.Read{Reader: 3, Outcome: refused}, history.Read{Reader: 1, Outcome: unanswered})
	return h, order
}

func withALyingGateway(h *history.History) {
	h.Faults = []history.Fault{{Fault: workload.Fault{Kind: workload.Lie, Who: workload.Gateways}, Victims: []history.Victim{{Name: "liar"}}}}
}

func noiseSavedBy(gateway string) func(*history.History, *Order) {
	return func(h *history.History, _ *Order) {
		withALyingGateway(h)
		h.Failures[unknown-1].Code, h.Bad = code.BadReceipt, []history.BadTrade{{Trade: history.Trade{Outcome: unknown}, Gateway: gateway}}
	}
}

func setback(gateway string, c code.Code) func(*history.History, *Order) {
	return func(h *history.History, _ *Order) {
		withALyingGateway(h)
		h.Setbacks = map[history.Setback]int{{Gateway: gateway, Code: c}: 1}
	}
}

// begunLate has some part begin the second trade after all the others had their receipts.
func begunLate(part int32, by time.Duration) func(*history.History, *Order) {
	return func(h *history.History, _ *Order) {
		h.Trades[1].Part, h.Trades[1].Began, h.Trades[1].Done, h.Resends[1].Done = part, by, by, by
	}
}

func TestEachCheckCanFail(t *testing.T) {
	for _, c := range []struct {
		want  string
		spoil func(*history.History, *Order)
	}{
		{"", func(*history.History, *Order) {}},
		{savedTwice, func(_ *history.History, o *Order) { o.IDs = append(o.IDs, o.IDs[0]) }},
		{unsent, func(_ *history.History, o *Order) { o.IDs = append(o.IDs, history.ID{9}) }},
		{"", func(h *history.History, o *Order) { h.Outside, o.IDs = []history.ID{{9}}, append(o.IDs, history.ID{9}) }},
		{unsent, func(h *history.History, o *Order) {
			h.Outside, o.IDs = []history.ID{{9}}, append(o.IDs, history.ID{9}, history.ID{9, 1})
		}},
		{savedTwice, func(h *history.History, o *Order) {
			h.Outside, o.IDs = []history.ID{{9}}, append(o.IDs, history.ID{9}, history.ID{9})
		}},
		{outsideLost, func(h *history.History, _ *Order) { h.Outside = []history.ID{{9}} }},
		{misplaced, func(_ *history.History, o *Order) { o.IDs = o.IDs[:3] }},
		{misplaced, func(h *history.History, _ *Order) { h.Resends[1].Position = 3 }},
		{outOfTime, begunLate(0, time.Nanosecond)},
		{"", begunLate(1, clockSkew)},
		{outOfTime, begunLate(1, clockSkew+time.Nanosecond)},
		{outOfTime, func(h *history.History, o *Order) { // only the copies of the later trades got receipts
			begunLate(0, time.Second)(h, o)
			h.Trades[2].Outcome, h.Trades[3].Outcome = unanswered, unanswered
		}},
		{"", func(h *history.History, _ *Order) {
			h.Reads = append(h.Reads, history.Read{Trade: history.NoTrade, Outcome: unanswered})
		}},
		{wrongRead, func(h *history.History, _ *Order) { h.Reads[1].Got = h.Reads[0].Got }},
		{wrongRead, func(h *history.History, _ *Order) { h.Reads[1].Got.From = 7 }},
		{leakedRead, func(h *history.History, _ *Order) { h.Reads[1].Reader = 3 }},
		{refusedRead, func(h *history.History, _ *Order) { h.Reads[1].Outcome = refused }},
		{refusedRead, func(h *history.History, _ *Order) { h.Settled = append(h.Settled, history.Settled{Outcome: refused}) }},
		{untestedRead, func(h *history.History, _ *Order) { h.Failures[0].Code = code.Malformed }},
		{denied, func(h *history.History, _ *Order) { h.Failures[0].Code = code.UnknownID }},
		{denied, func(h *history.History, _ *Order) { h.Lookups[0].Outcome = unknown }},
		{misplaced, func(h *history.History, _ *Order) { h.Lookups[0].Position++ }},
		{misplaced, func(h *history.History, _ *Order) { h.Bad = []history.BadTrade{{Trade: history.Trade{Position: 1}}} }},
		{misplaced, func(h *history.History, _ *Order) {
			h.Failures[unknown-1].Code, h.Bad = code.BadReceipt, []history.BadTrade{{Trade: history.Trade{Outcome: unknown}}}
		}},
		{"", noiseSavedBy("liar")},
		{misplaced, noiseSavedBy("honest")},
		{"", setback("liar", code.BadShare)},
		{"", setback("honest", code.Overloaded)},
		{framed, setback("honest", code.BadShare)},
		{framed, setback("honest", code.Throttled)},
		{wrongSettled, func(h *history.History, _ *Order) { h.Settled[1].Got.Body[0]++ }},
		{wrongSettled, func(h *history.History, _ *Order) { slices.Reverse(h.Settled) }},
		{unsettled, func(h *history.History, _ *Order) { h.Settled = h.Settled[1:] }},
	} {
		h, order := sound()
		c.spoil(h, order)
		var f Findings
		History(h, order, true, &f)
		if got := strings.Join(f.List(), "\n"); !strings.HasPrefix(got, c.want) || c.want == "" && got != "" {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
