package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/sign"
)

func TestAGatewaysBacklogDoesNotHoldUpAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const count = 3
		s := newSlots(count)
		var served atomic.Int32
		unseal := func(gateway sign.PublicKey) (before int32) {
			release, _ := s.take(t.Context(), gateway)
			defer release()
			defer time.Sleep(10 * time.Millisecond)
			return served.Add(1) - 1
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 512 {
			flood.Go(func() { unseal(sign.PublicKey{1}) })
		}
		synctest.Wait()
		if before := unseal(sign.PublicKey{2}); before > 2*count {
			t.Errorf("it waited for %d of the other's batches", before)
		}
	})
}
