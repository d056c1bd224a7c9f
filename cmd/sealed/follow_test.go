package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

// An unsyncable is a file on a disk that fails.
type unsyncable struct{ *os.File }

func (unsyncable) Sync() error { return errors.New("the disk has failed") }

func TestACursorIsStoredOnlyOnceItsOutputIsDurable(t *testing.T) {
	dir := t.TempDir()
	out, err := os.Create(filepath.Join(dir, "heard"))
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	path := filepath.Join(dir, "cursor")
	if err := storeCursor(path, office.Cursor{Position: 7}, unsyncable{out}); err == nil {
		t.Error("the failure to sync the output is not reported")
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("the cursor is past lines that may be lost")
	}
}

func TestACursorsFileNeedsMoreThanAPosition(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	for content, sound := range map[string]bool{"7\n": false, "0\n": true, "7.0123456789abcdef\r\n": true} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loadCursor(path); (err == nil) != sound {
			t.Errorf("%q gives %v", content, err)
		}
	}
}

func TestSinceDropsNoLateNewsOfAnEarlierTrade(t *testing.T) {
	c, early := inboxCommand{timeFlags: timeFlags{Since: time.Unix(20, 0)}}, deal.Record{Position: 1, Time: time.Unix(10, 0)}
	items, _ := c.inPeriod(&office.News{Items: []*office.Item{{Record: early}, {Record: early, Amended: true}, {Record: early, Returned: true}}})
	if len(items) != 2 || !items[0].Amended || !items[1].Returned {
		t.Errorf("the period has %+v", items)
	}
}

func TestAPeriodWithUnreadTradesIsNotWhole(t *testing.T) {
	var c inboxCommand
	c.Until = time.Unix(30, 0)
	lost := []office.Loss{{Last: 7, FromMs: 25_000, UntilMs: 26_000}, {Last: 9, FromMs: 30_000, UntilMs: 31_000}}
	if inside, behind := c.checkWhole(6, lost), c.checkWhole(7, lost); inside == nil || behind != nil {
		t.Errorf("from before the loss it gives %v, and from behind it %v", inside, behind)
	}
}

func TestARunFromAStoredCursorFindsTheLossesOfTheRunBefore(t *testing.T) {
	var c inboxCommand
	c.Until = time.Unix(30, 0)
	lost := []office.Loss{{Last: 7, FromMs: 25_000, UntilMs: 26_000}, {Last: 9, FromMs: 27_000, UntilMs: 28_000}}
	for reached, want := range map[uint64]uint64{3: 3, 7: 6, 20: 6} {
		stored := shortOf(office.Cursor{Position: reached}, lost)
		if stored.Position != want || c.checkWhole(stored.Position, lost[:1]) == nil {
			t.Errorf("a run that reached %d stores %d", reached, stored.Position)
		}
	}
}

func TestNoLaterNewsMovesACursorPastATradeAfterThePeriod(t *testing.T) {
	c, held := inboxCommand{timeFlags: timeFlags{Until: time.Unix(20, 0)}}, new(heldCursor)
	for position := uint64(1); position <= 4; position++ {
		item := &office.Item{Record: deal.Record{Position: position, Time: time.Unix(int64(10*position), 0)}}
		news := &office.News{Items: []*office.Item{item}, Cursor: office.Cursor{Position: position}}
		_, reached := c.inPeriod(news)
		if got := held.limit(reached, news.Cursor).Position; got != 1 {
			t.Errorf("after trade %d the cursor is at %d, though only the first was printed", position, got)
		}
	}
}
