//go:build typescript

package client_test

import (
	"sync"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// At 64 seats, 22 honest dealers are up, and one of them has no key share. One liar answers each query
// that the honest ones leave empty. A real gateway waits up to 3 s for that answer.
func TestTypeScriptLiarsCannotOutlastARead(t *testing.T) {
	s, ts := scripted(t, 64)
	drafts, _ := s.Trade(1, 2000)
	const liars, keyless = quorum.Seats(1<<21 - 1), 63
	s.Break(readtest.Faults{Down: liars << 21})
	var mu sync.Mutex
	var query *read.Query
	slow := 0
	s.good.set(vice{
		relays: func(q *read.Query) quorum.Seats {
			mu.Lock()
			defer mu.Unlock()
			query = q
			return ^liars
		},
		answers: func(r *api.ReadResponse) {
			mu.Lock()
			defer mu.Unlock()
			if query.Secret != read.KeyShares {
				return
			}
			for _, a := range r.Answers {
				if a.Seat == keyless {
					h := s.Holding(s.Blocks()[query.Height-1], query.Epoch, keyless)
					h.KeyShares = nil
					disclosure, _ := read.Disclose(query, h)
					answer, _ := disclosure.Seal(query, h)
					a.Answer = wire.Marshal(answer)
				}
			}
			if len(r.Answers) == 0 {
				if slow < liars.Len() {
					r.Answers = []*api.Answer{{Seat: uint32(slow), Answer: []byte("junk")}}
				}
				slow++
			}
		},
	})
	ts.reads(s.profile(t, bob, s.good), drafts[0].ID(), "any", drafts[0].Body)
	mu.Lock()
	defer mu.Unlock()
	if slow > 3 {
		t.Errorf("the read waited for %d queries of 3 s each, and gives up after 60 s", slow)
	}
}
