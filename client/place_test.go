package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// simulated runs a test on a grid in simulated time.
func simulated(t *testing.T, test func(t *testing.T, g *grid, p *post)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		test(t, g, p)
	})
}

// A wish is what one call asks for under a key. It is a withdrawal if it names nobody.
type wish struct{ to, terms string }

var plainOrder, withdrawal = wish{"bob", "a"}, wish{}

// of returns the order, whose body shows its key and changes with the parties' keys, as a deal's does.
func (w wish) of(key string) client.Order {
	return client.Order{Reference: key, To: w.to, Body: func(from, to client.Address) ([]byte, error) {
		return fmt.Appendf(nil, "%s|%s|%v|%v", key, w.terms, from, to), nil
	}}
}

func keyAt(t time.Time, name string) string {
	return fmt.Sprint("at:", t.UTC().Format(time.RFC3339), "/", name)
}

// places expects an order's answer: the position of its receipt, or 0 for none, and the code of its error.
func (g *grid) places(m *client.Member, o client.Order, position uint64, want client.Code) (repeated bool) {
	g.t.Helper()
	receipt, repeated, err := m.Place(within(g.t, ample), o)
	var got uint64
	if receipt != nil {
		got = receipt.Position
	}
	if got != position || client.CodeOf(err) != want || client.IsFinal(err) != (err != nil && position > 0) {
		g.t.Errorf("%q gets position %d and %v, in place of %d and %q", o.Reference, got, err, position, want)
	}
	return repeated
}

// end returns the number of trades on the ledger.
func (g *grid) end() uint64 {
	blocks := g.Blocks()
	return blocks[len(blocks)-1].Header.End() - 1
}

// callsDuring describes the calls that a gateway gets while a function runs.
func (f *fake) callsDuring(do func()) string {
	f.mu.Lock()
	clear(f.calls)
	f.mu.Unlock()
	do()
	f.mu.Lock()
	defer f.mu.Unlock()
	var calls []string
	for _, procedure := range slices.Sorted(maps.Keys(f.calls)) {
		calls = append(calls, fmt.Sprint(f.calls[procedure], " ", path.Base(procedure)))
	}
	return strings.Join(calls, ", ")
}

var annsNewKeys = client.NewKeys([32]byte{newAnn})

func TestCallsOfASave(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		starts := filepath.Join(t.TempDir(), "starts")
		start := func(keys *client.Keys) *client.Member {
			return g.connect(t, client.Options{Roster: g.inForce, RosterStarts: starts, Dial: p.dial, Patience: time.Second}).Member(keys)
		}
		m := start(readtest.Author)
		costs := func(what, key, want string) {
			t.Helper()
			got := p.callsDuring(func() {
				_, _, err := m.Place(t.Context(), plainOrder.of(key))
				g.must(err)
			})
			if got != want {
				t.Errorf("%s takes %s, in place of %s", what, got, want)
			}
		}
		first := m.NewKey()
		costs("the first order of a process", first, "1 Committee, 1 Submit, 1 Tip")
		for range 6 {
			time.Sleep(leaseTerm - time.Second)
			costs("a new order", m.NewKey(), "1 Submit")
		}
		time.Sleep(leaseTerm)
		costs("one after the lease has ended", m.NewKey(), "1 Submit, 1 Tip")
		costs("one with no time", "order-17", "1 Submit")
		if got := p.callsDuring(func() { m.Submit(t.Context(), counterparty, body) }); got != "1 Submit" {
			t.Errorf("a trade with no key takes %s", got)
		}
		costs("a repeat", first, "1 Read, 1 Submit")
		time.Sleep(11 * time.Minute)
		emptyBlock(g.World)
		costs("one after a quiet while", m.NewKey(), "1 Submit, 1 Tip")
		g.replaceKeys("bob", newBob)
		costs("one after a change of roster", m.NewKey(), "1 Roster, 2 Submit")

		g.replaceKeys("ann", newAnn)
		m = start(annsNewKeys).Formerly(readtest.Author)
		costs("the first with a new key", m.NewKey(), "1 Blocks, 1 Committee, 1 Lookup, 1 Submit, 1 Tip")
		time.Sleep(11 * time.Minute)
		emptyBlock(g.World)
		m = start(annsNewKeys).Formerly(readtest.Author)
		costs("the first of a later process", m.NewKey(), "1 Committee, 1 Submit, 1 Tip")
		costs("one with no time", "order-18", "1 Lookup, 1 Submit")
		m = m.WithFirstCard(annsNewKeys.Address().Sign)
		costs("one with no time, and first_card", "order-19", "1 Submit")
	})
}

