package agent

import (
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

func TestAPagesTimeStopsAtALossThatMayHaveAcceptedAnOffer(t *testing.T) {
	var offers answers
	offers.dir = filepath.Join(t.TempDir(), "keys")
	offer := &deal.Offer{Deal: deal.ID{1}, Terms: deal.Terms{Expires: time.Unix(30, 0)}}
	if err := offers.note(offer, time.Unix(20, 0)); err != nil {
		t.Fatal(err)
	}
	before, during, after := office.Loss{FromMs: 5000, UntilMs: 6000}, office.Loss{FromMs: 25_000, UntilMs: 26_000}, office.Loss{FromMs: 35_000, UntilMs: 36_000}
	for _, c := range []struct {
		losses []office.Loss
		want   int64
	}{{[]office.Loss{before, after}, 40}, {[]office.Loss{before, during, after}, 25}} {
		f := newFeed(office.Cursor{})
		f.take(&office.News{Time: time.Unix(40, 0), Current: true})
		f.heldAt = offers.doubtfulFrom(c.losses)
		if p, lapsed := f.page(0, 1, offer.Expires); p.Time.Unix() != c.want || lapsed != (c.want == 40) || p.TimeHeld == lapsed {
			t.Errorf("with the losses %v, the page's time is %d, and news is %v", c.losses, p.Time.Unix(), lapsed)
		}
	}
}

func TestAnOfferThatIsRepeatedAfterALossHoldsThePagesTime(t *testing.T) {
	var offers answers
	offers.dir = filepath.Join(t.TempDir(), "keys")
	lost := []office.Loss{{FromMs: 25_000, UntilMs: 26_000}}
	for _, c := range []struct {
		made int64
		held bool
	}{{28, false}, {27, false}, {20, true}, {29, true}} {
		offer := &deal.Offer{Deal: deal.ID{byte(c.made)}, Terms: deal.Terms{Expires: time.Unix(30, 0)}}
		if err := offers.note(offer, time.Unix(c.made, 0)); err != nil {
			t.Fatal(err)
		}
		if from := offers.doubtfulFrom(lost); from.IsZero() == c.held {
			t.Errorf("after an offer that was made at %d, the time is held at %v", c.made, from)
		}
	}
}

func TestAPageNamesTheLossesAfterItsCallersCursor(t *testing.T) {
	f := newFeed(office.Cursor{})
	f.take(&office.News{Cursor: office.Cursor{Position: 9}, Losses: []office.Loss{{Last: 3}, {Last: 7}}, Current: true})
	if p, _ := f.page(3, 9, time.Time{}); len(p.WrittenOff) != 1 || p.WrittenOff[0].Last != 7 {
		t.Errorf("it names %v", p.WrittenOff)
	}
}

func TestACallerThatHasPassedARecoveredTradeIsToldByAWatchThatBeganBeforeIt(t *testing.T) {
	f := newFeed(office.Cursor{})
	recovered := &office.Item{Record: deal.Record{Position: 3}, Recovered: true}
	f.take(&office.News{Items: []*office.Item{recovered}, Cursor: office.Cursor{Position: 9}, Current: true})
	if p, news := f.page(7, 9, time.Time{}); !news || len(p.Returned) != 1 || p.Returned[0] != 3 {
		t.Errorf("it is told of %v", p.Returned)
	}
}
