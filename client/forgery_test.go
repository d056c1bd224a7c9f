package client_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// forgeRefusals has the bad gateway deny a trade in every dealer's name, with the
// counterparty's key that the author gave it. It returns a count of its attempts.
func (s *site) forgeRefusals(d *share.Draft, guess int) *atomic.Int32 {
	attempts := new(atomic.Int32)
	denial := &read.Disclosure{Parts: []read.Part{{Verdict: read.Denied}}}
	s.bad.set(vice{read: func(q *read.Query) *api.ReadResponse {
		attempts.Add(1)
		response := new(api.ReadResponse)
		for seat := range int(s.Size) {
			answer := s.Forge(q, seat, sharetest.CounterpartyKey(d), denial)[guess]
			response.Answers = append(response.Answers, &api.Answer{Seat: uint32(seat), Answer: answer})
		}
		return response
	}})
	return attempts
}

func TestAnAuthorAndAGatewayCannotForgeARefusal(t *testing.T) {
	s := newSite(t, 7)
	drafts, _ := s.Trade(1, 300)
	for guess := range 4 {
		attempts := s.forgeRefusals(drafts[0], guess)
		trade, err := s.as(readtest.Counterparty).Read(within(t, ample), drafts[0].ID())
		if err != nil || !bytes.Equal(trade.Body, drafts[0].Body) || attempts.Load() == 0 {
			t.Errorf("guess %d: after %d forgeries: %v", guess, attempts.Load(), err)
		}
	}
}
