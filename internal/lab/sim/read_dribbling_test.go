//go:build !race

package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// Just t honest dealers are up, and not all of them were given key shares. For as long as the reader asks
// the liars for the key shares that it lacks, one of them answers each query, just inside the gateway's 3 s.
func TestLiarsCannotEachCostAReadThreeSeconds(t *testing.T) {
	t.Parallel()
	const seats = 16
	f, threshold := quorum.Size(seats).Faulty(), quorum.Size(seats).Threshold()
	for _, dribble := range []bool{false, true} {
		t.Run(fmt.Sprint("dribbling ", dribble), func(t *testing.T) {
			t.Parallel()
			runReadWorld(t, seats, f, func(t *testing.T, w *readWorld) {
				// One honest dealer is away while the trade is saved, as if it were in the reserve.
				nodes := w.Nodes()
				nodes[f].Crash()
				receipt := w.save(t)
				nodes[f].Start()
				w.age(t)
				time.Sleep(20 * time.Second)
				for _, p := range nodes[f+threshold:] {
					p.Crash()
				}
				time.Sleep(5 * time.Second)

				var last atomic.Int64 // when a liar last agreed to answer
				w.lie.Store(new(readLie(func(ctx context.Context, _ int, m peer.Method, request []byte, truth func() ([]byte, error)) ([]byte, error) {
					if m.ID != remote.Read.ID {
						return truth()
					}
					var q read.Query
					must(t, wire.Unmarshal(request, &q))
					now, before := time.Now().UnixMilli(), last.Load()
					if dribble && q.Secret == read.KeyShares && now-before >= 2500 && last.CompareAndSwap(before, now) {
						time.Sleep(2800 * time.Millisecond)
						return []byte("junk"), nil
					}
					<-ctx.Done()
					return nil, ctx.Err()
				})))
				began := time.Now()
				_, err := w.Client(w.Gateways[0]).Member(w.counterparty).WithTimeout(5*time.Minute).Read(t.Context(), receipt.ID)
				took := time.Since(began)
				t.Logf("beside %d liars the read took %v", f, took)
				if err != nil || took > 10*time.Second {
					t.Errorf("the read took %v, which grows by 2.8 s with each liar (error: %v)", took, err)
				}
			})
		})
	}
}
