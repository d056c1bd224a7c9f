package rot

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/devnet"
)

// Every trade goes from the author to the recipient.
const author, recipient = "m0", "m1"

// A trade is one that the cluster confirmed.
type trade struct {
	*client.Receipt
	body []byte
}

// member opens a fresh client, which remembers nothing of the ledger.
func (c *cluster) member(name string) *client.Member {
	c.t.Helper()
	m, err := client.Open(c.ProfileDir(name))
	c.must(err)
	c.t.Cleanup(m.Close)
	return m
}

// save saves n trades of random bytes one after another, so that each has a batch
// and a block of its own. Each adds about half its size to every node's history.
func (c *cluster) save(n, size int) (saved []trade) {
	c.t.Helper()
	m := c.member(author).WithTimeout(patience)
	to := recipientOf(m)
	for range n {
		t, err := c.saveOne(c.within(patience), m, to, size)
		c.must(err)
		saved = append(saved, t)
	}
	return saved
}

// recipientOf takes the address from the member's roster, which these tests never change.
func recipientOf(m *client.Member) client.Address {
	card, _ := m.Ledger().Roster().ByName(recipient)
	return card.Address
}

func (c *cluster) saveOne(ctx context.Context, m *client.Member, to client.Address, size int) (trade, error) {
	body := make([]byte, size)
	rand.Read(body)
	receipt, err := m.Submit(ctx, to, body)
	if err != nil {
		return trade{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.saved = append(c.saved, trade{receipt, body})
	slices.SortFunc(c.saved, func(a, b trade) int { return cmp.Compare(a.Position, b.Position) })
	return trade{receipt, body}, nil
}

// keepSaving saves one trade after another in the background, and every one must succeed.
// The function that it returns waits for the trade under way, and starts no more.
func (c *cluster) keepSaving() (stop func()) {
	m := c.member(author).WithTimeout(patience)
	to := recipientOf(m)
	var saver sync.WaitGroup
	c.saving.Store(true)
	saver.Go(func() {
		for c.saving.Load() {
			_, err := c.saveOne(c.t.Context(), m, to, 2000)
			if err != nil {
				if c.t.Context().Err() == nil {
					c.t.Errorf("saving in the background: %v", err)
				}
				return
			}
		}
	})
	stop = func() {
		c.saving.Store(false)
		saver.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// waitSaved returns once the cluster has confirmed so many trades in all.
func (c *cluster) waitSaved(count int) {
	c.t.Helper()
	c.eventually(func() error {
		if saved := len(c.trades()); saved < count {
			return fmt.Errorf("%d trades are confirmed, and not %d", saved, count)
		}
		return nil
	})
}

// chill saves enough that all that was saved before it is cold on every running node.
func (c *cluster) chill() {
	c.t.Helper()
	c.save(20, 16000)
	c.waitFit(slices.DeleteFunc(c.Nodes(), func(p devnet.Process) bool { return !c.Running(p) })...)
}

// trades returns all that the cluster has confirmed, in order.
func (c *cluster) trades() []trade {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.saved)
}

// waitWhole returns once settle, find and a read of each trade have all succeeded.
// Like readBack, it fails the test at the first wrong or silently short answer.
func (c *cluster) waitWhole() {
	c.t.Helper()
	c.eventually(func() error { return c.readBack(10 * time.Second) })
}

// readBack asks for every confirmed trade in all three ways, and gives each this
// long to get an answer. It fails the test if an answer is wrong, or is short and
// claims success. It returns the errors that the readers themselves reported.
func (c *cluster) readBack(timeout time.Duration) error {
	c.t.Helper()
	return errors.Join(c.settle(timeout), c.find(timeout), c.readEach(timeout))
}

// settle is readBack for the settle command.
func (c *cluster) settle(timeout time.Duration) error {
	c.t.Helper()
	return c.stream("settle", devnet.Settlement, timeout, func(line string, want trade) bool {
		var got struct {
			ID       string
			Position uint64
			Data     []byte
		}
		err := json.Unmarshal([]byte(line), &got)
		return err == nil && got.ID == want.ID.String() && got.Position == want.Position && bytes.Equal(got.Data, want.body)
	})
}

// find is readBack for the find command.
func (c *cluster) find(timeout time.Duration) error {
	c.t.Helper()
	return c.stream("find", recipient, timeout, func(line string, want trade) bool {
		return strings.HasPrefix(line, fmt.Sprint(want.Position, " ", want.ID, " "))
	})
}

// stream runs a command that prints a line for each trade. What it prints must be
// the confirmed trades in order, and all of them if it succeeds.
func (c *cluster) stream(command, member string, timeout time.Duration, matches func(line string, want trade) bool) error {
	c.t.Helper()
	before := len(c.trades())
	out, err := c.run(command, "--profile", c.ProfileDir(member), "--timeout", timeout.String())
	lines := slices.Collect(strings.Lines(string(out)))
	if c.saving.Load() {
		c.waitSaved(len(lines)) // the last receipt may be on its way
	}
	want := c.trades()
	for i, line := range lines {
		if i >= len(want) || !matches(line, want[i]) {
			c.t.Fatalf("WRONG ANSWER: line %d of %s, with %d trades saved: %.200s", i+1, command, len(want), line)
		}
	}
	if err == nil && len(lines) < before {
		c.t.Fatalf("SILENTLY SHORT: %s succeeded with %d of %d trades", command, len(lines), before)
	}
	return err
}

// readEach is readBack for the recipient's reads. It stops at the first that fails.
func (c *cluster) readEach(timeout time.Duration) error {
	c.t.Helper()
	m := c.member(recipient).WithTimeout(timeout)
	defer m.Close()
	for _, want := range c.trades() {
		got, err := m.Read(c.within(patience), want.ID)
		switch {
		case errors.Is(err, client.ErrUnknownID):
			c.t.Fatalf("WRONG ANSWER: saved trade %d is denied: %v", want.Position, err)
		case err != nil:
			return fmt.Errorf("reading trade %d: %w", want.Position, err)
		case got.Position != want.Position || !bytes.Equal(got.Body, want.body):
			c.t.Fatalf("WRONG ANSWER: trade %d reads back as another, at position %d", want.Position, got.Position)
		}
	}
	return nil
}

// The other tests mean little unless cold records are really cold, and rot really
// damages the one record that it names.
func TestTheRigDamagesOneColdRecord(t *testing.T) {
	c := newCluster(t)
	first := c.save(1, 2000)[0]
	c.chill()
	victim := c.standbys()[0]
	c.stop(victim)
	if n := len(c.files(victim, "history/log/*.seg")); n < 2 {
		t.Fatalf("the history has %d segments", n)
	}
	before := c.held(victim)
	c.rot(victim, blockAt(first.Height))
	if after := c.held(victim); after[blockAt(first.Height)] || len(after) != len(before)-1 {
		t.Errorf("%d of %d records are left intact", len(after), len(before))
	}
	c.start(victim)
	c.kill(c.pool(1)...)
	c.start(c.pool(1)...)
	c.waitFit(c.dealers()...)
	if height, _ := c.metric(c.dealers()[0], "sealed_node_height"); height < float64(first.Height) {
		t.Errorf("the metrics give a height of %v", height)
	}
	c.handover()
	c.waitWhole()
}
