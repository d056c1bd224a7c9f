package check

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// The kinds of violation, each under the tag of its promise in docs/promises.md.
const (
	misplaced     = "P3: a saved trade is not at its receipt's position"
	outsideLost   = "P3: a trade that another tool saved is not on the ledger"
	unsettled     = "P3: settlement missed a saved trade"
	logUnreadable = "P4: a node does not serve its log"
	logsDiffer    = "P4: the nodes' logs differ"
	outOfTime     = "P4: the order contradicts real time"
	savedTwice    = "P5: a trade has two positions"
	denied        = "P6: unknown_id followed a receipt"
	wrongRead     = "P7: a read gave the wrong trade"
	refusedRead   = "P7: an authorized read was refused"
	wrongSettled  = "P7: settlement gave the wrong trade"
	leakedRead    = "P8: a stranger read a trade"
	untestedRead  = "P8: a stranger was refused, but not by the dealers"
	ackedBadShare = "P9: an honest dealer accepted a spoilt share"
	unsent        = "P15: the ledger holds a trade that nobody sent"
	framed        = "P17: an honest gateway refused or throttled an honest trade"
)

// A run is a history with the indexes that the checks need.
type run struct {
	*history.History
	*Findings
	order   *Order
	byIndex map[uint64]*history.Trade
	byID    map[history.ID]*history.Trade
	cheats  map[history.ID][]*history.BadTrade
}

// History checks what the clients got. With settlement, one of them must have
// rebuilt every saved trade.
func History(h *history.History, order *Order, settlement bool, f *Findings) {
	r := newRun(h, order, f)
	r.positions()
	r.realTime()
	r.cheated()
	r.setbacks()
	r.lookups()
	r.reads()
	if settlement {
		r.settlement()
	}
	if len(h.Watches) > 0 {
		r.hearing()
	}
}

func newRun(h *history.History, order *Order, f *Findings) run {
	r := run{h, f, order, make(map[uint64]*history.Trade, len(h.Trades)), make(map[history.ID]*history.Trade, len(h.Trades)),
		make(map[history.ID][]*history.BadTrade)}
	for i := range h.Trades {
		t := &h.Trades[i]
		r.byIndex[t.Index], r.byID[t.ID] = t, t
	}
	for i := range h.Endings {
		r.byID[h.Endings[i].ID] = &h.Endings[i]
	}
	for i := range h.Bad {
		r.cheats[h.Bad[i].ID] = append(r.cheats[h.Bad[i].ID], &h.Bad[i])
	}
	return r
}

// holds reports whether the ledger has id at position.
func (o *Order) holds(position uint64, id history.ID) bool {
	return position >= 1 && position <= uint64(len(o.IDs)) && o.IDs[position-1] == id
}

func (r run) positions() {
	seen := make(map[history.ID]int, len(r.order.IDs))
	outside := make(map[history.ID]bool, len(r.Outside))
	for _, id := range r.Outside {
		outside[id] = true
	}
	ours := false // an earlier run may have left trades at the start
	for i, id := range r.order.IDs {
		if first, twice := seen[id]; twice {
			r.Add(savedTwice, "%x, at %d and %d", id, first, i+1)
		}
		seen[id] = i + 1
		if r.byID[id] != nil || r.cheats[id] != nil {
			ours = true
		} else if ours && !outside[id] {
			r.Add(unsent, "%x, at %d", id, i+1)
		}
	}
	for id := range outside {
		if r.Checked("outside_trades", 1); seen[id] == 0 {
			r.Add(outsideLost, "%x", id)
		}
	}
	for _, submissions := range [][]history.Trade{r.Trades, r.Resends, r.Endings} {
		for _, t := range submissions {
			if t.Outcome == history.OK && !r.order.holds(t.Position, t.ID) {
				r.Add(misplaced, "%x, at %d", t.ID, t.Position)
			}
		}
	}
	for _, t := range r.Bad {
		if t.Outcome == history.OK && !r.order.holds(t.Position, t.ID) {
			r.Add(misplaced, "%x, at %d", t.ID, t.Position)
		}
		if t.ID == (history.ID{}) && r.Failure(t.Outcome).Code == code.BadReceipt && !r.Lied(t.Gateway) {
			r.Add(misplaced, "%s, which is honest, gave a receipt for noise", t.Gateway)
		}
	}
	r.Checked("positions", len(r.order.IDs))
	r.Checked("resends", len(r.Resends))
	r.Checked("cheats", len(r.Bad))
}

// cheat returns the bad trade whose commitment took a position, or nil. A replay
// has the honest trade's commitment, and so is none.
func (r run) cheat(position uint64) *history.BadTrade {
	cheats := r.cheats[r.order.IDs[position-1]]
	if cheats == nil {
		return nil
	}
	c, commitment, _ := r.order.at(position)
	saved := commitment.Digest(r.order.Scope(c.Epoch))
	if i := slices.IndexFunc(cheats, func(t *history.BadTrade) bool { return t.Commitment == saved && t.Cheat != workload.Replay }); i >= 0 {
		return cheats[i]
	}
	return nil
}

