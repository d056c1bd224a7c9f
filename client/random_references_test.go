package client_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

var lives = flag.Uint64("lives", 24, "how many seeds TestEveryAnswerAboutAReferenceAgreesWithSettlement runs")

// A controller saves, retries and forgets references, while it crashes, is restored and copied, and both parties' keys are
// replaced. In the end no use of a reference has two trades that bind, and every answer that it was given is true.
func TestEveryAnswerAboutAReferenceAgreesWithSettlement(t *testing.T) {
	for seed := range *lives {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				l := newLife(t, seed)
				for range 80 {
					l.step()
				}
				l.post.deliver()
				for _, u := range l.open {
					l.submit(l.copies[0], u, arrives)
					if !u.binds && !u.void {
						t.Errorf("%s gets no outcome", u.reference)
					}
				}
				l.judge()
			})
		})
	}
}

// A use is one trade that the controller means. A reference has another once it is forgotten, with an equal body.
type use struct {
	reference   string
	reused      bool
	binds, void bool      // as the controller was told
	id          client.ID // of the trade that was said to bind
}

// A life is that of ann's controller.
type life struct {
	*grid
	post   *post
	random *rand.Rand
	long   bool // the ledger is too long for any search that nobody asked for

	keys    []*client.Keys // the present ones last
	copies  []*outboxCopy  // the first is the one that forgets, and is restored
	backups []string

	uses, open []*use // all, and those that may be retried
	verdicts   map[client.ID]bool
}

type outboxCopy struct {
	dir string
	*client.Outbox
}

func newLife(t *testing.T, seed uint64) *life {
	l := &life{random: rand.New(rand.NewPCG(seed, 0)), long: seed%2 == 0, keys: []*client.Keys{readtest.Author}, verdicts: map[client.ID]bool{}}
	l.grid, l.post = newSimulatedGrid(t)
	l.Grant(readtest.Stranger, 1)
	l.copies = []*outboxCopy{{dir: filepath.Join(t.TempDir(), "outbox")}}
	l.restart(l.copies[0])
	l.backups = []string{l.copyOf(l.copies[0].dir)}
	return l
}

func pick[T any](l *life, from []T) T { return from[l.random.IntN(len(from))] }

func (l *life) step() {
	c, first := pick(l, l.copies), l.copies[0]
	passage := pick(l, []passage{arrives, arrives, dropped, unanswered, delayed})
	switch n := l.random.IntN(100); {
	case n < 20 || len(l.open) == 0:
		l.submit(c, l.begin(fmt.Sprintf("order-%03d", len(l.uses))), passage)
	case n < 50:
		l.submit(c, pick(l, l.open[max(0, len(l.open)-5):]), passage)
	case n < 57:
		l.forget(pick(l, l.open))
	case n < 64:
		l.t.Log("backup", len(l.backups))
		l.backups = append(l.backups, l.copyOf(first.dir))
	case n < 73:
		l.restore(l.random.IntN(len(l.backups)), n%3 > 0)
	case n < 77:
		l.recover(c)
	case n < 81:
		l.post.expect(arrives, func() {})
		_, err := c.Flush(within(l.t, ample))
		l.t.Log("flush:", err)
	case n < 84:
		l.t.Log("a second copy starts")
		l.copies = append(l.copies[:1], &outboxCopy{dir: l.copyOf(first.dir)})
		l.restart(l.copies[1])
	case n < 91:
		l.t.Log("delayed trades arrive")
		l.post.deliver()
	case n < 93:
		l.t.Log("handover")
		l.Handover()
	case n < 97:
		l.t.Log("bob's keys are replaced")
		l.replaceKeys("bob", byte(100+l.inForce.Number))
	default:
		l.replaceOwnKeys()
	}
}

func (l *life) replaceOwnKeys() {
	l.t.Log("ann's keys are replaced")
	seed := byte(100 + l.inForce.Number)
	l.keys = append(l.keys, client.NewKeys([32]byte{seed}))
	l.replaceKeys("ann", seed)
	for _, c := range l.copies {
		l.restart(c)
	}
}

func (l *life) begin(reference string) *use {
	u := &use{reference: reference}
	l.uses, l.open = append(l.uses, u), append(l.open, u)
	return u
}

func (l *life) restart(c *outboxCopy) {
	if c.Outbox != nil {
		c.Member().Close()
	}
	last := len(l.keys) - 1
	m := l.connect(l.t, client.Options{Roster: l.first, Dial: l.post.dial}).Member(l.keys[last]).Formerly(l.keys[:last]...)
	var err error
	c.Outbox, err = m.Outbox(c.dir)
	l.must(err)
	if l.long {
		c.LimitScan(0)
	}
}

