package meters

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

const (
	// atOnce bounds the deals that are being adjusted. Each waits for one read and two saves in turn.
	atOnce = 64
	// maxPasses bounds how often a run lists the deals and finds more to change, as when late deals keep coming.
	maxPasses = 3
)

// An Adjuster brings the deals on a ledger into line with readings.
type Adjuster struct {
	Member  *client.Member // the one named deal.Office
	Office  *office.Client
	Without office.Positions // the written-off trades that the caller has accounted for
	Reason  string           // is added to each adjustment's own
	Timeout time.Duration    // for one deal
	DryRun  bool             // it only reports what it would change
}

// A Report says what a run has done, and what it has left.
type Report struct {
	Changed   []Finding // by position; each has the amount that was in force before
	Standing  int       // the deals that have readings, and had the right amount already
	Unmetered int       // the deals in the readings' span whose sellers are in the file, but that lack some reading
	Unsettled []Finding // those of Unmetered that are known to be short
	Unread    []error   // why some deals that should change could not be read
}

// Run adjusts each deal whose readings give another amount than the one in force. It then lists the deals again, and succeeds
// only once the office bills them all as the readings say. After an error the report has what was done, and a repeat does the rest.
func (a *Adjuster) Run(ctx context.Context, readings Readings) (report Report, _ error) {
	if err := a.checkNames(ctx, readings); err != nil {
		return report, err
	}
	skipped := make(map[deal.ID]bool)
	for pass := 0; ; pass++ {
		sales, err := a.list(ctx, readings)
		if err != nil {
			return report, err
		}
		due := report.sortOut(Plan(readings, sales))
		due = slices.DeleteFunc(due, func(f Finding) bool { return skipped[f.Deal] })
		switch {
		case a.DryRun:
			report.Changed = due
			return report, report.leftovers()
		case len(due) == 0:
			report.Standing = max(report.Standing-len(report.Changed), 0)
			return report, report.leftovers()
		case pass == maxPasses:
			return report, client.ErrUnavailable.Errorf("the office still has %d deals at other amounts than the readings give; "+
				"see that no other run is adjusting them, and run this again", len(due))
		}
		if err := a.adjustAll(ctx, due, &report, skipped); err != nil {
			return report, fmt.Errorf("%w; running this again is safe, and does the rest", err)
		}
	}
}

// checkNames runs before anything is saved, since a mistyped name would leave its member's deals as they are.
func (a *Adjuster) checkNames(ctx context.Context, readings Readings) error {
	roster, _, err := a.Member.RosterInForce(ctx)
	if err != nil {
		return err
	}
	if card, _ := roster.ByKey(a.Member.Address().Sign); card.Name != deal.Office && !a.DryRun {
		return client.ErrNotAuthorized.Errorf("only the member named %s can adjust deals; any holder of a grant can see what would change, with --dry-run", deal.Office)
	}
	named := make(map[string]bool, len(roster.Cards))
	for _, card := range roster.Cards {
		named[card.Name] = true
	}
	for _, name := range readings.Members() {
		if !named[name] {
			return client.ErrUnknownMember.Errorf("line %d: %q has never been a member; give the name as the roster has it", readings[name][0].Line, name)
		}
	}
	return nil
}

// list returns the deals that stand, that deliver within the readings' span, and whose sellers have readings.
func (a *Adjuster) list(ctx context.Context, readings Readings) (sales []Sale, _ error) {
	p := office.Period{Without: a.Without}
	p.From, p.To = readings.Span()
	if p.To.Sub(p.From) > deal.MaxDelivery {
		return nil, client.ErrMalformed.Errorf("the readings go from %s to %s, which is over 366 days; look for a mistyped year, or split the file",
			p.From.Format(time.RFC3339), p.To.Format(time.RFC3339))
	}
	_, err := a.Office.Items(ctx, p, func(s *office.Share) error {
		switch {
		case s.Side != office.Sold || readings[s.Member] == nil:
		case s.SignedWh <= 0 || !s.DeliveryStart.Before(s.DeliveryEnd):
			return client.ErrMalformed.Errorf("the office lists trade %v with terms that no deal has", s.Trade)
		default:
			sales = append(sales, Sale{s.Trade, s.Position, s.Deal, s.Member, s.Counterparty, s.DeliveryStart, s.DeliveryEnd, s.SignedWh, s.AmountWh, s.Revision})
		}
		return nil
	})
	return sales, err
}

