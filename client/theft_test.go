package client_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/committee/committeetest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
)

// A thief is a gateway that holds secrets of a committee which has left. It is honest
// until it has a forger. From then on it saves nothing, and answers with forged receipts.
type thief struct {
	*fake
	forge atomic.Pointer[func(*share.Split) ([]byte, error)]
	last  atomic.Pointer[[]byte] // the last receipt that it forged

	registry atomic.Pointer[ledger.RegistryProof] // that it serves in place of the true one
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

// Registry gives the true one at every third call, which is when a settlement holds it against a proven tip.
func (p *thief) Registry(ctx context.Context, r *api.RegistryRequest) (*api.RegistryResponse, error) {
	if forged := p.registry.Load(); forged != nil && p.count(api.GatewayServiceRegistryProcedure)%3 != 0 {
		return &api.RegistryResponse{Proof: wire.Marshal(forged)}, nil
	}
	return p.fake.Registry(ctx, r)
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

// usesOldChainShares has the thief pass off a committee of its own, of a far later epoch. It
// holds a threshold of epoch 1's shares of the chain key, and no true voting key.
func (p *thief) usesOldChainShares(s *site, early *readtest.Block, version uint32) {
	p.forgesEpoch(s, early, version, 1<<40+1)
}

// forgesEpoch is usesOldChainShares for a committee of any epoch.
func (p *thief) forgesEpoch(s *site, early *readtest.Block, version uint32, epoch uint64) {
	var chainKey group.Scalar
	for seat, weight := range group.Lagrange(quorum.Size(s.Size.Threshold()).All()) {
		chainKey.MulAdd(&weight, &s.Holding(early, 1, seat).Vault.Secret, &chainKey) // in a World, one key serves as both
	}
	id, sitting := s.Genesis.ID(), s.Verifier.LatestProven()
	outgoing := wire.Clone(sitting.Committee)
	outgoing.Epoch, outgoing.First = epoch-1, epoch
	var keys []*sign.PrivateKey
	for seat := range outgoing.Seats {
		keys = append(keys, sign.NewKey())
		outgoing.Seats[seat].Signing = keys[seat].Public()
	}
	next := wire.Clone(outgoing)
	next.Version, next.Epoch, next.First = version, outgoing.Epoch+1, outgoing.First+1
	closing := &ledger.Block{
		Header: ledger.Header{Epoch: outgoing.Epoch, Height: outgoing.First, Next: next.Hash()},
		Body:   ledger.Body{Next: next, Certificate: committeetest.Certify(id, outgoing, group.Poly{chainKey})},
	}
	closing.Seal = sealtest.Sign(ledger.SealChain(id, outgoing), keys, closing.Header.Height, wire.Marshal(&closing.Header), nil)
	forged := (&ledger.ProvenCommittee{Committee: outgoing, Proof: sitting.Proof}).Then(closing).Encode()

	p.set(vice{committee: func(r *api.CommitteeResponse) { r.Committee = forged }})
	p.forge.Store(new(func(split *share.Split) ([]byte, error) {
		if split.Epoch != next.Epoch {
			return nil, code.StaleEpoch.Errorf("ask who sits")
		}
		r, scope := receiptTemplate(s, early, split.Commitment), s.Verifier.Scope(next.Epoch)
		m := &batch.Manifest{Header: r.Batch, Commitments: wire.Marshal(&r.Commitment)}
		m.Epoch, m.ManifestRoot = next.Epoch, m.Tree(scope).Root()
		entry := ledger.Entry{Certificate: batch.Certificate{Epoch: next.Epoch, Batch: m.Header.ID(id), Count: 1}, Counted: batch.Full(1)}
		for seat, key := range keys {
			entry.Certificate.Acks = append(entry.Certificate.Acks, batch.NewAck(scope, entry.Certificate.Batch, seat, nil, key))
		}
		b := &ledger.Block{Header: r.Header, Body: ledger.Body{Entries: []ledger.Entry{entry}}}
		h := &b.Header
		h.Epoch, h.Height = next.Epoch, next.First
		h.EntriesRoot = entry.Leaf(m.Form, h.First)
		b.Seal = sealtest.Sign(ledger.SealChain(id, next), keys, h.Height, wire.Marshal(h), nil)
		return ledger.NewIssuer(scope, b, 0, m).Receipt(0), nil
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
		gridOn(t, s)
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
	gridOn(t, s)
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

// Confirming a receipt takes only a threshold of honest dealers.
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
				if strings.HasSuffix(name, "written off") && want == 1 { // the trade cannot be held against the order
					if !errors.Is(err, client.ErrWrittenOff) || !client.IsFinal(err) {
						t.Fatalf("Flush gave %d receipts, and %v", len(receipts), err)
					}
					continue
				}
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

// The controller is pinned to the sitting committee, has just traded with it, and has an honest gateway too.
func TestOldChainSharesDoNotFoolARunningController(t *testing.T) {
	for name, version := range map[string]uint32{"control, no theft": 0, "a false committee": committee.Version, "a false version": committee.Version + 1} {
		t.Run(name, func(t *testing.T) {
			s, thief, early := newRobbedSite(t)
			o := client.Options{Roster: &client.Roster{Pin: new(s.Verifier.Pin())}, Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
			l := s.connect(t, o)
			m := l.Member(readtest.Author).Via("bad")
			submit(t, m)

			if version > 0 {
				thief.usesOldChainShares(s, early, version)
			}
			if r, err := m.Submit(within(t, ample), counterparty, body); err != nil {
				t.Errorf("beside an honest gateway: %.90v", err)
			} else {
				mustBeSaved(t, s, "Submit", r)
			}
			l.Close()

			// The thief is gone, the ledger goes on, and the controller restarts.
			thief.forge.Store(nil)
			thief.set(vice{})
			for range 3 {
				s.Handover()
			}
			if _, err := s.connect(t, o).Member(readtest.Author).Submit(within(t, 5*brief), counterparty, body); err != nil {
				t.Errorf("after a restart, with honest gateways alone: %.110v", err)
			}
		})
	}
}

// A restarted controller has only its checkpoint, and the thief is the first gateway that it asks.
func TestOldChainSharesDoNotFoolARestartedController(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
	l := s.connect(t, o)
	submit(t, l.Member(readtest.Author))
	l.Close()
	s.Handover()
	s.Handover()
	thief.usesOldChainShares(s, early, committee.Version)
	mustBeSaved(t, s, "Submit", submit(t, s.connect(t, o).Member(readtest.Author).Via("bad")))
}

// A member that only reads has no receipt of its own to show that its committee sits.
func TestOldChainSharesDoNotFoolARunningReader(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	drafts, _ := s.Trade(1, 100)
	m := s.connect(t, client.Options{}).Member(readtest.Counterparty).Via("bad")
	if _, err := m.Read(within(t, ample), drafts[0].ID()); err != nil {
		t.Fatal(err)
	}
	thief.usesOldChainShares(s, early, committee.Version)
	mustBeSaved(t, s, "Submit", submit(t, m))
}

// The profile was given a new roster while the controller was off, and its pin is later than the checkpoint.
func TestOldChainSharesDoNotFoolAControllerWithANewRoster(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint"), Patience: ample}
	l := s.connect(t, o)
	submit(t, l.Member(readtest.Author))
	l.Close()
	s.Handover()
	o.Roster = &client.Roster{Pin: new(s.Verifier.Pin())}
	s.Handover()
	s.Handover()
	thief.usesOldChainShares(s, early, committee.Version)
	mustBeSaved(t, s, "Submit", submit(t, s.connect(t, o).Member(readtest.Author).Via("bad")))
}

// These calls never ask who sits, and prove no tip. They learn the sitting committee from what it has sealed.
func TestOldChainSharesDoNotFoolAMemberThatOnlyWatches(t *testing.T) {
	for name, watch := range map[string]func(*testing.T, *client.Member, client.ID) error{
		"Lookup": func(t *testing.T, m *client.Member, id client.ID) error {
			_, err := m.Lookup(within(t, ample), id)
			return err
		},
		"Find": func(t *testing.T, m *client.Member, _ client.ID) error {
			for _, err := range m.Find(within(t, ample), 2, true) {
				return err
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, thief, early := newRobbedSite(t)
			drafts, _ := s.Trade(1, 100)
			m := s.connect(t, client.Options{Patience: ample}).Member(readtest.Counterparty).Via("bad")
			if err := watch(t, m, drafts[0].ID()); err != nil {
				t.Fatal(err)
			}
			thief.usesOldChainShares(s, early, committee.Version)
			mustBeSaved(t, s, "Submit", submit(t, m))
		})
	}
}

// It asks who sits, and for one page of the handovers that it missed.
func TestACheckpointNeverExpires(t *testing.T) {
	for name, age := range map[string]time.Duration{
		"back after a day":          24 * time.Hour,
		"back after a year":         365 * 24 * time.Hour,
		"back with its clock unset": -50 * 365 * 24 * time.Hour,
	} {
		s := newSite(t, 4)
		s.bad.stop()
		s.HandoverAgo(age)
		o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
		kept, _ := s.Committee(s.Epoch())
		if err := os.WriteFile(o.Checkpoint, kept, 0o600); err != nil {
			t.Fatal(err)
		}
		for range 5 {
			s.Handover()
		}
		r := submit(t, s.connect(t, o).Member(readtest.Author))
		if got := s.good.count(committees); got != 2 || r.Epoch != s.Epoch() {
			t.Errorf("%s: %d fetches, and a receipt of epoch %d", name, got, r.Epoch)
		}
	}
}

// After a PendingError the guide says to ask Lookup. The thief has seen the split, and has dropped it.
func TestOldVotingKeysDoNotForgeALookUp(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	m := s.connect(t, client.Options{Roster: &client.Roster{Pin: new(s.Verifier.Pin())}}).Member(readtest.Author).Via("bad")
	thief.usesOldVotingKeys(s, early)
	s.good.set(refusing(code.Unavailable.Errorf("down")))
	_, err := m.Submit(within(t, brief), counterparty, body)
	pending, ok := errors.AsType[*client.PendingError](err)
	if !ok || thief.last.Load() == nil {
		t.Fatalf("the trade was to stay in doubt: %v", err)
	}
	s.good.set(vice{})
	if r, err := m.Lookup(within(t, ample), pending.ID); err == nil {
		mustBeSaved(t, s, "Lookup", r)
	} else if !errors.Is(err, client.ErrUnknownID) {
		t.Error(err)
	}
}

// misdates has the thief answer look-ups with the true receipt of the first trade, sealed again by the
// keys of epoch 1 with another time. It serves that block in streams too.
func (p *thief) misdates(s *site, early *readtest.Block) {
	forged := s.Reseal(early, func(h *ledger.Header) { h.TimeMs = 1 })
	p.last.Store(new(ledger.NewIssuer(s.Verifier.Scope(1), forged, 0, early.Manifest).Receipt(0)))
	p.set(vice{blocks: func(r *api.BlocksResponse) {
		if bytes.Equal(r.Blocks[0].Block, wire.Marshal(early.Block)) {
			r.Blocks[0].Block, r.Blocks = wire.Marshal(forged), r.Blocks[:1]
		}
	}})
}

// pinned returns a member that is pinned to the sitting committee, and that tries the thief first.
func (s *site) pinned(t *testing.T, keys *client.Keys) *client.Member {
	return s.connect(t, client.Options{Roster: &client.Roster{Pin: new(s.Verifier.Pin())}, Patience: ample}).Member(keys).Via("bad")
}

func TestOldVotingKeysDoNotForgeAnOldBlock(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	thief.misdates(s, early)
	want := time.UnixMilli(int64(early.Header.TimeMs))
	r, err := s.pinned(t, readtest.Stranger).Lookup(within(t, ample), early.Manifest.ID(0))
	if err != nil || !r.Time.Equal(want) {
		t.Errorf("Lookup gave a forged receipt, or the error %v", err)
	}
	for entry, err := range s.pinned(t, readtest.Counterparty).Find(within(t, ample), 1, false) {
		if err != nil || !entry.Time.Equal(want) {
			t.Errorf("Find gave a trade dated %v: %v", entry.Time, err)
		}
		break
	}
	for trade, err := range s.pinned(t, readtest.Settlement).Settle(within(t, ample), 1, false) {
		if err != nil || !trade.Time.Equal(want) {
			t.Errorf("Settle gave a trade of a forged block, or the error %v", err)
		}
		break
	}
}

// forgesTheTip puts the sitting dealers' true claims beside a header that the keys of early's epoch have sealed.
// Claims give only a height, and just after a handover that is one which an earlier epoch could have reached.
func (s *site) forgesTheTip(early *readtest.Block) vice {
	return vice{tip: func(challenge digest.Hash) (*attest.TipProof, error) {
		p, err := s.good.honestTip(challenge)
		if err == nil {
			p.Tip = *s.Reseal(early, func(h *ledger.Header) { h.Height = p.Tip.Header.Height }).Sealed()
		}
		return p, err
	}}
}

// newRobbedGrid returns a grid that has just handed over, and a block of epoch 1. Since that
// block another trade has been saved, and bob's keys have been replaced.
func newRobbedGrid(t *testing.T) (*grid, *readtest.Block) {
	g := newGrid(t)
	_, early := g.Trade(1, 100)
	g.Handover()
	g.Handover()
	g.Trade(1, 100)
	g.replaceKeys("bob", newBob)
	g.Handover()
	return g, early
}

func TestOldVotingKeysDoNotForgeTheTip(t *testing.T) {
	g, early := newRobbedGrid(t)
	g.bad.set(g.forgesTheTip(early))
	m := g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author).Via("bad")
	if to, err := m.Resolve(within(t, ample), "bob"); err != nil || to != addressOf(newBob) {
		t.Errorf("Resolve gave keys that are retired, or the error %v", err)
	}
	if end, err := m.End(within(t, ample)); err != nil || end != 3 {
		t.Errorf("End gave position %d, and not 3: %v", end, err)
	}
}

// forgesTheRegistry has the thief serve a changed registry, under a header of early's epoch and the tip's height.
func (p *thief) forgesTheRegistry(s *site, early *readtest.Block, change func(*ledger.RegistryRecord)) {
	height := uint64(len(s.Blocks()))
	record := wire.Clone(&s.Registry(height).Record)
	change(record)
	b := s.Reseal(early, func(h *ledger.Header) { h.Height, h.Registry = height, record.Digest() })
	p.registry.Store(&ledger.RegistryProof{Header: b.Header, Seal: b.Seal, Record: *record})
}

// The stranger's true grant covers every trade, and the forged one leaves out position 2.
func TestOldVotingKeysDoNotHideAGrant(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	s.Grant(readtest.Stranger, 1)
	s.Trade(2, 100)
	s.Handover()
	thief.forgesTheRegistry(s, early, func(r *ledger.RegistryRecord) { r.Grants[len(r.Grants)-1].From = 3 })
	got, err := positionsOf(s.pinned(t, readtest.Stranger).Settle(within(t, ample), 2, false), nil)
	if err != nil || !slices.Equal(got, []uint64{2, 3}) {
		t.Errorf("Settle gave the positions %v, and the error %v", got, err)
	}
}

// writesOffTheFirstTrade has the thief forge a write-off, and relay no query for a trade.
func (p *thief) writesOffTheFirstTrade(s *site, early *readtest.Block) {
	p.forgesTheRegistry(s, early, func(r *ledger.RegistryRecord) { r.WrittenOff = ledger.Spans{{First: 1, Last: 1}} })
	p.set(vice{read: func(q *read.Query) *api.ReadResponse {
		if len(q.Trades) > 0 {
			return new(api.ReadResponse)
		}
		return nil
	}})
}

func TestOldVotingKeysDoNotForgeAWriteOff(t *testing.T) {
	s, thief, early := newRobbedSite(t)
	thief.writesOffTheFirstTrade(s, early)
	m := s.through(t, s.bad).Member(readtest.Counterparty)
	for thief.count(api.GatewayServiceRegistryProcedure) < 2 {
		if _, err := m.Read(within(t, 3*patience), early.Manifest.ID(0)); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("Read gave the error %v", err)
		}
	}
}

// forgesTheClosing returns a vice that proves the true sitting committee by a closing block which the keys
// of the epoch before have sealed again, and that gives that block as the tip. It returns the block too.
func (s *site) forgesTheClosing(t *testing.T, change func(*ledger.Header)) (vice, *ledger.Block) {
	blocks := s.Blocks()
	closing := s.Reseal(blocks[len(blocks)-1], change)
	outgoing, err := s.Verifier.Committee(closing.Header.Epoch)
	if err != nil {
		t.Fatal(err)
	}
	truth, forged := s.Verifier.LatestProven().Encode(), outgoing.Then(closing).Encode()
	return vice{
		committee: func(r *api.CommitteeResponse) {
			if bytes.Equal(r.Committee, truth) {
				r.Committee = forged
			}
		},
		tip: func(challenge digest.Hash) (*attest.TipProof, error) {
			p, err := s.good.honestTip(challenge)
			if err == nil {
				p.Tip = *closing.Sealed()
			}
			return p, err
		},
	}, closing
}

// A pin holds a committee's summary, and not the header that named it.
func TestOldVotingKeysDoNotForgeTheTipByThePinsClosingBlock(t *testing.T) {
	t.Parallel()
	g, early := newRobbedGrid(t)
	forging, _ := g.forgesTheClosing(t, func(h *ledger.Header) { h.First, h.Roster = early.Header.End(), early.Header.Roster })
	g.bad.set(forging)
	m := g.pinned(t, readtest.Author)
	for g.bad.count(reads) == 0 {
		if end, err := m.End(within(t, 3*patience)); err == nil && end != 3 {
			t.Fatalf("End gave position %d, and not 3", end)
		} else if err == nil {
			break // on a slow machine the honest gateway was the first to prove the committee
		}
	}

	// The member has kept the false proof, which refuses the true tip only until the committee's first block.
	g.Trade(1, 100)
	if end, err := m.End(within(t, ample)); err != nil || end != 4 {
		t.Errorf("End gave position %d, and not 4: %v", end, err)
	}
}

// writesOffByTheClosing is writesOffTheFirstTrade by way of the closing block in the sitting committee's proof.
func (p *thief) writesOffByTheClosing(t *testing.T, s *site) {
	record := wire.Clone(&s.Registry(uint64(len(s.Blocks()))).Record)
	record.WrittenOff = ledger.Spans{{First: 1, Last: 1}}
	forging, closing := s.forgesTheClosing(t, func(h *ledger.Header) { h.Registry = record.Digest() })
	forging.read = func(q *read.Query) *api.ReadResponse {
		if len(q.Trades) > 0 {
			return new(api.ReadResponse)
		}
		return nil
	}
	p.registry.Store(&ledger.RegistryProof{Header: closing.Header, Seal: closing.Seal, Record: *record})
	p.set(forging)
}

func TestOldVotingKeysDoNotForgeAWriteOffByThePinsClosingBlock(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	thief.writesOffByTheClosing(t, s)
	s.good = s.bad // the thief is the only gateway
	m := s.connect(t, client.Options{Roster: s.rosterAged(0)}).Member(readtest.Counterparty)
	for thief.count(api.GatewayServiceRegistryProcedure) < 2 {
		if _, err := m.Read(within(t, 3*patience), early.Manifest.ID(0)); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("Read gave the error %v", err)
		}
	}
}

// The trade is a true one, as the read shows, but what its receipt says of it is the thief's.
func TestOldVotingKeysDoNotMisdateARead(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	thief.misdates(s, early)
	trade, err := s.pinned(t, readtest.Counterparty).Read(within(t, ample), early.Manifest.ID(0))
	if err != nil {
		t.Fatal(err)
	}
	if trade.Time.UnixMilli() != int64(early.Header.TimeMs) {
		t.Errorf("Read gave a trade dated %v", trade.Time)
	}
}

// The member was last on in epoch 1, so it takes the thief's receipt for one of the sitting committee.
// Liars confirm anything, and only a threshold of honest dealers is in reach.
func TestAReadOutlastsAForgedReceiptOfThePinsOwnEpoch(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*ledger.Header){
		"time":   func(h *ledger.Header) { h.TimeMs = 1 },
		"roster": func(h *ledger.Header) { h.Roster.Number = 9 },
	} {
		s, thief, early := newRobbedSite(t)
		thief.last.Store(new(ledger.NewIssuer(s.Verifier.Scope(1), s.Reseal(early, change), 0, early.Manifest).Receipt(0)))
		s.Break(readtest.Faults{Liars: 0b11, Lie: func(*read.Query, *read.Holding, *read.Disclosure) {}, Down: 0b1100})
		first := s.Blocks()[0].Body.Next.Summary()
		m := s.connect(t, client.Options{Roster: &client.Roster{Pin: &first}, Patience: ample}).Member(readtest.Counterparty).Via("bad")
		trade, err := m.Read(within(t, ample), early.Manifest.ID(0))
		if err != nil {
			t.Fatal(err)
		}
		if trade.Time.UnixMilli() != int64(early.Header.TimeMs) || trade.Roster != early.Header.Roster {
			t.Errorf("with a forged %s, Read gave a trade dated %v, under roster %d", name, trade.Time, trade.Roster.Number)
		}
	}
}

// The settlement was last on in epoch 1, so its first page passes for one of the sitting committee.
func TestASettlementTakesNoForgedBlockOfThePinsOwnEpoch(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	thief.misdates(s, early)
	first := s.Blocks()[0].Body.Next.Summary()
	l := s.connect(t, client.Options{Roster: &client.Roster{Pin: &first}, Patience: ample})
	m := l.Member(readtest.Settlement).Via("bad")
	for trade, err := range m.Settle(within(t, brief), 1, true) {
		if err == nil && trade.Time.UnixMilli() != int64(early.Header.TimeMs) {
			t.Errorf("Settle gave a trade dated %v", trade.Time)
		}
		break
	}
}

// A receipt from a file verifies whoever has sealed it.
func TestAForgedReceiptFromAFileIsNotRead(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	id := early.Manifest.ID(0)
	reread := func(d time.Duration) (*client.Trade, error) {
		r, err := s.through(t, s.bad).Member(readtest.Stranger).Lookup(within(t, ample), id)
		if err != nil {
			t.Fatal(err)
		}
		file, _ := r.MarshalJSON()
		if r, err = client.VerifyReceipt(s.Genesis, file); err != nil {
			t.Fatal(err)
		}
		return s.pinned(t, readtest.Counterparty).ReadReceipt(within(t, d), r)
	}
	if _, err := reread(ample); err != nil {
		t.Fatalf("with the true receipt: %v", err)
	}
	thief.misdates(s, early)
	for before := s.good.count(reads); s.good.count(reads) < before+2; {
		if trade, err := reread(3 * patience); err == nil {
			t.Fatalf("ReadReceipt gave a trade dated %v", trade.Time)
		}
	}
}

// forgesEpochTwo has the thief prove a committee of its own for epoch 2, by the voting keys of epoch 1.
// It answers every look-up with a receipt of that epoch, so that the member asks for the committee.
func (p *thief) forgesEpochTwo(s *site, early *readtest.Block, id client.ID) {
	closing := *s.Blocks()[early.Header.Height]
	closing.Block = wire.Clone(closing.Block)
	next := closing.Body.Next
	for seat := range next.Seats {
		next.Seats[seat].Signing = sign.NewKey().Public()
	}
	sealed := s.Reseal(&closing, func(h *ledger.Header) { h.Next = next.Hash() })
	first := &ledger.ProvenCommittee{Committee: s.Blocks()[0].Body.Next, Proof: ledger.FoundingProof(s.Blocks()[0].Block)}
	genuine, _ := s.Committee(2)
	p.set(vice{committee: func(r *api.CommitteeResponse) {
		if bytes.Equal(r.Committee, genuine) {
			r.Committee = first.Then(sealed).Encode()
		}
	}})
	receipt, _ := s.Receipt(id)
	p.last.Store(&receipt)
}

// newSiteWithAFalsePast returns a site in epoch 4, and a trade of epoch 2, for which the thief has a committee of its own.
func newSiteWithAFalsePast(t *testing.T) (*site, *thief, client.ID) {
	w := readtest.New(t, 7)
	_, early := w.Trade(1, 100)
	w.Handover()
	drafts, _ := w.Trade(1, 100)
	w.Handover()
	w.Handover()
	thief := newThief(t, w)
	s := &site{World: w, bad: thief.fake, good: newFake(t, w, "good")}
	thief.forgesEpochTwo(s, early, drafts[0].ID())
	return s, thief, drafts[0].ID()
}

func TestAFalsePastCommitteeDoesNotShutOutTheTrueOne(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*client.Member, *client.Receipt) error{
		"Read": func(m *client.Member, r *client.Receipt) error {
			_, err := m.Via("good").Read(within(t, ample), r.ID)
			return err
		},
		"VerifyReceipt": func(m *client.Member, r *client.Receipt) error {
			file, _ := r.MarshalJSON()
			_, err := m.Ledger().VerifyReceipt(file)
			return err
		},
		"Find": func(m *client.Member, _ *client.Receipt) error {
			for _, err := range m.Via("good").Find(within(t, ample), 1, false) {
				if err != nil {
					return err
				}
			}
			return nil
		},
	} {
		s, thief, id := newSiteWithAFalsePast(t)
		genuine, err := s.through(t, s.good).Member(readtest.Counterparty).Lookup(within(t, ample), id)
		if err != nil {
			t.Fatal(err)
		}
		m := s.pinned(t, readtest.Counterparty)
		s.good.set(refusing(code.Unavailable.Errorf("down")))
		for thief.count(api.GatewayServiceLookupProcedure) < 2 {
			if _, err := m.Lookup(within(t, 3*patience), id); err == nil {
				t.Fatal("the true receipt was to fail under the thief's committee")
			}
		}
		thief.set(refusing(code.Unavailable.Errorf("gone")))
		s.good.set(vice{})
		if err := use(m, genuine); err != nil {
			t.Errorf("once the thief is gone, %s gives %.200v", name, err)
		}
	}
}

// newcomersReceipt returns what a member with nothing but a roster of this age gets
// for a trade, if the first gateway that it asks has old chain shares.
func newcomersReceipt(t *testing.T, age time.Duration) (*site, *client.Receipt) {
	s, thief, early := newRobbedSite(t)
	roster := s.rosterAged(age)
	s.Handover()
	s.Handover()
	thief.usesOldChainShares(s, early, committee.Version)
	return s, submit(t, s.connect(t, client.Options{Roster: roster, Patience: ample}).Member(readtest.Author).Via("bad"))
}

// rosterAged returns a roster that pins the sitting committee, and says that it took its seats so long ago.
func (s *site) rosterAged(age time.Duration) *client.Roster {
	return &client.Roster{Pin: new(s.Verifier.Pin()), PinTimeMs: uint64(time.Now().Add(-age).UnixMilli())}
}

func TestOldChainSharesDoNotFoolANewcomer(t *testing.T) {
	t.Parallel()
	s, r := newcomersReceipt(t, 6*24*time.Hour)
	mustBeSaved(t, s, "Submit", r)
}

func TestANewcomerGoesBySealsFromARosterOfAnyAge(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{24 * time.Hour, 8 * 24 * time.Hour, -8 * 24 * time.Hour} {
		s := newSite(t, 4)
		s.bad.stop()
		o := client.Options{Roster: s.rosterAged(age), Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
		for range 5 {
			s.Handover()
		}
		for range 2 { // the second run has a checkpoint, and asks only whether that is the latest
			l := s.connect(t, o)
			submit(t, l.Member(readtest.Author))
			l.Close()
		}
		if got := s.good.count(committees); got != 3 {
			t.Errorf("with a roster that is %v old, two runs made %d fetches", age, got)
		}
	}
}

// Gateways give past committees only to members, so a newcomer meets its refusal on the way to the latest.
func TestANewcomerIsToldWhyItIsRefused(t *testing.T) {
	t.Parallel()
	for _, refusal := range []code.Code{code.UnknownMember, code.Unauthenticated} {
		s := newSite(t, 4)
		o := client.Options{Roster: s.rosterAged(24 * time.Hour)}
		s.Handover()
		s.Handover()
		s.bad.set(refusing(refusal))
		var calls atomic.Int32
		s.good.set(vice{gate: func(context.Context, string) error {
			if calls.Add(1) == 1 { // anyone may have the latest
				return nil
			}
			return refusal
		}})
		ctx := within(t, ample)
		_, err := s.connect(t, o).Member(readtest.Author).Via("good").Submit(ctx, counterparty, body)
		if client.CodeOf(err) != refusal || ctx.Err() != nil {
			t.Errorf("every gateway says %s, and Submit gives %v", refusal, err)
		}
	}
}

// TestOldChainSharesDoNotFoolANewcomer is the control.
func TestOldChainSharesDoNotFoolANewcomerWithAnOldRoster(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{8 * 24 * time.Hour, 10 * 365 * 24 * time.Hour} {
		s, r := newcomersReceipt(t, age)
		mustBeSaved(t, s, "Submit", r)
	}
}

// forgedReceipt returns one that a thief of old chain shares has made. The thief's own
// member, whose checkpoint is the false committee, puts it in the form of a file.
func forgedReceipt(t *testing.T, s *site, thief *thief) []byte {
	var forged api.CommitteeResponse
	thief.get().committee(&forged)
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint"), Patience: ample}
	if err := os.WriteFile(o.Checkpoint, forged.Committee, 0o600); err != nil {
		t.Fatal(err)
	}
	l := s.connect(t, o)
	l.SkipFirstProof() // the thief's own client asks no dealer
	file, _ := submit(t, l.Member(readtest.Author).Via("bad")).MarshalJSON()
	return file
}

func TestOldChainSharesDoNotForgeAReceiptFromGenesis(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 95, `VerifyReceipt gave a receipt of epoch \d+ for a trade that is not on the ledger`, func(t *testing.T) {
		s, thief, early := newRobbedSite(t)
		thief.usesOldChainShares(s, early, committee.Version)
		file := forgedReceipt(t, s, thief)
		if r, err := client.VerifyReceipt(s.Genesis, file); err == nil {
			mustBeSaved(t, s, "VerifyReceipt", r)
		}
	})
}

// newSiteAfterFourHours returns a site and the options of a member whose checkpoint is four hours old.
// Each round of 15 minutes since then has had a number of epochs.
func newSiteAfterFourHours(t *testing.T, epochsPerRound int) (*site, *thief, *readtest.Block, client.Options) {
	w := readtest.New(t, 4)
	_, early := w.Trade(1, 100)
	w.Handover()
	w.HandoverAgo(4 * time.Hour)
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint"), Patience: ample}
	kept, _ := w.Committee(w.Epoch())
	if err := os.WriteFile(o.Checkpoint, kept, 0o600); err != nil {
		t.Fatal(err)
	}
	for range 4 * 4 * epochsPerRound {
		w.Handover()
	}
	thief := newThief(t, w)
	return &site{World: w, bad: thief.fake, good: newFake(t, w, "good")}, thief, early, o
}

// Package handover shows that liars can add no epoch to such a round, in TestLiarsAddNoEpochAtTheDefaultPeriodAndFewInLongerOnes.
func TestAReturningMemberFetchesOneCommitteeForEachRound(t *testing.T) {
	t.Parallel()
	s, _, _, o := newSiteAfterFourHours(t, 1)
	s.bad = s.good
	if _, err := s.connect(t, o).Member(readtest.Author).Submit(within(t, 5*time.Minute), counterparty, body); err != nil {
		t.Fatal(err)
	}
	if got := s.good.crossed.Load(); got > 2*16 { // it may ask both gateways
		t.Errorf("after 16 rounds away, the member fetched %d committees", got)
	}
}

// The thief serves every true committee but the latest, in the hope that the member tires of going seal by seal.
func TestLiarsRefreshesDoNotOpenAReturningMemberToOldChainShares(t *testing.T) {
	t.Parallel()
	s, thief, early, o := newSiteAfterFourHours(t, 50) // as many as liars could cause in version 1
	thief.usesOldChainShares(s, early, committee.Version)
	latest, _ := s.Committee(s.Epoch())
	forge := thief.get().committee
	thief.set(vice{committee: func(r *api.CommitteeResponse) {
		if bytes.Equal(r.Committee, latest) {
			forge(r)
		}
	}})
	s.good.set(vice{gate: func(context.Context, string) error {
		if thief.crossed.Load() <= 672+50 {
			return code.Unavailable.Errorf("the thief is heard first")
		}
		return nil
	}})
	r, err := s.connect(t, o).Member(readtest.Author).Via("bad").Submit(within(t, 5*time.Minute), counterparty, body)
	if err != nil {
		t.Fatal(err)
	}
	mustBeSaved(t, s, "Submit", r)
}
