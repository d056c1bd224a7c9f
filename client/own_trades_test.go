package client_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// withLastByteChanged spoils a part of a proof. The last byte of a block's is in its seal, and that of a trade's in its ciphertext.
func withLastByteChanged(part []byte) []byte {
	changed := bytes.Clone(part)
	changed[len(changed)-1] ^= 1
	return changed
}

// The spoilt seal and ciphertext show which work is left out.
func TestAnAuthorChecksNeitherItsOwnTradeNorItsBlockTwice(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	m, _ := g.counted(readtest.Author)
	other := m.Ledger().Member(readtest.Counterparty)
	own, others := g.pushReader(m, g.Epoch()), g.pushReader(other, g.Epoch())
	submit(t, m)
	want, proofs := g.proved()
	spoilt := *proofs[0]
	spoilt.Block, spoilt.Trade = withLastByteChanged(spoilt.Block), withLastByteChanged(spoilt.Trade)

	if _, err := others.Open([]*push.Proof{&spoilt}); !errors.Is(err, code.BadInbox) {
		t.Errorf("another member on the author's Ledger takes a false ciphertext: %v", err)
	}
	if got, err := own.Open([]*push.Proof{&spoilt}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the author gets %+v and %v, not %+v", got, err, want)
	}
	if _, err := own.Open([]*push.Proof{&spoilt}); !errors.Is(err, code.BadInbox) {
		t.Errorf("the author has kept a trade that was pushed: %v", err)
	}
	if got, err := own.Open(proofs); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("at a second push, the author gets %+v and %v", got, err)
	}
}

func TestAnAuthorHearsOfTheTradeThatTookItsKeyAndNotOfItsOwn(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	m, _ := g.counted(readtest.Author)
	twin, _ := g.counted(readtest.Author)
	reader, key := g.pushReader(m, g.Epoch()), m.NewKey()
	order := func(body string) client.Order {
		return client.Order{Reference: key, Address: counterparty, Body: func(_, _ client.Address) ([]byte, error) { return []byte(body), nil }}
	}
	_, _, err := twin.Place(within(t, ample), order("saved"))
	g.must(err)
	if _, _, err := m.Place(within(t, ample), order("too late")); !errors.Is(err, code.Replayed) {
		t.Fatalf("the second order gets %v", err)
	}
	_, proofs := g.proved()
	if got, err := reader.Open(proofs); err != nil || len(got) != 1 || string(got[0].Body) != "saved" {
		t.Errorf("the member hears %+v and %v", got, err)
	}
}
