package office

// The ledger records that a trade is written off, but not that it has been recovered, so offices differ in which they have.
// A period is therefore closed by a position together with the positions that it leaves out, and the caller keeps both.

import (
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
)

// Positions are some positions of the ledger, as text such as "5-9,12". The empty text says nothing, which differs from None.
type Positions string

// None says that there are no such positions.
const None Positions = "none"

// Spans returns the positions in order.
func (p Positions) Spans() ([]client.Span, error) {
	set, err := officeapi.ParseSet(string(p))
	if err != nil {
		return nil, code.Malformed.Errorf("%v; write positions as in 5-9,12, or write none", err)
	}
	return set, nil
}

// set is for positions that have been checked.
func (p Positions) set() officeapi.Set {
	spans, _ := p.Spans()
	return spans
}

func (s *Summary) check() error {
	for _, p := range []Positions{s.Without, s.StillWithout, s.Lacks} {
		if p == "" {
			return code.BadConfig.Errorf("the office is of an earlier release, whose answers lack the values of sales and purchases; discard this one, and upgrade the office")
		}
		if _, err := p.Spans(); err != nil {
			return client.ErrMalformed.Errorf("the office's answer is not well formed")
		}
	}
	return nil
}

// CheckLosses fails unless an answer is the one that any office would give for the period, and the caller knows what it lacks.
// Client does that for each of its answers. It is for a program that reads an office's database by itself.
func (p Period) CheckLosses(s *Summary, writtenOff []client.Span, corrects bool) error {
	closed := closing{flag: "--without", position: s.AsOf, given: p.AsOf != 0, without: p.Without}
	if err := closed.check(s.Lacks.set(), writtenOff); err != nil || !corrects {
		return err
	}
	corrected := closing{flag: "--still-without", position: s.Through, given: p.Through != 0, without: p.StillWithout}
	return corrected.check(s.Lacks.set(), writtenOff)
}

// A closing is what a caller has said of the trades that count.
type closing struct {
	flag     string // by which the command takes without
	position uint64
	given    bool // the caller named the position, and so repeats a closing; otherwise it makes one
	without  Positions
}

// check holds a closing against the trades that the office lacks, and those that the ledger has written off.
func (c closing) check(lacks, writtenOff officeapi.Set) error {
	stated := c.without.set()
	lacks = lacks.UpTo(c.position)
	writtenOff = writtenOff.UpTo(c.position).With(lacks...)
	unaccounted, recovered, neverLost := lacks.Minus(stated), stated.Minus(lacks), stated.Minus(writtenOff)
	switch {
	case len(unaccounted) > 0 && c.given:
		return client.ErrWrittenOff.Errorf("this answer may be short: the trades at %v are written off, and this office lacks them. If the books were closed at position %d "+
			"without them, give the %s that they were closed with. If they counted then, ask an office that has them", unaccounted, c.position, c.flag)
	case len(unaccounted) > 0:
		return client.ErrWrittenOff.Errorf("this answer may be short: the trades at %v are written off. Account for them from their parties' copies, and then give %s %v",
			unaccounted, c.flag, lacks)
	case len(recovered) > 0 && !c.given:
		return client.ErrWrittenOff.Errorf("%s names %v, but this office has those trades, and they should count. Take back whatever you billed for them by hand, and give %[1]s %[3]v",
			c.flag, recovered, lacks)
	case len(neverLost) > 0:
		return client.ErrWrittenOff.Errorf("%s names %v, but up to position %d only these trades were ever written off: %v", c.flag, neverLost, c.position, writtenOff)
	case c.given && c.without == "" && len(writtenOff) > 0:
		return client.ErrWrittenOff.Errorf("the trades at %v were written off, and this office has them. Say which of them did not count when the books were closed "+
			"at position %d, even if all did (%s none)", writtenOff, c.position, c.flag)
	}
	return nil
}
