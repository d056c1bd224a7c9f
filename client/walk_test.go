package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// The ledger has made ten blocks a second, as it does under load. The gateway that the reader keeps to
// gives one true block for each call, just before the call would also go to the honest gateway.
func TestOneGatewayCannotKeepAStreamBehind(t *testing.T) {
	t.Parallel()
	t.Run("two gateways", func(t *testing.T) { settleBesideADrip(t, false) })
	t.Run("the next gateway is down", func(t *testing.T) { settleBesideADrip(t, true) })
}

func settleBesideADrip(t *testing.T, nextIsDown bool) {
	const blocks, beat, patience = 30, 100 * time.Millisecond, time.Second
	t.Parallel()
	s := newSite(t, 4)
	for range blocks {
		s.Trade(1, 100)
		time.Sleep(beat)
	}
	s.bad.set(vice{blocks: func(r *api.BlocksResponse) {
		time.Sleep(patience * 8 / 10)
		r.Blocks = r.Blocks[:1]
	}})
	// A Ledger starts with one early hedge in hand. Here that is spent in vain, as on an idle ledger.
	var hedged atomic.Bool
	s.good.set(vice{
		gate: func(ctx context.Context, procedure string) error {
			if procedure == api.GatewayServiceBlocksProcedure && !hedged.Swap(true) {
				<-ctx.Done()
			}
			return ctx.Err()
		},
		blocks: func(r *api.BlocksResponse) { fillPage(s.World, r) },
	})
	gateways := []client.Gateway{s.bad.Gateway, s.good.Gateway}
	if nextIsDown {
		down := newFake(t, s.World, "down")
		down.set(refusing(code.Unavailable))
		gateways = slices.Insert(gateways, 1, down.Gateway)
	}
	var office *client.Member
	for office == nil || office.Gateway() != "bad" {
		l, err := client.Connect(s.Genesis, client.Options{Gateways: gateways, Patience: patience})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(l.Close)
		office = l.Member(readtest.Settlement)
	}

	settled := 0
	for _, err := range office.Settle(within(t, 2*time.Minute), 1, true) {
		if err != nil {
			t.Fatal(err)
		}
		settled++
		if settled == blocks {
			break
		}
	}
	if drips := s.bad.count(api.GatewayServiceBlocksProcedure); drips > blocks/3 {
		t.Errorf("settlement asked the gateway that drips %d times for %d blocks, and the honest one %d times",
			drips, blocks, s.good.count(api.GatewayServiceBlocksProcedure))
	}
}

// fillPage adds all later blocks to a fake's page, as a real gateway would.
func fillPage(w *readtest.World, r *api.BlocksResponse) {
	last := r.Blocks[len(r.Blocks)-1].Block
	found := false
	for _, b := range w.Blocks() {
		encoded := wire.Marshal(b.Block)
		if found {
			r.Blocks = append(r.Blocks, &api.Block{Block: encoded, Manifests: [][]byte{wire.Marshal(b.Manifest)}})
		}
		found = found || string(encoded) == string(last)
	}
}

// The end is proven while a request for the page after it is under way. The gateway then goes down.
func TestAStreamEndsOnceItsEndIsProvenThoughItsGatewayThenFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(context.Context) error{
		"it refuses":          func(context.Context) error { return code.Unavailable.Errorf("the gateway is going down") },
		"it loses the quorum": func(context.Context) error { return code.Unconfirmed.Errorf("no quorum") },
		"it hangs":            func(ctx context.Context) error { return hung.gate(ctx, "") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			endBesideAFailingGateway(t, fail)
		})
	}
}

func endBesideAFailingGateway(t *testing.T, fail func(context.Context) error) {
	s := newSite(t, 4)
	s.Trade(2, 100)
	asked := make(chan struct{})
	var pages atomic.Int64
	s.bad.set(vice{
		gate: func(ctx context.Context, procedure string) error {
			if procedure != api.GatewayServiceBlocksProcedure {
				return nil
			}
			switch pages.Add(1) {
			case 1:
				return nil
			case 2:
				close(asked)
			}
			return fail(ctx)
		},
		tip: func(challenge digest.Hash) (*attest.TipProof, error) {
			select {
			case <-asked:
			case <-t.Context().Done():
			}
			return s.good.honestTip(challenge)
		},
	})
	ctx := within(t, 5*time.Second)
	for _, err := range s.through(t, s.bad).Member(readtest.Counterparty).Find(ctx, 1, false) {
		if err != nil {
			t.Errorf("the stream had every trade and the proof of the end, and failed: %v", err)
		}
	}
	if ctx.Err() != nil {
		t.Error("the stream had the proof of the end, and waited for a page until its time was up")
	}
}

// A gateway serves a grant's holder first. Find must not tell it which grant key is the member's.
func TestOnlySettlementClaimsItsGrant(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.Trade(2, 100)
	office := s.through(t, s.good).Member(readtest.Settlement)
	_, key := readtest.Settlement.GrantKey()
	s.good.set(vice{claimed: func(encoded []byte) {
		if len(encoded) > 0 {
			t.Error("Find shows the grant key")
		}
	}})
	for _, err := range office.Find(within(t, time.Minute), 1, false) {
		if err != nil {
			t.Fatal(err)
		}
	}
	var claims atomic.Int64
	s.good.set(vice{claimed: func(encoded []byte) {
		var claim read.GrantClaim
		if wire.Unmarshal(encoded, &claim) == nil && claim.Key == key && claim.Holds(s.Genesis.ID(), office.Address().Sign) {
			claims.Add(1)
		}
	}})
	for _, err := range office.Settle(within(t, time.Minute), 1, false) {
		if err != nil {
			t.Fatal(err)
		}
	}
	if claims.Load() == 0 {
		t.Error("settlement made no valid claim")
	}
}

