package client_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// acrossAuditKeys returns a site that rose to version 4, and its trades: one of the first form, one under no
// audit key, one after a key was decreed and before it came in, and one under each of two keys.
func acrossAuditKeys(t *testing.T) (*site, []*share.Draft) {
	s := siteOn(t, readtest.AtSecondVersion(t, 4))
	var drafts []*share.Draft
	for _, step := range []func(){
		func() {},
		func() { s.Protocol = 4; s.Handover() },
		s.SetAuditKey,
		s.Handover,
		func() { s.SetAuditKey(); s.Handover() },
	} {
		step()
		saved, _ := s.Trade(1, 100)
		drafts = append(drafts, saved[0])
	}
	return s, drafts
}

// grantWithBoxes grants the stranger everything, with boxes that spoil has changed.
func (s *site) grantWithBoxes(spoil func(last *genesis.Box)) {
	_, key := readtest.Stranger.GrantKey()
	d := &ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}}
	d.Boxes = genesis.FillBoxes(d.BoxesDue(&s.Registry(uint64(len(s.Blocks()))).Record.Registry), s.AuditKeys...)
	spoil(&d.Boxes[len(d.Boxes)-1])
	s.Decree(d)
}

var badBoxes = map[string]func(*genesis.Box){
	"empty":     func(b *genesis.Box) { *b = b.Address() },
	"wrong":     func(b *genesis.Box) { b.Sealed[0] ^= 1 },
	"no scalar": func(b *genesis.Box) { b.Sealed[31] = 0xff },
}

func TestEveryReaderOpensTheTradesOfEveryAuditKey(t *testing.T) {
	s, drafts := acrossAuditKeys(t)
	s.Grant(readtest.Stranger, 1)
	readers := map[string]*client.Keys{
		"author": readtest.Author, "counterparty": readtest.Counterparty, "founding grantee": readtest.Settlement, "late grantee": readtest.Stranger,
	}
	for name, keys := range readers {
		for i, d := range drafts {
			disclosure, err := s.as(keys).Prove(within(t, ample), d.ID())
			if err != nil {
				t.Fatalf("the %s reads trade %d: %v", name, i, err)
			}
			if trade, _, err := client.VerifyDisclosure(s.Genesis, disclosure); err != nil || !bytes.Equal(trade.Body, d.Body) {
				t.Errorf("the disclosure of trade %d by the %s: %v", i, name, err)
			}
		}
	}
	for _, keys := range []*client.Keys{readtest.Settlement, readtest.Stranger} {
		var bodies [][]byte
		for trade, err := range s.as(keys).Settle(within(t, ample), 1, false) {
			if err != nil {
				t.Fatal(err)
			}
			bodies = append(bodies, trade.Body)
		}
		if !slices.EqualFunc(bodies, drafts, func(body []byte, d *share.Draft) bool { return bytes.Equal(body, d.Body) }) {
			t.Errorf("a settlement gave %d trades, which are not the %d that were saved", len(bodies), len(drafts))
		}
		held, lacking, err := s.as(keys).AuditSecrets(within(t, ample))
		if err != nil || len(lacking) > 0 || !slices.EqualFunc(held, s.AuditKeys, func(a, b *share.AuditSecret) bool { return *a == *b }) {
			t.Errorf("a grantee exports %d audit keys and lacks %d: %v", len(held), len(lacking), err)
		}
	}
	if _, _, err := s.as(readtest.Author).AuditSecrets(within(t, ample)); !errors.Is(err, client.ErrNotAuthorized) {
		t.Errorf("a member with no grant exports audit keys: %v", err)
	}
}

// The last trade is written off too, so that a reader which took the lack of a key for an outage would call it lost.
func TestAGrantWithoutTheAuditKeyFailsAndJudgesNoTrade(t *testing.T) {
	for name, spoil := range badBoxes {
		t.Run(name, func(t *testing.T) {
			s, drafts := acrossAuditKeys(t)
			s.grantWithBoxes(spoil)
			s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 5, Last: 5}}})
			m := s.as(readtest.Stranger)
			if _, err := m.Read(within(t, ample), drafts[4].ID()); !errors.Is(err, client.ErrNoAuditKey) {
				t.Errorf("a read gave %v", err)
			}
			for _, follow := range []bool{false, true} {
				var opened []uint64
				var end error
				for trade, err := range m.Settle(within(t, ample), 1, follow) {
					if end = err; err == nil && len(trade.Body) == 0 {
						t.Fatalf("it passed a verdict without the key: %+v", trade)
					} else if err == nil {
						opened = append(opened, trade.Position)
					}
				}
				if !slices.Equal(opened, []uint64{1, 2, 3, 4}) || !errors.Is(end, client.ErrNoAuditKey) {
					t.Errorf("a settlement gave positions %v, and then %v", opened, end)
				}
			}
			if held, lacking, err := m.AuditSecrets(within(t, ample)); len(held) != 1 || len(lacking) != 1 || err != nil {
				t.Errorf("it exports %d audit keys and lacks %d: %v", len(held), len(lacking), err)
			}

			s.Grant(readtest.Stranger, 1)
			if trade, err := m.Read(within(t, ample), drafts[4].ID()); err != nil || !bytes.Equal(trade.Body, drafts[4].Body) {
				t.Errorf("after the grant was issued again: %v", err)
			}
		})
	}
}

