package office

import (
	"slices"
	"testing"

	"tidewater.example/sealed/deal"
)

func TestHalfAnAdjustmentIsPendingUntilALaterItemHasItInForce(t *testing.T) {
	lower := deal.Adjustment{Revision: 1, AmountWh: 50}
	half := func(id byte, links Links) *Item {
		return &Item{Record: deal.Record{Kind: deal.KindAdjust, Deal: &deal.Details{ID: deal.ID{id}, Adjustment: &lower}}, Links: links}
	}
	items := []*Item{half(1, Links{Pending: true}), half(2, Links{Pending: true}), half(1, Links{Adjusted: lower})}
	link(items)
	if items[0].Links != (Links{Adjusted: lower}) || items[1].Links != (Links{Pending: true}) {
		t.Errorf("the whole one has %+v, and the half %+v", items[0].Links, items[1].Links)
	}
}

func TestAListingAmendsOnlyTradesUpToItsCursorAndInTheirPlaces(t *testing.T) {
	page := listedPage{
		entries: []Entry{{Position: 11}, {Position: 14}},
		amended: []Amendment{{12, Entry{Position: 3}}, {13, Entry{Position: 7}}, {14, Entry{Position: 4}}, {15, Entry{Position: 5}}},
	}
	var got []uint64
	for _, a := range page.inOrder(5) {
		got = append(got, a.Position)
	}
	if want := []uint64{11, 3, 14, 5}; !slices.Equal(got, want) {
		t.Errorf("it gives %v, and not %v", got, want)
	}
}
