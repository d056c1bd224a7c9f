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

const (
	// None says that there are no such positions.
	None Positions = "none"
	// All goes with position 0, which alone would mean the ledger's last. Together they are the closing of a ledger that had no trade yet.
	All Positions = "all"
)

// Spans returns the positions in order.
func (p Positions) Spans() ([]client.Span, error) {
	if p == All { // there are none up to position 0
		return nil, nil
	}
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

// nameEmptyClosings makes a summary's closings fit to be given again. The office sends none, which earlier clients expect.
func (s *Summary) nameEmptyClosings() {
	if s.AsOf == 0 {
		s.Without = All
	}
	if s.Through == 0 {
		s.StillWithout = All
	}
}

// Ends returns the positions of a period's two closings, on a ledger that ends at last.
func (p Period) Ends(last uint64) (asOf, through uint64) {
	through = p.corrected().endOr(last)
	return p.closed().endOr(through), through
}

func (p Period) closed() closing {
	return closing{flag: "--without", position: p.AsOf, given: p.AsOf != 0 || p.Without == All, without: p.Without}
}

func (p Period) corrected() closing {
	return closing{flag: "--still-without", position: p.Through, given: p.Through != 0 || p.StillWithout == All, without: p.StillWithout}
}

func (c closing) endOr(last uint64) uint64 {
	if c.given {
		return c.position
	}
	return last
}

// counted returns the written-off trades that an office must have in order to answer for a period, on a ledger that ends at last.
func (p Period) counted(writtenOff officeapi.Set, last uint64, corrects bool) officeapi.Set {
	asOf, through := p.Ends(last)
	needed := writtenOff.UpTo(asOf).Minus(p.Without.set())
	if corrects {
		needed = needed.With(writtenOff.UpTo(through).Minus(p.StillWithout.set())...)
	}
	return needed
}

// CheckLosses fails unless an answer is the one that any office would give for the period, and the caller knows what it lacks.
// Client does that for each of its answers. It is for a program that reads an office's database by itself.
func (p Period) CheckLosses(s *Summary, writtenOff []client.Span, corrects bool) error {
	closed, corrected := p.closed(), p.corrected()
	closed.position, corrected.position = s.AsOf, s.Through
	if err := closed.check(s.Lacks.set(), writtenOff); err != nil || !corrects {
		return err
	}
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
