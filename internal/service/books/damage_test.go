package books_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// bitsToFlip is small, since each flip opens a database and asks it everything. Raise it after a change to the tables.
var bitsToFlip = flag.Int("flips", 120, "flip so many bits of a database, one at a time")

const failed = "failed"

// answers returns, as text, one answer of each kind for a medley that ends at a position.
func answers(t *testing.T, b *books.Books, through uint64) []string {
	return answersIn(t.Context(), b, through)
}

func answersIn(ctx context.Context, b *books.Books, through uint64) (all []string) {
	var text strings.Builder
	note := func(end any, err error) {
		if err != nil {
			all = append(all, failed)
		} else {
			all = append(all, fmt.Sprint(&text, end))
		}
		text.Reset()
		b.ForgetFault() // so that each answer has to notice damage by itself
	}
	for _, member := range []string{"", "bob"} {
		p := days(time.October, 31, 0, 1)
		p.Member = member
		note(b.Statement(ctx, p, through, func(l *office.Line) error {
			_, err := fmt.Fprintln(&text, *l)
			return err
		}))
		note(b.Items(ctx, p, through, func(s *office.Share) error {
			_, err := fmt.Fprintln(&text, *s)
			return err
		}))
		p.AsOf = through / 3
		note(b.Corrections(ctx, p, through, func(c *office.Correction) error {
			_, err := fmt.Fprintln(&text, *c)
			return err
		}))
	}
	note(b.Inbox(ctx, "bob", office.Query{Since: markettest.Now.Add(time.Millisecond)}, through))
	return all
}

// answersAndNews is answers, with what watchers are sent.
func answersAndNews(t *testing.T, b *books.Books, through uint64) []string {
	all := answers(t, b, through)
	defer b.ForgetFault()
	news, err := b.News(t.Context(), 0, through)
	if err != nil {
		return append(all, failed)
	}
	var text strings.Builder
	for _, e := range news {
		fmt.Fprintln(&text, books.Describe(e))
	}
	return append(all, text.String())
}

// trueOrFailed fails the test if any answer is wrong, and reports whether any has failed.
func trueOrFailed(t *testing.T, damage string, got, want []string) bool {
	t.Helper()
	for i := range want {
		if want[i] == failed || got[i] != want[i] && got[i] != failed {
			t.Fatalf("after %s, answer %d is\n%s\nand not\n%s", damage, i, got[i], want[i])
		}
	}
	return slices.Contains(got, failed)
}

func TestNoChangedOrMissingRowGivesAWrongAnswer(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		b := open(t, newDatabase(t), m, medley(m, 90)...)
		b.Zone = berlin
		must(t, b.RollUp(t.Context(), 60))
		want := answersAndNews(t, b, 90)
		for table, changes := range map[string]string{
			"office":    "position = 30; grand_total = 1; ledger = substr(ledger, 2)",
			"trades":    "position = position + 90; id = substr(id, 2); time_ms = 0; kind = 'other'; author = 'bob'; counterparty = 'cho'; deal = id",
			"deals":     "position = position + 90; price = 1; amount_wh = 1; start_s = start_s + 86400; end_s = start_s; class_s = 901; seller = 'ann'; buyer = 'ann'; deal = substr(deal, 2)",
			"one_sided": "position = position + 90; price = 1; amount_wh = 1; start_s = 0; end_s = start_s; class_s = 901; seller = 'ann'; buyer = 'ann'",
			"endings":   "position = position + 90; deal = substr(deal, 2); kind = 'deal'; class_s = 901; start_s = 0",
			"changes":   "position = position + 90; deal = substr(deal, 2); kind = 'deal'; sent_to = 'ann'; alone = 1 - alone; revision = 7; amount_wh = 7; class_s = 901; start_s = 0",
			"days":      "start_s = start_s - 1; end_s = start_s; sale_runs = 'none'; change_runs = 'none'; total = 1",
			"totals":    "start_s = start_s + 1; shard = shard + 256; accounts = substr(accounts, 2)",
			"sums":      "sum = sum + 1; minor = -1 - minor; major = -1 - major",
		} {
			some := " WHERE position % 2 = 0"
			switch table {
			case "sums":
				some = " WHERE list <> 'total'"
			case "days", "totals":
				some = " WHERE start_s = " + fmt.Sprint(days(time.October, 31, 0, 1).From.Unix())
			}
			damages := []string{"DELETE FROM " + table, "DELETE FROM " + table + some}
			for change := range strings.SplitSeq(changes, "; ") {
				damages = append(damages, "UPDATE "+table+" SET "+change+some)
			}
			must(t, b.Exec("CREATE TABLE good AS SELECT * FROM "+table))
			for _, damage := range damages {
				must(t, b.Exec(damage))
				if !trueOrFailed(t, damage, answersAndNews(t, b, 90), want) {
					t.Errorf("no answer noticed %s", damage)
				}
				must(t, b.Exec("DELETE FROM "+table+"; INSERT INTO "+table+" SELECT * FROM good"))
			}
			must(t, b.Exec("DROP TABLE good"))
		}
		if trueOrFailed(t, "no damage", answersAndNews(t, b, 90), want) {
			t.Error("sound tables are refused")
		}
	})
}

