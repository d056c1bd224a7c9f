package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/plain"
)

// restart opens the outbox as a controller that remembers nothing else.
func (s *site) restart(t *testing.T, dir string) *client.Outbox {
	o, err := s.connect(t, client.Options{}).Member(readtest.Author).Outbox(dir)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

// leaveInDoubt submits a trade through gateways with a vice, and gives up.
func (s *site) leaveInDoubt(t *testing.T, dir string, v vice) client.ID {
	s.bad.set(v)
	s.good.set(v)
	defer s.bad.set(vice{})
	defer s.good.set(vice{})
	_, err := s.restart(t, dir).Submit(within(t, 5*patience), "order", counterparty, body)
	pending, ok := errors.AsType[*client.PendingError](err)
	if !ok {
		t.Fatal(err)
	}
	return pending.ID
}

func onlySlip(t *testing.T, dir string) (path string, content []byte) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), "stamp") })
	if len(paths) != 1 {
		t.Fatalf("the outbox holds %v", paths)
	}
	content, _ = os.ReadFile(paths[0])
	return paths[0], content
}

func TestRetriesThatOverlapSaveOnce(t *testing.T) {
	s, dir := newSite(t, 4), t.TempDir()
	var retries sync.WaitGroup
	for range 8 {
		o := s.restart(t, dir)
		retries.Go(func() {
			if r, err := o.Submit(within(t, ample), "order", counterparty, body); err != nil || r.Position != 1 {
				t.Error(r, err)
			}
		})
	}
	retries.Wait()
	onlySlip(t, dir)
}

func TestADamagedDraftIsNeverSent(t *testing.T) {
	s, dir := newSite(t, 4), t.TempDir()
	s.leaveInDoubt(t, dir, refusing(client.ErrUnavailable))
	o := s.restart(t, dir)
	path, slip := onlySlip(t, dir)
	for i := range slip {
		damaged := bytes.Clone(slip)
		damaged[i] ^= 1
		os.WriteFile(path, damaged, 0o600)
		if _, err := o.Flush(within(t, ample)); !errors.Is(err, client.ErrDamaged) {
			t.Fatalf("byte %d: %v", i, err)
		}
	}
}

func TestADamagedSlipIsNamedAndHoldsUpNoOther(t *testing.T) {
	s, dir, ctx := newSite(t, 4), t.TempDir(), within(t, ample)
	o := s.restart(t, dir)
	if _, err := o.Submit(ctx, "saved", counterparty, body); err != nil {
		t.Fatal(err)
	}
	path, slip := onlySlip(t, dir)
	for i := range slip {
		damaged := bytes.Clone(slip)
		damaged[i] ^= 1
		os.WriteFile(path, damaged, 0o600)
		_, err := o.Submit(ctx, "saved", counterparty, body)
		if !errors.Is(err, client.ErrDamaged) || client.IsFinal(err) || !strings.Contains(err.Error(), path+" is damaged") {
			t.Fatalf("byte %d: %v", i, err)
		}
	}
	os.Rename(path, filepath.Join(dir, "0.slip")) // which Flush meets first
	id := s.leaveInDoubt(t, dir, refusing(client.ErrUnavailable))
	if flushed, err := o.Flush(ctx); len(flushed) != 1 || flushed[0].ID != id || !errors.Is(err, client.ErrDamaged) {
		t.Error(flushed, err)
	}
}

