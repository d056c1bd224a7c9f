package check

import (
	"math"
	"slices"
	"time"

	"tidewater.example/sealed/internal/lab/history"
)

// clockSkew is how far the clocks of two parts of a load may differ. Within a part,
// times are compared exactly.
const clockSkew = 250 * time.Millisecond

// realTime checks that a trade which was begun after another had its receipt comes
// later in the order. It goes by where the ledger has each trade, whatever the
// receipts say, and it includes trades that were saved and never got a receipt.
func (r run) realTime() {
	firstReceipt := make(map[history.ID]time.Duration) // of trades that were sent twice
	for _, t := range r.Resends {
		if t.Outcome == history.OK {
			firstReceipt[t.ID] = t.Done
		}
	}
	// A receipt is the earliest that was verified for any trade further on in the order.
	type receipt struct {
		position int
		done     time.Duration
	}
	const never = time.Duration(math.MaxInt64 / 2)
	inAnyPart, inPart := receipt{done: never}, make(map[int32]receipt)
	compared := 0
	for i, id := range slices.Backward(r.order.IDs) {
		t := r.byID[id]
		if t == nil {
			continue
		}
		own, ok := inPart[t.Part]
		if !ok {
			own.done = never
		}
		compared++
		const complaint = "%x, at %d, was begun %v after the trade at %d had its receipt"
		if own.done < t.Began {
			r.Add(outOfTime, complaint, id, i+1, t.Began-own.done, own.position)
		} else if inAnyPart.done+clockSkew < t.Began {
			r.Add(outOfTime, complaint, id, i+1, t.Began-inAnyPart.done, inAnyPart.position)
		}

		done, resent := firstReceipt[id]
		if !resent {
			done = never
		}
		if t.Outcome == history.OK {
			done = min(done, t.Done)
		}
		if done < own.done {
			inPart[t.Part] = receipt{i + 1, done}
		}
		if done < inAnyPart.done {
			inAnyPart = receipt{i + 1, done}
		}
	}
	r.Checked("trades_in_real_time_order", compared)
}
