package officeapi

import (
	"fmt"
	"strings"
	"time"
)

// StalePath is the call for the deals whose shares of a reading are out of date.
const StalePath = "/v1/stale"

// MeteredPath is the call for all the deals whose amounts follow from readings.
const MeteredPath = "/v1/metered"

// meteredBy begins the reason of an adjustment that follows from a meter's readings.
const meteredBy = "By the seller's meter"

// MeteredReason returns the sentence that begins such a reason. If the readings reach past the deal's delivery, it names their span,
// since the deal has then shared them with deals for other times. It has at most 123 bytes.
func MeteredReason(delivery, read Delivery, deliveredWh, signedWh int64) string {
	span := ""
	if read != delivery {
		span = fmt.Sprintf(" (%s/%s)", time.Unix(read.Start, 0).UTC().Format(time.RFC3339), time.Unix(read.End, 0).UTC().Format(time.RFC3339))
	}
	return fmt.Sprintf("%s%s, %d of the deal's %d Wh were delivered.", meteredBy, span, deliveredWh, signedWh)
}

// MeteredSpan returns the span of the readings behind an adjustment, and whether its reason is one of MeteredReason's.
func MeteredSpan(reason string, delivery Delivery) (read Delivery, isMetered bool) {
	rest, isMetered := strings.CutPrefix(reason, meteredBy)
	span, _, _ := strings.Cut(strings.TrimPrefix(rest, " ("), ")")
	first, last, _ := strings.Cut(span, "/")
	from, badFrom := time.Parse(time.RFC3339, first)
	to, badTo := time.Parse(time.RFC3339, last)
	if badFrom != nil || badTo != nil {
		return delivery, isMetered
	}
	return Delivery{Start: min(from.Unix(), delivery.Start), End: max(to.Unix(), delivery.End)}, isMetered
}

// AnnouncementKey returns the order key that is ended before a revision is sent that is whole with one trade. The deal is given by its ID.
func AnnouncementKey(keyMark string, deal fmt.Stringer, revision uint64) string {
	return fmt.Sprint(keyMark, "sealed/adjust/", deal.String(), "/", revision, "/begun")
}
