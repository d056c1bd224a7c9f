package client_test

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/read"
	"tidewater.example/sealed/internal/read/readtest"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// A thief is a gateway that holds secrets of a committee which has left. It is honest
// until it has a forger. From then on it saves nothing, and answers with forged receipts.
type thief struct {
	*fake
	forge atomic.Pointer[func(*share.Split) ([]byte, error)]
	last  atomic.Pointer[[]byte] // the last receipt that it forged
}

func newThief(t *testing.T, w *readtest.World) *thief {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := sign.NewKey()
	listed := client.Gateway{Name: "bad", Address: listener.Addr().String(), Key: key.Public()}
	p := &thief{fake: &fake{Gateway: listed, world: w, calls: map[string]int{}}}
	server := api.NewServer(key, p, p.gate, slog.New(slog.DiscardHandler))
	if overHTTP {
		server.WithoutFrames()
	}
	go api.Serve(server, listener)
	t.Cleanup(func() { server.Close() })
	return p
}

func (p *thief) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	forge := p.forge.Load()
	if forge == nil {
		return p.fake.Submit(ctx, r)
	}
	split := new(share.Split)
	if err := wire.Unmarshal(r.Split, split); err != nil {
		return nil, err
	}
	receipt, err := (*forge)(split)
	p.last.Store(&receipt)
	return &api.SubmitResponse{Receipt: receipt}, err
}

func (p *thief) Lookup(ctx context.Context, r *api.LookupRequest) (*api.LookupResponse, error) {
	if receipt := p.last.Load(); receipt != nil {
		return &api.LookupResponse{Receipt: *receipt}, nil
	}
	return p.fake.Lookup(ctx, r)
}

// newRobbedSite returns a site in epoch 4 whose bad gateway is a thief, and a block of epoch 1.
func newRobbedSite(t *testing.T) (*site, *thief, *readtest.Block) {
	w := readtest.New(t, 7)
	_, early := w.Trade(1, 100)
	for range 3 {
		w.Handover()
	}
	thief := newThief(t, w)
	return &site{World: w, bad: thief.fake, good: newFake(t, w, "good")}, thief, early
}

// receiptTemplate returns the true receipt of a block's first trade, with another commitment in it.
func receiptTemplate(s *site, b *readtest.Block, m share.Commitment) *ledger.Receipt {
	genuine, _ := s.Receipt(b.Manifest.ID(0))
	r := new(ledger.Receipt)
	wire.Unmarshal(genuine, r)
	r.Commitment = m
	return r
}

// usesOldVotingKeys has the thief forge receipts with the voting keys of epoch 1.
func (p *thief) usesOldVotingKeys(s *site, early *readtest.Block) {
	p.forge.Store(new(func(split *share.Split) ([]byte, error) {
		return s.ForgeReceipt(1, wire.Marshal(receiptTemplate(s, early, split.Commitment))), nil
	}))
}

func mustBeSaved(t *testing.T, s *site, what string, r *client.Receipt) {
	t.Helper()
	if _, err := s.Receipt(r.ID); err != nil {
		t.Errorf("%s gave a receipt of epoch %d for a trade that is not on the ledger, which is in epoch %d", what, r.Epoch, s.Epoch())
	}
}

// The trade is made in epoch 4, by a member that is pinned there. The stolen keys are of epoch 1.
func TestOldVotingKeysDoNotForgeAReceiptForAKeptDraft(t *testing.T) {
	setUp := func(t *testing.T) (*site, func() *client.Member, func()) {
		s, thief, early := newRobbedSite(t)
		start := func() *client.Member {
			return s.connect(t, client.Options{Roster: &client.Roster{Pin: new(s.Verifier.Pin())}}).Member(readtest.Author).Via("bad")
		}
		return s, start, func() { thief.usesOldVotingKeys(s, early) }
	}
	t.Run("control, one run", func(t *testing.T) {
		s, start, steal := setUp(t)
		steal()
		mustBeSaved(t, s, "Submit", submit(t, start()))
	})
	t.Run("outbox", func(t *testing.T) {
		s, start, steal := setUp(t)
		dir := t.TempDir()
		s.setBoth(refusing(code.Unavailable.Errorf("down")))
		outbox, _ := start().Outbox(dir)
		if _, err := outbox.Submit(within(t, patience), "order 1", counterparty, body); err == nil {
			t.Fatal("the trade was to stay in doubt")
		}
		s.setBoth(vice{})
		steal()
		outbox, _ = start().Outbox(dir)
		receipts, err := outbox.Flush(within(t, ample))
		if err != nil || len(receipts) != 1 {
			t.Fatal(receipts, err)
		}
		mustBeSaved(t, s, "Flush, which has now deleted the draft,", receipts[0])
	})
	t.Run("bytes", func(t *testing.T) {
		s, start, steal := setUp(t)
		draft, _ := start().Prepare(counterparty, body)
		steal()
		m := start()
		kept, _ := m.Ledger().UnmarshalDraft(client.MarshalDraft(draft))
		r, err := m.Save(within(t, ample), kept)
		if err != nil {
			t.Fatal(err)
		}
		mustBeSaved(t, s, "Save", r)
	})
}

