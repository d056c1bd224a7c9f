package officeapi

import "time"

import "math/bits"

// A Delivery is the Unix seconds over which a sale is delivered at a steady rate.
type Delivery struct{ Start, End int64 }

// Within returns the whole Wh of an amount that are delivered from one time up to another.
// However time is cut into spans, they add up to the amount.
func (d Delivery) Within(wh, from, to int64) int64 { return d.before(wh, to) - d.before(wh, from) }

func (d Delivery) before(wh, t int64) int64 {
	high, low := bits.Mul64(uint64(wh), uint64(min(max(t, d.Start), d.End)-d.Start))
	delivered, _ := bits.Div64(high, low, uint64(d.End-d.Start))
	return int64(delivered)
}

// InZone returns a time in a zone, or in UTC if its year there is past 9999, which RFC 3339 cannot write.
func InZone(t time.Time, zone *time.Location) time.Time {
	if t = t.In(zone); t.Year() > 9999 {
		return t.UTC()
	}
	return t
}
