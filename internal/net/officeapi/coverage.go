package officeapi

// Readings that lower no deal cause no adjustment, and a later deal must be held against them all the same. So the member
// that applies them saves a trade to itself, which says whose readings they were and for which times. It has no amounts.

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/sale"
)

// CoveragePath is the call for the times at which the office knows each seller to have readings.
const CoveragePath = "/v1/coverage"

// MaxRuns is how many runs fit in one trade, however long their names are.
const MaxRuns = 512

const coverageLabel = "sealed/readings/1 "

// A Run is some readings of one seller, of equal length, each of which begins where the one before it ends.
type Run struct {
	Seller string
	Read   Delivery // from the start of the first to the end of the last
	Step   int64    // the seconds that each lasts
}

// A Coverage says that some readings have been held against the deals up to a position.
type Coverage struct {
	AsOf    uint64
	Without Omission
	Runs    []Run
}

// Encode returns the body of its trade.
func (c Coverage) Encode() []byte {
	body := fmt.Appendf(nil, "%s%d%s", coverageLabel, c.AsOf, c.Without.Suffix())
	for _, r := range c.Runs {
		body = fmt.Appendf(body, "\n%s %d %d %d", r.Seller, r.Read.Start, r.Read.End, r.Step)
	}
	return body
}

// ParseCoverage takes only what Encode gives for one or more runs within the years that a deal may have.
func ParseCoverage(body []byte) (c Coverage, ok bool) {
	if !bytes.HasPrefix(body, []byte(coverageLabel)) {
		return Coverage{}, false
	}
	lines := strings.Split(string(body[len(coverageLabel):]), "\n")
	asOf, _, _ := strings.Cut(lines[0], " ")
	c.AsOf, _ = strconv.ParseUint(asOf, 10, 63) // the last check finds what is no number
	c.Without = omissionAfter(lines[0], " ")
	for _, line := range lines[1:] {
		var r Run
		_, err := fmt.Sscan(line, &r.Seller, &r.Read.Start, &r.Read.End, &r.Step)
		inRange := r.Read.Start >= 0 && r.Read.Start < r.Read.End && r.Read.End <= sale.LastSecond && r.Step > 0 && (r.Read.End-r.Read.Start)%r.Step == 0
		if err != nil || !inRange || committee.CheckName(r.Seller) != nil {
			return Coverage{}, false
		}
		c.Runs = append(c.Runs, r)
	}
	return c, len(c.Runs) > 0 && bytes.Equal(c.Encode(), body)
}
