package client_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/office"
)

// tradeAroundACopy has the reader of ann's first trade save one of its own with her tag. She then makes another.
func (g *grid) tradeAroundACopy() {
	drafts, _ := g.Trade(1, 100)
	copied := *drafts[0]
	copied.Birth++
	if g.Form() == share.KeyedForm {
		slot := readtest.Counterparty.Slot(g.Genesis.ID(), copied.Birth, "copy")
		own, err := share.NewDraftIn(slot, readtest.Counterparty, g.Genesis.ID(), counterparty, body, rand.Reader)
		g.must(err)
		copied.Serial, copied.Order = own.Serial, own.Order
	}
	copied.Author = readtest.Counterparty.Address().Sign
	copied.Sign(readtest.Counterparty, g.Genesis.ID())
	g.save(&copied)
	g.Trade(1, 100)
}

func findsBesideACopy(t *testing.T, g *grid, from uint64) {
	g.tradeAroundACopy()
	var last uint64
	for e, err := range g.as(readtest.Author).Find(within(t, ample), from, false) {
		if last = e.Position; err != nil || last == 2 {
			t.Errorf("a stranger's trade is listed, or the search fails: %v", err)
		}
	}
	if last != 3 {
		t.Errorf("the search ends at %d", last)
	}
}

func (g *grid) save(d *share.Draft) client.ID {
	g.t.Helper()
	_, err := g.Save(0, g.Splitter().Split(d))
	g.must(err)
	return d.ID()
}

func TestFindListsNoCopyOfATag(t *testing.T) {
	t.Parallel()
	findsBesideACopy(t, newEarlierGrid(t), 1)
	findsBesideACopy(t, newGrid(t), 1)
}

func TestFindListsNoCopyOfATagFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	findsBesideACopy(t, newGrid(t), 2)
}

// Find lists this copy, since a tag of the first form hashes no ID. That is a stated limit, and this is its remedy.
func TestFindVerifiedListsNoEarlierCopyFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	g := newEarlierGrid(t)
	g.tradeAroundACopy()
	g.rise()
	var positions []uint64
	for trade, err := range g.as(readtest.Author).FindVerified(within(t, ample), 2, false) {
		g.must(err)
		positions = append(positions, trade.Position)
	}
	if len(positions) != 1 || positions[0] != 3 {
		t.Errorf("ann is called a party of the trades at %v", positions)
	}
}

// draftNaming returns a sound trade to bob that one member has signed, and that names any read key as its author's.
func (g *grid) draftNaming(signer *client.Keys, read group.Encoded) *share.Draft {
	d, err := sharetest.NewDraft(share.KeyedForm, signer, g.Genesis.ID(), counterparty, body, time.Now())
	g.must(err)
	d.AuthorRead, d.Readers[0] = read, sharetest.Tag(d, 0, sharetest.PartyKey(d, 0, read))
	d.Sign(signer, g.Genesis.ID())
	return d
}

// verdictOn returns why a trade binds nobody, as settlement sees it, or nothing.
func (g *grid) verdictOn(id client.ID) string {
	t, err := g.as(readtest.Settlement).Read(within(g.t, ample), id)
	if err != nil {
		return string(client.CodeOf(err))
	}
	parties, err := t.Parties(g.inForce)
	g.must(err)
	return string(parties.Refusal)
}

func TestAMemberReadsWhateverAThiefBindsItTo(t *testing.T) {
	t.Parallel()
	g, own := newGrid(t), readtest.Author.Address().Read
	spoiled := g.draftNaming(readtest.Author, own)
	spoiled.Readers[0][0]++
	spoiled.Sign(readtest.Author, g.Genesis.ID())
	for want, d := range map[string]*share.Draft{
		"": g.draftNaming(readtest.Author, own), "malformed_trade": spoiled, "wrong_read_key": g.draftNaming(readtest.Author, addressOf(99).Read),
	} {
		verdict := g.verdictOn(g.save(d))
		if _, err := g.as(readtest.Author).Read(within(t, ample), d.ID()); verdict != want || verdict == "" && err != nil {
			t.Errorf("a key has signed a trade whose verdict is %q, in place of %q, and its owner gets %v", verdict, want, err)
		}
	}
}

func TestAPlantedTagNamesNoParty(t *testing.T) {
	t.Parallel()
	g, ctx := newMarket(t), within(t, ample)
	planted := g.save(g.draftNaming(client.NewKeys([32]byte{eveSeed}), readtest.Author.Address().Read))
	own, _ := g.Trade(1, 100)
	ann := g.as(readtest.Author)

	var found, verified []client.ID
	for e, err := range ann.Find(ctx, 1, false) {
		g.must(err)
		found = append(found, e.ID)
	}
	if len(found) != 2 || len(g.Queries()) > 0 {
		t.Errorf("Find lists %d trades, and shows the dealers %d reads", len(found), len(g.Queries()))
	}
	for trade, err := range ann.FindVerified(ctx, 1, false) {
		g.must(err)
		verified = append(verified, trade.ID)
	}
	if len(verified) != 1 || verified[0] != own[0].ID() {
		t.Errorf("ann is called a party of %v", verified)
	}
	receipt, err := ann.Lookup(ctx, planted)
	g.must(err)
	if err := ann.Binds(ctx, receipt, counterparty); !errors.Is(err, client.ErrNotAuthorized) || g.verdictOn(planted) != "wrong_read_key" {
		t.Errorf("eve's trade is %q, and ann is told %v", g.verdictOn(planted), err)
	}
}

func TestTheOfficeDisclosesAHiddenTradeToItsAuthorAlone(t *testing.T) {
	t.Parallel()
	g := marketOn(newEarlierGrid(t))
	id := g.saveWithSpoiledTag().ID()
	g.rise()
	contact, _ := g.runOffice()
	for seed, want := range map[byte]client.Code{1: "", 2: client.ErrNotAuthorized} {
		o := office.New(g.member(seed), contact)
		o.Wait = ample
		_, disclosure, err := o.Authored(within(t, ample), id)
		if _, _, unproven := client.VerifyDisclosure(g.Genesis, disclosure); client.CodeOf(err) != want || (unproven == nil) != (want == "") {
			t.Errorf("member %d gets %v, and its disclosure %v", seed, err, unproven)
		}
	}
}

func TestAnAgentOpensWhatAThiefHidFromItsMember(t *testing.T) {
	t.Parallel()
	g := marketOn(newEarlierGrid(t))
	draft := g.saveWithSpoiledTag()
	g.rise()
	contact, _ := g.runOffice()
	profile := g.install(1)
	g.replaceKeysOf("ann", profile)
	g.must(os.WriteFile(filepath.Join(profile, office.ContactFile), fmt.Appendf(nil, "address = %q\n", contact.Address), 0o600))
	_, err := inbox(within(t, ample), office.New(g.member(2), contact)) // so the office has caught up
	g.must(err)
	call, path := g.serveAgent(profile), fmt.Sprint("/v1/trades/", draft.ID())
	for operation, want := range map[string]int{
		"GET " + path: 200, "GET " + path + "/record": 200, "GET " + path + "/disclosure": 200,
		"POST " + path + "/cancellation": 400, // it was read, and holds no deal
	} {
		if status := call(operation, "", nil, nil); status != want {
			t.Errorf("%s gets %d", operation, status)
		}
	}
}
