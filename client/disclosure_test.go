package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestAReceiptProvesOnlyTheBodyThatSettlementGets(t *testing.T) {
	t.Parallel()
	t.Run("first form", func(t *testing.T) { provesOneBody(t, newEarlierGrid(t)) })
	t.Run("keyed form", func(t *testing.T) { provesOneBody(t, newGrid(t)) })
}

func provesOneBody(t *testing.T, s *grid) {
	ctx, m, splitter := within(t, ample), s.as(readtest.Counterparty), s.Splitter()

	// The author has a second body under the first trade's secret, and encrypts another trade under a vault key of its own.
	honest, hidden := s.Draft(100), s.Draft(100)
	second := *honest
	second.Body = bytes.Repeat([]byte{7}, 100)
	second.Sign(readtest.Author, s.Genesis.ID())
	ownVault := *s.Verifier.Latest()
	ownVault.Vault = append([]group.Encoded{counterparty.Read}, ownVault.Vault[1:]...)
	ownSplitter, err := share.NewSplitter(splitter.Scope(), ownVault.Vault[0], ownVault.AuditKey(), ownVault.DeliveryKeys())
	s.must(err)
	hiddenSplit := ownSplitter.Under(s.inForce.Number).Split(hidden)
	_, err = s.Save(0, splitter.Split(honest), hiddenSplit)
	s.must(err)
	s.Handover()

	disclosure, err := m.Prove(ctx, honest.ID())
	s.must(err)
	proven, receipt, err := client.VerifyDisclosure(s.Genesis, disclosure)
	if err != nil || !bytes.Equal(proven.Body, honest.Body) || proven.Author != honest.Author || proven.To != counterparty || receipt.ID != honest.ID() {
		t.Fatalf("the disclosure gives %+v and %v", proven, err)
	}
	if _, err := m.Prove(ctx, hidden.ID()); !errors.Is(err, client.ErrMalformedTrade) {
		t.Errorf("proving junk gives %v", err)
	}
	if _, err := s.as(readtest.Stranger).Prove(ctx, honest.ID()); !errors.Is(err, client.ErrNotAuthorized) {
		t.Errorf("a stranger's proof gives %v", err)
	}

	hiddenReceipt, err := m.Lookup(ctx, hidden.ID())
	s.must(err)
	for name, changes := range map[string]map[string]any{
		"a second body":     {"ciphertext": splitter.Split(&second).Ciphertext},
		"no ciphertext":     {"ciphertext": ""},
		"another secret":    {"secret": &hidden.Secret},
		"another receipt":   {"receipt": hiddenReceipt},
		"junk":              {"receipt": hiddenReceipt, "secret": &hidden.Secret, "ciphertext": hiddenSplit.Ciphertext},
		"its own vault key": {"receipt": hiddenReceipt, "secret": &hidden.Secret, "ciphertext": hiddenSplit.Ciphertext, "committee": wire.Marshal(&ownVault)},
		"a claim of a body": {"data": second.Body},
	} {
		var fields map[string]any
		s.must(json.Unmarshal(disclosure, &fields))
		maps.Copy(fields, changes)
		forged, err := json.Marshal(fields)
		s.must(err)
		if _, _, err := client.VerifyDisclosure(s.Genesis, forged); !errors.Is(err, client.ErrBadDisclosure) || !client.IsDisclosure(forged) {
			t.Errorf("a disclosure with %s gives %v", name, err)
		}
	}
}
