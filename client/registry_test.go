package client

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A registryGateway serves one proof, whatever it is asked.
type registryGateway struct {
	api.UnimplementedGatewayServiceHandler
	proof atomic.Pointer[ledger.RegistryProof]
}

func (g *registryGateway) Registry(context.Context, *api.RegistryRequest) (*api.RegistryResponse, error) {
	return &api.RegistryResponse{Proof: wire.Marshal(g.proof.Load())}, nil
}

func TestAGatewayCannotForgeOrRollBackTheGrants(t *testing.T) {
	chain, served := ledgertest.New(t, 4), new(registryGateway)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	admit := func(ctx context.Context, _ api.Call, serve func(context.Context) error) error { return serve(ctx) }
	server := api.NewServer(chain.Gateway, served, admit, slog.New(slog.DiscardHandler))
	go api.Serve(server, listener)
	defer server.Close()
	l, err := Connect(chain.Genesis, Options{Gateways: []Gateway{{Name: "g", Address: listener.Addr().String(), Key: chain.Gateway.Public()}}})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	l.verifier = chain.Verifier()

	_, key := chain.Member.GrantKey()
	enact := func(act ledger.Act) ledger.RegistryProof {
		b := chain.Add(ledger.Proposal{Notes: []ledger.Note{chain.Decree(ledger.Decree{Act: act, Grant: genesis.Grant{Key: key, From: 1}})}})
		return ledger.RegistryProof{Header: b.Header, Seal: b.Seal, Record: *chain.State.RegistryRecord().WithoutPools()}
	}
	older, known, newer := enact(ledger.IssueGrant), enact(ledger.RevokeGrant), enact(ledger.IssueGrant)
	emptied, unsealed := newer, newer
	emptied.Record.Grants, unsealed.Record.Grants = nil, nil
	unsealed.Header.Registry = unsealed.Record.Digest()
	for name, c := range map[string]struct {
		proof ledger.RegistryProof
		valid bool
	}{"the known block's": {known, true}, "a later one": {newer, true}, "an earlier one": {older, false}, "a grant left out": {emptied, false}, "a header to match": {unsealed, false}} {
		served.proof.Store(&c.proof)
		record, at, err := l.Member(chain.Member).registry(t.Context(), l.pool.InUse()[0], &known.Header)
		if (err == nil) != c.valid || c.valid && (*at != c.proof.Header || record.Decrees != c.proof.Record.Decrees) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
