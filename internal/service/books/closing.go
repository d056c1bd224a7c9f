package books

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/office"
)

// A comeback records that a written-off trade was posted after all, with what it takes to see the books as they were before.
// It has no row of its own, so that the other tables stay a function of the ledger. It is the key of a sum,
// and returnsList takes all those sums away again, so that the total is unchanged.
type comeback struct {
	position, postedAt int64 // the trade's, and that of the books at the time
	number             int64 // from 1, in the order of posting. With 0, the rest is unknown.
	accepted, ended    int64 // the positions at which the books had the trade's deal accepted and ended until then, or zero
}

const (
	comebackName   = "return"
	comebackFormat = "%d %d %d"
)

var returnsList = list{name: "returns"}

func (c *comeback) key() (_ list, checksum int64) {
	key := list{name: comebackName, major: c.postedAt, minor: c.position}
	if c.number == 0 {
		return key, checksumOf(&key.major, &key.minor)
	}
	key.member = fmt.Sprintf(comebackFormat, c.number, c.accepted, c.ended)
	return key, checksumOf(&key.major, &key.minor, &key.member)
}

// noteComeback is called before the trade is posted.
func (e *edit) noteComeback(p *posting, number int64) error {
	c := comeback{position: p.trade.position, postedAt: e.head.position, number: number}
	if p.sale.deal != nil {
		first, err := e.endedDeal(&ending{deal: p.sale.deal, delivery: p.sale.delivery})
		if err != nil {
			return err
		}
		c.accepted = first.position
		if c.ended, err = e.endedBy(&p.sale, math.MaxInt64); err != nil {
			return err
		}
	}
	key, checksum := c.key()
	e.comeback = number
	e.changes[key], e.changes[returnsList] = checksum, plus(0, -checksum)
	return nil
}

// comebacks returns them all, the latest first.
func (v *view) comebacks() (all []comeback, _ error) {
	var key list
	var sum int64
	err := v.query(`SELECT major, minor, member FROM sums WHERE list = $1`, []any{comebackName}, []any{&key.major, &key.minor, &key.member}, func() {
		c := comeback{position: key.minor, postedAt: key.major}
		fmt.Sscanf(key.member, comebackFormat, &c.number, &c.accepted, &c.ended) // the sum shows any damage
		_, checksum := c.key()
		all, sum = append(all, c), plus(sum, -checksum)
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(all, func(a, b comeback) int { return cmp.Compare(b.number, a.number) })
	return all, v.checkSum(sum, returnsList, 0)
}

// A closing is the books as they stood at a position. The trades that have come back since are no part of it.
type closing struct {
	asOf    int64
	summary office.Summary        // with the trades that are left out counted
	late    map[int64]bool        // the positions of those that have come back since
	deals   map[string]closedDeal // that such a trade is about
}

// A closedDeal is one of which the rows no longer say how it stood at a closing.
type closedDeal struct {
	stood      bool
	acceptance int64 // the position of any up to the closing, or zero
}

// closing returns the books of a period's AsOf, or else those of the last position.
//
// On an idle ledger a trade can come back while the books stay at that very position. Whether a period was closed before
// or after then shows only in how many written-off trades were accounted for, since each comeback left one fewer.
func (v *view) closing(p office.Period, through uint64) (*closing, error) {
	asOf := cmp.Or(p.AsOf, through)
	c := &closing{int64(asOf), office.Summary{AsOf: asOf}, make(map[int64]bool), make(map[string]closedDeal)}
	if err := v.leftOut(func(position uint64, kind energy.Kind) { c.countLeftOut(position, through, kind) }); err != nil {
		return nil, err
	}
	all, err := v.comebacks()
	for i := 0; err == nil && i < len(all); i++ {
		switch back := all[i]; {
		case back.position > c.asOf || back.postedAt < c.asOf || back.postedAt == c.asOf && p.AsOf == 0:
		case back.number == 0 || back.postedAt == c.asOf && c.summary.Lost >= p.AccountedFor:
			c.summary.Recovered++
		default:
			err = c.undo(v, back)
		}
	}
	first := max(c.summary.LastLost, c.summary.LastLostSince)
	for _, back := range all {
		if position := uint64(back.position); position < first && !c.late[back.position] {
			first, c.summary.FirstRecovered = position, position
		}
	}
	return c, err
}

func (c *closing) countLeftOut(position, through uint64, kind energy.Kind) {
	switch lost, closed := kind == energy.KindWrittenOff, int64(position) <= c.asOf; {
	case lost && closed:
		c.summary.Lost++
		c.summary.LastLost = max(c.summary.LastLost, position)
	case lost && position <= through:
		c.summary.LostSince++
		c.summary.LastLostSince = max(c.summary.LastLostSince, position)
	case closed:
		c.summary.Refused++
	}
}

// undo takes a comeback out of the closing, after all later ones.
func (c *closing) undo(v *view, back comeback) error {
	trades, err := v.tradesAt(back.position)
	if err != nil {
		return err
	}
	c.late[back.position] = true
	c.countLeftOut(uint64(back.position), uint64(c.asOf), energy.KindWrittenOff)
	c.summary.Returned++
	switch t := trades[0]; energy.Kind(t.kind) {
	case energy.KindRefused, energy.KindMalformed:
		c.summary.Refused--
	case deal.KindDeal, deal.KindCancel, deal.KindVoid:
		by := func(position int64) bool { return 0 < position && position <= c.asOf }
		d := c.deals[string(t.deal)]
		d.stood = by(back.accepted) && !by(back.ended)
		if t.kind == string(deal.KindDeal) {
			d.acceptance = t.position
		} else if by(back.accepted) {
			d.acceptance = back.accepted
		}
		c.deals[string(t.deal)] = d
	}
	return nil
}

// counts reports whether a sale stood at the closing, given the position that has ended it, or zero.
func (c *closing) counts(sold *sale, endedBy int64) bool {
	if d, changed := c.deals[string(sold.deal)]; changed {
		return d.stood
	}
	return sold.position <= c.asOf && !c.late[sold.position] && (endedBy == 0 || endedBy > c.asOf)
}
