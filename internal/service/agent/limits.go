package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/storage/config"
)

// LimitsFile is the file of a profile that bounds the deals which its agent makes. It may be missing.
const LimitsFile = "limits.toml"

// Limits bound what a slip in a controller, or a stolen token, can bind the member to. See journal/a-controllers-limits.md.
type Limits struct {
	MaxWhPerQuarter int64 `toml:"max_wh_per_quarter" json:"max_wh_per_quarter" doc:"The most that all deals and open offers together may sell, and the most that they may buy, in any quarter of an hour."`
	MaxPrice        int64 `toml:"max_price" json:"max_price" doc:"In millionths for a kWh, either side of zero."`
	MaxCost         int64 `toml:"max_cost" json:"max_cost" doc:"The most that all deals and open offers together may make the member pay, in whole units of the currency."`
	MaxDaysAhead    int64 `toml:"max_days_ahead" json:"max_days_ahead" doc:"How far ahead a delivery may end."`
	MaxDaysPast     int64 `toml:"max_days_past" json:"max_days_past" doc:"How long ago a delivery may have started."`
	MaxOfferMinutes int64 `toml:"max_offer_minutes" json:"max_offer_minutes" doc:"How long an offer that this member signs may stay open, be it of a deal or of a cancellation."`
}

// householdLimits are the defaults: a connection of 40 kW, several times the dearest retail price in euros, and a
// year's contract that starts next month, for which a large house with a heat pump and a car pays about 5,000.
var householdLimits = Limits{MaxWhPerQuarter: 10_000, MaxPrice: 2_000_000, MaxCost: 5_000, MaxDaysAhead: 400, MaxDaysPast: 2, MaxOfferMinutes: 120}

const day = 24 * time.Hour

// loadLimits is called for each request, so that the owner's change needs no restart.
func loadLimits(profile string) (Limits, error) {
	l, path := householdLimits, filepath.Join(profile, LimitsFile)
	if isAbsent(path) {
		return l, nil
	}
	content, err := text.ReadBytes(path, text.MaxSettings)
	if err == nil && len(content) == 0 { // the owner's own limits may be far below the defaults
		return l, client.ErrBadConfig.Errorf("%s is empty, as after a copy that has failed; write the limits again, or remove the file to get the defaults", path)
	}
	if err == nil {
		err = config.DecodeTOML(content, &l)
	}
	if err == nil {
		err = l.checkRanges()
	}
	if err != nil {
		return l, client.ErrBadConfig.Errorf("%s: %v; each limit is a whole number with no quotes, as in max_wh_per_quarter = 10000", path, err)
	}
	return l, nil
}

// isAbsent reports whether nothing has a name. A link that leads nowhere, as into a volume that is not mounted, is a file that cannot be read.
func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (l Limits) checkRanges() error {
	const century, year = 36_500, int64(deal.MaxDelivery / time.Minute)
	for _, setting := range []struct {
		name        string
		value, most int64
	}{
		{"max_wh_per_quarter", l.MaxWhPerQuarter, 1e15}, {"max_price", l.MaxPrice, 1e9}, {"max_cost", l.MaxCost, mostCost},
		{"max_days_ahead", l.MaxDaysAhead, century}, {"max_days_past", l.MaxDaysPast, century}, {"max_offer_minutes", l.MaxOfferMinutes, year},
	} {
		if setting.value < 1 || setting.value > setting.most {
			return fmt.Errorf("%s: is not from 1 to %d", setting.name, setting.most)
		}
	}
	return nil
}

// check holds one deal against all limits. The member's other deals count too, which is for commitments to judge.
func (l Limits) check(t *deal.Terms, signsOffer bool, now time.Time) error {
	switch alone := fullestQuarter(commitment{Wh: t.AmountWh, Start: t.Start, End: t.End}, nil); {
	case alone.wh > l.MaxWhPerQuarter:
		return overLimit("max_wh_per_quarter", l.MaxWhPerQuarter, "the deal delivers %d Wh in the quarter of an hour from %s", alone.wh, stamp(alone.start))
	case max(t.Price, -t.Price) > l.MaxPrice:
		return overLimit("max_price", l.MaxPrice, "the price is %d millionths for a kWh", t.Price)
	case t.End.Sub(now) > time.Duration(l.MaxDaysAhead)*day:
		return overLimit("max_days_ahead", l.MaxDaysAhead, "the delivery ends at %s, and it is now %s", stamp(t.End), stamp(now))
	case now.Sub(t.Start) > time.Duration(l.MaxDaysPast)*day:
		return overLimit("max_days_past", l.MaxDaysPast, "the delivery started at %s, and it is now %s", stamp(t.Start), stamp(now))
	case signsOffer:
		return l.checkLife(t.Expires, now)
	}
	return nil
}

