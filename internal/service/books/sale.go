package books

import (
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// A span is the Unix seconds from one up to, and not including, another.
type span struct{ from, to int64 }

func (w span) overlaps(other span) bool { return w.to > other.from && w.from < other.to }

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

func (s *sale) overlaps(w span) bool { return w.overlaps(span{s.start, s.end}) }

// within returns the Wh that are delivered in a span, if the whole sale is of so many.
func (s *sale) within(w span, wh int64) int64 {
	return officeapi.Delivery{Start: s.start, End: s.end}.Within(wh, w.from, w.to)
}

// valueOf is exact, since a millionth for a kWh is a billionth for a Wh.
func (s *sale) valueOf(wh int64) office.Money {
	return office.Money{Billionths: office.SumOf(s.price * wh)}
}

// repeatAt returns the change by which a trade accepts the sale's deal, when another has come before it.
func (s *sale) repeatAt(position int64) *change {
	return &change{position: position, deal: s.deal, kind: string(deal.KindDeal), delivery: s.delivery}
}
