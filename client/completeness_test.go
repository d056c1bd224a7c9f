package client_test

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// positionsOf runs a stream to its end, and calls each, if set, with every position.
func positionsOf(stream iter.Seq2[*client.Trade, error], each func(position uint64) (more bool)) (positions []uint64, _ error) {
	for trade, err := range stream {
		if err != nil {
			return positions, err
		}
		positions = append(positions, trade.Position)
		if each != nil && !each(trade.Position) {
			break
		}
	}
	return positions, nil
}

// through returns a Ledger that knows only these gateways.
func (s *site) through(t *testing.T, gateways ...*fake) *client.Ledger {
	o := client.Options{Patience: patience}
	for _, g := range gateways {
		o.Gateways = append(o.Gateways, g.Gateway)
	}
	l, err := client.Connect(s.Genesis, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

func heightOf(sent *api.Block) uint64 {
	var b ledger.Block
	wire.Unmarshal(sent.Block, &b)
	return b.Header.Height
}

// endingAt is a gateway that calls a block the last, and has some dealers say so too.
func endingAt(s *site, height uint64, liars quorum.Seats) vice {
	return vice{
		blocks: func(r *api.BlocksResponse) {
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b *api.Block) bool { return heightOf(b) > height })
		},
		tip:      func(challenge digest.Hash) (*attest.TipProof, error) { return s.Tip(height, liars, challenge), nil },
		registry: height,
	}
}

// slowly delays every call by several times what a stream waits for a gateway that fails.
var slowly = vice{gate: func(context.Context, string) error {
	time.Sleep(5 * patience)
	return nil
}}

// The grant came after the trades, and one honest dealer lacks its block. A gateway
// relays only that dealer and 21 liars, who deny one batch, and calls its block the last.
func TestAGatewayCannotMakeAStreamSkipAChosenBatch(t *testing.T) {
	t.Parallel()
	s := newSite(t, 64)
	var target uint64
	for i := range 6 {
		if _, b := s.Trade(2, 300); i == 3 {
			target = b.Header.Height
		}
	}
	s.Grant(readtest.Stranger, 1)
	s.Trade(2, 300)
	liars, lagging := quorum.Size(21).All(), quorum.Seats(1<<21)
	s.Break(readtest.Faults{Liars: liars, Unaware: lagging, Lie: func(q *read.Query, h *read.Holding, d *read.Disclosure) {
		if q.Height == target {
			readtest.Liars["denies"](q, h, d)
		}
	}})
	for name, registry := range map[string]uint64{"admits the grant": 0, "hides the grant": target} {
		t.Run(name, func(t *testing.T) {
			censor := endingAt(s, target, liars|lagging)
			censor.registry = registry
			censor.relays = func(q *read.Query) quorum.Seats {
				if q.Height == target {
					return liars | lagging
				}
				return s.Size.All()
			}
			s.bad.set(censor)
			s.good.set(slowly)
			got, err := positionsOf(s.connect(t, client.Options{}).Member(readtest.Stranger).Via("bad").Settle(within(t, time.Minute), 1, false), nil)
			// The 42 honest dealers that are level are one too few to prove the end.
			if len(got) != 14 || !errors.Is(err, client.ErrUnconfirmed) && !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("positions %v, and then %v", got, err)
			}
		})
	}
}

// A member has been away for many rounds, and its link to the honest gateway is slow.
func TestAGatewayCannotOutrunTheClientsOwnWork(t *testing.T) {
	t.Parallel()
	s := newSite(t, 7)
	s.Trade(3, 300)
	for range 20 {
		s.Handover()
	}
	drafts, _ := s.Trade(5, 300)
	s.good.set(vice{committee: func(*api.CommitteeResponse) { time.Sleep(2 * patience) }})
	for _, excuse := range []error{code.Unconfirmed, code.UnknownID} {
		s.bad.set(vice{
			blocks:  func(r *api.BlocksResponse) { r.Blocks = nil },
			tip:     func(digest.Hash) (*attest.TipProof, error) { return nil, excuse },
			receipt: func([]byte) ([]byte, error) { return nil, excuse },
		})
		settles(t, s.connect(t, client.Options{}).Member(readtest.Settlement).Via("bad"), 4, drafts, 4)
	}
	if _, err := s.connect(t, client.Options{}).Member(readtest.Author).Via("bad").Lookup(within(t, ample), drafts[0].ID()); err != nil {
		t.Errorf("looking up a saved trade: %v", err)
	}
}

// Even every dealer's word, as after a fault that took the same blocks from them all,
// does not end a stream before a block that the client has verified.
func TestAStreamDoesNotEndBeforeABlockThatTheClientKnows(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	_, early := s.Trade(3, 300)
	m := s.through(t, s.bad).Member(readtest.Settlement)
	submit(t, m)
	s.bad.set(endingAt(s, early.Header.Height, s.Size.All()))
	if got, err := positionsOf(m.WithTimeout(brief).Settle(within(t, ample), 1, false), nil); len(got) != 3 || err == nil {
		t.Errorf("positions %v, and then %v, on a Ledger that had verified position 4", got, err)
	}
}