// checkCancellation holds the end of a deal to the limit on the past, if the deal pays the member. A thief could otherwise give away all that it has earned.
func (l Limits) checkCancellation(t *deal.Terms, party string, now time.Time) error {
	isPaid := t.Price > 0 && t.Seller == party || t.Price < 0 && t.Buyer == party
	if isPaid && now.Sub(t.Start) > time.Duration(l.MaxDaysPast)*day {
		return overLimit("max_days_past", l.MaxDaysPast, "the member would not be paid for a delivery that started at %s, and it is now %s", stamp(t.Start), stamp(now))
	}
	return nil
}

// checkLife holds an offer that the member signs to its limit. Nothing can withdraw one, so it outlasts a token that is replaced.
func (l Limits) checkLife(deadline, now time.Time) error {
	if deadline.Sub(now) > time.Duration(l.MaxOfferMinutes)*time.Minute {
		return overLimit("max_offer_minutes", l.MaxOfferMinutes, "the offer would stay open until %s, and it is now %s", stamp(deadline), stamp(now))
	}
	return nil
}

// checkBeside holds a commitment against the limits on all of them together. With a refusal it returns the others that count towards that limit.
func (l Limits) checkBeside(c commitment, all iter.Seq[commitment]) (rivals []commitment, _ error) {
	if l.plainlyFits(c, all) {
		return nil, nil
	}
	var costly []commitment
	own := c.cost(l.MaxPrice)
	total := own
	for other := range all {
		if other.Deal == c.Deal {
			continue
		}
		if c.sharesQuarterWith(other) {
			rivals = append(rivals, other)
		}
		if cost := other.cost(l.MaxPrice); cost > 0 && own > 0 {
			costly, total = append(costly, other), min(total+cost, pastAnyCost)
		}
	}
	if fullest := fullestQuarter(c, rivals); fullest.wh > l.MaxWhPerQuarter {
		side := map[bool]string{true: "sell", false: "buy"}[c.Sells]
		return rivals, overLimit("max_wh_per_quarter", l.MaxWhPerQuarter,
			"with its other deals and open offers the member would %s %d Wh in the quarter of an hour from %s", side, fullest.wh, stamp(fullest.start))
	}
	if total > l.MaxCost*millionths {
		return costly, overLimit("max_cost", l.MaxCost, "with its other deals and open offers the member would pay %d or more", (total+millionths-1)/millionths)
	}
	return nil, nil
}

// plainlyFits reports whether a commitment would fit even if all that it meets were delivered in one quarter of an hour.
// It copies nothing, which matters to a market-maker with thousands of open offers.
func (l Limits) plainlyFits(c commitment, all iter.Seq[commitment]) bool {
	from, to := c.Start.Truncate(quarter), c.End.Add(quarter-1).Truncate(quarter)
	room, cost := uint64(l.MaxWhPerQuarter), c.cost(l.MaxPrice)
	if c.Wh > room {
		return false
	}
	room -= c.Wh
	for other := range all {
		if cost > 0 {
			cost = min(cost+other.cost(l.MaxPrice), pastAnyCost)
		}
		if other.Sells != c.Sells || !other.Start.Before(to) || !other.End.After(from) {
			continue
		}
		if other.Wh > room {
			return false
		}
		room -= other.Wh
	}
	return cost <= l.MaxCost*millionths
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func overLimit(setting string, limit int64, format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	return &Problem{Code: errOverLimit, Setting: setting, Message: fmt.Sprintf("%s, but %s is %d; if that is meant, raise it in the profile's %s", message, setting, limit, LimitsFile)}
}
