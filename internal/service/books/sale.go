package books

import (
	"math/bits"

	"tidewater.example/sealed/office"
)

// A span is the Unix seconds from one up to, and not including, another.
type span struct{ from, to int64 }

// A sale is a row of deals or of one_sided.
type sale struct {
	oneSided      bool
	position      int64
	deal          []byte
	seller, buyer string
	price, wh     int64
	delivery
	end int64
}

func (s *sale) overlaps(w span) bool { return s.end > w.from && s.start < w.to }

// before returns the whole Wh that are delivered before a time, at a steady rate.
func (s *sale) before(t int64) int64 {
	high, low := bits.Mul64(uint64(s.wh), uint64(min(max(t, s.start), s.end)-s.start))
	wh, _ := bits.Div64(high, low, uint64(s.end-s.start))
	return int64(wh)
}

// within returns the Wh that are delivered in a span. However time is cut into spans, they add up to the sale's amount.
func (s *sale) within(w span) int64 { return s.before(w.to) - s.before(w.from) }

// valueOf is exact, since a millionth for a kWh is a billionth for a Wh.
func (s *sale) valueOf(wh int64) office.Money {
	return office.Money{Billionths: office.SumOf(s.price * wh)}
}