func TestAStreamRefusesFalseProofsOfItsEnd(t *testing.T) {
	t.Parallel()
	s := newSite(t, 7)
	_, early := s.Trade(2, 300)
	height, all, liars := early.Header.Height, s.Size.All(), quorum.Seats(0b11)
	stale := s.Tip(height, all, attest.NewChallenge())
	s.Trade(2, 300)
	last := height + 1
	for name, forge := range map[string]func(digest.Hash) *attest.TipProof{
		"one too few dealers":     func(c digest.Hash) *attest.TipProof { return s.Tip(height, 0b1111, c) },
		"an earlier call's proof": func(digest.Hash) *attest.TipProof { return stale },
		"the founders' keys":      func(c digest.Hash) *attest.TipProof { return s.TipBy(0, height, all, c) },
		"liars counted again": func(c digest.Hash) *attest.TipProof {
			p := s.Tip(height, liars, c)
			p.Claims = slices.Repeat(p.Claims, 3)
			return p
		},
		"true claims and an old header": func(c digest.Hash) *attest.TipProof {
			p := s.Tip(last, all, c)
			p.Tip = stale.Tip
			return p
		},
		"true claims with lowered heights": func(c digest.Hash) *attest.TipProof {
			p := s.Tip(last, all, c)
			p.Tip = stale.Tip
			for i := range p.Claims {
				p.Claims[i].Height = height
			}
			return p
		},
		"a header that gives out fewer positions": func(c digest.Hash) *attest.TipProof {
			p := s.Tip(last, all, c)
			p.Tip.Header.Trades = 0
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			liar, v := newFake(t, s.World, "liar"), endingAt(s, height, 0)
			v.tip = func(c digest.Hash) (*attest.TipProof, error) { return forge(c), nil }
			liar.set(v)
			m := s.through(t, liar).Member(readtest.Settlement).WithTimeout(brief)
			if got, err := positionsOf(m.Settle(within(t, ample), 3, false), nil); err == nil {
				t.Errorf("Settle ended with positions %v, and no error", got)
			}
			var end error
			for _, err := range s.through(t, liar).Member(readtest.Author).WithTimeout(brief).Find(within(t, ample), 3, false) {
				end = err
			}
			if end == nil {
				t.Error("Find ended with no error")
			}
		})
	}
}

// The ledger has a new block whenever it is asked for one, as it has for a reader that
// is slower than the ledger, or far from it. One gateway never proves a tip.
func TestAStreamEndsOnABusyLedger(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.Trade(3, 100)
	var saving sync.Mutex
	busy := vice{gate: func(_ context.Context, procedure string) error {
		if procedure == api.GatewayServiceBlocksProcedure {
			saving.Lock()
			defer saving.Unlock()
			s.Trade(1, 100)
		}
		return nil
	}}
	s.good.set(busy)
	busy.tip = func(digest.Hash) (*attest.TipProof, error) { return nil, code.Unconfirmed }
	s.bad.set(busy)
	got, err := positionsOf(s.as(readtest.Settlement).Settle(within(t, ample), 1, false), nil)
	if len(got) < 3 || err != nil {
		t.Errorf("%d trades, and then %v", len(got), err)
	}
}

// A gateway has an old registry, in which the regulator's grant covers only 3 to 5.
func TestAnOldRegistryDoesNotMoveABookmark(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	drafts, before := s.Trade(5, 300)
	s.GrantSpan(readtest.Regulator, 1, 2)
	s.bad.set(endingAt(s, before.Header.Height, 0b1))
	got, err := positionsOf(s.through(t, s.bad).Member(readtest.Regulator).WithTimeout(brief).Settle(within(t, ample), 1, false), nil)
	if len(got) > 0 || err == nil {
		t.Errorf("through the liar alone: positions %v, and then %v", got, err)
	}
	settles(t, s.as(readtest.Regulator), 1, drafts, 1)
}

// pastCommittee names the one false denial that only a client which knows a later committee can refuse.
const pastCommittee = "the founders' keys"

// falseDenials are the ways in which a gateway may call a saved trade unknown.
func falseDenials(s *site) map[string]vice {
	all, liars := s.Size.All(), quorum.Size(s.Size.Faulty()).All()
	forging := func(forge func(share.ID, digest.Hash) *attest.AbsenceProof) vice { return vice{absence: forge} }
	return map[string]vice{
		"its own word": {receipt: func([]byte) ([]byte, error) { return nil, code.UnknownID }},
		"one too few dealers": forging(func(id share.ID, c digest.Hash) *attest.AbsenceProof {
			return s.Deny(id, quorum.Size(s.Size.Quorum()-1).All(), c)
		}),
		"a denial from before the trade": forging(func(id share.ID, _ digest.Hash) *attest.AbsenceProof { return s.Deny(id, all, digest.Hash{}) }),
		"a denial of another trade":      forging(func(_ share.ID, c digest.Hash) *attest.AbsenceProof { return s.Deny(share.ID{1}, all, c) }),
		pastCommittee:                    forging(func(id share.ID, c digest.Hash) *attest.AbsenceProof { return s.DenyBy(0, id, all, c) }),
		"liars counted again": forging(func(id share.ID, c digest.Hash) *attest.AbsenceProof {
			p := s.Deny(id, liars, c)
			p.Denials = slices.Repeat(p.Denials, 3)
			return p
		}),
	}
}

