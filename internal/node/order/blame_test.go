package order

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
)

// A mentions counts the lines of a log that hold a text.
type mentions struct {
	text  string
	count atomic.Int32
}

func (m *mentions) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(m.text)) {
		m.count.Add(1)
	}
	return len(line), nil
}

// A dealer that catches up may get a block from a peer while its engine checks the proposal.
func TestAProposerIsNotBlamedWhenTheLedgerHasMovedOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	blame := &mentions{text: "refused a proposed block"}
	c.log = slog.New(slog.NewTextHandler(blame, nil))
	for _, d := range c.dealers {
		var checked atomic.Bool
		d.check = func(context.Context) error {
			if checked.Swap(true) {
				return nil
			}
			return ErrMovedOn
		}
	}
	c.start()
	c.grow(3)
	if n := blame.count.Load(); n > 0 {
		t.Errorf("%d lines of the log blame an honest proposer", n)
	}
}
