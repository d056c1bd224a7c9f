package main

import (
	"cmp"
	"slices"
)

// A hearing is what the judge knows of one watcher, up to the news that it has judged.
type hearing struct {
	trades  []item          // the member's, in order
	endings []uint64        // the positions that ended its deals, in order
	told    map[uint64]bool // those of which its watch has told it
	cursor  uint64
}

func (h *history) hearingOf(member string) *hearing {
	if known := h.hearings[member]; known != nil {
		return known
	}
	w := &hearing{told: map[uint64]bool{}}
	for _, it := range h.log.Items {
		if h.drafts[it.ID].names(member) {
			w.trades = append(w.trades, it)
		}
	}
	for _, d := range h.debts {
		if d.ended != 0 && (d.Seller == member || d.Buyer == member) {
			w.endings = append(w.endings, d.ended)
		}
	}
	slices.Sort(w.endings)
	h.hearings[member] = w
	return w
}

// firstAfter returns the index of the member's first trade after a position.
func (w *hearing) firstAfter(position uint64) int {
	i, _ := slices.BinarySearchFunc(w.trades, position+1, func(it item, p uint64) int { return cmp.Compare(it.Position, p) })
	return i
}

// judgeNews holds one piece of news against the member's trades between the cursors before and after it.
// The watchers store their cursors and never crash, and no trade is written off, so no trade may come twice.
func (h *history) judgeNews(e *event) {
	w := h.hearingOf(e.Who)
	h.hold(e.From == w.cursor && e.From <= e.Position && e.Position <= uint64(len(h.log.Items)), "P61", "a watch's cursor goes on from the last one, within the ledger", e, "it goes from", e.From, "to", e.Position)
	w.cursor = e.Position

	next := w.firstAfter(max(e.From, e.Position))
	due := w.trades[w.firstAfter(e.From):next]
	var given []item
	for _, it := range e.Items {
		draft := h.drafts[it.ID]
		h.hold(draft.names(e.Who), "B8 P47 P62", "a watch gives a trade only to its parties", e, "position", it.Position)
		h.hold(h.asSent(it) && h.positions[it.ID] == it.Position, "B15 P47 P61", "a watch gives what was sent, at its position", e, "position", it.Position)
		h.judgeEnding(w, e, it)
		if !it.Amended {
			given = append(given, it)
		}
	}
	same := slices.EqualFunc(given, due, func(a, b item) bool { return a.Position == b.Position })
	h.hold(same, "B15 P61", "a watch gives each of the member's trades once, in order", e, "it gives", len(given), "of the", len(due), "after position", e.From)

	for ; len(w.endings) > 0 && w.endings[0] <= e.Position; w.endings = w.endings[1:] {
		h.hold(w.told[w.endings[0]], "P45 P63", "a watch that passes a deal's ending has told of it", e, "position", w.endings[0])
	}
	if next < len(w.trades) {
		later := w.trades[next]
		receipt := h.receipts[later.ID]
		h.hold(receipt == nil || receipt.Time >= e.Time, "P63", "a watch's time passes no trade that it has yet to give", e, "position", later.Position)
	}
}

// takesEffectAt reports whether an amended item's place is the position that made its void or its adjustment whole.
func (h *history) takesEffectAt(it item) bool {
	draft := h.drafts[it.ID]
	if draft == nil || draft.Claim == nil || h.debts[draft.Claim.Deal] == nil || it.AmendedAt == 0 {
		return false
	}
	d := h.debts[draft.Claim.Deal]
	if a := d.adjustments[revision{draft.Claim.Revision, draft.Claim.AdjustedWh}]; it.Kind == "adjust" {
		return a != nil && a.whole == it.AmendedAt
	}
	return it.Kind == "void" && it.EndedBy == it.AmendedAt && d.ended == it.AmendedAt
}

// judgeEnding notes what an item says about the end of a deal, which must be true.
func (h *history) judgeEnding(w *hearing, e *event, it item) {
	ending := it.EndedBy
	if it.Kind == "cancel" {
		ending = it.Position
	}
	if it.Amended {
		inPlace := e.From < it.AmendedAt && it.AmendedAt <= e.Position
		h.hold(inPlace && h.takesEffectAt(it), "P61 P63", "a void or an adjustment comes again only at the position that makes it whole", e, "position", it.Position)
	}
	if ending == 0 {
		return
	}
	w.told[ending] = true
	var ended uint64
	if draft := h.drafts[it.ID]; draft != nil && draft.Claim != nil && h.debts[draft.Claim.Deal] != nil {
		ended = h.debts[draft.Claim.Deal].ended
	}
	h.hold(ending == ended, "P45 P63", "a watch ends a deal only by the trade that ended it", e, "position", it.Position)
}