func TestLookupBelievesOnlyAProvenAbsence(t *testing.T) {
	t.Parallel()
	s := newSite(t, 7)
	drafts, _ := s.Trade(1, 300)
	for name, v := range falseDenials(s) {
		s.bad.set(v)
		refuses := func(m *client.Member, state string) {
			if _, err := m.Lookup(within(t, brief), drafts[0].ID()); client.CodeOf(err) != client.ErrUnavailable {
				t.Errorf("%s, to a client that %s: %v", name, state, err)
			}
		}
		if name != pastCommittee {
			refuses(s.through(t, s.bad).Member(readtest.Author), "is new")
		}
		m := s.through(t, s.bad).Member(readtest.Author)
		if _, err := m.Splitter(within(t, ample)); err != nil {
			t.Fatal(err)
		}
		refuses(m, "knows the sitting committee")
	}
}

func TestALaterGrantSendsAStreamBackOrEndsIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		decree func(*site)
		want   []uint64
		end    client.Code
	}{
		"positions after the last trade": {func(s *site) {
			s.GrantSpan(readtest.Regulator, 6, 7)
			s.GrantSpan(readtest.Regulator, 9, 9)
			s.Trade(1, 300)
		}, []uint64{3, 4, 5, 6, 7, 9}, ""},
		"on an idle ledger":         {func(s *site) { s.GrantSpan(readtest.Regulator, 8, 8) }, []uint64{3, 4, 5, 8}, ""},
		"a position before a trade": {func(s *site) { s.GrantSpan(readtest.Regulator, 2, 2) }, []uint64{3, 4, 5}, client.ErrGrantExtended},
		"a revocation": {func(s *site) {
			_, key := readtest.Regulator.GrantKey()
			s.Decree(&ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: key}})
			s.Trade(1, 300)
		}, []uint64{3, 4, 5}, client.ErrNotAuthorized},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 4)
			s.Trade(8, 300) // the regulator's first grant covers 3 to 5
			decree := sync.OnceFunc(func() { c.decree(s) })
			got, err := positionsOf(s.as(readtest.Regulator).Settle(within(t, ample), 1, true), func(position uint64) bool {
				decree()
				return c.end != "" || position != c.want[len(c.want)-1]
			})
			if !slices.Equal(got, c.want) || client.CodeOf(err) != c.end {
				t.Errorf("positions %v, and then %v", got, err)
			}
		})
	}
}

// An earlier call gave the regulator 3 and 4, and passed over 1 and 2.
func TestResumeNoticesAGrantForWhatWasPassedOver(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	_, before := s.Trade(8, 300)
	resumes := func(m *client.Member, follow bool, each func(uint64) bool, end client.Code, want ...uint64) {
		t.Helper()
		got, err := positionsOf(m.Resume(within(t, ample), 4, []client.Span{{First: 1, Last: 2}}, follow), each)
		if !slices.Equal(got, want) || client.CodeOf(err) != end {
			t.Errorf("positions %v, and then %v; want %v and %q", got, err, want, end)
		}
	}
	regulator := s.as(readtest.Regulator)
	resumes(regulator, false, nil, "", 5)
	s.Break(readtest.Faults{Down: 0b11})
	resumes(regulator, false, nil, client.ErrUnconfirmed)
	s.Break(readtest.Faults{})

	// The grant is issued while the stream follows, and is then there from the start.
	resumes(regulator, true, func(uint64) bool { s.GrantSpan(readtest.Regulator, 2, 2); return true }, client.ErrGrantExtended, 5)
	s.bad.set(endingAt(s, before.Header.Height, 0b1))
	resumes(regulator, false, nil, client.ErrGrantExtended)
	resumes(s.through(t, s.bad).Member(readtest.Regulator).WithTimeout(brief), false, nil, client.ErrUnavailable)
}

// To go past positions that its grant leaves out, a stream needs a quorum. One that follows waits for it.
func TestAHolderThatFollowsOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		last    uint64
		skipped []client.Span
		want    uint64
	}{"a first run": {0, nil, 3}, "a later run": {4, []client.Span{{First: 1, Last: 2}}, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 4)
			s.Trade(8, 300)
			s.Break(readtest.Faults{Down: 0b11})
			over := time.AfterFunc(2*brief, func() { s.Break(readtest.Faults{}) })
			defer over.Stop()
			stream := s.as(readtest.Regulator).Resume(within(t, ample), c.last, c.skipped, true)
			if got, err := positionsOf(stream, func(uint64) bool { return false }); !slices.Equal(got, []uint64{c.want}) {
				t.Errorf("positions %v, and then %v", got, err)
			}
		})
	}
}
