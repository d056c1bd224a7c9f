package office

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/read"
)

// A Period selects the deliveries that a statement is for.
type Period struct {
	From time.Time `json:"from"` // in whole seconds, and at most 366 days before To
	To   time.Time `json:"to"`

	// Interval asks for a line for each interval, and not for the whole period. It is whole minutes that divide an hour.
	Interval time.Duration `json:"interval_ns,omitzero"`
	// AsOf is the last position that counts. Zero is the ledger's last. To close a month, keep the AsOf of its Summary.
	AsOf uint64 `json:"as_of,omitzero"`
	// Member keeps to one member's lines. A member may ask for its own. All else takes grants that cover the whole ledger.
	Member string `json:"member,omitempty"`
	// AccountedFor is how many written-off trades the caller has settled by other means. To repeat a statement, repeat this with its AsOf.
	AccountedFor uint64 `json:"-"`
	// AccountedThrough is the position of the last of those. While any trade is written off, both must be exact.
	// Trades can be recovered, and a count from before that would cover as many later write-offs.
	AccountedThrough uint64 `json:"-"`
	// ClosedWhole says that AccountedFor was zero when the period was closed. Only Corrections may ask for that.
	ClosedWhole bool `json:"-"`
}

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

// Check refuses a period that no office would answer for.
func (p Period) Check() error {
	switch {
	case !p.From.Before(p.To) || p.To.Sub(p.From) > deal.MaxDelivery || p.From.Nanosecond() != 0 || p.To.Nanosecond() != 0:
		return code.Malformed.Errorf("a period lasts from a second to 366 days, in whole seconds")
	case p.Interval != 0 && (p.Interval < 0 || p.Interval%time.Minute != 0 || time.Hour%p.Interval != 0):
		return code.Malformed.Errorf("the interval is %v; choose whole minutes that divide an hour, such as 15m", p.Interval)
	case p.Member != "" && committee.CheckName(p.Member) != nil:
		return code.Malformed.Errorf("%q is no member's name", p.Member)
	}
	return nil
}

// An Account is what one member bought and sold.
type Account struct {
	BoughtWh Sum   `json:"bought_wh"`
	SoldWh   Sum   `json:"sold_wh"`
	Due      Money `json:"due"` // to the member; below zero the member pays
}

// A Line is one member's part of a period, or of one of its intervals. A member with no delivery there has none.
type Line struct {
	Member   string    `json:"member"`
	Start    time.Time `json:"start"`
	Account            // of deals alone
	OneSided Account   `json:"one_sided,omitzero"` // energy trades, which only their authors signed
}

// A Summary says what a statement rests on. It counts all refused and lost
// trades, because nobody can tell which period those trades were meant for.
type Summary struct {
	AsOf        uint64 `json:"as_of"`
	Refused     uint64 `json:"refused"`     // trades that bind nobody, or are junk
	Lost        uint64 `json:"lost"`        // trades that were written off at AsOf; with any, the statement may be short
	Corrections uint64 `json:"corrections"` // that trades after AsOf make to this period's deals

	LostSince     uint64 `json:"lost_since,omitzero"`      // trades after AsOf that are written off; with any, the corrections may be short
	Recovered     uint64 `json:"recovered,omitzero"`       // trades that count, and were recovered while the office stood at a given AsOf
	Returned      uint64 `json:"returned,omitzero"`        // those of Lost that have been recovered since, and so are among the corrections
	Spared        uint64 `json:"-"`                        // trades up to a given AsOf that count although they are written off, by the ledger's own word
	OneSidedSince uint64 `json:"one_sided_since,omitzero"` // energy trades after AsOf that deliver in this period
	Unmatched     uint64 `json:"unmatched,omitzero"`       // cancellations and voids after AsOf of deals, of any period, that written-off trades may have accepted

	FirstUnmatched uint64 `json:"first_unmatched,omitzero"` // the position of the first of Unmatched
	LastLost       uint64 `json:"last_lost,omitzero"`       // the position of the last of Lost
	LastLostSince  uint64 `json:"last_lost_since,omitzero"` // and of LostSince
	FirstRecovered uint64 `json:"first_recovered,omitzero"` // the first trade that is no longer among those, if it lies before one that is
}

// A Correction is a change that a trade after AsOf makes to a period. A statement's deals and its corrections add up to today's deals.
type Correction struct {
	Position uint64      `json:"position"`
	Kind     energy.Kind `json:"kind"` // deal.KindDeal adds a deal, and the other two take one back
	Deal     deal.ID     `json:"deal"`
	Seller   string      `json:"seller"`
	Buyer    string      `json:"buyer"`
	Wh       int64       `json:"wh"`  // the change in what is delivered within the period
	Due      Money       `json:"due"` // the change in what is due to the seller
}

// Statement gives each its lines, by time and then by name. They are whole only if it returns
// no error. If more trades are lost than are accounted for, that is client.ErrWrittenOff, which
// comes with the Summary. So it is if a closed period has gained trades that were accounted for. The sums are the office's word: see docs/billing.md.
func (c *Client) Statement(ctx context.Context, p Period, each func(*Line) error) (*Summary, error) {
	summary, err := callPeriod(ctx, c, officeapi.StatementPath, p, func(l *Line) error {
		if err := checkNames(l.Member); err != nil {
			return err
		}
		l.Start = l.Start.In(p.From.Location())
		return each(l)
	})
	if err == nil && summary.Lost > p.AccountedFor {
		err = client.ErrWrittenOff.Errorf("this statement may be short: the authority has written off %d of the ledger's trades, which `sealed settle` lists%s", summary.Lost, summary.unlessRestored())
	}
	if err == nil {
		err = cmp.Or(summary.checkAccounted(p, summary.Lost), p.checkExact(summary.Lost, summary.LastLost))
	}
	return summary, err
}

