package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/storage/plain"
	"tidewater.example/sealed/office"
)

// follow prints the member's trades as an office pushes them, until it is interrupted or has reached --until.
func (c *inboxCommand) follow(ctx context.Context, member *client.Member, o *office.Client) error {
	cursor, err := c.firstCursor(ctx, member)
	if err != nil {
		return err
	}
	w, start := o.Watch(cursor), cursor.Position
	w.ReadExpired = c.ReadExpired
	if !c.Until.IsZero() {
		w.Expect(c.Until)
	}
	out, outages := bufio.NewWriter(os.Stdout), outageReporter{every: c.Timeout}
	warned, held := make(lossWarnings), new(heldCursor)
	for news, err := range w.Follow(ctx) {
		switch {
		case interrupted(ctx, err) && !c.Until.IsZero():
			return code.Unavailable.Errorf("the run was stopped before it had reached --until, so trades may be missing; run it again")
		case interrupted(ctx, err):
			return nil
		case errors.Is(err, office.ErrExpiredCursor):
			return fmt.Errorf("%w; add --read-expired to read those trades through a gateway, or start later with --since", err)
		case err != nil:
			return err
		}
		outages.note(news)
		if len(news.Gap.Returned) > 0 {
			warnOfGap(news.Gap, news.Cursor.Position)
		}
		items, reached := c.inPeriod(news)
		reached = held.limit(reached, news.Cursor)
		lacked := office.Query{After: start, Since: c.Since}.Lacks(news.Losses)
		if c.Until.IsZero() {
			warned.of(lacked)
		} else {
			reached = shortOf(reached, lacked)
		}
		for _, item := range items {
			if err := c.print(out, item); err != nil {
				return err
			}
		}
		if err := out.Flush(); err != nil {
			return err
		}
		// An idle member's position moves with every pong, and writing that would only wear its disk.
		// The end of a period is stored all the same, or an --after that goes on behind a loss would be forgotten.
		if c.Cursor != "" && (len(items) > 0 || reached.Epoch() != cursor.Epoch() || c.ends(news)) {
			cursor = reached
			if err := storeCursor(c.Cursor, cursor, os.Stdout); err != nil {
				return fmt.Errorf("--cursor: %w", err)
			}
		}
		if c.ends(news) && (news.Current || len(news.Losses) == 0) { // until it is current, the office may yet send what another has lacked
			return c.checkWhole(start, news.Losses)
		}
	}
	return nil
}

// A heldCursor lies before the first trade that came after --until. That trade was not printed, so no later news may move the cursor past it.
type heldCursor struct{ before *office.Cursor }

// limit takes the cursor that the period's items of a news reach, and that of the whole news.
func (h *heldCursor) limit(reached, whole office.Cursor) office.Cursor {
	if h.before != nil && h.before.Position <= reached.Position {
		return *h.before
	}
	if reached.Position < whole.Position {
		h.before = &reached
	}
	return reached
}

// An output is where the trades before a cursor were printed.
type output interface {
	Stat() (fs.FileInfo, error)
	Sync() error
}

// storeCursor first syncs the output if that is a file, or a loss of power would leave the cursor past lines that the file has lost.
func storeCursor(path string, cursor office.Cursor, out output) error {
	if info, err := out.Stat(); err == nil && info.Mode().IsRegular() {
		if err := out.Sync(); err != nil {
			return err
		}
	}
	line, err := cursor.MarshalText()
	if err != nil {
		return err
	}
	return plain.Replace(path, append(line, '\n'))
}

// checkWhole fails if the period after a position has trades that nobody can give.
func (c *inboxCommand) checkWhole(after uint64, losses []office.Loss) error {
	return office.Query{After: after, Since: c.Since, Until: c.Until}.CheckWhole(losses)
}

// shortOf returns a cursor that passes none of some losses, so that a later run with --until finds them too.
func shortOf(cursor office.Cursor, losses []office.Loss) office.Cursor {
	for _, l := range losses {
		if l.Last <= cursor.Position {
			cursor = cursor.Before(l.Last)
		}
	}
	return cursor
}

func (c *inboxCommand) ends(news *office.News) bool {
	return !c.Until.IsZero() && !news.Time.Before(c.Until)
}

// inPeriod returns the items from --since up to --until, and a cursor that passes no later trade.
// A trade that is amended or has returned is news now, however long ago it was saved.
func (c *inboxCommand) inPeriod(news *office.News) (items []*office.Item, reached office.Cursor) {
	reached = news.Cursor
	for _, item := range news.Items {
		switch {
		case item.Time.Before(c.Since) && !item.Amended && !item.Returned:
		case c.Until.IsZero() || item.Time.Before(c.Until):
			items = append(items, item)
		case item.Place() <= reached.Position:
			reached = reached.Before(item.Place())
		}
	}
	return items, reached
}

// firstCursor returns that of the file, unless --after or --since lies further on.
func (c *inboxCommand) firstCursor(ctx context.Context, member *client.Member) (cursor office.Cursor, _ error) {
	if c.Cursor != "" && outputIsDiscarded() {
		return cursor, code.BadConfig.Errorf("--cursor: standard output is closed or discarded, so the cursor would pass trades that nobody has got; send it to a file or a pipe")
	}
	if c.Cursor != "" {
		var err error
		cursor, err = loadCursor(c.Cursor)
		if err != nil {
			return cursor, code.BadConfig.Errorf("--cursor: %s: %v; to go on from a position, remove the file, and give that as --after", c.Cursor, err)
		}
	}
	cursor.Position = max(cursor.Position, c.After)
	if !c.Since.IsZero() {
		first, _, err := member.StartOf(ctx, client.Range{Since: c.Since})
		cursor.Position = max(cursor.Position, max(first, 1)-1)
		return cursor, err
	}
	return cursor, nil
}

// loadCursor returns the beginning if there is no file. The command writes no bare position, and nothing would show one to be wrong.
func loadCursor(path string) (cursor office.Cursor, _ error) {
	content, err := text.ReadBytes(path, text.MaxSettings)
	if errors.Is(err, fs.ErrNotExist) {
		return cursor, nil
	}
	if err == nil {
		err = cursor.UnmarshalText(content)
	}
	if err == nil && cursor.IsBare() && cursor.Position > 0 {
		err = errors.New("it has only a position, which may be of another member or ledger")
	}
	return cursor, err
}

// outputIsDiscarded reports whether standard output is the null device, which Go also opens in place of one that is closed.
func outputIsDiscarded() bool {
	out, err := os.Stdout.Stat()
	null, _ := os.Stat(os.DevNull)
	return err == nil && os.SameFile(out, null)
}

// An outageReporter says on standard error when an outage begins and ends, and now and then that it lasts.
type outageReporter struct {
	every  time.Duration
	warned time.Time // zero while there is no outage
}

func (r *outageReporter) note(news *office.News) {
	switch {
	case news.Outage != nil && time.Since(r.warned) >= r.every:
		r.warned = time.Now()
		fmt.Fprintf(os.Stderr, "New trades may be missing: %v. Still trying.\n", news.Outage)
	case news.Current && !r.warned.IsZero():
		r.warned = time.Time{}
		fmt.Fprintf(os.Stderr, "The inbox is up to date again, from the office at %s.\n", news.Office.Address)
	}
}
