package agent

import (
	"errors"
	"fmt"
	"io/fs"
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
	MaxDaysAhead    int64 `toml:"max_days_ahead" json:"max_days_ahead" doc:"How far ahead a delivery may end."`
	MaxDaysPast     int64 `toml:"max_days_past" json:"max_days_past" doc:"How long ago a delivery may have started."`
	MaxOfferMinutes int64 `toml:"max_offer_minutes" json:"max_offer_minutes" doc:"How long an offer that this member signs may stay open."`
}

// householdLimits are the defaults: a connection of 40 kW, several times the dearest retail price in euros, and a year's contract that starts next month.
var householdLimits = Limits{MaxWhPerQuarter: 10_000, MaxPrice: 2_000_000, MaxDaysAhead: 400, MaxDaysPast: 2, MaxOfferMinutes: 120}

const day = 24 * time.Hour

// loadLimits is called for each request, so that the owner's change needs no restart.
func loadLimits(profile string) (Limits, error) {
	l, path := householdLimits, filepath.Join(profile, LimitsFile)
	content, err := text.ReadBytes(path, text.MaxSettings)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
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

func (l Limits) checkRanges() error {
	const century, year = 36_500, int64(deal.MaxDelivery / time.Minute)
	for _, setting := range []struct {
		name        string
		value, most int64
	}{
		{"max_wh_per_quarter", l.MaxWhPerQuarter, 1e15}, {"max_price", l.MaxPrice, 1e9},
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
	stamp := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	switch alone := fullestQuarter(commitment{Wh: t.AmountWh, Start: t.Start, End: t.End}, nil); {
	case alone.wh > l.MaxWhPerQuarter:
		return overLimit("max_wh_per_quarter", l.MaxWhPerQuarter, "the deal delivers %d Wh in the quarter of an hour from %s", alone.wh, stamp(alone.start))
	case max(t.Price, -t.Price) > l.MaxPrice:
		return overLimit("max_price", l.MaxPrice, "the price is %d millionths for a kWh", t.Price)
	case t.End.Sub(now) > time.Duration(l.MaxDaysAhead)*day:
		return overLimit("max_days_ahead", l.MaxDaysAhead, "the delivery ends at %s, and it is now %s", stamp(t.End), stamp(now))
	case now.Sub(t.Start) > time.Duration(l.MaxDaysPast)*day:
		return overLimit("max_days_past", l.MaxDaysPast, "the delivery started at %s, and it is now %s", stamp(t.Start), stamp(now))
	case signsOffer && t.Expires.Sub(now) > time.Duration(l.MaxOfferMinutes)*time.Minute:
		return overLimit("max_offer_minutes", l.MaxOfferMinutes, "the offer would stay open until %s, and it is now %s", stamp(t.Expires), stamp(now))
	}
	return nil
}

func overLimit(setting string, limit int64, format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	return &Problem{Code: errOverLimit, Setting: setting, Message: fmt.Sprintf("%s, but %s is %d; if that is meant, raise it in the profile's %s", message, setting, limit, LimitsFile)}
}