// Each call is a new process with no file, as after a disk image is restored, on a second device, or once any folder is deleted.
func TestAKeyIsNeverFreedAndNeverTakesASecondTrade(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		g.replaceKeys("carl", 30)
		for i, key := range []string{"order", client.NewKey()} {
			position := uint64(i + 1)
			if g.places(p.member(g, readtest.Author), plainOrder.of(key), position, "") {
				t.Error("a new order is called a repeat")
			}
			g.Handover()
			g.replaceKeys("bob", byte(40+i))
			if !g.places(p.member(g, readtest.Author), plainOrder.of(key), position, "") {
				t.Error("a repeat is not called one")
			}
			g.places(p.member(g, readtest.Author), wish{"bob", "b"}.of(key), position, client.ErrReplayed)
			g.places(p.member(g, readtest.Author), wish{"carl", "a"}.of(key), position, client.ErrReplayed)
			g.places(p.member(g, readtest.Author), wish{"nobody", "a"}.of(key), position, client.ErrReplayed)
		}
		g.replaceKeys("ann", newAnn)
		g.places(p.member(g, annsNewKeys).Formerly(readtest.Author), plainOrder.of("order"), 1, "")
		g.places(p.member(g, annsNewKeys).Formerly(readtest.Author), wish{"bob", "b"}.of("order"), 1, client.ErrReplayed)
		if g.end() != 2 {
			t.Errorf("two keys have %d trades", g.end())
		}
	})
}

func TestRacingCopiesAgreeOnOneWinner(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		codes := make([]client.Code, 8)
		var racing sync.WaitGroup
		for i := range codes {
			m := p.member(g, readtest.Author)
			racing.Go(func() {
				receipt, _, err := m.Place(t.Context(), wish{"bob", fmt.Sprint(i)}.of("order"))
				if codes[i] = client.CodeOf(err); receipt == nil || receipt.Position != 1 {
					t.Errorf("copy %d gets %v, %v", i, receipt, err)
				}
			})
		}
		racing.Wait()
		if slices.Sort(codes); codes[0] != "" || codes[1] != client.ErrReplayed || g.end() != 1 {
			t.Errorf("%d trades, and the answers %q", g.end(), codes)
		}
	})
}

func TestEverySpellingOfATypedKeyHasOneTrade(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		for _, spelling := range []string{"café\r", "café", "\ufeff\"cafe\u0301\"\r\n"} {
			o := plainOrder.of("café")
			o.Reference, o.Typed = spelling, true
			g.places(p.member(g, readtest.Author), o, 1, "")
		}
		g.places(p.member(g, readtest.Author), plainOrder.of("café\r"), 0, client.ErrMalformed)
	})
}

func TestAnOrderByAddressHasOneIDWhateverRosterIsAtHand(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		to := func(a client.Address, key string) client.Order {
			o := plainOrder.of(key)
			o.To, o.Address = "", a
			return o
		}
		running := p.member(g, readtest.Author)
		g.places(running, to(counterparty, "before"), 1, "")
		g.replaceKeys("bob", newBob)
		g.places(p.member(g, readtest.Author), to(addressOf(newBob), "after"), 2, "")

		restored := p.member(g, readtest.Author)
		p.set(refusing(client.ErrUnavailable))
		g.places(restored, to(addressOf(newBob), "after"), 0, client.ErrUnavailable)
		p.set(vice{})
		g.places(restored, to(addressOf(newBob), "after"), 2, "")
		g.places(running, to(addressOf(newBob), "before"), 1, "")
		g.places(running, to(counterparty, "after"), 2, "")
		g.places(running, to(counterparty, "new"), 0, client.ErrUnknownMember)
		g.places(running, to(addressOf(99), "new"), 0, client.ErrUnknownMember)
		g.places(running, to(addressOf(99), "after"), 2, client.ErrReplayed)
	})
}

func TestARemovedMemberIsNotToldThatItsSavedTradeFailed(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		running := p.member(g, readtest.Author)
		g.places(running, plainOrder.of("order"), 1, "")
		id, err := running.OrderID("order")
		g.must(err)
		for _, refusal := range []error{client.ErrUnknownMember, api.ErrKeyReplaced} {
			p.set(refusing(refusal))
			for _, m := range []*client.Member{running, p.member(g, readtest.Author)} {
				_, _, err := m.Place(t.Context(), plainOrder.of("order"))
				if pending, ok := errors.AsType[*client.PendingError](err); !ok || pending.ID != id || client.IsFinal(err) {
					t.Errorf("a saved trade is refused for good, or is not named: %v", err)
				}
			}
		}
	})
}

