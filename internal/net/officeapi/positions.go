package officeapi

import (
	"strings"

	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Set is some positions. Its spans are in order, and neither overlap nor touch.
type Set []ledger.Span

// none is the text of the empty set.
const none = "none"

// Through returns the positions from 1 to last.
func Through(last uint64) Set {
	if last == 0 {
		return nil
	}
	return Set{{First: 1, Last: last}}
}

// ParseSet reads text such as "5-9,12" or "none". Its spans may be in any order. Empty text is the empty set too.
func ParseSet(text string) (Set, error) {
	if text == "" || text == none {
		return nil, nil
	}
	var spans []ledger.Span
	for part := range strings.SplitSeq(text, ",") {
		var span ledger.Span
		if err := span.UnmarshalText([]byte(strings.TrimSpace(part))); err != nil {
			return nil, err
		}
		spans = append(spans, span)
	}
	return Set(nil).With(spans...), nil
}

func (s Set) String() string {
	if len(s) == 0 {
		return none
	}
	return strings.ReplaceAll(ledger.Spans(s).String(), " ", ",")
}

// Len returns the number of positions.
func (s Set) Len() uint64 { return ledger.Spans(s).Len() }

// Has reports whether a position is in s.
func (s Set) Has(position uint64) bool {
	return ledger.Spans(s).Covers(ledger.Span{First: position, Last: position})
}

// With returns the union of s and some spans, which may be in any order.
func (s Set) With(more ...ledger.Span) Set { return Set(ledger.Spans(s).With(more...)) }

// Minus returns the positions of s that are not in other.
func (s Set) Minus(other Set) (rest Set) {
	for _, span := range s {
		for len(other) > 0 && other[0].Last < span.First {
			other = other[1:]
		}
		remains := true
		for i := 0; remains && i < len(other) && other[i].First <= span.Last; i++ {
			if other[i].First > span.First {
				rest = append(rest, ledger.Span{First: span.First, Last: other[i].First - 1})
			}
			span.First, remains = other[i].Last+1, other[i].Last < span.Last
		}
		if remains {
			rest = append(rest, span)
		}
	}
	return rest
}

// UpTo returns the positions of s that are no later than last.
func (s Set) UpTo(last uint64) Set { return s.Minus(s.Minus(Through(last))) }

// MaxSetBytes bounds the text of one set in a call. That is over 190,000 separate spans of ten digits.
const MaxSetBytes = 4 << 20

// LongestSubset bounds the bytes that the text of any part of s takes, up to MaxSetBytes.
func (s Set) LongestSubset() int64 {
	const perPosition = len("18446744073709551615,")
	return int64(min(min(s.Len(), MaxSetBytes)*uint64(perPosition), MaxSetBytes))
}