// withLostAuditKey returns a site whose only grant, the stranger's, lacks the audit key of trade 5. Trade 6 has a later key.
func withLostAuditKey(t *testing.T) (*site, []*share.Draft) {
	s, drafts := acrossAuditKeys(t)
	for _, founding := range s.Genesis.Grants {
		s.Decree(&ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: founding.Key}})
	}
	s.grantWithBoxes(badBoxes["empty"])
	s.SetAuditKey()
	s.Handover()
	later, _ := s.Trade(1, 100)
	return s, append(drafts, later...)
}

func TestSettlementPassesALostAuditKeyOnlyOnceItsTradesAreWrittenOff(t *testing.T) {
	s, drafts := withLostAuditKey(t)
	settle := func() (opened, lost []uint64, _ error) {
		for trade, err := range s.as(readtest.Stranger).Settle(within(t, ample), 1, false) {
			switch {
			case err != nil:
				return opened, lost, err
			case trade.WrittenOff:
				lost = append(lost, trade.Position)
			case bytes.Equal(trade.Body, drafts[trade.Position-1].Body):
				opened = append(opened, trade.Position)
			}
		}
		return opened, lost, nil
	}
	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 4, Last: 4}}})
	if opened, lost, err := settle(); !slices.Equal(opened, []uint64{1, 2, 3, 4}) || lost != nil || !errors.Is(err, client.ErrNoAuditKey) {
		t.Errorf("before the write-off it opened %v and lost %v: %v", opened, lost, err)
	}
	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 5, Last: 5}}})
	if opened, lost, err := settle(); !slices.Equal(opened, []uint64{1, 2, 3, 4, 6}) || !slices.Equal(lost, []uint64{5}) || err != nil {
		t.Errorf("after the write-off it opened %v and lost %v: %v", opened, lost, err)
	}
	if _, err := s.as(readtest.Counterparty).Read(within(t, ample), drafts[4].ID()); err != nil {
		t.Errorf("a party reads the trade: %v", err)
	}
	s.Grant(readtest.Stranger, 1)
	if opened, lost, err := settle(); len(opened) != len(drafts) || err != nil {
		t.Errorf("once the key was found it opened %v and lost %v: %v", opened, lost, err)
	}
}

// hidingBoxes are the ways in which a gateway can try to pass off a good box as missing. Only the last block has the box.
func (s *site) hidingBoxes() map[string]vice {
	return map[string]vice{
		"an old registry":   {registry: uint64(len(s.Blocks()) - 1)},
		"a forged registry": {record: func(r *ledger.RegistryRecord) { r.Boxes = genesis.Addresses(r.Boxes) }},
		"its own word":      refusingOnly(api.GatewayServiceRegistryProcedure, 1000, code.NoAuditKey.Errorf("there is none")),
	}
}

func TestNoGatewayHidesAGranteesAuditKey(t *testing.T) {
	s, drafts := acrossAuditKeys(t)
	s.grantWithBoxes(badBoxes["empty"])
	s.Grant(readtest.Stranger, 1)
	for name, v := range s.hidingBoxes() {
		s.bad.set(v)
		m := s.connect(t, client.Options{}).Member(readtest.Stranger).Via("bad")
		if trade, err := m.Read(within(t, ample), drafts[4].ID()); err != nil || !bytes.Equal(trade.Body, drafts[4].Body) {
			t.Errorf("beside a gateway that gives %s: %v", name, err)
		}
	}
}

// changeAuditKeyInFlight has the bad gateway bring in a new audit key just as the first split reaches it.
func (s *site) changeAuditKeyInFlight() {
	change := sync.OnceFunc(func() {
		s.SetAuditKey()
		s.Handover()
	})
	s.bad.set(vice{gate: func(_ context.Context, procedure string) error {
		if procedure == api.GatewayServiceSubmitProcedure {
			change()
		}
		return nil
	}})
}

func TestATradeInFlightIsSavedUnderTheNewAuditKey(t *testing.T) {
	s := newSite(t, 4)
	s.changeAuditKeyInFlight()
	author := s.through(t, s.bad).Member(readtest.Author)
	draft, err := author.Prepare(counterparty, body)
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := author.Save(within(t, ample), draft)
	if err != nil || receipt.Epoch != 2 {
		t.Fatalf("%+v, %v", receipt, err)
	}
	for _, keys := range []*client.Keys{readtest.Counterparty, readtest.Settlement} {
		if trade, err := s.as(keys).Read(within(t, ample), receipt.ID); err != nil || !bytes.Equal(trade.Body, body) {
			t.Errorf("reading it: %v", err)
		}
	}
}