func TestAProfileMadeBeforeItsAdmissionTradesOnceItIsAdmitted(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		m := p.member(g, annsNewKeys)
		g.Trade(3, 100)
		g.places(m, plainOrder.of("first"), 0, client.ErrUnknownMember)
		g.replaceKeys("house", newAnn)
		g.places(m, plainOrder.of("first"), 4, "")
		g.places(p.member(g, annsNewKeys), plainOrder.of("second"), 5, "")
	})
}

func TestNoRefusalRestsOnAnOldHeader(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		m := p.member(g, readtest.Author)
		g.places(m, plainOrder.of("first"), 1, "")
		g.replaceKeys("carl", 30)
		g.places(m, wish{"carl", "a"}.of("to a new member"), 2, "")

		g.replaceKeys("bob", newBob)
		offer := plainOrder.of("for bob's new key")
		offer.Body = func(_, to client.Address) ([]byte, error) {
			if to != addressOf(newBob) {
				return nil, code.BadOffer
			}
			return body, nil
		}
		g.places(m, offer, 3, "")

		time.Sleep(time.Hour) // in which the ledger makes no block
		g.places(m, plainOrder.of(m.NewKey()), 4, "")
	})
}

func TestARefusalIsGivenOnlyForAKeyThatHasNoTrade(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		m, late := p.member(g, readtest.Author), plainOrder.of("deal")
		late.Check = func(context.Context) error { return code.ExpiredOffer }
		if _, _, err := m.Place(t.Context(), late); !errors.Is(err, code.ExpiredOffer) || g.end() > 0 {
			t.Errorf("a late order gives %v", err)
		}
		if _, err := m.Outcome(t.Context(), late); !errors.Is(err, client.ErrUnknownID) || g.end() > 0 {
			t.Errorf("the outcome of no order is %v", err)
		}
		g.places(m, plainOrder.of("deal"), 1, "")
		g.places(m, late, 1, "")

		g.replaceKeys("ann", newAnn)
		g.places(p.member(g, annsNewKeys).Formerly(readtest.Author), plainOrder.of("next"), 2, "")
		late.Reference = "next"
		g.places(m, late, 0, client.ErrUnknownMember) // its own slot is empty, and its header has its card in force

		for _, o := range []client.Order{{Reference: "k", To: "bob"}, {Reference: "k", Body: late.Body}, plainOrder.of(""), plainOrder.of("at:noon")} {
			g.places(m, o, 0, client.ErrMalformed)
		}
	})
}

func TestWithdrawEndsAKeyOrGivesTheTradeThatWon(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		m := p.member(g, readtest.Author)
		ctx, crash := context.WithCancel(t.Context())
		p.expect(delayed, crash)
		m.Place(ctx, plainOrder.of("held"))
		p.expect(arrives, nil)
		for range 2 {
			if receipt, err := m.Withdraw(t.Context(), "held"); err != nil || receipt.Position != 1 {
				t.Errorf("the withdrawal gives %v, %v", receipt, err)
			}
			p.deliver()
		}
		g.places(m, plainOrder.of("held"), 1, client.ErrEnded)
		g.places(m, plainOrder.of("saved"), 2, "")
		if receipt, err := m.Withdraw(t.Context(), "saved"); !errors.Is(err, client.ErrReplayed) || receipt.Position != 2 {
			t.Errorf("the withdrawal of a saved order gives %v, %v", receipt, err)
		}
	})
}

func TestAKeyThatIsDatedAheadWaits(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		m, o := p.member(g, readtest.Author), plainOrder.of(keyAt(time.Now().Add(time.Hour), "delivery"))
		g.places(m, o, 0, client.ErrTooEarly)
		if _, err := m.Withdraw(t.Context(), o.Reference); !errors.Is(err, client.ErrTooEarly) || p.count(api.GatewayServiceLookupProcedure) > 0 {
			t.Errorf("its withdrawal looks something up, or gives %v", err)
		}
		time.Sleep(50 * time.Minute)
		g.places(m, o, 1, "")
	})
}

func TestAMemberThatHasLostAKeyTradesAtOnceAndDoublesNothing(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		earlier := client.NewKey()
		g.places(p.member(g, readtest.Author), plainOrder.of(earlier), 1, "")
		g.replaceKeys("ann", newAnn)
		time.Sleep(time.Second)
		m := g.connect(t, client.Options{Roster: g.inForce, Dial: p.dial}).Member(annsNewKeys)
		g.places(m, plainOrder.of(m.NewKey()), 2, "")
		g.places(m, plainOrder.of(m.NewKey()), 3, "")
		g.places(m, plainOrder.of(earlier), 0, client.ErrLostKey)
		g.places(m, plainOrder.of("order-17"), 0, client.ErrLostKey)

		g.places(m.WithFirstCard(counterparty.Sign), plainOrder.of("order-17"), 0, client.ErrBadConfig)
		m = m.WithFirstCard(annsNewKeys.Address().Sign)
		g.places(m, plainOrder.of("order-17"), 4, "")
		g.places(m, plainOrder.of(earlier), 0, client.ErrLostKey)
	})
}

