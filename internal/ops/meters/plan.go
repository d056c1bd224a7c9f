package meters

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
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
	IsStale       bool   // it needs a new adjustment whatever its amount: see office.StaleShare
}

// before returns the signed Wh that are due before a time, by the rule that statements use.
func (s *Sale) before(t time.Time) int64 {
	return s.delivery().Within(s.SignedWh, s.Start.Unix(), t.Unix())
}

func (s *Sale) delivery() officeapi.Delivery {
	return officeapi.Delivery{Start: s.Start.Unix(), End: s.End.Unix()}
}

func (s *Sale) String() string {
	return fmt.Sprintf("trade %v of %s (%s to %s)", s.Trade, s.Seller, s.Start.UTC().Format(time.RFC3339), s.End.UTC().Format(time.RFC3339))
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

	aloneShortWh int64              // what ShortWh would be if its seller had no other deal
	read         officeapi.Delivery // from the start of its first reading to the end of its last
	cutLine      int                // of a reading that has left it short, and may have lost digits
}

// DeliveredWh returns the amount for which the sale is to be billed, if it is Whole.
func (f *Finding) DeliveredWh() int64 { return f.SignedWh - f.ShortWh }

// HasReadings reports whether the readings cover any of the delivery.
func (f *Finding) HasReadings() bool { return f.metered > 0 }

// Whole reports whether the readings cover all of the delivery.
func (f *Finding) Whole() bool { return f.metered == f.End.Sub(f.Start) }

// seemsRight reports whether nothing that is known calls for an adjustment of a sale that has all its readings.
func (f *Finding) seemsRight() bool { return f.Whole() && f.DeliveredWh() == f.BilledWh && !f.IsStale }

// crowdedOutBy is how many times over a seller must have sold what it fed in, before a deal that its meter serves waits for a person.
// A cloud does not do that, and a sham deal does. No limit rules such deals out: see journal/one-meaning.md.
const crowdedOutBy = 100

// isCrowdedOut reports whether the seller's other deals leave the sale almost nothing of what it would get alone.
func (f *Finding) isCrowdedOut() bool {
	return f.aloneWh() >= crowdedOutBy && f.DeliveredWh()*crowdedOutBy < f.aloneWh()
}

func (f *Finding) aloneWh() int64 { return f.SignedWh - f.aloneShortWh }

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
			f.read = officeapi.Delivery{Start: own[first].Start.Unix(), End: r.End.Unix()}
			wh := f.before(r.End) - f.before(r.Start)
			f.aloneShortWh += max(wh-r.Wh, 0)
			claims[r] = append(claims[r], claim{Finding: f, wh: wh})
		}
	}
	for r, rivals := range claims {
		if isShort := shareOut(r.Wh, rivals); isShort && r.Cut == CutInEnergy {
			rivals[0].cutLine = r.Line
		}
	}
	return findings
}

// shareOut divides what was delivered among claims, which are in order of position. The shares are rounded down, and the Wh that
// are left go to the largest remainders, and among equal ones to the earliest deals. So the shares add up to the reading.
func shareOut(delivered int64, claims []claim) (isShort bool) {
	var sold int64
	for _, c := range claims {
		sold += c.wh
	}
	if sold <= delivered {
		return false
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
	return true
}
