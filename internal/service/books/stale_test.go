package books

import (
	"testing"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
)

func TestWhichRivalsOutdateAShare(t *testing.T) {
	const hour, day = 3600, 24 * 3600
	noon, evening := span{12 * hour, 13 * hour}, span{20 * hour, 21 * hour}
	own := officeapi.Delivery{Start: noon.from, End: noon.to}
	hourly, daily := officeapi.MeteredReason(own, own, 1, 1), officeapi.MeteredReason(own, officeapi.Delivery{End: day}, 1e9, 1e9)
	if len(daily) > 123 {
		t.Errorf("%q leaves too little room for the caller's own reason", daily)
	}
	for name, c := range map[string]struct {
		reason string
		wh     int64
		rival  rival
		want   bool
	}{
		"a late deal":                       {hourly, 5, rival{"elm", noon, 20, 0}, true},
		"a late deal beside a full share":   {hourly, 10, rival{"elm", noon, 20, 0}, true},
		"a deal that was shared with":       {hourly, 5, rival{"elm", noon, 2, 0}, false},
		"a later ending":                    {hourly, 5, rival{"elm", noon, 2, 20}, true},
		"a later ending beside a full one":  {hourly, 10, rival{"elm", noon, 2, 20}, false},
		"an earlier ending":                 {hourly, 5, rival{"elm", noon, 2, 3}, false},
		"a deal that came and went":         {hourly, 5, rival{"elm", noon, 20, 21}, false},
		"another seller's":                  {hourly, 5, rival{"oak", noon, 20, 0}, false},
		"one for another hour":              {hourly, 5, rival{"elm", evening, 20, 0}, false},
		"one for another hour of a reading": {daily, 5, rival{"elm", evening, 20, 0}, true},
		"one for the next day":              {daily, 5, rival{"elm", span{day, day + hour}, 20, 0}, false},
		"one beside a discount":             {"As agreed.", 5, rival{"elm", noon, 20, 0}, false},
	} {
		s := newSharing(span{0, day})
		sold := &sale{position: 1, seller: "elm", buyer: "ash", wh: 10, delivery: delivery{start: noon.from}, end: noon.to}
		half := func(position int64, to optional) change {
			return change{position: position, kind: string(deal.KindAdjust), sentTo: to, revision: 1, wh: c.wh, reason: []byte(c.reason)}
		}
		s.note(sold, []change{half(10, "elm"), half(11, "ash")}, func(int64) bool { return true })
		s.meet(c.rival)
		if got := len(s.ofSeller["elm"]) == 1 && s.ofSeller["elm"][0].isStale; got != c.want {
			t.Errorf("%s: stale is %v", name, got)
		}
	}
}