// cheated checks that each saved trade's victims refused it. The lab knows who
// they are, and needs no test of the shares.
func (r run) cheated() {
	for i := range r.order.IDs {
		t := r.cheat(uint64(i + 1))
		if t == nil {
			continue
		}
		c, _, index := r.order.at(uint64(i + 1))
		for _, ack := range c.Acks {
			if name := r.order.Committees[c.Epoch].Seats[ack.Seat].Name; t.Seats.Has(ack.Seat) && !has(ack.Refused, index) && !r.Lied(name) {
				r.Add(ackedBadShare, "%s, of %x (%s)", name, t.ID, t.Cheat)
			}
		}
		r.Checked("cheats_saved", 1)
	}
}

// setbacks checks that only a lying gateway ever blamed an honest trade or its author.
func (r run) setbacks() {
	for s, n := range r.Setbacks {
		if !s.Blames() {
			continue
		}
		if r.Lied(s.Gateway) {
			r.Checked("refusals_by_lying_gateways", n)
		} else {
			r.Add(framed, "%s said %s %d times", s.Gateway, s.Code, n)
		}
	}
}

func (r run) lookups() {
	for _, l := range r.Lookups {
		switch failure := r.Failure(l.Outcome); {
		case l.Outcome == history.OK && !r.order.holds(l.Position, r.byIndex[l.Trade].ID):
			r.Add(misplaced, "%x, looked up at %d", r.byIndex[l.Trade].ID, l.Position)
		case failure.Code == code.UnknownID && !r.Lied(l.Gateway):
			r.Add(denied, "%x, at %s", r.byIndex[l.Trade].ID, l.Gateway)
		}
	}
	r.Checked("lookups_after_a_receipt", len(r.Lookups))
}

func (r run) reads() {
	for _, read := range r.Reads {
		if read.Trade == history.NoTrade {
			continue
		}
		t, failure := r.byIndex[read.Trade], r.Failure(read.Outcome)
		switch authorized := read.Reader == t.From || read.Reader == t.To; {
		case read.Outcome == history.OK && !authorized:
			r.Add(leakedRead, "%x, by controller %d", t.ID, read.Reader)
		case read.Outcome == history.OK && read.Got != r.Sent(t):
			r.Add(wrongRead, "%x", t.ID)
		case failure.Code == code.UnknownID:
			r.Add(denied, "%x, for a read", t.ID)
		case authorized && final(failure.Code):
			r.Add(refusedRead, "%x: %s", t.ID, failure.Example)
		case failure.Code == code.Unconfirmed: // an honest dealer withheld it, but no quorum was in reach
			r.Checked("strangers_unconfirmed", 1)
		case final(failure.Code) && failure.Code != code.NotAuthorized:
			r.Add(untestedRead, "%x: %s", t.ID, failure.Example)
		case read.Outcome == history.OK:
			r.Checked("reads", 1)
		case failure.Code == code.NotAuthorized:
			r.Checked("strangers_refused", 1)
		}
	}
}

// final reports whether a code is an answer, and not the lack of one.
func final(c code.Code) bool {
	return c != "" && c != history.Unanswered && c != code.Unavailable && c != code.Overloaded
}

func (r run) settlement() {
	rebuilt := make([]bool, len(r.order.IDs)+1)
	var last uint64
	for _, s := range r.Settled {
		if failure := r.Failure(s.Outcome); s.ID == (history.ID{}) {
			if final(failure.Code) {
				r.Add(refusedRead, "settlement, at %d: %s", s.Position, failure.Example)
			}
			continue
		}
		switch t := r.byID[s.ID]; {
		case last != 0 && s.Position != last+1:
			r.Add(wrongSettled, "position %d came after %d", s.Position, last)
		case !r.order.holds(s.Position, s.ID):
			r.Add(wrongSettled, "%x is not at %d", s.ID, s.Position)
		case t != nil && (s.Outcome != history.OK || s.Got != r.Sent(t)):
			r.Add(wrongSettled, "%x is not as it was sent", s.ID)
		case t == nil && !r.asCheated(&s):
			r.Add(wrongSettled, "%x is not as its cheater sent it", s.ID)
		default:
			rebuilt[s.Position] = true
		}
		last = s.Position
	}
	r.Checked("settled", len(r.Settled))
	for _, t := range r.Trades {
		if t.Outcome == history.OK && r.order.holds(t.Position, t.ID) && !rebuilt[t.Position] {
			r.Add(unsettled, "%x, at %d", t.ID, t.Position)
		}
	}
}

// asCheated reports whether a bad trade got the verdict of the commitment that was saved.
func (r run) asCheated(s *history.Settled) bool {
	switch t := r.cheat(s.Position); {
	case t == nil:
		return true
	case t.Junk:
		return r.Failure(s.Outcome).Code == code.MalformedTrade
	default:
		return s.Outcome == history.OK && s.Got == r.Sent(&t.Trade)
	}
}
