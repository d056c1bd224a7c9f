package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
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
