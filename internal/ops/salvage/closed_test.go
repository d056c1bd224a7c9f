package salvage_test

import (
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/office"
)

// roster returns one whose only member is ann.
func (w *wreck) roster() *client.Roster {
	r := &member.Roster{Ledger: w.Genesis.ID(), Number: 1, Cards: []member.Card{{Name: "ann", Address: share.NewKeys([32]byte{1}).Address()}}}
	for _, holder := range w.Authority {
		r.Endorsements = append(r.Endorsements, genesis.Endorse(holder, r.Digest()))
	}
	ok(w.t, r.Verify(w.Genesis))
	return r
}

// post returns the path of the books that a plan makes.
func (w *wreck) post(p salvage.Plan) (string, salvage.End) {
	remains, err := salvage.OpenRemains(w.t.Context(), w.Genesis.ID(), w.folders(0, 1), func(err error) { w.t.Log(err) })
	ok(w.t, err)
	defer remains.Close()
	p.Genesis, p.Remains, p.Keys = w.Genesis, remains, w.keys
	path := filepath.Join(w.t.TempDir(), "old.db")
	end, err := p.Post(w.t.Context(), path, w.roster())
	ok(w.t, err)
	return path, end
}

// A question is a change to the period of all time, and the code that it should get.
type question struct {
	name   string
	change func(*office.Period)
	want   code.Code
}

func (w *wreck) ask(path string, questions ...question) {
	w.t.Helper()
	ctx := w.t.Context()
	b, err := salvage.OpenBooks(ctx, path, w.Genesis.ID())
	ok(w.t, err)
	defer func() { ok(w.t, b.Close()) }()
	for _, q := range questions {
		p := office.Days(time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC), 1, 0, time.UTC)
		q.change(&p)
		_, err := b.Ask(ctx, p, false, func(through uint64) (*office.Summary, error) {
			return b.Statement(ctx, p, through, func(*office.Line) error { return nil })
		})
		if q.want == "" && err != nil || q.want != "" && !errors.Is(err, q.want) {
			w.t.Errorf("%s: gives %v, in place of %q", q.name, err, q.want)
		}
	}
}

func (w *wreck) alter(path, statement string) {
	db, err := sql.Open("sqlite", path)
	ok(w.t, err)
	_, err = db.Exec(statement)
	ok(w.t, errors.Join(err, db.Close()))
}

func plainly(*office.Period) {}

func closedAt(position uint64, without office.Positions) func(*office.Period) {
	return func(p *office.Period) { p.AsOf, p.Without = position, without }
}

func TestSalvagedBooksRefuseWhatAnOfficeRefuses(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 3))
	w.decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 2, Last: 2}}})
	path, _ := w.post(salvage.Plan{To: 3})
	repeated := question{"a closing without a trade that has returned", closedAt(3, "2"), ""}
	mistyped := question{"a mistyped name", func(p *office.Period) { p.Member = "anne" }, code.UnknownMember}
	w.ask(path, repeated, mistyped,
		question{"a new closing", plainly, ""},
		question{"a closing that is silent on that trade", closedAt(3, ""), client.ErrWrittenOff},
		question{"a closing without a trade that was never lost", closedAt(3, "1"), client.ErrWrittenOff},
		question{"a member with no trades", func(p *office.Period) { p.Member = "ann" }, ""},
	)

	w.alter(path, `UPDATE salvage SET record = replace(record, 'ann', 'bob')`)
	if _, err := salvage.OpenBooks(t.Context(), path, w.Genesis.ID()); !errors.Is(err, code.Damaged) {
		t.Errorf("a changed record gives %v", err)
	}
	w.alter(path, `DROP TABLE salvage`) // as release 0.4.0 left its books
	w.ask(path, mistyped, question{"a new closing", plainly, ""},
		question{"a closing that is repeated", closedAt(3, ""), ""},
		question{"a closing without a trade that was never lost", closedAt(3, "1"), client.ErrWrittenOff},
	)
	w.alter(path, `CREATE TABLE followed (unused INTEGER)`) // as an office leaves its database
	w.ask(path, question{"a new closing", plainly, code.Unconfirmed}, question{"a closing that is named", closedAt(3, ""), ""})
}

func TestARunThatStopsEarlyKnowsHowTheHistoryEnds(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	w.order(w.offer(nil, 1))
	path, end := w.post(salvage.Plan{To: 1})
	ok(t, salvage.CheckLastRoster(w.roster(), &end))
	w.ask(path, question{"a new closing", plainly, code.Unconfirmed}, question{"a closing at the books' end", closedAt(1, ""), ""})

	whole, _ := w.post(salvage.Plan{To: 2})
	w.ask(whole, question{"a new closing of whole books", plainly, ""})
	w.alter(whole, `CREATE TABLE followed (unused INTEGER)`)
	w.ask(whole, question{"a new closing once an office has run on them", plainly, code.Unconfirmed})

	w.ChangeRoster()
	_, end = w.post(salvage.Plan{To: 2})
	if err := salvage.CheckLastRoster(w.roster(), &end); !errors.Is(err, code.StaleRoster) {
		t.Errorf("the roster before the last decree gives %v", err)
	}
}

func TestBooksThatMayNotBeWrittenToAreReadFromAPrivateCopy(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	path, _ := w.post(salvage.Plan{To: 1})
	scratch, long := t.TempDir(), time.Unix(1e9, 0)
	t.Setenv("TMPDIR", scratch)
	ok(t, errors.Join(os.Chmod(path, 0o400), os.Chtimes(filepath.Dir(path), long, long)))
	w.ask(path, question{"a new closing", plainly, ""})
	folder, err := os.Stat(filepath.Dir(path))
	ok(t, err)
	if left, _ := os.ReadDir(scratch); len(left) > 0 || !folder.ModTime().Equal(long) {
		t.Errorf("it left %v, and the books' folder was last changed at %v", left, folder.ModTime())
	}
}