func (l *life) submit(c *outboxCopy, u *use, p passage) {
	if u.reused {
		c = l.copies[0]
	}
	ctx, crash := context.WithCancel(within(l.t, ample))
	defer crash()
	l.post.expect(p, crash)
	receipt, err := c.SubmitTo(ctx, u.reference, "bob", func(from, to client.Address) ([]byte, error) {
		return slices.Concat([]byte(u.reference), from.Sign[:], to.Sign[:]), nil
	})
	l.t.Logf("%s in copy %d %s: %v", u.reference, slices.Index(l.copies, c), p, err)
	switch {
	case err == nil:
		if u.binds && u.id != receipt.ID {
			l.t.Errorf("%s gets a second receipt", u.reference)
		}
		u.binds, u.id, l.verdicts[receipt.ID] = true, receipt.ID, true
	case receipt != nil && errors.Is(err, client.ErrUnknownMember):
		u.void, l.verdicts[receipt.ID] = true, false
	case ctx.Err() == context.Canceled:
		l.restart(c)
	case errors.Is(err, client.ErrBadConfig):
		l.recover(c)
		l.submit(c, u, p)
	default:
		l.t.Errorf("%s is refused: %v", u.reference, err)
	}
}

func (l *life) forget(u *use) {
	l.submit(l.copies[0], u, arrives)
	l.t.Log("forget", u.reference)
	l.must(l.copies[0].Forget(u.reference))
	l.open = slices.DeleteFunc(l.open, func(other *use) bool { return other == u })
	l.begin(u.reference).reused = true
}

func (l *life) recover(c *outboxCopy) {
	l.t.Log("recover copy", slices.Index(l.copies, c))
	_, err := c.Recover(within(l.t, ample), 0)
	l.must(err)
}

func (l *life) copyOf(dir string) string {
	copied := filepath.Join(l.t.TempDir(), "outbox")
	l.must(os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// restore takes the first copy back to a backup. An image keeps the stamp's own file, so nothing shows it.
// Either undoes Forget, so the controller gives up the references that it has used again.
func (l *life) restore(backup int, asImage bool) {
	l.t.Log("restore", backup, "as an image:", asImage)
	c := l.copies[0]
	stamp := filepath.Join(c.dir, "stamp")
	c.dir = l.copyOf(l.backups[backup])
	if restored := filepath.Join(c.dir, "stamp"); asImage {
		content, err := os.ReadFile(restored)
		l.must(err, os.WriteFile(stamp, content, 0o600), os.Rename(stamp, restored))
	}
	l.restart(c)
	l.open = slices.DeleteFunc(l.open, func(u *use) bool { return u.reused })
}

func (l *life) judge() {
	settler := l.connect(l.t, client.Options{Roster: l.inForce, Dial: l.post.dial}).Member(readtest.Stranger)
	var binding []*client.Trade
	for trade, err := range settler.Settle(within(l.t, ample), 1, false) {
		l.must(err)
		parties, err := l.inForce.Parties(trade.Author, trade.To, trade.Roster)
		l.must(err)
		if told, ok := l.verdicts[trade.ID]; ok && told != (parties.Refusal == "") {
			l.t.Errorf("trade %d was said to bind: %v, and settlement says %q", trade.Position, told, parties.Refusal)
		}
		delete(l.verdicts, trade.ID)
		if parties.Refusal == "" {
			binding = append(binding, trade)
		}
	}
	if len(l.verdicts) > 0 {
		l.t.Errorf("settlement lacks %d trades that have receipts", len(l.verdicts))
	}
	// Each trade that binds is matched with one use: that which has its receipt, or else one that was left in doubt.
	take := func(matches func(*client.Trade) bool) bool {
		i := slices.IndexFunc(binding, matches)
		if i >= 0 {
			binding = slices.Delete(binding, i, i+1)
		}
		return i >= 0
	}
	for _, u := range l.uses {
		if u.binds && u.void {
			l.t.Errorf("%s was said both to bind, and to bind nobody", u.reference)
		}
		if u.binds && !take(func(t *client.Trade) bool { return t.ID == u.id }) {
			l.t.Errorf("%s got the receipt of an earlier use", u.reference)
		}
	}
	for _, u := range l.uses {
		if !u.binds && !u.void {
			take(func(t *client.Trade) bool { return bytes.HasPrefix(t.Body, []byte(u.reference)) })
		}
	}
	for _, t := range binding {
		l.t.Errorf("trade %d doubles %.9s", t.Position, t.Body)
	}
}
