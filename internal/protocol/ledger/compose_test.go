package ledger_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// fullOffers returns offers of full batches. Compose takes offers as checked, so they can
// be copies of one that differ only in the batch's ID.
func fullOffers(l *ledgertest.Ledger, count int) (full []ledger.Offer) {
	o := l.Offer(nil, slices.Repeat([]*share.Draft{l.Draft()}, batch.MaxTrades)...)
	for i := range count {
		c := *o.Certificate
		c.Batch[0] += byte(i)
		full = append(full, ledger.Offer{Certificate: &c, Manifest: o.Manifest})
	}
	return full
}

func TestABlockListsBoundedCommitments(t *testing.T) {
	l := ledgertest.New(t, 4)
	b, _ := l.Compose(offers(fullOffers(l, 173)...), l.Signers())
	if listed := len(b.Body.Entries) * batch.MaxTrades; listed != 65536 {
		t.Errorf("the block lists %d commitments", listed)
	}
}

func TestABlockDoesNotRepeatAnEntry(t *testing.T) {
	l := ledgertest.New(t, 4)
	whole := l.Offer(nil, l.Draft(), l.Draft())
	refusing := *whole.Certificate
	refusing.Acks = slices.Clone(refusing.Acks)
	refusing.Acks[0].Refused = batch.Bitmap{0b10}
	part := ledger.Offer{Certificate: &refusing, Manifest: whole.Manifest}

	b := l.Add(offers(part, part, whole, whole, part))
	if got, want := counted(b), [][]int{{0}, {1}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the entries count %v, want %v", got, want)
	}
	// A later block may list the batch again, since that tells its gateway that the trades were saved.
	if b := l.Add(offers(whole)); len(b.Body.Entries) != 1 || b.Header.Trades != 0 {
		t.Errorf("a later block has %d entries and %d trades", len(b.Body.Entries), b.Header.Trades)
	}
}

func inSlot(t *testing.T, l *ledgertest.Ledger, key, body string) *share.Draft {
	slot := l.Member.Slot(l.State.Ledger, share.Undated, key)
	d, err := share.NewDraftIn(slot, l.Member, l.State.Ledger, l.Member.Address(), []byte(body), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func wantCounted(t *testing.T, b *ledger.Block, want ...[]int) {
	t.Helper()
	if got := counted(b); !slices.EqualFunc(got, want, slices.Equal) {
		t.Fatalf("block %d counts %v, want %v", b.Header.Height, got, want)
	}
}

// Every draft has its own secret and body, and only the key is the same.
func TestAKeyTakesOnePosition(t *testing.T) {
	l := ledgertest.New(t, 4)
	order := func(key string) *share.Draft { return inSlot(t, l, key, rand.Text()) }
	// In one batch, where the first is refused; then in one block; in a later block; and in a later epoch and roster.
	wantCounted(t, l.Add(offers(l.Offer(batch.Bitmap{1}, order("a"), order("a"), order("a")), l.Offer(nil, order("a"), order("b")))), []int{1}, []int{1})
	wantCounted(t, l.Add(offers(l.Offer(nil, order("b"), order("a")))), nil)
	l.Handover()
	l.ChangeRoster()
	wantCounted(t, l.Add(offers(l.Offer(nil, order("a"), order("b"), order("c")))), []int{2})
}

// S8.
func TestATradeCountsOnlyUnderTheRosterThatItNames(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.ChangeRoster()
	under := func(roster uint64, d *share.Draft) ledger.Offer {
		return l.OfferSplits(nil, l.Splitter().Under(roster).Split(d))
	}
	stale, early := l.Draft(), l.Draft()
	held, ahead := under(1, stale), under(2, early)
	wantCounted(t, l.Add(offers(under(0, stale), ahead, under(1, l.Draft()))), nil, nil, []int{0})

	// A decree sets the roster for its own block's trades.
	p := offers(held, ahead)
	p.Notes = []ledger.Note{l.NextRoster()}
	b := l.Add(p)
	wantCounted(t, b, nil, []int{0})
	if b.Header.Counts(&held.Manifest.Header) || !b.Header.Counts(&ahead.Manifest.Header) {
		t.Error("the header does not tell a stale entry from one whose trades were saved before")
	}
	v := verifier(t, l)
	if _, err := v.Receipt(receipt(l, b, 0, 0)); err == nil {
		t.Error("a stale trade has a receipt")
	}
	if r, err := v.Receipt(receipt(l, b, 1, 0)); err != nil || r.Commitment.Roster != 2 {
		t.Errorf("the receipt under the new roster: %v", err)
	}

	// Being listed has not used up the ID, and a stale copy hides no fresh one in its block.
	wantCounted(t, l.Add(offers(held, under(2, stale))), nil, []int{0})
}

func TestTheFirstFormCountsUnderAnyRoster(t *testing.T) {
	l := ledgertest.AtSecondVersion(t, 4)
	p := offers(l.Offer(nil, l.Draft()))
	p.Notes = []ledger.Note{l.NextRoster()}
	wantCounted(t, l.Add(p), []int{0})
}
