package office

import (
	"cmp"
	"context"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Period selects the deliveries that a statement is for.
type Period struct {
	From time.Time `json:"from"` // in whole seconds, and at most 366 days before To
	To   time.Time `json:"to"`

	// Interval asks for a line for each interval, and not for the whole period. It is whole minutes that divide an hour.
	Interval time.Duration `json:"interval_ns,omitzero"`
	// Member keeps to one member's lines. A member may ask for its own. All else takes grants that cover the whole ledger.
	Member string `json:"member,omitempty"`

	// AsOf is the last position that counts. Zero is the ledger's last, unless Without is All.
	// To close a month, keep the AsOf and the Without of its Summary.
	AsOf uint64 `json:"as_of,omitzero"`
	// Without names the written-off trades, up to AsOf, that the caller has settled by other means. They do not count, even
	// at an office that has them, so every office gives the same answer for the same AsOf and Without.
	Without Positions `json:"without,omitempty"`

	// Through and StillWithout are the AsOf and the Without to which corrections lead. Zero means the same here.
	Through      uint64    `json:"through,omitzero"`
	StillWithout Positions `json:"still_without,omitempty"`
}

// Before returns the period of all deliveries before a time. Only corrections can be asked for so long a period.
func Before(t time.Time) Period { return Period{From: time.Unix(0, 0), To: t} }

// Ever returns the period of all deliveries. Only corrections can be asked for so long a period.
func Ever() Period { return Before(time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)) }

// Days returns the period of so many months and days, from a midnight in a time zone.
func Days(first time.Time, months, days int, zone *time.Location) Period {
	year, month, day := first.Date()
	return Period{From: dayStart(year, month, day, zone), To: dayStart(year, month+time.Month(months), day+days, zone)}
}

// dayStart returns the first instant of a day, which is not midnight where clocks skip that, and is the first of two where they repeat it.
func dayStart(year int, month time.Month, day int, zone *time.Location) time.Time {
	t := time.Date(year, month, day, 0, 0, 0, 0, zone)
	if t.Hour() > 12 {
		_, t = t.ZoneBounds()
	}
	if before := t.Add(-time.Second); before.Day() == t.Day() {
		hour, minute, second := before.Clock()
		return before.Add(-time.Duration((hour*60+minute)*60+second) * time.Second)
	}
	return t
}

// Check refuses a period for which no office would give a statement.
func (p Period) Check() error {
	if p.To.Sub(p.From) > deal.MaxDelivery {
		return errPeriod
	}
	return p.CheckCorrections()
}

var errPeriod = code.Malformed.Errorf("a period lasts from a second to 366 days, in whole seconds")

// CheckCorrections refuses a period for which no office would give corrections.
func (p Period) CheckCorrections() error {
	switch {
	case !p.From.Before(p.To) || p.From.Nanosecond() != 0 || p.To.Nanosecond() != 0:
		return errPeriod
	case p.Interval != 0 && (p.Interval < 0 || p.Interval%time.Minute != 0 || time.Hour%p.Interval != 0):
		return code.Malformed.Errorf("the interval is %v; choose whole minutes that divide an hour, such as 15m", p.Interval)
	case p.Member != "" && committee.CheckName(p.Member) != nil:
		return code.Malformed.Errorf("%q is no member's name", p.Member)
	case p.Without == All && p.AsOf != 0, p.StillWithout == All && p.Through != 0:
		return code.Malformed.Errorf("only the closing at position 0 is without all trades")
	case p.corrected().given && (!p.closed().given || p.Through < p.AsOf):
		return code.Malformed.Errorf("corrections lead from one position to a later one, and not from %d to %d", p.AsOf, p.Through)
	}
	if _, err := p.Without.Spans(); err != nil {
		return err
	}
	_, err := p.StillWithout.Spans()
	return err
}

