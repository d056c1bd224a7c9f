package stored

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// testdata/make-version-4.sh says what this archive holds.
const (
	version4     = "testdata/version-4.tar.gz"
	version4Hash = "1b03372e120fdcadfbff423a118bd0be9b863edb14ed2c484bb7d49708bf86bd"
)

var june = []string{"statement", "--month", "2027-06", "--zone", "UTC"}

func TestALedgerOfFormatVersion4OpensWhole(t *testing.T) {
	requireUnchanged(t, version4, version4Hash)
	isolated(t, func(t *testing.T) {
		unpack(t, version4)
		trades := listedTrades(t, 5)
		verifyEach(t, trades)
		run(t, "sealed", "verify", genesis, "--anchor", "anchor.json", trades[0].receipt)
		run(t, "sealed", "verify", genesis, "--roster", "run/roster.json", "deals/standing.disclosure")
		salvageAgain(t)

		run(t, "sealed", "dev", "start", "--dir", "run")
		rebuildEach(t, trades)
		for _, trade := range trades {
			save(t, trade.author, trade.counterparty, trade.reference, trade.body, trade.Position)
		}
		for deal, taker := range map[string]string{"standing": "m1", "cancelled": "m4", "adjusted": "m5"} {
			key := strings.TrimSpace(file(t, "deals/"+deal+".key"))
			samePlace(t, as(t, taker, "deal", "accept", "--ref", key, "deals/"+deal+".offer"), "deals/"+deal+".receipt")
		}
		withdrawal, stderr, err := try("sealed", "submit", "--profile", "run/members/m1", "--to", "m0", "--ref", "withdrawn", "trades/1.body")
		if err == nil || !strings.Contains(stderr, "ended") {
			t.Errorf("an order that was withdrawn got %q (%v)", stderr, err)
		}
		samePlace(t, withdrawal, "cases/withdrawn.receipt")

		closed := slices.Concat(june, []string{"--as-of", "20", "--without", "none"})
		requireSame(t, as(t, "settlement", closed...), "statement.csv")
		requireSame(t, as(t, "settlement", append(closed, "--items")...), "items.csv")
		beginsAs(t, as(t, "m0", "inbox", "--json"), "inbox.json")
		resumeWatch(t)
		run(t, "sealed", "deposit", genesis, "--out", "deposit.again")

		// The ledger had 20 trades, so no retry has saved another.
		if sent := placeOf(t, as(t, "m4", "outbox", "flush")); sent.Position != 21 || as(t, "m0", "read", sent.ID) != "unsent" {
			t.Errorf("the order that waited in the outbox is saved as %v", sent)
		}
		resumeCommitments(t)

		run(t, "sealed", "dev", "handover", "--dir", "run")
		trades = append(trades, save(t, "m5", "m2", "new", "trades/3.body", 23))
		rebuildEach(t, trades)
		resumeSettlements(t, trades)
		auditEachNode(t)
	})
}

func requireSame(t *testing.T, got, stored string) {
	t.Helper()
	if want := file(t, stored); got != want {
		t.Errorf("%s has\n%s\nand today's build gives\n%s", stored, want, got)
	}
}

// salvageAgain bills from the books that were salvaged then, and salvages the stopped ledger with the parts that were opened then.
func salvageAgain(t *testing.T) {
	requireSame(t, run(t, "sealed", slices.Concat(june, []string{genesis, "--books", "salvage/books.db"})...), "statement.csv")
	salvage := "sealed salvage " + genesis + " --roster run/roster.json --deposit deposit --part salvage/0.part --part salvage/1.part" +
		" --audit-key run/authority/audit.key --receipt deals/last.receipt run/data/n? archive/*"
	beginsAs(t, run(t, "sh", "-c", salvage), "settled.json")
}

// resumeWatch shows that the stored cursor gives exactly the trades that its member had yet to hear of.
func resumeWatch(t *testing.T) {
	positions := func(lines string) (all []int) {
		for line := range strings.Lines(lines) {
			all = append(all, placeOf(t, line).Position)
		}
		return slices.Compact(all)
	}
	heard := as(t, "m0", "inbox", "--json", "--follow", "--cursor", "cases/cursor", "--until", time.Now().UTC().Format(time.RFC3339))
	if got, want := positions(file(t, "cases/heard.json")+heard), positions(file(t, "inbox.json")); !slices.Equal(got, want) {
		t.Errorf("the watch has given the positions %v, want %v", got, want)
	}
}

// resumeCommitments shows that a deal which the agent made still counts towards its limit, and so does an open offer that it was told of.
func resumeCommitments(t *testing.T) {
	a, stop := startAgent(t)
	defer stop()
	a.requireSavedOnce(22, "queued")
	for _, day := range []string{"2060-06-02", "2060-06-04"} {
		terms := fmt.Sprintf(`{"to": "m0", "side": "sell", "amount_wh": 2000, "price_millionths_per_kwh": 1, "start": "%sT12:00:00Z", "end": "%[1]sT12:15:00Z"}`, day)
		key := "at:" + time.Now().UTC().Format(time.RFC3339) + "/" + day
		if answer := a.post(key, "offers", terms, "--no-fail"); !strings.Contains(answer, "would sell 11000 Wh") {
			t.Errorf("a further offer for %s got %s", day, answer)
		}
	}
}