func TestFirstCardIsSetOnlyToTheCardInForce(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(newAnn)
	m, _ := g.start(profile)
	if _, err := m.SetFirstCard(ctx); !errors.Is(err, client.ErrUnknownMember) {
		t.Errorf("a card to come gives %v", err)
	}
	g.replaceKeys("ann", newAnn)
	g.places(m, plainOrder.of("order-17"), 0, client.ErrLostKey)
	_, err := m.SetFirstCard(ctx)
	g.must(err)
	m, _ = g.start(profile)
	g.places(m, plainOrder.of("order-17"), 1, "")
	g.places(m, plainOrder.of(keyAt(time.Now().Add(-time.Minute), "dated")), 0, client.ErrLostKey)
	if _, err := os.Stat(filepath.Join(profile, "roster-starts")); err != nil {
		t.Errorf("the time of the retirement is not kept: %v", err)
	}
}

func TestAKeyWhoseTradeIsWrittenOffHasAnAnswer(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		m := p.member(g, readtest.Author)
		g.places(m, plainOrder.of("order"), 1, "")
		p.set(vice{relays: func(*read.Query) quorum.Seats { return 1 }})
		g.places(m, plainOrder.of("order"), 0, client.ErrUnavailable)
		g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
		g.places(m, plainOrder.of("order"), 1, client.ErrWrittenOff)
		if receipt, err := m.Withdraw(t.Context(), "order"); receipt == nil || !errors.Is(err, client.ErrWrittenOff) {
			t.Errorf("the withdrawal gives %v", err)
		}
		p.set(vice{})
		g.places(m, plainOrder.of("order"), 1, "")
	})
}

func TestARepeatGetsItsReceiptWithoutAQuorum(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		key := client.NewKey()
		g.places(p.member(g, readtest.Author), plainOrder.of(key), 1, "")
		g.Break(readtest.Faults{Down: 3})
		g.places(p.member(g, readtest.Author), plainOrder.of(key), 1, "")
		g.places(p.member(g, readtest.Author), plainOrder.of("new"), 0, client.ErrUnavailable)
	})
}

func TestAnUnprovenStaleRosterMovesNoSave(t *testing.T) {
	for name, forge := range map[string]func(*ledger.SealedHeader){
		"the same roster": func(*ledger.SealedHeader) {},
		"a forged number": func(s *ledger.SealedHeader) { s.Header.Roster.Number++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGrid(t)
			tip := g.Blocks()[len(g.Blocks())-1].Sealed()
			forge(tip)
			g.bad.set(vice{submit: func() *api.SubmitResponse { return &api.SubmitResponse{StaleRoster: wire.Marshal(tip)} }})
			m, _ := g.start(g.install(1))
			g.places(m, plainOrder.of("order"), 1, "")
			g.places(m, plainOrder.of("next"), 2, "")
			if n := g.calls(api.GatewayServiceRosterProcedure); n > 0 {
				t.Errorf("the lie caused %d calls for a roster", n)
			}
		})
	}
}

// lookUpsAfterANewKey returns how many the dealers see with a member's orders, a quarter of an hour after its key was replaced.
func lookUpsAfterANewKey(t *testing.T, newKey func() string) (n int) {
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		g.replaceKeys("ann", newAnn)
		time.Sleep(15 * time.Minute)
		for position := range uint64(2) {
			g.places(p.member(g, annsNewKeys).Formerly(readtest.Author), plainOrder.of(newKey()), position+1, "")
		}
		n = p.count(api.GatewayServiceLookupProcedure)
	})
	return n
}

func TestANewKeyMarksNoDatedOrder(t *testing.T) {
	t.Parallel()
	if n := lookUpsAfterANewKey(t, client.NewKey); n > 0 {
		t.Errorf("%d look-ups mark the trades", n)
	}
}

func TestANewKeyMarksNoOrderWithNoTime(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 430, `look-ups mark the trades`, func(t *testing.T) {
		if n := lookUpsAfterANewKey(t, func() string { return strings.TrimPrefix(client.NewKey(), "at:") }); n > 0 {
			t.Errorf("%d look-ups mark the trades", n)
		}
	})
}
