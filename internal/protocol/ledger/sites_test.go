package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func at(site string, keys ...sign.PublicKey) (sites genesis.Sites) {
	for _, key := range keys {
		sites = sites.With(genesis.Siting{Key: key, Site: site})
	}
	return sites
}

func TestAnOlderLedgerRecordsSitesOnceItsVersionHasRisen(t *testing.T) {
	l := ledgertest.AtSecondVersion(t, 4)
	newcomer, listed := l.Newcomer("new"), l.Genesis.Pools[1][0]
	set := ledger.Decree{Act: ledger.SetSites, Sites: at("oslo", listed.Key)}
	add := ledger.Decree{Act: ledger.AddNodes, Nodes: []ledger.SeatedNode{{Node: newcomer}}, Sites: at("bergen", newcomer.Key)}
	enacts(t, l, code.BadNote, l.Decree(set))
	enacts(t, l, code.BadNote, l.Decree(add))
	l.Rise()
	enacts(t, l, "", l.Decree(set))
	enacts(t, l, "", l.Decree(add))
	l.Handover()
	if got := l.State.Registry.Sites; !slices.Equal(got, set.Sites.With(add.Sites...)) || len(l.Genesis.Sites) > 0 {
		t.Errorf("the registry has %v, and genesis %v", got, l.Genesis.Sites)
	}
}

func TestSitesFollowTheirNodesAndGateways(t *testing.T) {
	l := ledgertest.New(t, 4)
	old, heir, other := l.Genesis.Pools[0][0], l.Newcomer("heir"), l.Genesis.Pools[1][0]
	gateway := genesis.Gateway{Name: "new", Address: "new:1", Key: sign.NewKey().Public()}
	both := at("oslo", old.Key, other.Key)
	for _, d := range []ledger.Decree{
		{Act: ledger.SetSites},
		{Act: ledger.SetSites, Sites: at("oslo", heir.Key)},
		{Act: ledger.SetSites, Sites: at("Oslo", old.Key)},
		{Act: ledger.SetSites, Sites: at("", old.Key)},
		{Act: ledger.SetSites, Sites: genesis.Sites{both[1], both[0]}},
		{Act: ledger.SetSites, Sites: genesis.Sites{both[0], both[0]}},
		{Act: ledger.ReplaceNode, Old: old.Key, Node: heir, Sites: at("oslo", other.Key)},
	} {
		enacts(t, l, code.BadNote, l.Decree(d))
	}
	for _, c := range []struct {
		decree ledger.Decree
		want   genesis.Sites
	}{
		{ledger.Decree{Act: ledger.SetSites, Sites: both}, both},
		{ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: heir, Sites: at("oslo", heir.Key)}, at("oslo", heir.Key, other.Key)},
		{ledger.Decree{Act: ledger.AdmitGateway, Gateway: gateway, Sites: at("oslo", gateway.Key)}, at("oslo", heir.Key, other.Key, gateway.Key)},
		{ledger.Decree{Act: ledger.RemoveGateway, Old: gateway.Key}, at("oslo", heir.Key, other.Key)},
		{ledger.Decree{Act: ledger.SetSites, Sites: at("bergen", heir.Key, other.Key)}, at("bergen", heir.Key, other.Key)},
	} {
		enacts(t, l, "", l.Decree(c.decree))
		if got := l.State.Registry.Sites; !slices.Equal(got, c.want) {
			t.Errorf("after act %d the sites are %v, and not %v", c.decree.Act, got, c.want)
		}
	}

	// A header proves the sites, and members are not sent them.
	record := wire.Clone(l.State.RegistryRecord())
	if short := record.WithoutPools(); short.Verify(&l.State.Tip) != nil || bytes.Contains(wire.Marshal(short), []byte("bergen")) {
		t.Error("the short record does not verify, or has sites")
	}
	forged, bare, short := *record, *record, record.WithoutPools()
	forged.Sites, bare.Sites, short.Sites = at("oslo", heir.Key, other.Key), nil, record.Sites
	for _, r := range []*ledger.RegistryRecord{&forged, &bare, short} {
		if r.Verify(&l.State.Tip) == nil {
			t.Errorf("a record with the sites %v and %d pools verifies", r.Sites, len(r.Pools))
		}
	}
}
