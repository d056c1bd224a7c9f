package ratchet

import (
	"maps"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Allowance is the number of rekeys, and separately of resets, that the ledger takes of a
// node until [Table.Renew]. An honest node can need all four rekeys: one left over from an
// earlier round, the one that it owes for the last, its offer, and the one after the draw. The
// cap bounds what liars can add to the ledger. Resets have their own, which a thief cannot use up.
const Allowance = 4

// maxEntries bounds a decoded table. An entry is added only by genesis or a decree.
const maxEntries = 1 << 20

// A Membership is where a node stands with its pool. Snapshots hold these numbers.
type Membership uint8

const (
	Active  Membership = iota
	Retired            // a decree has taken the node out of its pool
	Joining            // a decree has added it, and it has yet to say that it holds its seat's columns
)

// An Entry is what the ledger knows of one node's key.
type Entry struct {
	ID, Operator sign.PublicKey
	Membership   Membership
	Address      string // the latest, which the registry forgets when the node is retired

	Position
	Key   sign.PublicKey
	Note  digest.Hash // that set Key; zero for the first
	Draws uint64      // that note's

	rekeys, resets uint8 // taken since the allowance was renewed
}

// WasReset reports whether the ledger has taken a reset of the node since its allowance was renewed.
func (e *Entry) WasReset() bool { return e.resets > 0 }

// A Table has an entry for every node that was ever listed, so that no ID is listed
// twice and no note of a former node can be replayed. A Table is never changed: its
// methods return a new one, which shares most of its memory.
type Table struct {
	entries []*Entry
	index   map[sign.PublicKey]int
}

// Entry returns the entry of an ID, or nil. The caller must not change it.
func (t Table) Entry(id sign.PublicKey) *Entry {
	if i, listed := t.index[id]; listed {
		return t.entries[i]
	}
	return nil
}

// Entries returns all entries, oldest first. The caller must not change them.
func (t Table) Entries() []*Entry { return t.entries }

// List adds nodes, each with its ID as its key.
func (t Table) List(nodes ...committee.Node) (Table, error) {
	next := Table{entries: slices.Clone(t.entries), index: make(map[sign.PublicKey]int)}
	maps.Copy(next.index, t.index)
	for _, node := range nodes {
		if next.Entry(node.Key) != nil {
			return t, code.BadNote.Errorf("the ID %v has been listed before, and never is again; make a new node", node.Key)
		}
		next.index[node.Key] = len(next.entries)
		next.entries = append(next.entries, &Entry{ID: node.Key, Operator: node.OperatorKey, Address: node.Address, Key: node.Key})
	}
	return next, nil
}

// Mark gives nodes a membership.
func (t Table) Mark(m Membership, ids ...sign.PublicKey) Table {
	return t.edit(ids, func(e *Entry) { e.Membership = m })
}

// Move gives a node another address.
func (t Table) Move(id sign.PublicKey, address string) Table {
	return t.edit([]sign.PublicKey{id}, func(e *Entry) { e.Address = address })
}

// Renew gives nodes a new allowance.
func (t Table) Renew(ids []sign.PublicKey) Table {
	return t.edit(ids, func(e *Entry) { e.rekeys, e.resets = 0, 0 })
}

func (t Table) edit(ids []sign.PublicKey, change func(*Entry)) Table {
	t.entries = slices.Clone(t.entries)
	for _, id := range ids {
		if i, listed := t.index[id]; listed {
			t.entries[i] = new(*t.entries[i])
			change(t.entries[i])
		}
	}
	return t
}

// Screen is Apply without its signatures and its effect. A note that does not follow the
// entry is code.Replayed even if it lies ahead, because it cannot be checked, and its sender repeats it.
func (t Table) Screen(n *Note) error {
	e := t.Entry(n.Node)
	switch {
	case e == nil:
		return code.Unauthenticated.Errorf("%s for %v, which is no node of this ledger", n.Kind(), n.Node)
	case n.IsReset() && n.Generation <= e.Generation:
		return code.Replayed.Errorf("reset to generation %d, but the ledger has %d; make a new reset", n.Generation, e.Generation)
	case !n.IsReset() && n.Position != Position{e.Generation, e.Count + 1}:
		return code.Replayed.Errorf("rekey %d of generation %d does not follow key %d of generation %d", n.Count, n.Generation, e.Count, e.Generation)
	case n.IsReset() && e.resets >= Allowance, !n.IsReset() && e.rekeys >= Allowance:
		return code.Throttled.Errorf("the ledger has taken %d %ss of this node, and takes no more before the next draw", Allowance, n.Kind())
	}
	return nil
}

// Apply takes a note, on a ledger on which a number of draws have ended.
func (t Table) Apply(ledger digest.Hash, n *Note, draws uint64) (Table, error) {
	if err := t.Screen(n); err != nil {
		return t, err
	}
	authority := t.Entry(n.Node).Key
	if n.IsReset() {
		authority = t.Entry(n.Node).Operator
	}
	if !n.Signed(ledger, authority) {
		return t, code.Unauthenticated.Errorf("%s for %v is not signed for this ledger by %v and by a sound next key", n.Kind(), n.Node, authority)
	}
	return t.edit([]sign.PublicKey{n.Node}, func(e *Entry) {
		e.Position, e.Key, e.Note, e.Draws = n.Position, n.Next, n.Hash(ledger), min(n.Draws, draws)
		if n.IsReset() {
			e.rekeys = 0
			e.resets++
		} else {
			e.rekeys++
		}
	}), nil
}

func (t *Table) Code(c *wire.Codec) {
	wire.Each(c, &t.entries, maxEntries, func(e **Entry) {
		if c.Decoding() {
			*e = new(Entry)
		}
		(*e).code(c)
	})
	if !c.Decoding() || c.Failed() {
		return
	}
	t.index = make(map[sign.PublicKey]int, len(t.entries))
	for i, e := range t.entries {
		t.index[e.ID] = i
	}
	if len(t.index) != len(t.entries) {
		c.Fail("an ID is listed twice")
	}
}

func (e *Entry) code(c *wire.Codec) {
	e.ID.Code(c)
	e.Operator.Code(c)
	c.U8((*uint8)(&e.Membership))
	if e.Membership > Joining {
		c.Fail("a membership of %d", e.Membership)
	}
	c.String(&e.Address, committee.MaxText)
	e.Position.Code(c)
	e.Key.Code(c)
	e.Note.Code(c)
	c.U64(&e.Draws)
	c.U8(&e.rekeys)
	c.U8(&e.resets)
}
