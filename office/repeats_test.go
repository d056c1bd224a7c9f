package office

import (
	"testing"
	"time"

	"tidewater.example/sealed/deal"
)

func TestADealIsRememberedUntilALaterBlockIsPastItsExpiry(t *testing.T) {
	var a accepted
	repeats := func(position int64, id byte, expires int64) uint64 {
		details := &deal.Details{ID: deal.ID{id}, Terms: &deal.Terms{Expires: time.Unix(expires, 0)}}
		item := &Item{Record: deal.Record{Kind: deal.KindDeal, Position: uint64(position), Time: time.Unix(position, 0), Deal: details}}
		a.mark(item)
		return item.Repeats
	}
	repeats(2, 0, 1000)
	for position := int64(3); position < 100; position++ {
		repeats(position, byte(position), position+1)
	}
	if got := repeats(100, 0, 1000); got != 2 || len(a.first) > 4 {
		t.Errorf("the repeat names position %d, and %d deals are kept", got, len(a.first))
	}
	// A trade that returns from a write-off may be the one that was given, or an earlier one.
	if same, earlier, later := repeats(2, 0, 1000), repeats(1, 0, 1000), repeats(101, 0, 1000); same != 0 || earlier != 0 || later != 1 {
		t.Errorf("they repeat %d, %d and %d", same, earlier, later)
	}
}
