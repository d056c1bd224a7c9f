package stored

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	// testdata/make-version-1.sh says what the archive holds. Its hash is here so that nobody makes it again.
	archive     = "testdata/version-1.tar.gz"
	archiveHash = "b83e407a0e6b9eff25877b9d84bf668a6c686772baef408baa496256e1adc3d4"

	genesis = "--genesis=run/genesis.json"
)

func TestALedgerOfFormatVersion1OpensWhole(t *testing.T) {
	requireUnchanged(t, archive, archiveHash)
	isolated(t, func(t *testing.T) {
		unpack(t, archive)
		trades := storedTrades(t)
		verifyEach(t, trades)

		// The ledger has been stopped for longer than a round, so it begins with a draw.
		run(t, "sealed", "dev", "start", "--dir", "run")
		rebuildEach(t, trades)
		retryEach(t, trades)
		checkRefusals(t, trades)

		trades = append(trades, saveStranded(t), save(t, "m7", "m2", "new", "trades/2.body", 13))
		run(t, "sealed", "dev", "handover", "--dir", "run")
		trades = append(trades, save(t, "m5", "auditor", "newer", "trades/3.body", 14))

		verifyEach(t, trades)
		rebuildEach(t, trades)
		checkRefusals(t, trades)
		resumeSettlements(t, trades)
		auditEachNode(t)
	})
}

func requireUnchanged(t *testing.T, archive, hash string) {
	if got := fmt.Sprintf("%x", sha256.Sum256([]byte(file(t, archive)))); got != hash {
		t.Fatalf("%s has changed, but what users stored has not", archive)
	}
}

type trade struct {
	place
	author, counterparty, reference string
	body, receipt                   string // files
}

func storedTrades(t *testing.T) []trade { return listedTrades(t, 10) }

func listedTrades(t *testing.T, count int) (trades []trade) {
	for line := range strings.Lines(file(t, "trades/list")) {
		f := strings.Fields(line)
		body, receipt := "trades/"+f[0]+".body", "trades/"+f[0]+".receipt"
		trades = append(trades, trade{placeOf(t, file(t, receipt)), f[1], f[2], f[0], body, receipt})
	}
	if len(trades) != count {
		t.Fatalf("the archive lists %d trades", len(trades))
	}
	return trades
}

func save(t *testing.T, author, counterparty, reference, body string, position int) trade {
	receipt := as(t, author, "submit", "--to", counterparty, "--ref", reference, body)
	saved := trade{placeOf(t, receipt), author, counterparty, reference, body, reference + ".receipt"}
	check(t, os.WriteFile(saved.receipt, []byte(receipt), 0o600))
	if saved.Position != position {
		t.Errorf("the trade %q has position %d, want %d", reference, saved.Position, position)
	}
	return saved
}

// saveStranded retries the trade that was in doubt when the ledger stopped. Its
// draft can never be saved in version 4, so the upgrade reports it, and it is drafted anew.
func saveStranded(t *testing.T) trade {
	requireUnsent(t, "m6", "m0", file(t, "stranded.body"))
	refused(t, "unknown_id", "m6", "lookup", strings.TrimSpace(file(t, "stranded.id")))
	save(t, "m6", "m0", "stranded", "stranded.body", 12)
	return save(t, "m6", "m0", "stranded", "stranded.body", 12)
}

// requireUnsent shows that a member's upgrade reports one order that was never saved.
func requireUnsent(t *testing.T, member, to, body string) {
	t.Helper()
	var order struct {
		To    string
		Data  []byte
		Taken bool
	}
	check(t, json.Unmarshal([]byte(as(t, member, "member", "upgrade")), &order))
	if order.To != to || string(order.Data) != body || order.Taken {
		t.Errorf("the upgrade of %s reports %+v", member, order)
	}
}

func verifyEach(t *testing.T, trades []trade) {
	for _, trade := range trades {
		if verdict := run(t, "sealed", "verify", genesis, trade.receipt); !strings.Contains(verdict, trade.ID) {
			t.Errorf("the receipt of %v verified as %q", trade.place, verdict)
		}
	}
}

// removed is the member that left the roster.
const removed = "m3"

func rebuildEach(t *testing.T, trades []trade) {
	for _, trade := range trades {
		for _, reader := range []string{trade.author, trade.counterparty, "settlement"} {
			if reader != removed && as(t, reader, "read", trade.ID) != file(t, trade.body) {
				t.Errorf("%s rebuilt other bytes for %v", reader, trade.place)
			}
		}
		disclosure := filepath.Join(t.TempDir(), "disclosure.json")
		check(t, os.WriteFile(disclosure, []byte(as(t, "settlement", "prove", trade.ID)), 0o600))
		if !strings.Contains(run(t, "sealed", "verify", genesis, disclosure), base64.StdEncoding.EncodeToString([]byte(file(t, trade.body)))) {
			t.Errorf("the disclosure of %v proves other bytes", trade.place)
		}
	}
}

// retryEach shows that the members still know their references.
func retryEach(t *testing.T, trades []trade) { retryWithSale(t, trades, 11) }

func retryWithSale(t *testing.T, trades []trade, salePosition int) {
	for _, trade := range trades {
		if trade.author != removed {
			save(t, trade.author, trade.counterparty, trade.reference, trade.body, trade.Position)
		}
	}
	sale := run(t, "controller", strings.Fields("-profile run/members/m4 -to m5 -wh 42000 -price 72500 -start 2027-06-01T12:00:00Z")...)
	if !strings.Contains(sale, fmt.Sprintf("at position %d.", salePosition)) {
		t.Errorf("the controller's retry printed %q", sale)
	}
}

// checkRefusals shows that the old decrees still bind.
func checkRefusals(t *testing.T, trades []trade) {
	refused(t, "not_authorized", "auditor", "read", trades[0].ID)
	refused(t, "not_authorized", "auditor", "settle")
	refused(t, "unknown_member", removed, "read", trades[2].ID)
}

func resumeSettlements(t *testing.T, trades []trade) {
	last := trades[len(trades)-1]
	for format, headings := range map[string]int{"json": 0, "csv": 1} {
		name := "settlement." + format
		before := file(t, name)
		as(t, "settlement", "settle", "--out", name, "--format", format, "--check-all")
		as(t, "settlement", "settle", "--out", name, "--format", format, "--check-all")
		after := file(t, name)
		lines := slices.Collect(strings.Lines(after))[headings:]
		if !strings.HasPrefix(after, before) || len(lines) != last.Position {
			t.Fatalf("%s has %d trades, want %d that begin with the old ones", name, len(lines), last.Position)
		}
		for _, trade := range trades {
			if !strings.Contains(lines[trade.Position-1], trade.ID) {
				t.Errorf("%s lacks %v", name, trade.place)
			}
		}
	}
	beginsAs(t, as(t, "settlement", "settle"), "settled.json")
}

// auditEachNode replays every node's history from genesis.
func auditEachNode(t *testing.T) {
	var status struct {
		Processes []struct {
			Name, Role, Address string
			Up                  bool
		}
	}
	check(t, json.Unmarshal([]byte(run(t, "sealed", "dev", "status", "--dir", "run", "--json")), &status))
	audited := 0
	for _, p := range status.Processes {
		if !p.Up {
			t.Errorf("%s is down", p.Name)
		} else if p.Role == "dealer" || p.Role == "standby" {
			run(t, "sealed", "audit", genesis, "--node", p.Address)
			audited++
		}
	}
	if audited != 8 {
		t.Errorf("audited %d nodes of 8", audited)
	}
}
