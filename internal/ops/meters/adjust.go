package meters

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/ops/bulk"
	"tidewater.example/sealed/office"
)

// maxPasses bounds how often a run lists the deals and finds more to change, as when late deals keep coming.
const maxPasses = 3

// An Adjuster brings the deals on a ledger into line with readings.
type Adjuster struct {
	Member    *client.Member // the one named deal.Office
	Office    *office.Client
	Without   office.Positions // the written-off trades that the caller has accounted for
	Reason    string           // is added to each adjustment's own
	Timeout   time.Duration    // for one deal
	DryRun    bool             // it only reports what it would change
	Confirmed []Doubt
}

// A Report says what a run has done, and what it has left.
type Report struct {
	Changed   []Finding // by position; each has the amount that was in force before
	Standing  int       // the deals that have readings, and had the right amount already
	Unmetered []Finding // the deals in the readings' span that lack some reading, or all
}

// Run adjusts each deal whose readings give another amount than the one in force, or whose share is stale.
// It then lists the deals again, and succeeds only once the office bills them all as the readings say.
// After an error the report has what was done, and a repeat does the rest.
func (a *Adjuster) Run(ctx context.Context, readings Readings) (report Report, _ error) {
	if err := a.checkNames(ctx, readings); err != nil {
		return report, err
	}
	var failures []error
	failed := make(map[deal.ID]bool)
	for pass := 0; ; pass++ {
		findings, listed, err := a.find(ctx, readings)
		if err != nil {
			return report, errors.Join(append(failures, err)...)
		}
		unknown, err := a.markAnnounced(ctx, findings)
		if err != nil {
			return report, errors.Join(append(failures, err)...)
		}
		s, err := sortOut(findings, readings, a.Confirmed)
		if err != nil {
			return report, err
		}
		report.Standing, report.Unmetered = max(s.standing-len(report.Changed), 0), s.unmetered
		due := slices.DeleteFunc(s.due, func(f Finding) bool { return failed[f.Deal] })
		switch {
		case a.DryRun || len(due) == 0:
			report.Changed = append(report.Changed, due...)
			if !a.DryRun {
				failures = append(failures, a.cover(ctx, readings, listed))
			}
			return report, errors.Join(slices.Concat(failures, s.unsettled, unknown)...)
		case pass == maxPasses:
			return report, client.ErrUnavailable.Errorf("the office still has %d deals at other amounts than the readings give; "+
				"see that no other run is adjusting them, and run this again", len(due))
		}
		omitted := omissionOf(listed)
		outcomes, err := bulk.Each(ctx, a.Member, due, a.Timeout, func(ctx context.Context, f Finding) error { return a.adjust(ctx, f, omitted) })
		for i, outcome := range outcomes {
			if outcome == nil {
				report.Changed = append(report.Changed, due[i])
			} else {
				failures, failed[due[i].Deal] = append(failures, fmt.Errorf("%w; %v keeps its amount", outcome, &due[i].Sale)), true
			}
		}
		if err != nil {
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
		cut := slices.IndexFunc(readings[name], func(r Reading) bool { return r.Cut == CutInName })
		if cut >= 0 && slices.ContainsFunc(roster.Cards, func(c client.Card) bool { return c.Name != name && strings.HasPrefix(c.Name, name) }) {
			return errCut(readings[name][cut].Line)
		}
		if !named[name] {
			return client.ErrUnknownMember.Errorf("line %d: %q has never been a member; give the name as the roster has it", readings[name][0].Line, name)
		}
	}
	return nil
}

// find holds the readings against the deals that stand, and that deliver within their span. It also returns that span, with the closing that it has listed.
func (a *Adjuster) find(ctx context.Context, readings Readings) ([]Finding, office.Period, error) {
	var sales []Sale
	p := office.Period{Without: a.Without}
	p.From, p.To = readings.Span()
	if p.To.Sub(p.From) > deal.MaxDelivery {
		return nil, p, client.ErrMalformed.Errorf("the readings go from %s to %s, which is over 366 days; look for a mistyped year, or split the file",
			p.From.Format(time.RFC3339), p.To.Format(time.RFC3339))
	}
	summary, err := a.Office.Items(ctx, p, func(s *office.Share) error {
		switch {
		case s.Side != office.Sold:
		case s.SignedWh <= 0 || !s.DeliveryStart.Before(s.DeliveryEnd):
			return client.ErrMalformed.Errorf("the office lists trade %v with terms that no deal has", s.Trade)
		default:
			sales = append(sales, Sale{s.Trade, s.Position, s.Deal, s.Member, s.Counterparty, s.DeliveryStart, s.DeliveryEnd, s.SignedWh, s.AmountWh, s.Revision, false})
		}
		return nil
	})
	if err != nil {
		return nil, p, err
	}
	p.AsOf, p.Without = summary.AsOf, summary.Without
	findings := Plan(readings, sales)
	stale, err := a.Office.StaleShares(ctx, p)
	var recorded []office.StaleShare
	if err == nil && slices.ContainsFunc(findings, func(f Finding) bool { return f.Revision > 0 && f.read != f.delivery() }) {
		recorded, err = a.Office.MeteredShares(ctx, p)
	}
	if errors.Is(err, errors.ErrUnsupported) { // then no statement fails for them either
		err = nil
	}
	markStale(findings, stale, recorded)
	return findings, p, err
}

// omissionOf takes a closing that an office has listed.
func omissionOf(p office.Period) officeapi.Omission {
	spans, _ := p.Without.Spans() // the client has checked them
	return officeapi.OmissionOf(spans)
}

// markStale also marks a share whose reason names too short a span, as those of release 0.4.0 do, since the office would miss its rivals.
// Both lists are by position.
func markStale(findings []Finding, stale, recorded []office.StaleShare) {
	byPosition := func(s office.StaleShare, position uint64) int { return cmp.Compare(s.Position, position) }
	for i := range findings {
		f := &findings[i]
		_, f.IsStale = slices.BinarySearchFunc(stale, f.Position, byPosition)
		if k, isMetered := slices.BinarySearchFunc(recorded, f.Position, byPosition); isMetered {
			f.IsStale = f.IsStale || f.read.Start < recorded[k].From.Unix() || f.read.End > recorded[k].To.Unix()
		}
	}
}

// markAnnounced marks the deals that seem right, but for which a stopped run may have left an adjustment in flight that is whole by itself.
// Those are deals with a party that is no member. For any other, the office has the first half, and lists the deal as stale.
// It returns an outcome for each deal that it has asked about, so that one which is out of reach holds up no other.
func (a *Adjuster) markAnnounced(ctx context.Context, findings []Finding) (outcomes []error, _ error) {
	roster, inForce, err := a.Member.RosterInForce(ctx)
	if err != nil {
		return nil, err
	}
	if card, _ := roster.ByKey(a.Member.Address().Sign); card.Name != deal.Office { // a dry run, by one who cannot ask for the office's keys
		return nil, nil
	}
	var lone []*Finding
	for i := range findings {
		f := &findings[i]
		_, hasSeller := roster.Holder(f.Seller, inForce.Number)
		_, hasBuyer := roster.Holder(f.Buyer, inForce.Number)
		if f.seemsRight() && !(hasSeller && hasBuyer) {
			lone = append(lone, f)
		}
	}
	return bulk.Each(ctx, a.Member, lone, a.Timeout, func(ctx context.Context, f *Finding) error {
		key := officeapi.AnnouncementKey(a.Member.Ledger().KeyMark(), f.Deal, f.Revision+1)
		receipt, err := a.Member.Outcome(ctx, client.Order{Reference: key, To: deal.Office, Body: func(_, _ client.Address) ([]byte, error) { return []byte{0}, nil }})
		f.IsStale = receipt != nil
		if f.IsStale || errors.Is(err, client.ErrUnknownID) {
			return nil
		}
		return fmt.Errorf("%w; it is unknown whether %v has an adjustment in flight, so run this again", err, &f.Sale)
	})
}

// adjust reads the deal's terms from the ledger, since the adjustment must carry them. That also checks the office's word.
func (a *Adjuster) adjust(ctx context.Context, f Finding, omitted officeapi.Omission) error {
	_, v, err := deal.Read(ctx, a.Member, f.Trade)
	if errors.Is(err, client.ErrWrittenOff) {
		return client.ErrWrittenOff.Errorf("a deal that delivered %d Wh is written off, so settle the difference by other means", f.DeliveredWh())
	} else if err != nil {
		return err
	}
	if !f.matches(v) {
		return office.ErrBadInbox.Errorf("the office lists a deal with other terms than the ledger has")
	}
	reason := officeapi.MeteredReason(f.delivery(), f.read, f.DeliveredWh(), f.SignedWh) + omitted.Suffix() + " " + a.Reason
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
