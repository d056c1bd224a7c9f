package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/office"
)

func TestAWatchCallsNoOfferLapsedWhoseAcceptanceIsWrittenOff(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	_, o := g.start(g.install(1))
	offer, _ := g.acceptShortOffer(o)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: g.trades()}}})
	hiding := vice{relays: func(q *read.Query) quorum.Seats {
		if q.Secret == read.Confirmation {
			return 0b1111
		}
		return 1
	}}
	g.bad.set(hiding)
	g.good.set(hiding)
	contact, _ := g.runOffice()
	watch := office.New(g.member(2), contact).Watch(office.Cursor{})
	watch.Expect(offer.Deadline())
	for news, err := range watch.Follow(within(t, ample)) {
		g.must(err)
		if news.Lapsed(offer) {
			t.Fatal("the accepted offer has lapsed")
		} else if !news.Time.Before(offer.Deadline()) {
			lost, later := office.Offered{Deadline: offer.Deadline()}, office.Offered{Deadline: offer.Deadline(), Made: offer.Deadline().Add(time.Hour)}
			if news.Fate(lost) != office.OfferUnknown || news.Fate(later) != office.OfferLapsed {
				t.Errorf("the offer is %s, and one that was made after the loss is %s", news.Fate(lost), news.Fate(later))
			}
			return
		}
	}
}

func TestAnOfferThatAnotherCopyHasCancelledIsNotAccepted(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 1649, `the cancelled offer is accepted`, func(t *testing.T) {
		g := newMarket(t)
		_, other := g.start(g.installWith(g.realOffice()))
		offer := g.cancelledElsewhere(time.Hour)
		if _, err := g.definitely(other, offer, client.NewKey()); !errors.Is(err, deal.ErrBadOffer) {
			t.Errorf("the cancelled offer is accepted: %v", err)
		}
	})
}