// unhelpful are gateways that never say that there is no later block, and yet have not failed.
var unhelpful = map[string]vice{"hangs": hung, "sheds every call": refusing(code.Overloaded.Errorf("come back later"))}

func TestAFollowerOutlastsAnIdleLedgerBesideAnUnhelpfulGateway(t *testing.T) {
	t.Parallel()
	const limit, idle = 10 * time.Second, time.Minute
	for name, v := range unhelpful {
		for how, limited := range map[string]func(*testing.T, *client.Member) *client.Member{
			"timeout": func(_ *testing.T, m *client.Member) *client.Member { return m.WithTimeout(limit) },
			"reports": func(t *testing.T, m *client.Member) *client.Member {
				return m.WithTimeout(0).OnDelay(limit, func(err error) { t.Errorf("an outage was reported: %v", err) })
			},
		} {
			t.Run(name+"/"+how, func(t *testing.T) {
				simulate(t, 2, func(t *testing.T, s *narrowSite) {
					s.trade(1, 1, 100)
					s.gateways[0].set(v)
					found := 0
					for _, err := range limited(t, s.member(t, readtest.Counterparty)).Find(within(t, 2*idle), 1, true) {
						if err != nil {
							t.Fatalf("after %d trades: %v", found, err)
						}
						if found++; found == 2 {
							break
						}
						time.Sleep(idle) // the walk goes on meanwhile
						s.trade(1, 1, 100)
					}
				})
			})
		}
	}
}

// The liar's refusals are replies, which earn it a long wait when it is then asked for the proof.
func TestAFollowerHasTheTipProvenByTheGatewayThatSaidIdle(t *testing.T) {
	t.Parallel()
	for liar := range 2 {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			simulate(t, 2, func(t *testing.T, s *narrowSite) {
				s.trade(1, 1, 100)
				m := s.member(t, readtest.Counterparty).WithTimeout(4 * time.Second)
				ctx := within(t, time.Minute)
				for _, err := range m.Find(ctx, 1, true) {
					if err != nil && ctx.Err() == nil {
						t.Fatal(err)
					}
					s.gateways[liar].set(vice{gate: func(ctx context.Context, procedure string) error {
						if procedure == api.GatewayServiceTipProcedure {
							<-ctx.Done()
						}
						return code.Malformed.Errorf("no")
					}})
				}
			})
		})
	}
}

// The one gateway that answers says that there is no later block, and the dealers do not bear that out.
func TestAGatewaysWordThatTheLedgerIsIdleHidesNoOutage(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	for name, v := range unhelpful {
		for how, tip := range map[string]func(*narrowSite, digest.Hash) (*attest.TipProof, error){
			"no proof": func(*narrowSite, digest.Hash) (*attest.TipProof, error) { return nil, code.Unconfirmed },
			"a proof of a later block": func(s *narrowSite, challenge digest.Hash) (*attest.TipProof, error) {
				return s.gateways[1].honestTip(challenge)
			},
			"an old proof": func(s *narrowSite, _ digest.Hash) (*attest.TipProof, error) {
				return s.Tip(1, s.Vouching(), digest.Hash{}), nil
			},
		} {
			t.Run(name+"/"+how, func(t *testing.T) {
				simulate(t, 2, func(t *testing.T, s *narrowSite) {
					s.trade(1, 1, 100)
					s.gateways[0].set(v)
					s.gateways[1].set(vice{
						blocks: func(r *api.BlocksResponse) { r.Blocks = nil },
						tip:    func(challenge digest.Hash) (*attest.TipProof, error) { return tip(s, challenge) },
					})
					took, err := s.find(t, s.member(t, readtest.Counterparty).WithTimeout(timeout), true)
					if !errors.Is(err, context.DeadlineExceeded) || took > timeout+time.Second {
						t.Errorf("after %v: %v", took, err)
					}
				})
			})
		}
	}
}

// Each proof of the tip waits for the one before it, and both time out. With no hedges, asking
// every gateway takes longer than a stream waits before it takes its link to have stalled.
func TestAStreamWithNoTokensEndsAsUnconfirmed(t *testing.T) {
	onALink(t, 3, func(t *testing.T, s *narrowSite) {
		s.trade(3, 20, 100)
		m := s.member(t, readtest.Counterparty).WithTimeout(30 * time.Second)
		for _, g := range s.gateways {
			g.set(vice{tip: func(digest.Hash) (*attest.TipProof, error) {
				m.Ledger().SpendAllTokens()
				time.Sleep(6 * time.Second)
				return nil, code.Unconfirmed
			}})
		}
		var err error
		for _, err = range m.Find(t.Context(), 1, false) {
		}
		if !errors.Is(err, code.Unconfirmed) {
			t.Errorf("the stream ended with: %v", err)
		}
	})
}
