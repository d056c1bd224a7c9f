package client_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// claimsANewerVersion is a gateway that tells members, with no proof, that they are too old.
var claimsANewerVersion = refusing(code.TooOld.Errorf("install version 9"))

func TestOnlyAProvenVersionStopsAMember(t *testing.T) {
	s := newSite(t, 4)
	m := s.as(readtest.Author)
	s.bad.set(claimsANewerVersion)
	receipt, err := m.Submit(within(t, ample), counterparty, body)
	if err != nil {
		t.Fatalf("beside a gateway that claims a newer version: %v", err)
	}
	s.good.set(claimsANewerVersion)
	if _, err := m.Lookup(within(t, 3*patience), receipt.ID); client.CodeOf(err) != client.ErrUnavailable {
		t.Errorf("when all gateways claim it: %v", err)
	}
	s.good.set(vice{})

	s.Protocol = committee.Version + 1
	s.Handover()
	for _, m := range []*client.Member{m, s.connect(t, client.Options{}).Member(readtest.Author)} {
		_, err := m.Submit(within(t, ample), counterparty, body)
		if !errors.Is(err, client.ErrTooOld) || !strings.Contains(err.Error(), "install") {
			t.Errorf("once the version has risen: %v", err)
		}
	}
	old, _ := receipt.MarshalJSON()
	if _, err := s.ledger.VerifyReceipt(old); err != nil {
		t.Errorf("a receipt of the earlier version: %v", err)
	}
}
