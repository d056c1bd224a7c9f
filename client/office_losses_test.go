package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/office"
)

// saveWithSpoiledTag saves a trade as a thief of the author's key can, so that the key's owner does not recognize it.
func (g *grid) saveWithSpoiledTag() *share.Draft {
	d, ledger := g.Draft(client.MaxBody), g.Genesis.ID()
	id := d.ID()
	d.Readers[0][0]++
	d.Signature = readtest.Author.Signer().Sign(digest.Sum(digest.TradeSignature, ledger[:], id[:], d.Readers[0][:], d.Readers[1][:], d.To.Sign[:], d.To.Read[:], d.Body))
	_, err := g.Save(0, g.Splitter().Split(d))
	g.must(err)
	return d
}

func TestAnInboxHasWhatAThiefHidFromItsMember(t *testing.T) {
	t.Parallel()
	g := marketOn(newEarlierGrid(t))
	hidden := g.saveWithSpoiledTag()
	g.rise()
	g.Trade(1, 100)
	contact, _ := g.runOffice()
	items, err := inbox(within(t, ample), office.New(g.member(1), contact))
	if err != nil || len(items) != 2 || string(items[0].Data) != string(hidden.Body) {
		t.Errorf("the inbox has %d trades, and ends with %v", len(items), err)
	}

	g.replaceKeys("ann", newAnn)
	heir := client.NewKeys([32]byte{newAnn})
	for _, c := range []struct {
		caller, signer *client.Keys
		position       uint64
		want           string
	}{
		{heir, readtest.Author, 1, `{"end":{"disclosure":`},
		{heir, heir, 1, `{"code":"not_authorized"`},
		{heir, readtest.Author, 0, `{"code":"not_authorized"`},
		{readtest.Stranger, readtest.Author, 1, `{"code":"not_authorized"`},
	} {
		r := officeapi.Request[officeapi.Authorship]{Ledger: g.Genesis.ID(), Through: c.position}
		r.Query.Signatures = []sign.Signature{c.signer.Signer().Sign(officeapi.AuthorshipDigest(r.Ledger, c.position, c.caller.Address().Sign))}
		request, _ := json.Marshal(r)
		settings := pin.Client(func(client.PublicKey) bool { return true })
		settings.Certificates = []tls.Certificate{pin.Certificate(c.caller.Signer())}
		web := http.Client{Transport: &http.Transport{TLSClientConfig: settings}}
		response, err := web.Post("https://"+contact.Address+officeapi.DisclosurePath, "application/json", strings.NewReader(string(request)))
		g.must(err)
		answer, err := io.ReadAll(response.Body)
		if err != nil || !strings.Contains(string(answer), c.want) {
			t.Errorf("want %s, and got %.80s and %v", c.want, answer, err)
		}
	}
}

func TestCorrectionsWithALaterWriteOffAreIncomplete(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(2, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 2}}})
	hiding := vice{relays: func(*read.Query) quorum.Seats { return 1 }}
	g.bad.set(hiding)
	g.good.set(hiding)
	contact, _ := g.runOffice()
	o, p := office.New(g.member(settlementSeed), contact), someDay
	for still, want := range map[office.Positions]error{"": client.ErrWrittenOff, "1": client.ErrWrittenOff, "1-2": nil} {
		p.AsOf, p.Without, p.StillWithout = 1, "1", still
		summary, err := o.Review(within(t, ample), p, nil)
		if !errors.Is(err, want) || summary.LostSince != 1 {
			t.Errorf("still without %q, the corrections end with %+v and %v", still, summary, err)
		}
	}
}

// repeatsEachClosing holds an office that has trade 1, which the ledger has written off, to both ways in which a period may have been closed at position 1.
func (g *grid) repeatsEachClosing(contact office.Contact, through uint64) {
	ctx, o, p := within(g.t, ample), office.New(g.member(settlementSeed), contact), someDay
	for without, want := range map[office.Positions]struct {
		lost uint64
		err  error
	}{"1": {1, nil}, office.None: {0, nil}, "": {0, client.ErrWrittenOff}} {
		p.AsOf, p.Without = 1, without
		summary, err := o.Statement(ctx, p, nil)
		reviewed, corrections := o.Review(ctx, p, nil)
		if !errors.Is(err, want.err) || !errors.Is(corrections, want.err) {
			g.t.Fatalf("without %q, the statement ends with %v, and the corrections with %v", without, err, corrections)
		}
		exact := office.Summary{AsOf: 1, Without: cmp.Or(without, office.None), Through: through, StillWithout: office.None, Lacks: office.None, Lost: want.lost, Returned: want.lost}
		if *summary != exact || *reviewed != exact {
			g.t.Errorf("without %q, the statement ends with %+v, and the corrections with %+v", without, summary, reviewed)
		}
	}
}

