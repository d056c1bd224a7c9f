package books

// Whoever closes a period asks next whether any share of a reading is stale at that closing. A second call waits for four more
// proofs of the ledger's tip, which take far longer than most checks. So the first call's end gives the answer, if that is at hand.

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// vouchWait is for how long the end of an answer waits for that check. It bounds what a caller loses that does not want it.
const vouchWait = 50 * time.Millisecond

// A vouchedSummary ends a statement or its items.
type vouchedSummary struct {
	office.Summary
	NoneStale bool `json:"none_stale,omitzero"` // Books.Stale lists nothing for this period and closing; false says nothing
}

var errSomeStale = errors.New("a share is stale")

// A biller is a method of Books that answers for a period.
type biller[Item any] = func(context.Context, office.Period, uint64, func(*Item) error) (*office.Summary, error)

// vouching is billing, and checks the shares beside any answer that makes a new closing for all members.
func vouching[Item any](s *server, answer biller[Item]) method[office.Period, Item, vouchedSummary] {
	return func(ctx context.Context, caller client.Card, r *officeapi.Request[office.Period], each func(*Item) error) (*vouchedSummary, error) {
		end := new(vouchedSummary)
		checked := func(ctx context.Context, p office.Period, through uint64, each func(*Item) error) (summary *office.Summary, err error) {
			summary, end.NoneStale, err = s.books.besideStale(ctx, p, through, func() (*office.Summary, error) { return answer(ctx, p, through, each) })
			return summary, err
		}
		summary, err := billing(s, checked)(ctx, caller, r, each)
		if err != nil {
			return nil, err
		}
		end.Summary = *summary
		return end, nil
	}
}

// besideStale makes an answer for a period, and reports whether it has found meanwhile that no share is stale at the answer's closing.
func (b *Books) besideStale(ctx context.Context, p office.Period, through uint64, answer func() (*office.Summary, error)) (_ *office.Summary, noneStale bool, _ error) {
	if p.Member != "" || p.AsOf != 0 {
		summary, err := answer()
		return summary, false, err
	}
	checking, cancel := context.WithCancel(ctx)
	defer cancel()
	checked := make(chan *office.Summary, 1) // nil unless none is stale
	go func() {
		summary, _ := b.Stale(checking, p, through, func(*office.StaleShare) error { return errSomeStale })
		checked <- summary
	}()
	summary, err := answer()
	if err != nil {
		cancel()
	}
	defer time.AfterFunc(vouchWait, cancel).Stop()
	clean := <-checked
	return summary, err == nil && clean != nil && clean.AsOf == summary.AsOf && clean.Without == summary.Without, err
}
