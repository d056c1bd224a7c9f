package abridge

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

var self, gateway, liar = sign.PublicKey{1}, sign.PublicKey{2}, sign.PublicKey{3}

// certificate is as large as cheaters can make one: every seat acknowledges, and refuses the last trade.
func certificate(number int) *batch.Certificate {
	c := &batch.Certificate{Epoch: 1, Batch: batch.ID{byte(number), byte(number >> 8)}, Count: batch.MaxTrades}
	for seat := range 64 {
		ack := batch.Ack{Seat: seat}
		ack.Refused.Set(batch.MaxTrades - 1)
		c.Acks = append(c.Acks, ack)
	}
	return c
}

func proposal(entries int) []byte {
	body := ledger.Body{}
	for i := range entries {
		body.Entries = append(body.Entries, ledger.Entry{Certificate: *certificate(i), Counted: batch.Full(batch.MaxTrades - 1)})
	}
	return wire.Marshal(&ibft.Message{Epoch: 1, Height: 2, Payload: &ibft.Proposal{Block: ibft.NewBlock([]byte("header"), wire.Marshal(&body))}})
}

func TestAProposalComesBackWhole(t *testing.T) {
	const entries = 40
	var proposer, voter Cache
	whole := proposal(entries)
	sent := proposer.Abridge(self, whole)
	if len(sent) > len(whole)/50 || !bytes.Equal(whole, proposal(entries)) {
		t.Errorf("%d bytes were abridged to %d, or were changed", len(whole), len(sent))
	}
	for i := 1; i < entries; i++ {
		voter.Add(gateway, certificate(i))
	}
	other := certificate(0)
	other.Acks = other.Acks[1:]
	voter.Add(gateway, other)
	a := Parse(sent)
	if missing := a.Fill(&voter); len(missing) != 1 || missing[0] != certificate(0).Digest() {
		t.Fatalf("%d certificates are missing, want only the one that the voter has with other acks", len(missing))
	}
	if len(a.Fill(&proposer)) > 0 || !bytes.Equal(a.Whole(), whole) {
		t.Error("the proposal did not come back as it was")
	}
	if each := len(wire.Marshal(certificate(0))); a.AckBytes() > entries*each {
		t.Errorf("the acks count for %d bytes, so those of a full block would seem too many", a.AckBytes())
	}
	if Parse(whole) != nil {
		t.Error("a whole proposal was taken for an abridged one")
	}
}

func TestAFloodPushesOutOnlyItsSendersCertificates(t *testing.T) {
	var c Cache
	honest, first, repeated := c.Add(gateway, certificate(0)), c.Add(liar, certificate(1)), c.Add(liar, certificate(2))
	c.Add(liar, certificate(0))
	c.Add(liar, certificate(2))
	for i := range perOwner - 1 {
		c.Add(liar, certificate(3+i))
	}
	_, hasHonest := c.Get(honest)
	_, hasFirst := c.Get(first)
	_, hasRepeated := c.Get(repeated)
	if !hasHonest || hasFirst || !hasRepeated {
		t.Errorf("held: another gateway's %t, the oldest %t, one that was added again %t", hasHonest, hasFirst, hasRepeated)
	}
}

func TestADamagedProposalIsNeverTakenForTheRealOne(t *testing.T) {
	var c Cache
	whole := proposal(2)
	sent := c.Abridge(self, whole)
	digests := bytes.Index(sent, marker) + len(marker)
	for i := range digests + 4 + 2*32 {
		damaged := bytes.Clone(sent)
		damaged[i] ^= 1
		if a := Parse(damaged); a != nil && len(a.Fill(&c)) == 0 && bytes.Equal(a.Whole(), whole) {
			t.Errorf("byte %d does not count", i)
		}
	}
}
