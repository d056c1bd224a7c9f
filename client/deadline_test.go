package client_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// Time is simulated, and a split takes none of it. So no save may return late at all, and no trade may be split late.
func TestACrowdOfSavesKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		timeout, tables time.Duration
		inAttempt       bool
	}{
		"expired before its turn":   {},
		"behind the tables":         {timeout: 10 * time.Millisecond, tables: time.Second},
		"behind them in an attempt": {timeout: 900 * time.Millisecond, tables: time.Second, inAttempt: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, s *narrowSite) {
				s.rate.Store(100 << 20)
				m := s.member(t, readtest.Author)
				if _, err := m.Splitter(within(t, ample)); err != nil {
					t.Fatal(err)
				}
				m.Ledger().SlowTables(c.tables, c.inAttempt)
				mend := m.Ledger().BreakTables() // so that a split shows even if it is then dropped
				drafts := make([]*client.Draft, 1000)
				for i := range drafts {
					var err error
					if drafts[i], err = m.Prepare(counterparty, body); err != nil {
						t.Fatal(err)
					}
				}
				ctx := within(t, c.timeout)
				var saves sync.WaitGroup
				var pending atomic.Int32
				for _, d := range drafts {
					saves.Go(func() {
						_, err := m.Save(ctx, d)
						if p, ok := errors.AsType[*client.PendingError](err); ok && p.Draft == d && errors.Is(err, context.DeadlineExceeded) {
							pending.Add(1)
						}
					})
				}
				saves.Wait()
				if deadline, _ := ctx.Deadline(); time.Since(deadline) > 0 {
					t.Errorf("a save returned %v after its deadline", time.Since(deadline))
				}
				if int(pending.Load()) != len(drafts) {
					t.Errorf("only %d saves were reported as pending", pending.Load())
				}
				time.Sleep(time.Minute)
				if slices.ContainsFunc(drafts, (*client.Draft).IsSplit) {
					t.Error("a trade was split after its deadline")
				}
				mend()
				if _, err := m.Save(within(t, ample), drafts[0]); err != nil || !drafts[0].IsSplit() {
					t.Errorf("with time to spare: %v", err)
				}
			})
		})
	}
}

func TestAStreamThatRunsOutOfTimeWaitingForRoomIsUnavailable(t *testing.T) {
	err := client.AwaitRoom(within(t, 0), semaphore.NewWeighted(1), 1)
	if !errors.Is(err, client.ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it ended with %v", err)
	}
}

func TestASplitThatGetsNoAnswerIsUnavailable(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	m := s.as(readtest.Author)
	splitter, err := m.Splitter(within(t, ample))
	if err != nil {
		t.Fatal(err)
	}
	draft, err := m.Prepare(counterparty, body)
	if err != nil {
		t.Fatal(err)
	}
	s.setBoth(hung)
	if _, err := m.SaveSplit(within(t, patience), splitter.Split(draft)); client.CodeOf(err) != client.ErrUnavailable {
		t.Errorf("the error is %v, whose code is %s", err, client.CodeOf(err))
	}
}

func TestACallThatIsOutOfTimeBeginsNoCostlyWork(t *testing.T) {
	s := newSite(t, 4)
	m, live, ended := s.as(readtest.Author), within(t, ample), within(t, 0)
	receipt, err := m.Submit(live, counterparty, body)
	if err != nil {
		t.Fatal(err)
	}

	if r, err := m.TakeReceipt(ended, receipt.ID, receipt.Proof()); r != nil || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a late receipt was checked: %v", err)
	}
	if found, err := m.FindInFirstEntry(live, live); len(found) != 1 {
		t.Fatalf("found %d trades: %v", len(found), err)
	}
	if _, err := m.FindInFirstEntry(live, ended); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("an entry was searched late: %v", err)
	}

	dir := t.TempDir()
	outbox, err := m.Outbox(dir)
	if err != nil {
		t.Fatal(err)
	}
	_, plain := m.Submit(ended, counterparty, body)
	_, boxed := outbox.Submit(ended, "new", counterparty, body)
	for _, err := range []error{plain, boxed} {
		if _, made := errors.AsType[*client.PendingError](err); made || !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a trade was made late: %v", err)
		}
	}
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		t.Errorf("the outbox holds %v", files)
	}
}
