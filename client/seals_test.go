package client_test

import (
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// needsSeal has the good gateway fail every look-up and read that carries no seal. The function
// that it returns checks that the first of them carried none, and the rest only that of one block.
func (s *site) needsSeal(t *testing.T) (wasShown func(height uint64)) {
	var mu sync.Mutex
	var shown [][]byte
	s.good.set(vice{shown: func(sealed []byte) error {
		mu.Lock()
		defer mu.Unlock()
		shown = append(shown, sealed)
		if len(sealed) == 0 {
			return code.Unavailable.Errorf("the dealers lack that block")
		}
		return nil
	}})
	return func(height uint64) {
		t.Helper()
		mu.Lock()
		defer mu.Unlock()
		if len(shown) < 2 || len(shown[0]) > 0 {
			t.Fatalf("of %d questions, the first must come without a seal and a later one with it", len(shown))
		}
		for _, sealed := range shown {
			if len(sealed) == 0 {
				continue
			}
			var got ledger.SealedHeader
			err := wire.Unmarshal(sealed, &got)
			if err == nil {
				err = s.Verifier.Header(&got.Header, &got.Seal)
			}
			if err != nil || got.Header.Height != height {
				t.Errorf("the gateway was shown the seal of block %d, not of block %d: %v", got.Header.Height, height, err)
			}
		}
		shown = nil
	}
}

// showsSeals checks an SDK, given ways to save a trade, and to read one in the same member or with its receipt in a new one.
func showsSeals(t *testing.T, s *site, submit func() *client.Receipt, read func(client.ID), readAfresh func(*client.Receipt)) {
	tip := func() uint64 { return uint64(len(s.Blocks())) }
	closing, earlier, last := tip(), submit(), submit()
	wasShown := s.needsSeal(t)
	read(last.ID)
	wasShown(last.Height)
	readAfresh(last)
	wasShown(last.Height)

	// The gateway must not learn in which later block the member has traded.
	read(earlier.ID)
	wasShown(closing)

	s.Handover()
	closing = tip()
	submit()
	read(last.ID)
	wasShown(closing)
}

func TestAFailedQuestionIsPutAgainWithItsSeal(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, 4), within(t, 20*time.Second)
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	author := s.through(t, s.good).Member(readtest.Author)
	submit := func() *client.Receipt {
		receipt, err := author.Submit(ctx, counterparty, body)
		check(receipt, err)
		return receipt
	}
	showsSeals(t, s, submit, func(id client.ID) { check(author.Read(ctx, id)) }, func(r *client.Receipt) {
		l := s.through(t, s.good)
		file, err := r.MarshalBinary()
		check(file, err)
		check(l.VerifyReceipt(file))
		check(l.Member(readtest.Counterparty).Read(ctx, r.ID))
	})
}
