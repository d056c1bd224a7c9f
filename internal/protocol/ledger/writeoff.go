package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
)

// MaxSpans bounds the spans that are written off, and so keeps them within 16 KiB.
// At the bound, the authority makes room by writing off what lies between two of them.
const MaxSpans = 1024

// A Span is the positions from First to Last, both included.
type Span struct{ First, Last uint64 }

// Spans is a set of positions. Its spans are in order, and neither overlap nor touch.
type Spans []Span

// With returns the union of s and more, which may be in any order.
func (s Spans) With(more ...Span) Spans {
	all := slices.Concat(s, more)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	var union Spans
	for _, next := range all {
		last := len(union) - 1
		if last >= 0 && (next.First <= union[last].Last || next.First-1 == union[last].Last) {
			union[last].Last = max(union[last].Last, next.Last)
		} else {
			union = append(union, next)
		}
	}
	return union
}

// Joined returns s in at most limit spans, with as few positions added between them as that takes.
func (s Spans) Joined(limit int) Spans {
	if len(s) <= limit {
		return s
	}
	between := make([]Span, len(s)-1)
	for i := range between {
		between[i] = Span{s[i].Last + 1, s[i+1].First - 1}
	}
	slices.SortStableFunc(between, func(a, b Span) int { return cmp.Compare(a.Last-a.First, b.Last-b.First) })
	return s.With(between[:len(s)-limit]...)
}

// Covers reports whether s holds every position of the given spans.
func (s Spans) Covers(spans ...Span) bool {
	for _, span := range spans {
		i, _ := slices.BinarySearchFunc(s, span.First, func(have Span, first uint64) int { return cmp.Compare(have.Last, first) })
		if i == len(s) || s[i].First > span.First || s[i].Last < span.Last {
			return false
		}
	}
	return true
}

// Len returns the number of positions.
func (s Spans) Len() (n uint64) {
	for _, span := range s {
		n += span.Last - span.First + 1
	}
	return n
}

// WriteOff returns s with the lost positions added. Only a position that has been
// given out, which is one below next, can be written off.
func (s Spans) WriteOff(lost Spans, next uint64) (Spans, error) {
	if len(lost) == 0 {
		return nil, code.BadNote.Errorf("the write-off names no position")
	}
	for _, span := range lost {
		if span.First == 0 || span.Last < span.First || span.Last >= next {
			return nil, code.BadNote.Errorf("the write-off names %v, but the ledger has positions 1 to %d", span, next-1)
		}
	}
	union := s.With(lost...)
	if len(union) > MaxSpans {
		return nil, code.BadNote.Errorf("the ledger keeps at most %d spans that are written off; name one that joins two of them", MaxSpans)
	}
	return union, nil
}

// String gives the form "7", or "7-12".
func (s Span) String() string {
	if s.First == s.Last {
		return fmt.Sprint(s.First)
	}
	return fmt.Sprintf("%d-%d", s.First, s.Last)
}

func (s Spans) String() string { return strings.Trim(fmt.Sprint([]Span(s)), "[]") }

func (s Span) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *Span) UnmarshalText(text []byte) error {
	from, to, ranged := strings.Cut(string(text), "-")
	if !ranged {
		to = from
	}
	first, errFirst := strconv.ParseUint(from, 10, 64)
	last, errLast := strconv.ParseUint(to, 10, 64)
	if errFirst != nil || errLast != nil || first == 0 || last < first {
		return fmt.Errorf("%q is not a position, such as 7, or a span of positions, such as 7-12", text)
	}
	*s = Span{first, last}
	return nil
}

func (s *Span) Code(c *wire.Codec) {
	c.U64(&s.First)
	c.U64(&s.Last)
}

func (s *Spans) Code(c *wire.Codec) { wire.List(c, (*[]Span)(s), MaxSpans) }
