package books

// The table parties has a row for each full stretch and each member that traded in it. Each row names the next member,
// and each stretch begins with a row that has no name. So one row proves a member's whole list, or that it has none.

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"maps"
	"slices"
)

// partiesTogether is how many rows one transaction stores, so that no commit of trades waits long for its turn.
const partiesTogether = 8192

// A party is a row of parties.
type party struct {
	stretch      int64
	member, next string // next is empty in a stretch's last row
	offsets      string // a JSON array, which the views of both databases can unpack
}

func (*party) table() string                  { return "parties" }
func (p *party) fields() []any                { return []any{&p.stretch, &p.member, &p.next, &p.offsets} }
func (*party) enter(int64, func(list, int64)) {}

// list decodes a row that has matched its checksum.
func (p *party) list() (offsets []uint32) {
	json.Unmarshal([]byte(p.offsets), &offsets)
	return offsets
}

func (p *party) setList(offsets []uint32) {
	text, _ := json.Marshal(append([]uint32{}, offsets...)) // integers always encode
	p.offsets = string(text)
}

// partiesOf returns a stretch's rows in the order in which they are stored. The one with no name is last, and so says that all are there.
func partiesOf(stretch int64, lists map[string][]uint32) []row {
	names := append(slices.Sorted(maps.Keys(lists)), "")
	rows := make([]row, len(names))
	for i, name := range names {
		p := &party{stretch: stretch, member: name, next: names[(i+1)%len(names)]}
		p.setList(lists[name])
		rows[i] = p
	}
	return rows
}

// storeParties adds some rows of a stretch. If they are its first, it removes any that an earlier try has left.
func (v *view) storeParties(stretch int64, rows []row, first bool) error {
	if first {
		if err := v.exec(`DELETE FROM parties WHERE stretch = $1`, stretch); err != nil {
			return err
		}
	}
	_, err := v.addRows(rows)
	return err
}

// storedStretches returns how many are whole in the table.
func (v *view) storedStretches() (int64, error) {
	var last sql.NullInt64
	if err := v.query(`SELECT max(stretch) FROM parties`, nil, []any{&last}, func() {}); err != nil || !last.Valid {
		return 0, err
	}
	stored := last.Int64
	_, err := v.rows(new(party), `stretch = $1 AND member = ''`, []any{last.Int64}, func() { stored++ })
	if err == nil && (stored < 0 || stored > (v.head.position+1)>>stretchBits) {
		return 0, v.damaged("parties is past the position in office")
	}
	return stored, err
}

var errStretchChanged = errors.New("a trade has returned to the stretch that was being stored")

// storeStretches moves the lists of each full stretch from memory to the table. One call runs at a time.
func (b *Books) storeStretches(ctx context.Context) error {
	for x := b.members.Load(); lastOf(x.stored) <= int64(b.Position()); x = b.members.Load() {
		lists, entries := x.recent[x.stored].snapshot()
		rows := partiesOf(x.stored, lists)
		for done := 0; done < len(rows); done += partiesTogether {
			end := min(done+partiesTogether, len(rows))
			err := b.write(ctx, func(e *edit) error {
				if end == len(rows) {
					if _, now := e.members.recent[x.stored].snapshot(); now != entries {
						return errStretchChanged
					}
					e.committed = b.members.release
				}
				return e.storeParties(x.stored, rows[done:end], done == 0)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// partyAt returns a member's row of a stored stretch, or else the one that would come before it.
func (v *view) partyAt(stretch int64, member string) (p party, _ error) {
	found := false
	_, err := v.rows(&p, `stretch = $1 AND member <= $2 ORDER BY member DESC LIMIT 1`, []any{stretch, member}, func() {
		found = p.stretch == stretch && p.member <= member && (p.next == "" || member < p.next)
	})
	if err == nil && !found {
		return p, v.damaged("parties lacks a row")
	}
	return p, err
}

// storedList returns a member's list of a stored stretch.
func (v *view) storedList(stretch int64, member string) (offsets []uint32, _ error) {
	p, err := v.partyAt(stretch, member)
	if err != nil {
		return nil, err
	}
	if p.member == member {
		offsets = p.list()
	}
	// Only a return changes a row. If that write was lost, the old row matches its checksum and lacks the trade.
	returned, err := v.returnedTrades()
	if err != nil {
		return nil, err
	}
	for _, c := range returned.named[member] {
		if c.position>>stretchBits != stretch {
			continue
		}
		if _, listed := slices.BinarySearch(offsets, offsetOf(c.position)); !listed {
			return nil, v.damaged("parties lacks trade %d", c.position)
		}
	}
	return offsets, nil
}

// listReturned adds some trades that have returned to their members' lists, if their stretches are stored.
func (v *view) listReturned(trades ...trade) error {
	for k, offsets := range offsetsByList(trades) {
		if k.stretch >= v.members.stored {
			continue
		}
		before, err := v.partyAt(k.stretch, k.member)
		if err != nil {
			return err
		}
		own, rows := &before, []row{&before}
		if before.member != k.member {
			own = &party{stretch: k.stretch, member: k.member, next: before.next}
			before.next, rows = k.member, append(rows, own)
		}
		own.setList(sortedOnce(append(own.list(), offsets...)))
		const replacing = " ON CONFLICT (stretch, member) DO UPDATE SET next = excluded.next, offsets = excluded.offsets, checksum = excluded.checksum"
		if err := v.insertRows(rows, replacing); err != nil {
			return err
		}
	}
	return nil
}