// lostDraft returns an outbox's folder that holds the draft of a trade which is saved. Its receipt never came.
func (s *site) lostDraft(t *testing.T) (dir string) {
	dir = t.TempDir()
	s.setBoth(vice{receipt: func([]byte) ([]byte, error) { return nil, code.Unavailable.Errorf("lost") }})
	defer s.setBoth(vice{})
	l := s.connect(t, client.Options{})
	outbox, err := l.Member(readtest.Author).Outbox(dir)
	if err != nil {
		t.Fatal(err)
	}
	for blocks := len(s.Blocks()); len(s.Blocks()) == blocks; {
		if _, err := outbox.Submit(within(t, patience), "order 1", counterparty, body); err == nil {
			t.Fatal("the trade was to stay in doubt")
		}
	}
	return dir
}

// Confirming a receipt takes only a threshold of honest dealers, and nothing of the trade itself.
func TestAKeptDraftThatIsSavedLeavesTheOutbox(t *testing.T) {
	for name, befall := range map[string]func(*site){
		"after handovers": func(*site) {},
		"beside liars, with a bare threshold of honest dealers": func(s *site) {
			s.Break(readtest.Faults{Liars: 0b11, Lie: readtest.Liars["someone else"], Down: 0b1100})
		},
		"when its batch is lost and written off": func(s *site) {
			s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
			s.setBoth(vice{read: func(q *read.Query) *api.ReadResponse {
				if len(q.Trades) > 0 {
					return new(api.ReadResponse)
				}
				return nil
			}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 7)
			dir := s.lostDraft(t)
			s.Handover()
			s.Handover()
			befall(s)
			outbox, _ := s.as(readtest.Author).Outbox(dir)
			for _, want := range []int{1, 0} {
				receipts, err := outbox.Flush(within(t, ample))
				if err != nil || len(receipts) != want {
					t.Fatalf("Flush gave %d receipts, and not %d: %v", len(receipts), want, err)
				}
			}
		})
	}
}

// The liars confirm whatever they are asked, and the thief is the only gateway.
func TestLiarsCannotConfirmAForgedReceipt(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	s.Break(readtest.Faults{Liars: 0b11, Lie: func(*read.Query, *read.Holding, *read.Disclosure) {}})
	s.good.stop()
	thief.usesOldVotingKeys(s, early)
	m := s.connect(t, client.Options{}).Member(readtest.Author)
	draft, _ := m.Prepare(counterparty, body)
	for thief.count(reads) < 3 {
		if r, err := m.Save(within(t, 3*patience), draft); err == nil {
			t.Fatalf("Save took a forged receipt of epoch %d", r.Epoch)
		}
	}
}

// Nor does a controller that has slept through a handover, or whose trade is saved just before one.
func TestAnOrdinarySaveAsksTheDealersNothing(t *testing.T) {
	s := newSite(t, 4)
	m := s.connect(t, client.Options{Patience: ample}).Member(readtest.Author).Via("bad")
	submit(t, m)
	s.Handover()
	submit(t, m)
	s.bad.set(vice{receipt: func(r []byte) ([]byte, error) {
		s.Handover()
		_, err := m.Via("good").Submit(t.Context(), counterparty, body) // moves the pin past the receipt
		return r, err
	}})
	submit(t, m)
	if got := s.bad.count(reads) + s.good.count(reads); got > 0 {
		t.Errorf("%d queries to the dealers", got)
	}
	if got := s.bad.count(committees) + s.good.count(committees); got != 3 {
		t.Errorf("%d fetches for three committees", got)
	}
}
