package books

// A migration cannot derive what an earlier build did not record. It keeps the rows as they are, since the ledger may never serve
// those trades again, and notes them as doubts. No answer is given that a doubt could change, until reread.go has settled it.

import (
	"context"
	"maps"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/internal/net/officeapi"
)

// Doubts are positions by the kind that their rows had. A trade of the kind other may be an adjustment, a void may have ended
// its deal alone, and one that is called written off may not be. See also kindCoverage. No set is empty, and the map is never changed.
type doubts map[energy.Kind]officeapi.Set

// mayChange returns a trade whose doubt can change what is owed in a closing.
func (d doubts) mayChange(c closing) (position uint64, found bool) {
	for kind, doubted := range d {
		doubted = doubted.UpTo(c.asOf)
		switch {
		case kind == kindCoverage:
			doubted = nil
		case kind != deal.KindVoid:
		case len(c.without) == 0: // an earlier trade has ended the deal anyway
			doubted = nil
		default:
			doubted = doubted.Minus(officeapi.Through(c.without[0].First)).Minus(c.without)
		}
		if len(doubted) > 0 {
			return doubted[0].First, true
		}
	}
	return 0, false
}

// A doubtError refuses an answer before its first item.
type doubtError struct{ error }

func (e doubtError) Unwrap() error { return e.error }

func errDoubted(position uint64) error {
	return doubtError{code.Unconfirmed.Errorf("an earlier build did not record enough of trade %d, and the office has yet to read it from the ledger again; "+
		"if that lasts, an archive may be down", position)}
}

// checkClosings fails if a doubt can change what is owed in any of some closings.
func (b *Books) checkClosings(closings ...closing) error {
	open := b.doubts.get()
	if !b.doubts.hasLedger { // salvaged books, which no migration from version 2 has touched, and which could settle nothing
		open = doubts{energy.KindOther: open[energy.KindOther]}
	}
	for _, c := range closings {
		if position, found := open.mayChange(c); found {
			return errDoubted(position)
		}
	}
	return nil
}

// checkLists fails if the members' lists may lack a trade, up to a position, that the ledger has.
func (b *Books) checkLists(through uint64) error {
	if unlisted := b.doubts.get()[energy.KindWrittenOff].UpTo(through); len(unlisted) > 0 && b.doubts.hasLedger {
		return errDoubted(unlisted[0].First)
	}
	return nil
}

// openDoubts is the table doubts, as of the last commit, and those of kindCoverage.
type openDoubts struct {
	hasLedger bool // the books are a running office's; it is set before they answer

	mu      sync.Mutex
	open    doubts
	movedAt time.Time
	moved   wake.Signal
}

func (o *openDoubts) get() doubts {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.open
}

func (o *openDoubts) set(open doubts) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open, o.movedAt = open, time.Now()
	o.moved.Raise()
}

// await returns once no doubt is open, none has been settled for migrationStall, or the context has ended.
func (o *openDoubts) await(ctx context.Context) {
	for {
		o.mu.Lock()
		left, stalled, moved := len(o.open), o.movedAt.Add(migrationStall), o.moved.Next()
		o.mu.Unlock()
		if left == 0 {
			return
		}
		select {
		case <-moved:
		case <-time.After(time.Until(stalled)):
			return
		case <-ctx.Done():
			return
		}
	}
}

// A doubt is a row of doubts.
type doubt struct{ kind, positions string }

var doubtsList = list{name: "doubts"}

func (*doubt) table() string                               { return "doubts" }
func (d *doubt) fields() []any                             { return []any{&d.kind, &d.positions} }
func (*doubt) enter(checksum int64, add func(list, int64)) { add(doubtsList, checksum) }

func (v *view) doubts() (doubts, error) {
	var d doubt
	open := make(doubts)
	sum, err := v.rows(&d, `true`, nil, func() { open[energy.Kind(d.kind)] = storedSet(d.positions) })
	if err != nil {
		return nil, err
	}
	return open, v.checkSum(sum, doubtsList, 0)
}

// storeDoubt changes the doubted positions of a kind from one set to another.
func (e *edit) storeDoubt(kind energy.Kind, old, next officeapi.Set) error {
	if len(old) > 0 {
		e.count(&doubt{string(kind), old.String()}, -1)
	}
	if err := e.exec(`DELETE FROM doubts WHERE kind = $1`, string(kind)); err != nil || len(next) == 0 {
		return err
	}
	return e.insert([]row{&doubt{string(kind), next.String()}})
}

// settle ends the doubts at some positions, whose rows are right by now.
func (b *Books) settle(ctx context.Context, positions officeapi.Set) error {
	if len(positions) == 0 {
		return nil
	}
	return b.write(ctx, func(e *edit) error {
		open := b.doubts.get()
		left := make(doubts)
		for kind, doubted := range open {
			left[kind] = doubted.Minus(positions)
			if kind == kindCoverage {
				continue
			}
			if err := e.storeDoubt(kind, doubted, left[kind]); err != nil {
				return err
			}
		}
		maps.DeleteFunc(left, func(_ energy.Kind, s officeapi.Set) bool { return len(s) == 0 })
		e.committed = func() { b.doubts.set(left) }
		return nil
	})
}

// all returns the doubted positions of every kind.
func (d doubts) all() (positions officeapi.Set) {
	for _, doubted := range d {
		positions = positions.With(doubted...)
	}
	return positions
}

func setOf(positions []int64) officeapi.Set {
	spans := make([]client.Span, len(positions))
	for i, position := range positions {
		spans[i] = client.Span{First: uint64(position), Last: uint64(position)}
	}
	return officeapi.Set(nil).With(spans...)
}
