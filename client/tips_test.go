package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// The gateway holds back a proof that was made before bob's keys were retired. Calls that begin afterwards must not share it.
func TestCallsShareOnlyAProofThatWasAskedForAfterTheyBegan(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m := g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author).Via("bad")
	made := make(chan struct{})
	held, release := context.WithCancel(t.Context())
	var proofs atomic.Int32
	g.bad.set(vice{tip: func(challenge digest.Hash) (*attest.TipProof, error) {
		proof, err := g.bad.honestTip(challenge)
		if proofs.Add(1) == 1 {
			close(made)
			<-held.Done()
		}
		return proof, err
	}})
	var early, late sync.WaitGroup
	defer early.Wait()
	defer release()
	early.Go(func() { m.Resolve(within(t, ample), "bob") })
	<-made
	g.replaceKeys("bob", newBob)

	began := time.Now()
	for range 500 {
		late.Go(func() {
			if to, err := m.Resolve(within(t, ample), "bob"); err != nil || to != addressOf(newBob) {
				t.Errorf("bob's new keys were not given: %v", err)
			}
		})
	}
	late.Wait()
	if got, limit := g.calls(api.GatewayServiceTipProcedure), 2+int(time.Since(began)/(50*time.Millisecond)); got > limit {
		t.Errorf("500 calls asked for %d proofs in %v", got, time.Since(began))
	}
}

func TestALookUpThatIsShedHoldsUpNoTrade(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m := g.connect(t, client.Options{Roster: g.first}).Member(readtest.Author)
	full := refusingOnly(api.GatewayServiceLookupProcedure, 1<<30, code.Overloaded.After(time.Minute, "full"))
	g.bad.set(full)
	g.good.set(full)
	ctx, cancel := context.WithCancel(t.Context())
	var looking sync.WaitGroup
	defer looking.Wait()
	defer cancel()
	looking.Go(func() { m.Lookup(ctx, client.ID{1}) })
	for g.calls(api.GatewayServiceLookupProcedure) < 2 {
		time.Sleep(time.Millisecond)
	}
	for range 20 {
		if _, err := m.Resolve(within(t, 25*time.Second), "bob"); err != nil { // the windows close for at least 30 s
			t.Fatal(err)
		}
	}
}

func TestCallsStillShareAProofWhenTheOneThatAskedGivesUp(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m := g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author)
	abandon, began := m.OpenTipBatch(), time.Now()
	var calls sync.WaitGroup
	for range 500 {
		calls.Go(func() {
			if _, err := m.Resolve(within(t, ample), "bob"); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(100 * time.Millisecond) // for them to join
	abandon()
	calls.Wait()
	if got := g.calls(api.GatewayServiceTipProcedure); got > 100 {
		t.Errorf("500 calls asked for %d proofs in %v", got, time.Since(began))
	}
}