func TestACrashLeavesNoTradeInTheOutboxForGood(t *testing.T) {
	dir := t.TempDir()
	abandoned, beingWritten, old := filepath.Join(dir, "a.slip.123"), filepath.Join(dir, "b.slip.456"), time.Now().Add(-time.Hour)
	slip := filepath.Join(dir, "c.slip")
	for _, path := range []string{abandoned, beingWritten, slip} {
		if err := os.WriteFile(path, []byte("a trade"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(os.Chtimes(abandoned, old, old), os.Chtimes(slip, old, old)); err != nil {
		t.Fatal(err)
	}
	if _, err := newSite(t, 4).as(readtest.Author).Outbox(dir); err != nil {
		t.Fatal(err)
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "*")); !slices.Equal(left, []string{beingWritten, slip}) {
		t.Errorf("the folder holds %q", left)
	}
}

func TestOneGatewayCannotDenyAnOutboxItsSavedTrade(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	o := s.restart(t, t.TempDir())
	if _, err := o.Submit(within(t, ample), "order", counterparty, body); err != nil {
		t.Fatal(err)
	}
	s.good.stop()
	s.bad.set(refusing(client.ErrUnknownID))
	const pastTheGrace = 7 * time.Second
	if _, err := o.Submit(within(t, pastTheGrace), "order", counterparty, body); client.CodeOf(err) != client.ErrUnavailable {
		t.Error(err)
	}
}

// outboxAt opens the outbox as a process that has one gateway.
func (s *site) outboxAt(t *testing.T, dir string, gateway *fake) *client.Outbox {
	l, err := client.Connect(s.Genesis, client.Options{Gateways: []client.Gateway{gateway.Gateway}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	o, err := l.Member(readtest.Author).Outbox(dir)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

// A caller who is told `replayed` makes the trade again under a new reference. So that code
// must never be the answer about a draft that is the caller's own, which Flush would save too.
func TestAnOutboxNeverDisownsItsCallersDraft(t *testing.T) {
	g, ctx := newGrid(t), within(t, ample)
	restart := func(dir string) *client.Outbox {
		o, err := g.connect(t, client.Options{Roster: g.first}).Member(readtest.Author).Outbox(dir)
		g.must(err)
		return o
	}
	submit := func(dir string, bodyOfCall func(int) ([]byte, error)) (*client.Receipt, error) {
		calls := 0
		return restart(dir).SubmitTo(ctx, "order", "bob", func(_, _ client.Address) ([]byte, error) {
			calls++
			return bodyOfCall(calls)
		})
	}

	t.Run("a body that always varies", func(t *testing.T) {
		dir := t.TempDir()
		if _, err := submit(dir, func(call int) ([]byte, error) { return []byte{byte(call)}, nil }); !errors.Is(err, client.ErrMalformed) {
			t.Error(err)
		}
		if saved, err := restart(dir).Flush(ctx); len(saved) > 0 || err != nil {
			t.Errorf("a trade that was refused left %d drafts to be saved (%v)", len(saved), err)
		}
	})
	t.Run("a body that changes once the draft is kept", func(t *testing.T) {
		dir := t.TempDir()
		_, err := submit(dir, func(int) ([]byte, error) {
			kept, _ := os.ReadDir(dir)
			return []byte{byte(len(kept))}, nil
		})
		if err != nil {
			t.Error(err)
		}
	})
	t.Run("a body that fails at a retry", func(t *testing.T) {
		dir, down := t.TempDir(), errors.New("the meter does not answer")
		if _, err := submit(dir, func(int) ([]byte, error) { return body, nil }); err != nil {
			t.Fatal(err)
		}
		if _, err := submit(dir, func(int) ([]byte, error) { return nil, down }); !errors.Is(err, down) || errors.Is(err, client.ErrReplayed) {
			t.Error(err)
		}
	})
}

func TestFlushDoesNotSpendItsCallersTimeOnALockedSlip(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, 4), t.TempDir()
	id := s.leaveInDoubt(t, dir, hung)
	path, _ := onlySlip(t, dir)
	unlock, err := plain.Lock(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()

	o, ctx := s.restart(t, dir), within(t, ample)
	if receipts, err := o.Flush(ctx); err != nil || len(receipts) != 1 || receipts[0].ID != id {
		t.Fatalf("Flush gives %d receipts and %v", len(receipts), err)
	}
	if _, err := o.Submit(ctx, "next order", counterparty, body); err != nil {
		t.Errorf("the trade after Flush: %v", err)
	}
}
