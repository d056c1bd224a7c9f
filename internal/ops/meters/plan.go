package meters

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

// A Sale is a deal that stands, as an office lists it.
type Sale struct {
	Trade         client.ID // that accepted it
	Position      uint64
	Deal          deal.ID
	Seller, Buyer string
	Start, End    time.Time
	SignedWh      int64
	BilledWh      int64  // its amount in force
	Revision      uint64 // of the adjustment that set that, or zero
}

// before returns the signed Wh that are due before a time, by the rule that statements use.
func (s *Sale) before(t time.Time) int64 {
	start, end := s.Start.Unix(), s.End.Unix()
	wh, _ := mulDiv(s.SignedWh, min(max(t.Unix(), start), end)-start, end-start)
	return wh
}

// mulDiv returns a·b/c and its remainder, for b ≤ c.
func mulDiv(a, b, c int64) (quotient, remainder int64) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	q, r := bits.Div64(high, low, uint64(c))
	return int64(q), int64(r)
}

// A Finding is what the readings say of one sale.
type Finding struct {
	Sale
	ShortWh int64         // in the part of its delivery that has readings
	metered time.Duration // the length of that part
}

// DeliveredWh returns the amount for which the sale is to be billed, if it is Whole.
func (f *Finding) DeliveredWh() int64 { return f.SignedWh - f.ShortWh }

// Whole reports whether the readings cover all of the delivery.
func (f *Finding) Whole() bool { return f.metered == f.End.Sub(f.Start) }

// A claim is one sale's part of a reading.
type claim struct {
	*Finding
	wh        int64
	remainder int64 // of the division that gave it its share
}

// Plan returns a finding for each sale, by position. Where a reading is below what its member had sold for that time,
// each of those sales gets a share of it in proportion. A surplus in one reading does not make up for another.
func Plan(readings Readings, sales []Sale) []Finding {
	findings := make([]Finding, len(sales))
	for i, s := range sales {
		findings[i].Sale = s
	}
	slices.SortFunc(findings, func(a, b Finding) int { return cmp.Compare(a.Position, b.Position) })
	claims := make(map[*Reading][]claim)
	for i := range findings {
		f, own := &findings[i], readings[findings[i].Seller]
		first, _ := slices.BinarySearchFunc(own, f.Start.Add(time.Second), func(r Reading, t time.Time) int { return r.End.Compare(t) })
		for k := first; k < len(own) && own[k].Start.Before(f.End); k++ {
			r := &own[k]
			f.metered += time.Duration(min(r.End.Unix(), f.End.Unix())-max(r.Start.Unix(), f.Start.Unix())) * time.Second
			claims[r] = append(claims[r], claim{Finding: f, wh: f.before(r.End) - f.before(r.Start)})
		}
	}
	for r, rivals := range claims {
		shareOut(r.Wh, rivals)
	}
	return findings
}

// shareOut divides what was delivered among claims, which are in order of position. The shares are rounded down, and the Wh that
// are left go to the largest remainders, and among equal ones to the earliest deals. So the shares add up to the reading.
func shareOut(delivered int64, claims []claim) {
	var sold int64
	for _, c := range claims {
		sold += c.wh
	}
	if sold <= delivered {
		return
	}
	left := delivered
	for i := range claims {
		c := &claims[i]
		var share int64
		share, c.remainder = mulDiv(c.wh, delivered, sold)
		c.ShortWh += c.wh - share
		left -= share
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.remainder, a.remainder) })
	for _, c := range claims[:left] {
		c.ShortWh--
	}
}