// SQL cannot make an index differ from its table, and a disk can.
func TestNoFlippedBitGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	m, path := markettest.New(t, names...), markettest.Databases["SQLite"](t)
	trades := medley(m, 60)
	want := answersAndNews(t, open(t, markettest.Databases["SQLite"](t), m, trades...), 60)
	b := open(t, path, m, trades[:45]...)
	b.Zone = berlin
	must(t, errors.Join(b.RollUp(t.Context(), 40), b.Close()))
	good, err := os.ReadFile(path)
	must(t, err)
	random, noticed := rand.New(rand.NewPCG(5, 6)), 0
	for flips := 0; flips < *bitsToFlip; {
		at := random.IntN(len(good))
		if good[at] == 0 { // most of each page is unused
			continue
		}
		flips++
		damaged := bytes.Clone(good)
		damaged[at] ^= 1 << random.IntN(8)
		path := markettest.Databases["SQLite"](t)
		must(t, os.WriteFile(path, damaged, 0o600))
		b, err := books.Open(t.Context(), path, m.Roster.Ledger)
		if err != nil {
			continue
		}
		if b.Follow(t.Context(), source{m.Roster, trades}) == nil && trueOrFailed(t, fmt.Sprint("a flip in byte ", at), answersAndNews(t, b, 60), want) {
			noticed++
		}
		b.Close()
	}
	if noticed == 0 {
		t.Error("no flip reached an answer")
	}
}

func TestTablesThatGoBackEndTheOffice(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, database := markettest.New(t, names...), newDatabase(t)
		trades, tables := medley(m, 60), []string{"office", "trades", "deals", "one_sided", "voids", "endings", "changes", "sums"}
		b := open(t, database, m, trades[:30]...)
		for _, table := range tables {
			must(t, b.Exec(fmt.Sprintf("CREATE TABLE old_%s AS SELECT * FROM %[1]s", table)))
		}
		must(t, b.Follow(t.Context(), source{m.Roster, trades}))
		want := answers(t, b, 60)
		for _, table := range tables {
			must(t, b.Exec(fmt.Sprintf("DELETE FROM %s; INSERT INTO %[1]s SELECT * FROM old_%[1]s", table)))
		}
		if got := slices.Compact(answers(t, b, 60)); !slices.Equal(got, []string{failed}) {
			t.Fatalf("restored tables answer %q", got)
		}
		if err := b.Watch(t.Context(), discard); !errors.Is(err, books.ErrUnsound) {
			t.Errorf("the office ends with %v", err)
		}
		if !slices.Equal(answers(t, open(t, database, m, trades...), 60), want) {
			t.Error("after a restart, the answers are not the true ones")
		}
	})
}

func TestRowsThatAreMissingWithTheirSumsAreRefused(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, database := markettest.New(t, names...), newDatabase(t)
		must(t, open(t, database, m, medley(m, 30)...).Exec("DELETE FROM deals; DELETE FROM sums WHERE list = 'deals'"))
		if _, err := books.Open(t.Context(), database, m.Roster.Ledger); !errors.Is(err, client.ErrBadConfig) {
			t.Errorf("opening gives %v", err)
		}
	})
}

func TestAMalformedFileEndsTheOffice(t *testing.T) {
	for _, damage := range []string{
		"UPDATE deals SET price = 'text'",
		"PRAGMA writable_schema = on; UPDATE sqlite_schema SET rootpage = (SELECT rootpage FROM sqlite_schema WHERE name = 'voids_by_deal') WHERE name = 'deals'",
	} {
		m, path := markettest.New(t, names...), markettest.Databases["SQLite"](t)
		must(t, open(t, path, m, medley(m, 30)...).Exec(damage))
		_, err := open(t, path, m).Inbox(t.Context(), "bob", office.Query{}, 30)
		if !errors.Is(err, books.ErrUnsound) {
			t.Errorf("after %s, an answer fails with %v", damage, err)
		}
	}
}
