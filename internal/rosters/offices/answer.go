package offices

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/fate"
)

// An Answer is one office's word on some deals.
type Answer struct {
	Accepted, Ended map[digest.Hash]officeapi.DealTrade
	Losses          []fate.Loss // nil if the office does not say what it lacks
}

// A Question asks about some deals, as the ledger was at a position.
type Question = officeapi.Request[[]digest.Hash]

// Gather checks an answer to a question, which call gives item by item.
func Gather(q *Question, call func(each func(*officeapi.DealTrade) error) (*officeapi.Acceptances, error)) (*Answer, error) {
	a := &Answer{Accepted: make(map[digest.Hash]officeapi.DealTrade), Ended: make(map[digest.Hash]officeapi.DealTrade)}
	add := func(to map[digest.Hash]officeapi.DealTrade, t *officeapi.DealTrade) error {
		if !slices.Contains(q.Query, t.Deal) || t.Position == 0 || t.Position > q.Through {
			return code.BadInbox.Errorf("the office names a trade that was not asked for")
		}
		to[t.Deal] = *t
		return nil
	}
	end, err := call(func(t *officeapi.DealTrade) error { return add(a.Accepted, t) })
	if err != nil {
		return nil, err
	}
	for _, ending := range end.Endings {
		if err := add(a.Ended, &ending); err != nil {
			return nil, err
		}
	}
	a.Losses = end.Losses
	return a, nil
}

// CompleteLosses gives the answer of an office that does not say what it lacks the losses that it may have. That is none
// if the ledger has written nothing off, and otherwise a loss at any time.
func (a *Answer) CompleteLosses(ctx context.Context, writtenOff func(context.Context) (officeapi.Set, error)) error {
	if a.Losses != nil {
		return nil
	}
	spans, err := writtenOff(ctx)
	if len(spans) > 0 {
		a.Losses = []fate.Loss{{Until: time.Unix(1<<40, 0)}}
	}
	return err
}

// Fate returns that of an offer of a deal, given the facts that do not come from the office.
func (a *Answer) Fate(deal digest.Hash, f fate.Facts) fate.State {
	acceptance, accepted := a.Accepted[deal]
	_, ended := a.Ended[deal]
	f.Accepted, f.Ended, f.Losses = accepted, ended || acceptance.EndedBy > 0, a.Losses
	return fate.Of(f)
}
