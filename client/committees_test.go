package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// stuckAt is a gateway that passes off the true committee of an epoch as the one that sits.
func (s *site) stuckAt(epoch uint64) vice {
	return vice{committee: func(r *api.CommitteeResponse) { r.Committee, _ = s.Committee(epoch) }}
}

// sendsNothing checks that a trade fails with a code, and that no gateway sees it.
func (s *site) sendsNothing(t *testing.T, o client.Options, want client.Code) {
	t.Helper()
	sent := s.bad.count(submits) + s.good.count(submits)
	m := s.connect(t, o).Member(readtest.Author)
	// The code takes the answer of every gateway, which a busy machine may give late.
	for wait := 2 * patience; ; wait *= 2 {
		_, err := m.Submit(within(t, wait), counterparty, body)
		if errors.Is(err, want) {
			break
		} else if !errors.Is(err, client.ErrUnavailable) || wait > ample {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	if s.bad.count(submits)+s.good.count(submits) > sent {
		t.Error("a gateway was sent the trade")
	}
}

func (s *site) setBoth(v vice) {
	s.bad.set(v)
	s.good.set(v)
}

// The shares of a committee that has left may have leaked since, so a split for it could be read.
func TestAPinnedMemberSendsNothingToACommitteeThatHasLeft(t *testing.T) {
	s := newSite(t, 4)
	old := submit(t, s.as(readtest.Author))
	for range 3 {
		s.Handover()
	}
	pinned := client.Options{Roster: &client.Roster{Pin: new(s.Verifier.Pin())}}
	s.setBoth(s.stuckAt(3))
	s.sendsNothing(t, pinned, client.ErrStaleCommittee)
	s.setBoth(vice{committee: func(r *api.CommitteeResponse) { r.Committee = nil }})
	s.sendsNothing(t, pinned, client.ErrStaleCommittee)
	s.setBoth(forgesCommittees)
	s.sendsNothing(t, pinned, client.ErrBadCommittee)

	// One honest gateway is enough, and the pin does not keep the member from older trades.
	s.bad.set(s.stuckAt(3))
	s.good.set(vice{})
	l := s.connect(t, pinned)
	if r := submit(t, l.Member(readtest.Author).Via("bad")); r.Epoch != 4 {
		t.Errorf("saved in epoch %d", r.Epoch)
	}
	if got, err := l.Member(readtest.Counterparty).Read(within(t, ample), old.ID); err != nil || !bytes.Equal(got.Body, body) {
		t.Errorf("reading a trade from before the pin: %v", err)
	}
	file, _ := old.MarshalBinary()
	if _, err := l.VerifyReceipt(file); err != nil {
		t.Errorf("a receipt from before the pin: %v", err)
	}
}

// backdates is a gateway that has stolen the voting keys of epoch 1, and makes its receipts with them.
func (s *site) backdates() vice {
	return vice{receipt: func(genuine []byte) ([]byte, error) { return s.ForgeReceipt(1, genuine), nil }}
}

// Such a gateway need not save the trade at all, so a member that believed it would lose the trade.
func TestAPinnedMemberTakesNoReceiptFromBeforeItsTradeWasMade(t *testing.T) {
	s := newGrid(t)
	early, err := s.as(readtest.Author).Prepare(counterparty, body)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := s.as(readtest.Author).Save(within(t, ample), early); err != nil {
		t.Fatal(err)
	}
	s.Handover()
	s.bad.set(s.backdates())
	pinned := func() *client.Member {
		return s.connect(t, client.Options{Roster: &client.Roster{Pin: new(s.Verifier.Pin())}}).Member(readtest.Author).Via("bad")
	}
	if r := submit(t, pinned()); r.Epoch != 2 {
		t.Errorf("Submit took a receipt of epoch %d", r.Epoch)
	}
	outbox, err := pinned().Outbox(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if r, err := outbox.Submit(within(t, ample), "first", counterparty, body); err != nil || r.Epoch != 2 {
		t.Errorf("the outbox took the receipt %+v: %v", r, err)
	}

	s.bad.set(vice{})
	if r, err := pinned().Save(within(t, ample), early); err != nil || r.Epoch != 1 {
		t.Errorf("a draft that was saved before the pin got the receipt %+v: %v", r, err)
	}
}

func TestACheckpointMovesThePinAndIsRebuiltIfDamaged(t *testing.T) {
	s := newSite(t, 4)
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
	trade := func() (kept []byte) {
		l := s.connect(t, o)
		submit(t, l.Member(readtest.Author))
		l.Close()
		kept, _ = os.ReadFile(o.Checkpoint)
		return kept
	}
	stale := trade()
	s.Handover()
	good := trade()
	s.setBoth(s.stuckAt(1))
	s.sendsNothing(t, o, client.ErrStaleCommittee)
	s.setBoth(vice{})

	flipped := bytes.Clone(good)
	flipped[len(flipped)-50] ^= 1
	foreign, _ := readtest.New(t, 4).Committee(1)
	for name, data := range map[string][]byte{
		"empty": nil, "cut short": good[:len(good)/2], "with a flipped bit": flipped, "of zeros": make([]byte, 1<<20),
		"stale": stale, "of another ledger": foreign,
	} {
		if err := os.WriteFile(o.Checkpoint, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(trade(), good) {
			t.Errorf("a checkpoint that is %s was not rebuilt", name)
		}
	}
	o.Checkpoint = filepath.Join(o.Checkpoint, "cannot", "be", "written")
	trade()
}

func TestEachCommitteeIsFetchedOnce(t *testing.T) {
	s := newSite(t, 4)
	old, _ := s.Trade(5, 100)
	for range 5 {
		s.Handover()
	}
	s.Trade(1, 100) // so that the tip is the sitting committee's
	s.bad.stop()
	m := s.connect(t, client.Options{Roster: s.rosterAged(0)}).Member(readtest.Author)
	for _, d := range old {
		submit(t, m)
		if _, err := m.Read(within(t, ample), d.ID()); err != nil {
			t.Fatal(err)
		}
	}
	if got := s.good.count(committees); got != 2 {
		t.Errorf("%d fetches, for the sitting committee and one old one", got)
	}
}