// An Account is what one member bought and sold.
type Account struct {
	BoughtWh    Sum   `json:"bought_wh"`
	SoldWh      Sum   `json:"sold_wh"`
	Due         Money `json:"due"`          // to the member, which is SoldValue less BoughtValue; below zero the member pays
	SoldValue   Money `json:"sold_value"`   // the price times the energy, over the member's sales
	BoughtValue Money `json:"bought_value"` // and over its purchases
}

// A Line is one member's part of a period, or of one of its intervals. A member with no delivery there has none.
type Line struct {
	Member   string    `json:"member"`
	Start    time.Time `json:"start"`
	Account            // of deals alone
	OneSided Account   `json:"one_sided,omitzero"` // energy trades, which only their authors signed
}

// A Summary says what an answer rests on. It counts the refused and lost
// trades of all periods, because nobody can tell which one they were meant for.
type Summary struct {
	AsOf         uint64    `json:"as_of"`
	Without      Positions `json:"without"`       // the trades up to AsOf that do not count: those that the period names, and those that the office lacks
	Through      uint64    `json:"through"`       // the position to which the corrections lead
	StillWithout Positions `json:"still_without"` // the trades up to Through that do not count there
	Lacks        Positions `json:"lacks"`         // the written-off trades, up to Through, that this office does not have

	Refused     uint64 `json:"refused"`     // trades that bind nobody, or are junk; for one member, only those that name it
	Lost        uint64 `json:"lost"`        // the number of Without
	Corrections uint64 `json:"corrections"` // that lead from AsOf to Through, for this period's deals

	LostSince     uint64 `json:"lost_since,omitzero"`      // those of StillWithout that lie after AsOf; with any, the corrections may be short
	Returned      uint64 `json:"returned,omitzero"`        // those of Without that are not of StillWithout, and so are among the corrections
	OneSidedSince uint64 `json:"one_sided_since,omitzero"` // energy trades that deliver in this period, and count at Through but not at AsOf
	Unmatched     uint64 `json:"unmatched,omitzero"`       // later endings and adjustments of deals, of any period, that written-off trades may have accepted

	FirstUnmatched uint64 `json:"first_unmatched,omitzero"` // the position of the first of Unmatched
}

// Statement gives each its lines, by time and then by name. They are whole only if it returns no error. If the period's Without
// does not fit the trades that are written off, the error is client.ErrWrittenOff, which comes with the Summary.
// The sums are the office's word: see docs/billing.md.
func (c *Client) Statement(ctx context.Context, p Period, each func(*Line) error) (*Summary, error) {
	return callPeriod(ctx, c, officeapi.StatementPath, p, func(l *Line) error {
		if err := checkNames(l.Member); err != nil {
			return err
		}
		l.Start = officeapi.InZone(l.Start, p.From.Location())
		return each(l)
	})
}

// A Side is a party's part in a deal.
type Side string

// The two sides.
const (
	Sold   Side = "sold"
	Bought Side = "bought"
)

// A Share is what one deal adds to one line of a statement.
type Share struct {
	Member       string    `json:"member"`
	Start        time.Time `json:"start"` // the line's
	Side         Side      `json:"side"`
	Counterparty string    `json:"counterparty"`
	Wh           int64     `json:"wh"`    // towards the line's sold_wh or bought_wh
	Value        Money     `json:"value"` // towards its sold_value or bought_value
	Price        int64     `json:"price_millionths_per_kwh"`

	Trade         client.ID `json:"trade"` // that accepted the deal, and by which it is read, proved and voided
	Position      uint64    `json:"position"`
	Deal          deal.ID   `json:"deal"`
	DeliveryStart time.Time `json:"delivery_start"`
	DeliveryEnd   time.Time `json:"delivery_end"`
	SignedWh      int64     `json:"signed_wh"` // of the whole deal, as its parties signed it
	AmountWh      int64     `json:"amount_wh"` // of the whole deal, after the adjustment in force
	Revision      uint64    `json:"revision"`  // of that adjustment, or zero
}

