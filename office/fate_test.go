package office

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/genesis"
)

func TestNoOfferOfALostLedgerIsSaidToHaveLapsed(t *testing.T) {
	old := &genesis.Predecessor{EndedMs: 1_800_000_000_000}
	ended, now := old.Ended(), old.Ended().Add(time.Hour)
	for _, c := range []struct {
		acceptance Entry
		deadline   time.Time
		old        *genesis.Predecessor
		want       State
	}{
		{Entry{}, ended, nil, OfferLapsed},
		{Entry{}, ended, old, OfferUnknown},
		{Entry{}, ended.Add(-time.Hour), old, OfferUnknown},
		{Entry{}, ended.Add(time.Second), old, OfferLapsed},
		{Entry{}, now.Add(time.Second), old, OfferOpen},
		{Entry{Position: 1}, ended, old, OfferAccepted},
	} {
		if got := stateOf(c.acceptance, c.deadline, now, c.old); got != c.want {
			t.Errorf("%+v is %s", c, got)
		}
	}
}
