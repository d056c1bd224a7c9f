package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/ledger"
)

// A stranger posts resets and hangs up, while no dealer serves the registry. If each call
// waited its turn to fetch, they would pile up, and a true reset would come after them all.
func TestStrangersQueueNoFetchesOfTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nodes listedNodes
		var fetches, open atomic.Int32
		var served atomic.Bool
		tip := &ledger.Header{Height: 5, Registry: digest.Hash{1}}
		fetch := func(ctx context.Context) (*ledger.RegistryProof, error) {
			fetches.Add(1)
			if served.Load() {
				return &ledger.RegistryProof{Header: *tip}, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		expect := func(when string, want int32) {
			t.Helper()
			synctest.Wait()
			if fetches.Load() != want || open.Load() != 0 {
				t.Fatalf("%s: %d fetches, want %d, and %d calls are open", when, fetches.Load(), want, open.Load())
			}
		}
		post := func(ctx context.Context, tip *ledger.Header) {
			open.Add(1)
			go func() {
				defer open.Add(-1)
				nodes.asOf(ctx, tip, fetch)
			}()
		}

		stranger, hangUp := context.WithCancel(t.Context())
		for range 1000 {
			post(stranger, tip)
		}
		hangUp()
		expect("after the stranger has hung up", 1)
		time.Sleep(2 * fetchTimeout)
		served.Store(true)
		post(t.Context(), tip)
		expect("once a dealer serves it", 2)
		post(t.Context(), &ledger.Header{Height: 6, Registry: tip.Registry})
		expect("after a block with no decree", 2)
		tip = &ledger.Header{Height: 7, Registry: digest.Hash{2}}
		post(t.Context(), tip)
		expect("after a decree", 3)
	})
}