// unlessRestored ends the complaint that too few trades are accounted for. An office that is restored from a backup takes trades
// for late that had returned before the period was closed.
func (s *Summary) unlessRestored() string {
	if s.Returned == 0 {
		return ""
	}
	return fmt.Sprintf(". This office counts %d as written off when the period was closed. If you closed it with fewer, do not raise --lost to match: "+
		"the office was restored from an older backup, so start it on a later one, or on an empty database if none were lost", s.Lost)
}

// checkAccounted fails if the caller has accounted for trades that count. An office that was filled again does not know when they returned.
func (s *Summary) checkAccounted(p Period, lost uint64) error {
	if s.Spared == 0 || p.AccountedFor <= lost {
		return nil
	}
	return client.ErrWrittenOff.Errorf("you have accounted for %d trades, but this office lacks only %d; a period that was closed without the others is not repeated or corrected, "+
		"so compare it with a statement that has them (--lost %d)", p.AccountedFor, lost, s.Lost)
}

// checkExact fails if the caller's count may be of other trades than the lost ones, of which there are so many, up to the last.
// Trades can return and others be written off, earlier ones too, so a greater count or a later position does not cover them.
func (p Period) checkExact(lost, last uint64) error {
	switch {
	case lost == 0:
		return nil
	case p.AccountedFor > lost:
		return client.ErrWrittenOff.Errorf("you have accounted for %d trades, but only %d are written off, so your count may be of other trades; "+
			"account for those that `sealed settle` now lists as written off, and for no others", p.AccountedFor, lost)
	case p.AccountedThrough != last:
		return client.ErrWrittenOff.Errorf("the last written-off trade is at position %d, and your count may be of other trades; "+
			"account for all that `sealed settle` lists as written off, and say so (--lost-through %[1]d)", last)
	}
	return nil
}

// Corrections gives each the corrections to a period that was closed at its AsOf, by position.
// The error is client.ErrWrittenOff unless all write-offs are accounted for, those at AsOf and later ones.
// So it is if a trade was recovered at that very position, and the period does not say whether it was closed before.
func (c *Client) Corrections(ctx context.Context, p Period, each func(*Correction) error) error {
	_, err := c.Review(ctx, p, each)
	return err
}

// Review is Corrections, and also returns the Summary that a statement would have. That comes with client.ErrWrittenOff too.
func (c *Client) Review(ctx context.Context, p Period, each func(*Correction) error) (*Summary, error) {
	summary, err := callPeriod(ctx, c, officeapi.CorrectionsPath, p, func(change *Correction) error {
		if err := checkNames(change.Seller, change.Buyer, string(change.Kind)); err != nil {
			return err
		}
		return each(change)
	})
	switch {
	case err != nil:
	case summary.LostSince > 0 && summary.Lost+summary.LostSince > p.AccountedFor:
		err = client.ErrWrittenOff.Errorf("these corrections may be short: the authority has written off %d of the trades after position %d, which `sealed settle` lists%s",
			summary.LostSince, summary.AsOf, summary.unlessRestored())
	case summary.Lost > p.AccountedFor:
		err = client.ErrWrittenOff.Errorf("these corrections are to a period that lacked %d written-off trades; give the number that you closed it with (--lost)%s", summary.Lost, summary.unlessRestored())
	case summary.Recovered > 0 && p.AccountedFor == 0 && !p.ClosedWhole:
		err = client.ErrWrittenOff.Errorf("these corrections may lack %d trades that were recovered at position %d itself; say how many were written off when the period was closed, even if none (--lost)", summary.Recovered, summary.AsOf)
	default:
		lost, last := summary.Lost+summary.LostSince, max(summary.LastLost, summary.LastLostSince)
		err = cmp.Or(summary.checkAccounted(p, lost), p.checkExact(lost, last))
	}
	return summary, err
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

func callPeriod[Item any](ctx context.Context, c *Client, path string, p Period, each func(*Item) error) (*Summary, error) {
	if err := p.Check(); err != nil {
		return nil, err
	}
	p.From, p.To = p.From.UTC(), p.To.UTC()
	request, err := newRequest(ctx, c, p, time.Time{})
	if err != nil {
		return nil, err
	}
	secret, _ := c.member.Keys().GrantKey()
	request.Grant = wire.Marshal(read.NewGrantClaim(request.Ledger, c.member.Address().Sign, &secret))
	summary, err := call[Summary](ctx, c, fmt.Sprint(path, "?", officeapi.AccountedFor, "=", p.AccountedFor), request, each)
	if err != nil || p.AsOf == 0 {
		return summary, err
	}
	spans, err := c.member.WrittenOff(ctx)
	var writtenOff uint64
	for _, span := range spans {
		if span.First <= p.AsOf {
			writtenOff += min(span.Last, p.AsOf) - span.First + 1
		}
	}
	summary.Spared = writtenOff - min(writtenOff, summary.Lost)
	return summary, err
}
