package check

import (
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
)

const (
	missed      = "P47: an inbox left out a trade"
	heardTwice  = "P47: an inbox gave a trade twice"
	heardFalse  = "P47: an inbox gave a false trade"
	shown       = "P47: an office showed a stranger what is not its own"
	shownAsLive = "P45: a deal that had ended was shown as live"
	falseLink   = "P45: a deal was shown as ended or repeated by a trade that did neither"
)

// An ending is the cancellation of a deal, where the ledger has it.
type ending struct {
	*history.Trade
	position uint64
}

// endings returns the cancellations that are on the ledger, with or without a receipt.
func (r run) endings() map[history.DealID]ending {
	ended := make(map[history.DealID]ending, len(r.Endings))
	for i, id := range r.order.IDs {
		if t := r.byID[id]; t != nil && t.Kind == history.Cancel {
			ended[t.Deal] = ending{t, uint64(i + 1)}
		}
	}
	return ended
}

// savedBefore reports whether a trade had its receipt before some time on the clock of a part of the load.
func savedBefore(t *history.Trade, part int32, at time.Duration) bool {
	if t.Part != part {
		at -= clockSkew
	}
	return t.Outcome == history.OK && t.Done < at
}

// hearing holds what each member heard against what was sent, and against the ledger.
func (r run) hearing() {
	type told struct {
		member   int32
		position uint64
	}
	heard, ended := make(map[told]bool, len(r.Heard)), r.endings()
	for i := range r.Heard {
		item := &r.Heard[i]
		if heard[told{item.Member, item.Position}] {
			r.Add(heardTwice, "%x, to controller %d", item.ID, item.Member)
		}
		heard[told{item.Member, item.Position}] = true
		r.heardItem(item, ended)
	}
	r.Checked("heard", len(r.Heard))
	for _, p := range r.Outages {
		if failure := r.Failure(p.Outcome); failure.Code == code.BadInbox {
			r.Add(heardFalse, "to controller %d: %s", p.Member, failure.Example)
		}
	}

	watches := make(map[int32]history.Watch, len(r.Watches))
	for _, w := range r.Watches {
		watches[w.Member] = w
	}
	for i, id := range r.order.IDs {
		t, position := r.byID[id], uint64(i+1)
		if t == nil {
			continue
		}
		for _, party := range [...]int32{t.From, t.To} {
			// A member whose watch has not got as far as a trade has not missed it. The report counts that trade as unheard.
			w := watches[party]
			if !heard[told{party, position}] && (w.Cursor >= position || savedBefore(t, w.Part, w.Whole)) {
				r.Add(missed, "%x, at %d, of controller %d", id, position, party)
			}
		}
	}
}

func (r run) heardItem(item *history.Heard, ended map[history.DealID]ending) {
	t := r.byID[item.ID]
	parties := item.Got // of a cheater's trade, or of one from before the load
	if t != nil {
		parties = history.Content{From: t.From, To: t.To}
	}
	switch {
	case item.Member != parties.From && item.Member != parties.To:
		r.Add(shown, "%x, to controller %d", item.ID, item.Member)
	case !r.order.holds(item.Position, item.ID):
		r.Add(heardFalse, "%x is not at %d", item.ID, item.Position)
	case t == nil:
	case item.Got != r.Sent(t) || item.Kind != t.Kind:
		r.Add(heardFalse, "%x is not as it was sent", item.ID)
	default:
		r.links(item, t, ended)
	}
}

// links checks the office's word on what became of a trade's deal. The lab accepts no deal twice.
func (r run) links(item *history.Heard, t *history.Trade, ended map[history.DealID]ending) {
	var end ending
	if t.Kind == history.Deal {
		end = ended[t.Deal]
	}
	switch {
	case item.Repeats != 0 || item.EndedBy != 0 && item.EndedBy != end.position:
		r.Add(falseLink, "%x: repeats %d, ended by %d", item.ID, item.Repeats, item.EndedBy)
	case item.EndedBy != 0:
		r.Checked("heard_as_ended", 1)
	case end.Trade != nil && (end.position <= item.Through || savedBefore(end.Trade, item.Part, item.Asked)):
		r.Add(shownAsLive, "%x, ended at %d, to controller %d", item.ID, end.position, item.Member)
	}
}
