package settle_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/ops/settle"
)

func TestCSVHasADealsTermsInColumnsOfTheirOwn(t *testing.T) {
	start := time.Date(2027, 6, 1, 12, 0, 0, 0, time.UTC)
	terms := &deal.Terms{Seller: "007", Buyer: "bakery", Price: -72531, AmountWh: 4217, Start: start, End: start.Add(time.Hour)}
	var out bytes.Buffer
	w, err := settle.NewWriter(&out, settle.CSV, settle.Origin{})
	for _, kind := range []energy.Kind{deal.KindDeal, deal.KindVoid} {
		verdict := deal.Verdict{Verdict: energy.Verdict{Kind: kind}, Deal: deal.ID{7}, Terms: terms, Ends: kind == deal.KindVoid}
		err = errors.Join(err, w.Write(trades("body")[0], verdict))
	}
	err = errors.Join(err, w.Write(trades("body")[0], deal.Verdict{Verdict: energy.Verdict{Kind: energy.KindOther}}))
	rows, unread := csv.NewReader(&out).ReadAll()
	if err := errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	filled := deal.ID{7}.String() + ` ="007" bakery -72531 4217 2027-06-01T12:00:00Z 2027-06-01T13:00:00Z `
	for i, want := range []string{
		"deal deal_seller deal_buyer deal_price_millionths_per_kwh deal_amount_wh deal_start deal_end ends_deal",
		filled + "false", filled + "true", "       ",
	} {
		if got := strings.Join(rows[i][14:22], " "); got != want || i > 0 && strings.Join(rows[i][6:12], "") != "" {
			t.Errorf("line %d is %q", i, rows[i])
		}
	}
}

func TestACSVThatAnEarlierBuildBeganGoesOnWithItsOwnColumns(t *testing.T) {
	const columns = "position,id,time,author,to,kind,seller,buyer,price_millionths_per_kwh,amount_wh,start,end,refusal,data"
	list, dir := unevenTrades(12), t.TempDir()
	begin := func(name, header string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(columns+header), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	begin("1of1", ",count,checksum\n")
	begin("1of2:4", ",shard,ledger,count,checksum\n")
	begin("2of2:4", ",shard,ledger,count,checksum\n")
	settleShard(t, dir, settle.CSV, "1/1", list[:5])
	whole, _ := os.ReadFile(settleShard(t, dir, settle.CSV, "1/1", list))
	if rows, err := csv.NewReader(bytes.NewReader(whole)).ReadAll(); len(rows) != 13 || err != nil {
		t.Fatalf("it has %d rows: %v", len(rows), err)
	}

	first, second := settleShard(t, dir, settle.CSV, "1/2:4", list), settleShard(t, dir, settle.CSV, "2/2:4", list)
	if _, merged, err := merge(t, filepath.Join(dir, "merged"), settle.CSV, 1, first, second); err != nil || !bytes.Equal(merged, whole) {
		t.Errorf("its shards merge into another file: %v", err)
	}
	second = settleShard(t, t.TempDir(), settle.CSV, "2/2:4", list)
	if _, _, err := merge(t, filepath.Join(dir, "mixed"), settle.CSV, 1, first, second); err == nil || !strings.Contains(err.Error(), "columns of deals") {
		t.Errorf("a merge of both kinds of file gives %v", err)
	}
}
