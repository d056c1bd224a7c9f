package oldrefs

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

// A Doubt is why an Entry cannot simply give its trade to a repeat.
type Doubt uint8

const (
	NoDoubt Doubt = iota
	// Freed is for a reference whose slip its owner has deleted. That made the reference new again, so an equal order may be another.
	Freed
	// Unnamed is for a trade whose reference is not known, if it had one. The entry's mark is its OrderMark.
	Unnamed
	// Unread is for a trade that is written off, so that neither its reference nor its order is known. The entry's mark is zero.
	Unread
)

// OrderMark stands for an order whose reference is not known, by its counterparty's name and its body.
func OrderMark(to string, body []byte) share.Mark {
	sum := digest.Sum(digest.OldOrder, digest.U64(uint64(len(to))), []byte(to), body)
	return share.Mark(sum[:])
}

// isReference reports whether the entry's mark is that of a reference.
func (e Entry) isReference() bool { return e.Doubt <= Freed }

// References returns the entries whose marks are those of references.
func (l *List) References() []Entry {
	return slices.DeleteFunc(slices.Clone(l.Entries), func(e Entry) bool { return !e.isReference() })
}

// MayLack reports whether some trades of the member were not read, so that any reference which the list lacks may have had one.
func (l *List) MayLack() bool {
	e, listed := l.Entry(share.Mark{})
	return l.From > 1 || listed && e.Doubt == Unread
}

// Evidence is what tells a slip that was deleted from one that was lost.
type Evidence struct {
	Slips   []Slip // that the outboxes hold
	Through uint64 // an outbox that has lost nothing has had the slip of each trade up to here
	Before  *List  // or nil; the slips that it was made from may have been deleted since, as the guide allows
}

// FirstUnread returns the earliest trade that has a reference, if it must be read to tell whether release 0.1.0 saved it: see WithDoubts.
// The trades are in order.
func FirstUnread(o Outcome, trades []Trade) []share.ID {
	named := make(map[share.ID]bool)
	for _, e := range o.Entries {
		named[e.ID] = !e.Void
	}
	i := slices.IndexFunc(trades, func(t Trade) bool { return named[t.ID] })
	if o.Unnamed == 0 || i < 0 || trades[i].Standing != Unjudged {
		return nil
	}
	return []share.ID{trades[i].ID}
}

// WithDoubts returns the entries of a list for an Outcome of some trades.
func WithDoubts(o Outcome, trades []Trade, ev Evidence) []Entry {
	slipped, positions := make(map[share.Mark]bool), make(map[share.ID]uint64)
	unread := make(map[share.ID]bool) // written off while an outbox was recovered, so that it never had their slips
	for _, s := range ev.Slips {
		if s.Mark != nil {
			slipped[*s.Mark] = true
		} else {
			unread[s.ID] = true
		}
	}
	for _, t := range trades {
		positions[t.ID] = t.Position
	}
	entries, named := slices.Clone(o.Entries), make(map[share.ID]bool)
	for i, e := range entries {
		named[e.ID] = true
		freed := positions[e.ID] <= ev.Through && ev.Through > 0
		if ev.Before != nil {
			if earlier, listed := ev.Before.Entry(e.Mark); listed {
				freed = earlier.Doubt == Freed
			}
		}
		if freed && !e.Void && !slipped[e.Mark] && !unread[e.ID] {
			entries[i].Doubt = Freed
		}
	}
	// Only release 0.1.0 saved a reference with no mark. If the member used that, any other trade with no mark may have lost its slip.
	usedFirstRelease := slices.ContainsFunc(trades, func(t Trade) bool { return named[t.ID] && t.Standing == Binding && !t.Marked })
	for _, t := range trades {
		switch {
		case named[t.ID], t.Marked:
		case t.Standing == Binding && (usedFirstRelease || ev.mayHaveLostSlipOf(t)):
			entries = append(entries, Entry{Mark: t.Order, ID: t.ID, Doubt: Unnamed})
		case t.Standing == WrittenOff:
			entries = append(entries, Entry{ID: t.ID, Doubt: Unread})
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return bytes.Compare(a.Mark[:], b.Mark[:]) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Mark == b.Mark })
}

// mayHaveLostSlipOf reports whether a trade with no mark and no slip may have had a reference.
// It had none if the outboxes have kept slips of their own, and have never had to be recovered.
func (ev Evidence) mayHaveLostSlipOf(t Trade) bool {
	if ev.Before != nil && t.Position >= ev.Before.From {
		_, doubted := ev.Before.Entry(t.Order)
		return doubted
	}
	recovered := func(s Slip) bool { return s.Mark == nil || filepath.Base(filepath.Dir(s.Path)) == "recovered" }
	return len(ev.Slips) == 0 || slices.ContainsFunc(ev.Slips, recovered)
}

// StampedThrough returns the position of the last receipt that an outbox has had, or zero unless its stamp says that it has lost no slip:
//
//	stamp = u8(1 if it is complete) ‖ signing key ‖ u64(position) ‖ u64(its complement) ‖ more
func StampedThrough(outbox string) uint64 {
	const complete, positionAt = 1, 33
	stamp, err := os.ReadFile(filepath.Join(outbox, "stamp"))
	if err != nil || len(stamp) < positionAt+16 || stamp[0] != complete {
		return 0
	}
	position := binary.BigEndian.Uint64(stamp[positionAt:])
	if ^position != binary.BigEndian.Uint64(stamp[positionAt+8:]) {
		return 0
	}
	return position
}