// sortOut counts the findings anew, and returns those that call for an adjustment.
func (r *Report) sortOut(findings []Finding) (due []Finding) {
	r.Standing, r.Unmetered, r.Unsettled = 0, 0, nil
	for _, f := range findings {
		switch {
		case !f.Whole():
			r.Unmetered++
			if f.DeliveredWh() < f.BilledWh {
				r.Unsettled = append(r.Unsettled, f)
			}
		case f.DeliveredWh() == f.BilledWh:
			r.Standing++
		default:
			due = append(due, f)
		}
	}
	return due
}

// leftovers returns an error for each deal that is known to be billed for another amount than was delivered.
func (r *Report) leftovers() error {
	left := slices.Clone(r.Unread)
	for _, f := range r.Unsettled {
		left = append(left, client.ErrMalformed.Errorf("trade %v is at least %d Wh short, and keeps its amount; give readings of %s for all of its delivery, from %s to %s",
			f.Trade, f.ShortWh, f.Seller, f.Start.Format(time.RFC3339), f.End.Format(time.RFC3339)))
	}
	return errors.Join(left...)
}

// adjustAll stops at the first failure, unless that is one deal's own.
func (a *Adjuster) adjustAll(ctx context.Context, due []Finding, report *Report, skipped map[deal.ID]bool) error {
	outcomes := make([]error, len(due))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(atOnce)
	for i := range due {
		workers.Go(func() error {
			outcomes[i] = ctx.Err()
			if outcomes[i] == nil {
				outcomes[i] = a.adjust(ctx, &due[i])
			}
			if errors.Is(outcomes[i], errUnread) {
				return nil
			}
			return outcomes[i]
		})
	}
	err := workers.Wait()
	for i, outcome := range outcomes {
		if outcome == nil {
			report.Changed = append(report.Changed, due[i])
		} else if errors.Is(outcome, errUnread) {
			report.Unread, skipped[due[i].Deal] = append(report.Unread, outcome), true
		}
	}
	return err
}

var errUnread = errors.New("its terms cannot be read, so it keeps its amount; settle the difference by other means")

// adjust reads the deal's terms from the ledger, since the adjustment must carry them. That also checks the office's word.
func (a *Adjuster) adjust(ctx context.Context, f *Finding) error {
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	_, v, err := deal.Read(ctx, a.Member, f.Trade)
	if errors.Is(err, client.ErrWrittenOff) {
		return fmt.Errorf("%w, and %w", client.ErrWrittenOff.Errorf("trade %v delivered %d Wh, but is written off", f.Trade, f.DeliveredWh()), errUnread)
	} else if err != nil {
		return fmt.Errorf("reading trade %v: %w", f.Trade, err)
	}
	if !f.matches(v) {
		return office.ErrBadInbox.Errorf("the office lists trade %v with other terms than the ledger has", f.Trade)
	}
	reason := fmt.Sprintf("By the seller's meter, %d of the deal's %d Wh were delivered. %s", f.DeliveredWh(), f.SignedWh, a.Reason)
	_, err = deal.Adjust(ctx, a.Member, v.Terms, f.Revision, uint64(f.DeliveredWh()), strings.TrimSpace(reason))
	return err
}

func (s *Sale) matches(v deal.Verdict) bool {
	if v.Kind != deal.KindDeal || v.Deal != s.Deal {
		return false
	}
	t := v.Terms
	return t.Seller == s.Seller && t.AmountWh == uint64(s.SignedWh) && t.Start.Equal(s.Start) && t.End.Equal(s.End)
}
