package client_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// shortened returns the short form of an encoded receipt.
func shortened(full []byte) ([]byte, error) {
	var r ledger.Receipt
	if err := wire.Unmarshal(full, &r); err != nil {
		return nil, err
	}
	r.Inclusion = r.Shortest()
	return wire.Marshal(&r), nil
}

func TestAShortReceiptServesWhereAFullOneDoes(t *testing.T) {
	s := newSite(t, 64)
	m := s.as(readtest.Author)
	short := submit(t, m)
	full, err := m.Lookup(t.Context(), short.ID)
	if err != nil {
		t.Fatal(err)
	}
	if !short.IsShort() || len(short.Proof()) > 4<<10 {
		t.Errorf("a new trade's receipt has %d bytes, and IsShort is %v", len(short.Proof()), short.IsShort())
	}
	if full.IsShort() || full.Position != short.Position {
		t.Errorf("the look-up gives position %d, not %d, and IsShort is %v", full.Position, short.Position, full.IsShort())
	}
	if submit(t, m.WithFullReceipts()).IsShort() {
		t.Error("a member that asks for full receipts gets a short one")
	}

	s.Handover()
	file, err := short.MarshalJSON()
	if err != nil {
		t.Fatal(err)
	}
	shown, err := client.VerifyReceipt(s.Genesis, file)
	if err != nil || shown.ID != short.ID || shown.Position != short.Position {
		t.Fatalf("offline, the short receipt gives %+v: %v", shown, err)
	}
	if err := m.ConfirmReceipt(t.Context(), shown); err != nil {
		t.Errorf("the ledger does not confirm it: %v", err)
	}
	byShort, err := m.ReadReceipt(t.Context(), shown)
	if err != nil {
		t.Fatal(err)
	}
	byID, err := m.Read(t.Context(), short.ID)
	if err != nil || !bytes.Equal(byShort.Body, byID.Body) {
		t.Errorf("the short receipt reads another body than the ID does: %v", err)
	}
}

func TestAShortReceiptDoesNotPassForAFullOne(t *testing.T) {
	s := newSite(t, 4)
	m := s.as(readtest.Author)
	s.bad.set(vice{receipt: shortened})
	saved := submit(t, m.WithFullReceipts())
	found, err := m.Lookup(t.Context(), saved.ID)
	if err != nil || saved.IsShort() || found.IsShort() {
		t.Fatalf("one gateway has made a receipt short: %v", err)
	}
	s.good.set(vice{receipt: shortened})
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := m.Lookup(ctx, saved.ID); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with only short receipts on offer, the look-up gives %v", err)
	}
}

func TestEveryByteOfAShortReceiptMatters(t *testing.T) {
	s := newSite(t, 4)
	proof := submit(t, s.as(readtest.Author)).Proof()
	for i := range proof {
		changed := bytes.Clone(proof)
		changed[i] ^= 1
		if _, err := s.Verifier.Receipt(changed); err == nil {
			t.Errorf("byte %d of %d can be changed", i, len(proof))
		}
	}
}
