// Package check holds the history of a run against the ledger that it left.
package check

import (
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/lab/history"
)

// The kinds of violation.
const (
	logUnreadable = "a node does not serve its log"
	logsDiffer    = "the nodes' logs differ"
	savedTwice    = "a trade has two positions"
	misplaced     = "a saved trade is not at its receipt's position"
	unsent        = "the ledger holds a trade that nobody sent"
	badReceipt    = "a receipt does not verify offline"
	wrongRead     = "a read gave the wrong trade"
	refusedRead   = "an authorized read was refused"
	leakedRead    = "a stranger read a trade"
	untestedRead  = "a stranger was refused, but not by the dealers"
	wrongSettled  = "settlement gave the wrong trade"
	unsettled     = "settlement missed a saved trade"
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
	r := run{h, f, order, make(map[uint64]*history.Trade, len(h.Trades)), make(map[history.ID]*history.Trade, len(h.Trades)),
		make(map[history.ID][]*history.BadTrade)}
	for i := range h.Trades {
		t := &h.Trades[i]
		r.byIndex[t.Index], r.byID[t.ID] = t, t
	}
	for i := range h.Bad {
		r.cheats[h.Bad[i].ID] = append(r.cheats[h.Bad[i].ID], &h.Bad[i])
	}
	r.positions()
	r.reads()
	if settlement {
		r.settlement()
	}
}

// holds reports whether the ledger has id at position.
func (o *Order) holds(position uint64, id history.ID) bool {
	return position >= 1 && position <= uint64(len(o.IDs)) && o.IDs[position-1] == id
}

func (r run) sent(t *history.Trade) history.Content {
	return history.Content{From: t.From, To: t.To, Body: history.SumOf(r.Bodies.Body(t.Index, int(t.Bytes)))}
}

func (r run) positions() {
	seen := make(map[history.ID]int, len(r.order.IDs))
	ours := false // an earlier run may have left trades at the start
	for i, id := range r.order.IDs {
		if first, twice := seen[id]; twice {
			r.Add(savedTwice, "%x, at %d and %d", id, first, i+1)
		}
		seen[id] = i + 1
		if r.byID[id] != nil || r.cheats[id] != nil {
			ours = true
		} else if ours {
			r.Add(unsent, "%x, at %d", id, i+1)
		}
	}
	for _, submissions := range [][]history.Trade{r.Trades, r.Resends} {
		for _, t := range submissions {
			if t.Outcome == history.OK && !r.order.holds(t.Position, t.ID) {
				r.Add(misplaced, "%x, at %d", t.ID, t.Position)
			}
		}
	}
}

func (r run) reads() {
	for _, read := range r.Reads {
		t, failure := r.byIndex[read.Trade], r.Failure(read.Outcome)
		switch authorized := read.Reader == t.From || read.Reader == t.To; {
		case read.Outcome == history.OK && !authorized:
			r.Add(leakedRead, "%x, by controller %d", t.ID, read.Reader)
		case read.Outcome == history.OK && read.Got != r.sent(t):
			r.Add(wrongRead, "%x", t.ID)
		case authorized && final(failure.Code):
			r.Add(refusedRead, "%x: %s", t.ID, failure.Example)
		case final(failure.Code) && failure.Code != code.NotAuthorized:
			r.Add(untestedRead, "%x: %s", t.ID, failure.Example)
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
		case t != nil && (s.Outcome != history.OK || s.Got != r.sent(t)):
			r.Add(wrongSettled, "%x is not as it was sent", s.ID)
		default:
			rebuilt[s.Position] = true
		}
		last = s.Position
	}
	for _, t := range r.Trades {
		if t.Outcome == history.OK && r.order.holds(t.Position, t.ID) && !rebuilt[t.Position] {
			r.Add(unsettled, "%x, at %d", t.ID, t.Position)
		}
	}
}

// Receipts checks the receipts that were kept as a third party would, from
// genesis alone.
func Receipts(h *history.History, g *genesis.Genesis, order *Order, f *Findings) error {
	offline, err := client.Connect(g, client.Options{})
	if err != nil {
		return err
	}
	defer offline.Close()
	for _, kept := range h.Receipts {
		if receipt, err := offline.VerifyReceipt(kept.JSON); err != nil {
			f.Add(badReceipt, "trade %d: %v", kept.Trade, err)
		} else if !order.holds(receipt.Position, receipt.ID) {
			f.Add(misplaced, "%v, at %d", receipt.ID, receipt.Position)
		}
	}
	return nil
}
