package oldrefs

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater.example/sealed/internal/crypto/share"
)

// A Standing is what the ledger shows of a saved trade. Of several trades under one reference, the list keeps the highest.
type Standing uint8

const (
	Foreign    Standing = iota // another member made it
	Void                       // it binds nobody, or is malformed
	KeyLost                    // a card whose secret key is lost may have made it, so it cannot be read
	WrittenOff                 // the authority has declared it lost, so it cannot be read
	Binding                    // it binds its two parties
	Unjudged                   // it was not read, because a slip gave its reference
)

// A Trade is a saved trade from before version 4 that the search has met, or that a slip names.
type Trade struct {
	Position uint64
	ID       share.ID
	Standing Standing
	Marked   bool // the trade was read, and carries the mark of its reference
	Mark     share.Mark
	Order    share.Mark // the OrderMark of a trade that was read, and is Binding
}

// An Outcome is what a member's trades and slips come to.
type Outcome struct {
	// ToJudge are Unjudged trades that their slips do not settle. Unless it is empty, the rest is not final.
	ToJudge []share.ID

	Entries []Entry // for the List
	Unsent  []Slip  // whose drafts were never saved
	Unnamed int     // trades that bind, and have no reference that is known
	Foreign int     // slips whose trades are not this member's on this ledger

	// Each of these needs the owner's word.
	Reused     [][]share.ID // for each reference that stood for several orders, their IDs, beginning with that of its Entry
	WrittenOff []share.ID
	Damaged    []Slip // of references that have no trade that may bind
}

// Decide gives each reference its trade. Trades must hold every saved trade that a slip names, so that any other is proven absent.
func Decide(trades []Trade, slips []Slip) (o Outcome) {
	saved := make(map[share.ID]Trade, len(trades))
	under := make(map[share.Mark][]Trade, len(trades))
	named := make(map[share.ID]bool, len(trades))
	add := func(mark share.Mark, t Trade) {
		named[t.ID] = true
		if !slices.Contains(under[mark], t) {
			under[mark] = append(under[mark], t)
		}
	}
	for _, t := range trades {
		saved[t.ID] = t
		if t.Marked {
			add(t.Mark, t)
		}
	}
	unsent, damaged := make(map[share.Mark][]share.ID), make(map[share.Mark]bool)
	for _, s := range slips {
		t, isSaved := saved[s.ID]
		switch {
		case s.Damaged:
			damaged[*s.Mark] = true
		case s.Mark == nil:
		case isSaved && t.Standing != Foreign:
			add(*s.Mark, t)
		case isSaved || s.Draft == nil:
			o.Foreign++
		case !slices.Contains(unsent[*s.Mark], s.ID):
			unsent[*s.Mark] = append(unsent[*s.Mark], s.ID)
			o.Unsent = append(o.Unsent, s)
		}
	}

	for mark, candidates := range under {
		slices.SortFunc(candidates, byPreference)
		o.Entries = append(o.Entries, Entry{Mark: mark, ID: candidates[0].ID, Void: candidates[0].Standing == Void})
	}
	slices.SortFunc(o.Entries, func(a, b Entry) int { return bytes.Compare(a.Mark[:], b.Mark[:]) })
	for _, e := range o.Entries {
		var orders []share.ID
		contested := len(under[e.Mark])+len(unsent[e.Mark]) > 1 || damaged[e.Mark]
		for _, t := range under[e.Mark] {
			if t.Standing == Unjudged && contested {
				o.ToJudge = append(o.ToJudge, t.ID)
			}
			if t.Standing != Void {
				orders = append(orders, t.ID)
			}
		}
		// A draft beside a trade that binds may be a second order, which a repeat of the reference would take for the first.
		if !e.Void && len(orders)+len(unsent[e.Mark]) > 1 {
			o.Reused = append(o.Reused, append(orders, unsent[e.Mark]...))
		}
	}
	for _, s := range slips {
		if s.Damaged && (len(under[*s.Mark]) == 0 || under[*s.Mark][0].Standing == Void) {
			o.Damaged = append(o.Damaged, s)
		}
	}
	for _, t := range trades {
		switch {
		case t.Standing == WrittenOff:
			o.WrittenOff = append(o.WrittenOff, t.ID)
		case named[t.ID]:
		case t.Standing == Unjudged: // its slip has gone since an earlier run
			o.ToJudge = append(o.ToJudge, t.ID)
		case t.Standing == Binding:
			o.Unnamed++
		}
	}
	return o
}

// byPreference orders the trades of one reference. The latest that binds is the one that its
// caller last meant. Of void ones it takes the first, since any later was only the outbox's placeholder for it.
func byPreference(a, b Trade) int {
	if a.Standing == Void && b.Standing == Void {
		return cmp.Compare(a.Position, b.Position)
	}
	return cmp.Or(cmp.Compare(b.Standing, a.Standing), cmp.Compare(b.Position, a.Position))
}
