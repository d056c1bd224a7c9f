package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestSaveEncryptsNothingToARetiredKey(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	running, _ := g.start(g.install(1))
	inTime, err := running.Prepare(counterparty, body)
	g.must(err)
	_, err = running.Save(ctx, inTime)
	g.must(err)
	late, err := running.Prepare(counterparty, body)
	g.must(err)
	kept, err := running.Ledger().UnmarshalDraft(client.MarshalDraft(late))
	g.must(err)
	g.replaceKeys("bob", newBob)

	for way, save := range map[string]func(*client.Member, *client.Outbox) (*client.Receipt, error){
		"a running member": func(*client.Member, *client.Outbox) (*client.Receipt, error) { return running.Save(ctx, late) },
		"a kept draft":     func(m *client.Member, _ *client.Outbox) (*client.Receipt, error) { return m.Save(ctx, kept) },
		"Submit": func(m *client.Member, _ *client.Outbox) (*client.Receipt, error) {
			return m.Submit(ctx, counterparty, body)
		},
		"an outbox": func(_ *client.Member, o *client.Outbox) (*client.Receipt, error) {
			return o.Submit(ctx, "order", counterparty, body)
		},
	} {
		_, err := save(g.start(g.install(1)))
		if blocks := g.Blocks(); !errors.Is(err, client.ErrUnknownMember) || blocks[len(blocks)-1].Header.End() > 2 {
			t.Fatalf("%s saved a trade for a retired key, or gives %v", way, err)
		}
	}
	if _, err := running.Save(ctx, inTime); err != nil {
		t.Errorf("the trade that was saved in time gets no receipt: %v", err)
	}
}

func TestAnAuthorThatIsNotAdmittedEncryptsNothingToARetiredKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.replaceKeys("bob", newBob)
	m, _ := g.start(g.install(newAnn))
	if m.Submit(within(t, ample), counterparty, body); g.calls(submits) > 0 {
		t.Error("the trade was sent")
	}
}

func TestALedgerWithNoRosterEncryptsNothingToARetiredKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.replaceKeys("bob", newBob)
	if g.as(readtest.Author).Submit(within(t, ample), counterparty, body); g.calls(submits) > 0 {
		t.Error("the trade was sent to a retired key")
	}
}

func TestASplitForARetiredKeyIsNeverSaved(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	m := g.as(readtest.Author)
	saves := func(to client.Address, want client.Code) {
		t.Helper()
		d, err := m.Prepare(to, body)
		g.must(err)
		sp, err := m.Splitter(ctx)
		g.must(err)
		if _, err := m.SaveSplit(ctx, sp.Split(d)); client.CodeOf(err) != want {
			t.Errorf("the split gives %v, in place of %q", err, want)
		}
	}
	saves(counterparty, "")
	g.replaceKeys("bob", newBob)
	saves(counterparty, client.ErrStaleRoster) // by the old header
	saves(counterparty, client.ErrStaleRoster) // by the new one
	saves(addressOf(newBob), "")
	if g.end() != 2 {
		t.Errorf("%d trades are saved", g.end())
	}
}

func TestSavingADraftMakesNoOtherCallOnceTheRosterIsKnown(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	l := g.connect(t, client.Options{Roster: g.first, Patience: ample})
	var saving sync.WaitGroup
	for range 8 {
		saving.Go(func() {
			if _, err := l.Member(readtest.Author).Submit(within(t, ample), counterparty, body); err != nil {
				t.Error(err)
			}
		})
	}
	saving.Wait()
	if n := g.calls(api.GatewayServiceTipProcedure) + g.calls(api.GatewayServiceRosterProcedure); n != 1 {
		t.Errorf("the members of one Ledger made %d other calls", n)
	}
}

func TestASaveThatIsShedProvesTheTipOnce(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		p.expect(arrives, nil)
		p.set(refusingOnly(submits, 5, code.Overloaded.After(2*time.Second, "no room")))
		_, err := g.connect(t, client.Options{Roster: g.first, Dial: p.dial}).Member(readtest.Author).Submit(t.Context(), counterparty, body)
		if n := p.count(api.GatewayServiceTipProcedure); n != 1 || err != nil {
			t.Errorf("it took %d proofs: %v", n, err)
		}
	})
}

// retireInAnOutage turns trades away for two seconds, in which bob's keys are replaced. None may come after that.
func (g *grid) retireInAnOutage() {
	began := sync.OnceValue(func() time.Time {
		g.replaceKeys("bob", newBob)
		return time.Now()
	})
	g.atSubmit(func() error {
		if time.Since(began()) < 2*time.Second {
			return code.Unavailable
		}
		return nil
	})
}

func TestASaveThatWaitsOutAnOutageSendsNothingToARetiredKey(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		p.expect(arrives, nil)
		g.retireInAnOutage()
		receipt, err := g.connect(t, client.Options{Roster: g.first, Dial: p.dial}).Member(readtest.Author).Submit(t.Context(), counterparty, body)
		if receipt != nil || !errors.Is(err, client.ErrUnknownMember) {
			t.Errorf("the trade was saved for a retired key, or gives %v", err)
		}
	})
}

// The first copy is lost on its way, and nothing tells the call so until its attempt has timed out.
func TestASaveThatWaitsOutASilenceSendsNothingToARetiredKey(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		p.expect(arrives, nil)
		var sent atomic.Bool
		p.set(vice{gate: func(ctx context.Context, procedure string) error {
			if procedure == submits && !sent.Swap(true) {
				g.replaceKeys("bob", newBob)
				<-ctx.Done()
			}
			return ctx.Err()
		}})
		receipt, err := g.connect(t, client.Options{Roster: g.first, Dial: p.dial}).Member(readtest.Author).Submit(t.Context(), counterparty, body)
		if receipt != nil {
			t.Error("the trade was saved for a retired key")
		} else if !errors.Is(err, client.ErrUnknownMember) {
			t.Errorf("the trade gives %v", err)
		}
	})
}

func TestASaveWhoseTimeEndsWhileItFetchesTheRosterIsUnavailable(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		p.expect(arrives, nil)
		g.replaceKeys("carl", newBob)
		p.set(vice{gate: func(ctx context.Context, procedure string) error {
			if strings.Contains(procedure, "Roster") {
				<-ctx.Done()
			}
			return ctx.Err()
		}})
		m := g.connect(t, client.Options{Roster: g.first, Dial: p.dial}).Member(readtest.Author)
		draft, err := m.Prepare(counterparty, body)
		g.must(err)
		if _, err := m.Save(within(t, 10*time.Second), draft); client.CodeOf(err) != client.ErrUnavailable || p.count(submits) > 0 {
			t.Errorf("it sent %d copies, and gives %v", p.count(submits), err)
		}
		p.set(vice{})
		_, err = m.Save(t.Context(), draft)
		g.must(err)
	})
}
