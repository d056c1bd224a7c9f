package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/office"
)

// findsBesideACopy has the reader of ann's first trade save one of its own with her tag. She then makes another.
func findsBesideACopy(t *testing.T, from uint64) {
	s := newSite(t, 4)
	drafts, _ := s.Trade(1, 100)
	copied := *drafts[0]
	copied.Birth++
	copied.Author = readtest.Counterparty.Address().Sign
	copied.Sign(readtest.Counterparty, s.Genesis.ID())
	if _, err := s.Save(0, s.Splitter().Split(&copied)); err != nil {
		t.Fatal(err)
	}
	s.Trade(1, 100)
	var last uint64
	for e, err := range s.as(readtest.Author).Find(within(t, ample), from, false) {
		if last = e.Position; err != nil || last == 2 {
			t.Errorf("a stranger's trade is listed, or the search fails: %v", err)
		}
	}
	if last != 3 {
		t.Errorf("the search ends at %d", last)
	}
}

func TestFindListsNoCopyOfATag(t *testing.T) {
	t.Parallel()
	findsBesideACopy(t, 1)
}

func TestFindListsNoCopyOfATagFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 423, `a stranger's trade is listed`, func(t *testing.T) { findsBesideACopy(t, 2) })
}

func TestTheOfficeDisclosesAHiddenTradeToItsAuthorAlone(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	id := g.saveWithSpoiledTag().ID()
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
	g := newMarket(t)
	draft := g.saveWithSpoiledTag()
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
