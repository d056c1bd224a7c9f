package stored

import (
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// testdata/make-version-2.sh says what this archive holds.
const (
	version2     = "testdata/version-2.tar.gz"
	version2Hash = "6128580f9d859ef9c707d80f4f8c1db5e041b130c1c75a03565eacab84c97e3c"
)

func TestALedgerOfFormatVersion2OpensWhole(t *testing.T) {
	requireUnchanged(t, version2, version2Hash)
	isolated(t, func(t *testing.T) {
		unpack(t, version2)
		trades := listedTrades(t, 7)
		verifyEach(t, trades)
		run(t, "sealed", "verify", genesis, "--anchor", "anchor.json", trades[0].receipt)
		run(t, "sealed", "verify", genesis, "--roster", "run/roster.json", "deals/standing.disclosure")

		// Only the archives have the listed trades.
		run(t, "sealed", "dev", "start", "--dir", "run")
		for node := range 8 {
			awaitDrop(t, fmt.Sprintf("run/data/n%d/history", node), uint64(len(trades)))
		}
		rebuildEach(t, trades)
		checkBooks(t)
		retryWithSale(t, trades, 14)
		first, _, _ := try("sealed", "deal", "accept", "--profile", "run/members/m1", "deals/standing.offer") // it fails as replayed
		samePlace(t, first, "deals/standing.receipt")
		resumeAgent(t, 19)

		// The ledger had 18 trades and the agent's queue two, so no retry has saved another.
		run(t, "sealed", "dev", "handover", "--dir", "run")
		trades = append(trades, save(t, "m5", "m2", "new", "trades/3.body", 21))
		rebuildEach(t, trades)
		resumeSettlements(t, trades)
		resumeShards(t)
		auditEachNode(t)
	})
}

func samePlace(t *testing.T, receipt, stored string) {
	t.Helper()
	if got, want := placeOf(t, receipt), placeOf(t, file(t, stored)); got != want {
		t.Errorf("a retry gave %v, but %s has %v", got, stored, want)
	}
}

// checkBooks shows that the office answers from its old database as it did before.
func checkBooks(t *testing.T) {
	statement := as(t, "settlement", "statement", "--month", "2027-06", "--zone", "UTC")
	laterColumns := regexp.MustCompile(`(?m)(,[^,\n]+){2}$`) // sold_value and bought_value
	if got, want := laterColumns.ReplaceAllString(statement, ""), file(t, "statement.csv"); got != want {
		t.Errorf("the statement was\n%s\nand is now\n%s", want, got)
	}
	inbox := as(t, "m0", "inbox", "--json")
	if got, want := strings.Count(inbox, "\n"), strings.Count(file(t, "inbox.json"), "\n"); got != want {
		t.Fatalf("the inbox had %d trades, and has %d", want, got)
	}
	beginsAs(t, inbox, "inbox.json")
}

// beginsAs compares lines of JSON with those that an old build wrote. They may have more fields, but none that differs.
func beginsAs(t *testing.T, lines, stored string) {
	fresh := slices.Collect(strings.Lines(lines))
	for i, line := range slices.Collect(strings.Lines(file(t, stored))) {
		var then, now map[string]any
		check(t, json.Unmarshal([]byte(line), &then))
		check(t, json.Unmarshal([]byte(fresh[i]), &now))
		delete(then, "checksum")
		for field, want := range then {
			if !reflect.DeepEqual(now[field], want) {
				t.Errorf("line %d of %s has %s = %v, which is now %v", i+1, stored, field, want, now[field])
			}
		}
	}
}

// resumeShards shows that the old shards and their merged file go on to what one whole settlement has.
func resumeShards(t *testing.T) {
	as(t, "settlement", "settle", "--shard", "1/2:2", "--out", "shard-1.json")
	as(t, "settlement", "settle", "--shard", "2/2:2", "--out", "shard-2.json")
	run(t, "sealed", "merge", "--out", "merged.json", "shard-1.json", "shard-2.json")
	if file(t, "merged.json") != file(t, "settlement.json") {
		t.Error("the merged shards differ from the whole settlement")
	}
}