// Items gives each the shares behind the lines of a statement, and fails as Statement does. They come by the line's start, then by
// the start of their delivery, and then by position, with the seller's first. A deal that was adjusted to nothing has shares too.
func (c *Client) Items(ctx context.Context, p Period, each func(*Share) error) (*Summary, error) {
	return callPeriod(ctx, c, officeapi.ItemsPath, p, func(s *Share) error {
		if err := checkNames(s.Member, s.Counterparty, string(s.Side)); err != nil {
			return err
		}
		zone := p.From.Location()
		s.Start, s.DeliveryStart, s.DeliveryEnd = officeapi.InZone(s.Start, zone), officeapi.InZone(s.DeliveryStart, zone), officeapi.InZone(s.DeliveryEnd, zone)
		return each(s)
	})
}

// A Correction is a change that one trade makes to a closed period. A statement's deals and its corrections add up to the deals at Through.
type Correction struct {
	Position uint64      `json:"position"`
	Kind     energy.Kind `json:"kind"` // of that trade, or energy.KindWrittenOff if it counted at AsOf and is among StillWithout
	Deal     deal.ID     `json:"deal"`
	Seller   string      `json:"seller"`
	Buyer    string      `json:"buyer"`
	Wh       int64       `json:"wh"`  // the change in what is delivered within the period
	Due      Money       `json:"due"` // the change in what is due to the seller

	Trade         client.ID `json:"trade"` // that accepted the deal, as in a Share
	By            client.ID `json:"by"`    // the trade at Position
	Price         int64     `json:"price_millionths_per_kwh"`
	DeliveryStart time.Time `json:"delivery_start"`
	DeliveryEnd   time.Time `json:"delivery_end"`
	BeforeWh      int64     `json:"before_wh"` // the amount of the whole deal that was owed before this change
	AfterWh       int64     `json:"after_wh"`  // and after it
}

// Within returns the correction as it would be for another period, such as one month of a longer one.
func (c Correction) Within(p Period) Correction {
	delivery := officeapi.Delivery{Start: c.DeliveryStart.Unix(), End: c.DeliveryEnd.Unix()}
	c.Wh = delivery.Within(c.AfterWh, p.From.Unix(), p.To.Unix()) - delivery.Within(c.BeforeWh, p.From.Unix(), p.To.Unix())
	c.Due = Money{SumOf(c.Wh * c.Price)}
	return c
}

func (c *Correction) check() error {
	length := c.DeliveryEnd.Sub(c.DeliveryStart)
	if length < time.Second || length > deal.MaxDelivery || min(c.BeforeWh, c.AfterWh) < 0 {
		return client.ErrMalformed.Errorf("the office's answer has a correction to a deal that cannot be; if the office is of an earlier release, upgrade it")
	}
	return checkNames(c.Seller, c.Buyer, string(c.Kind))
}

// Corrections gives each the corrections to a period that was closed at its AsOf, by position. The period may be of any length.
// The error is client.ErrWrittenOff unless both Without and StillWithout fit the trades that are written off.
func (c *Client) Corrections(ctx context.Context, p Period, each func(*Correction) error) error {
	_, err := c.Review(ctx, p, each)
	return err
}

// Review is Corrections, and also returns the Summary that a statement would have. That comes with client.ErrWrittenOff too.
func (c *Client) Review(ctx context.Context, p Period, each func(*Correction) error) (*Summary, error) {
	return callPeriod(ctx, c, officeapi.CorrectionsPath, p, func(change *Correction) error {
		if err := change.check(); err != nil {
			return err
		}
		zone := p.To.Location()
		change.DeliveryStart, change.DeliveryEnd = officeapi.InZone(change.DeliveryStart, zone), officeapi.InZone(change.DeliveryEnd, zone)
		return each(change)
	})
}

// checkNames keeps an office from putting a formula in a spreadsheet, or a control character on a terminal.
func checkNames(names ...string) (err error) {
	for _, name := range names {
		err = cmp.Or(err, committee.CheckName(name))
	}
	if err != nil {
		return client.ErrMalformed.Errorf("the office's answer has a name that no roster allows")
	}
	return nil
}