func TestATradeThatReturnsChangesNoClosedPeriodInSilence(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	ctx, m, path := within(t, ample), g.member(settlementSeed), filepath.Join(t.TempDir(), "books.db")
	b, err := books.Open(ctx, path, g.Genesis.ID())
	g.must(err)
	g.must(b.Follow(ctx, losingAll{m}), b.RetryLost(ctx, m), b.Close())
	contact, _ := g.runOfficeOn(path)
	g.repeatsEachClosing(contact, 1)
}

func TestAnOfficeThatWasFilledAgainPassesNoChangedPeriodForTheClosedOne(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(2, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 2}}})
	contact, _ := g.runOffice()
	g.repeatsEachClosing(contact, 2)
}

// The backup lacks trade 1, which returned before the period was closed at position 1. The office that is restored from it has moved on before it asks again.
func TestARestoredOfficeGivesNoCorrectionsForATradeThatWasBilled(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	ctx, m, path := within(t, ample), g.member(settlementSeed), filepath.Join(t.TempDir(), "books.db")
	b, err := books.Open(ctx, path, g.Genesis.ID())
	g.must(err)
	g.must(b.Follow(ctx, losingAll{m}))
	g.Trade(1, 100)
	g.must(b.Follow(ctx, endingNow{m}), b.RetryLost(ctx, m), b.Close())
	contact, _ := g.runOfficeOn(path)
	g.repeatsEachClosing(contact, 2)
}

// Trade 2 is written off and accounted for. It returns, and trade 3 is written off, so one trade is lost as before.
func TestAnOldCountOfLostTradesHidesNoNewWriteOff(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	ctx, m, path := within(t, ample), g.member(settlementSeed), filepath.Join(t.TempDir(), "books.db")
	b, err := books.Open(ctx, path, g.Genesis.ID())
	g.must(err)
	g.must(b.Follow(ctx, endingNow{m}))
	g.Trade(1, 100)
	g.must(errors.Join(b.Follow(ctx, losingAll{m}), b.RetryLost(ctx, m), b.Close()))
	g.Trade(1, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 3, Last: 3}}})
	g.setBoth(vice{relays: func(*read.Query) quorum.Seats { return 1 }})
	contact, _ := g.runOfficeOn(path)
	o := office.New(m, contact)
	for without, want := range map[office.Positions]error{"": client.ErrWrittenOff, "2": client.ErrWrittenOff, "2-3": client.ErrWrittenOff, "3": nil} {
		now, closed := someDay, someDay
		now.Without, closed.AsOf, closed.StillWithout = without, 1, without
		summary, err := o.Statement(ctx, now, nil)
		if corrections := o.Corrections(ctx, closed, nil); !errors.Is(err, want) || !errors.Is(corrections, want) || summary.Lacks != "3" {
			t.Errorf("without %q, the statement ends with %+v and %v, and the corrections with %v", without, summary, err, corrections)
		}
	}
}

// As above, but the office has been filled again, so it has trade 1 and no record that it ever lacked it.
func TestAnOldCountOfLostTradesHidesNoNewWriteOffFromAnOfficeThatWasFilledAgain(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 2}}})
	ctx, m, path := within(t, ample), g.member(settlementSeed), filepath.Join(t.TempDir(), "books.db")
	refilled, err := books.Open(ctx, path, g.Genesis.ID())
	g.must(err)
	g.must(refilled.Follow(ctx, endingNow{m}), refilled.Close())
	g.Trade(1, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 2, Last: 3}}})
	g.setBoth(vice{relays: func(*read.Query) quorum.Seats { return 1 }})
	contact, _ := g.runOfficeOn(path)
	p := someDay
	p.Without = "1"
	if summary, err := office.New(m, contact).Statement(ctx, p, nil); !errors.Is(err, client.ErrWrittenOff) || summary.Lacks != "2" {
		t.Errorf("the statement ends with %+v and %v", summary, err)
	}
}

// endingNow is a ledger that ends.
type endingNow struct{ *client.Member }

func (e endingNow) Settle(ctx context.Context, from uint64, _ bool) iter.Seq2[*client.Trade, error] {
	return e.Member.Settle(ctx, from, false)
}

// losingAll is a ledger that ends, and whose trades are all written off.
type losingAll struct{ *client.Member }

func (l losingAll) Settle(ctx context.Context, from uint64, _ bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for t, err := range l.Member.Settle(ctx, from, false) {
			if err == nil {
				t = &client.Trade{Entry: t.Entry, Roster: t.Roster, WrittenOff: true}
			}
			if !yield(t, err) {
				return
			}
		}
	}
}
