package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

func TestAGatewayFindsTheRosterFromTheLedger(t *testing.T) {
	same := func(old []byte, _ string) []byte { return old }
	for name, c := range map[string]struct {
		file             func(old []byte, ledger string) []byte // nil for none
		founder, unnamed bool                                   // genesis lists the gateway; the ledger does not
		refused          bool
	}{
		"old":     {file: same},
		"missing": {},
		"empty":   {file: func([]byte, string) []byte { return []byte{} }},
		"no copy": {file: func([]byte, string) []byte { return []byte{} }},
		"cut":     {file: func(old []byte, _ string) []byte { return old[:len(old)/2] }},
		"altered": {file: func(old []byte, _ string) []byte {
			return bytes.Replace(old, []byte("member-1"), []byte("member-9"), 1)
		}},
		"foreign": {refused: true, file: func(old []byte, ledger string) []byte {
			return bytes.Replace(old, []byte(ledger), []byte(digest.Hash{}.String()), 1)
		}},
		"wrong key": {unnamed: true, refused: true},
		"removed":   {file: same, founder: true, unnamed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				r, key, otherKey := buildRig(t, newFakeDealers(t, 4)), sign.NewKey(), sign.NewKey()
				r.simulated = true
				r.writeRoster(1, r.members[:2], r.authority)
				first, err := member.LoadRoster(r.roster, r.genesis)
				r.must(err)
				r.must(os.Remove(r.roster))
				if name == "no copy" {
					r.must(os.Mkdir(r.roster+damagedSuffix, 0o700))
				}
				if c.file != nil {
					r.must(os.WriteFile(r.roster, c.file(first.JSON(), r.genesis.ID().String()), 0o600))
				}

				inForce := &member.Roster{Ledger: first.Ledger, Number: 2, Earlier: []digest.Hash{first.Digest()}, Cards: first.Cards,
					Gateways: []genesis.Gateway{{Name: "other", Address: "other:1", Key: otherKey.Public()}}}
				if !c.unnamed {
					inForce.Gateways = append(inForce.Gateways, genesis.Gateway{Name: "self", Address: "self:1", Key: key.Public()})
				}
				inForce.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, inForce.Digest())}
				r.with(func() {
					r.inForce, r.registry.Gateways = inForce.Ref(), inForce.Gateways
					r.seal(ledger.Body{})
				})
				listener, dial := r.listen()
				other := &peerGateway{dial: dial}
				other.served.Store(member.Serve(inForce))
				admit := func(ctx context.Context, _ api.Call, serve func(context.Context) error) error {
					if c.unnamed {
						return code.UnknownMember.Errorf("not listed")
					}
					return serve(ctx)
				}
				server := api.NewServer(otherKey, other, admit, slog.New(slog.DiscardHandler))
				go api.Serve(server, listener)
				defer server.Close()

				ctx, stop := context.WithCancel(r.ctx)
				own, _ := r.listen()
				ended := make(chan error, 1)
				note := func(service api.GatewayServiceHandler) api.GatewayServiceHandler {
					r.gateway.Store(service.(*gateway))
					return service
				}
				go func() {
					ended <- serve(ctx, Config{Genesis: r.genesis, Key: key, Roster: r.roster, Network: r.fakeDealers, Sockets: other, Service: note, Newcomer: !c.founder}, own)
				}()
				time.Sleep(10 * rosterWait)
				stop()
				if err := <-ended; (err != nil) != c.refused || c.refused && code.Of(err) != code.BadConfig {
					t.Fatalf("the gateway ends with %v", err)
				}
				if c.refused {
					return
				}
				if ready := r.gateway.Load().ready.Load(); ready == c.unnamed {
					t.Errorf("ready = %v", ready)
				}
				if kept, err := member.LoadRoster(r.roster, r.genesis); !c.unnamed && (err != nil || !kept.Is(inForce.Ref())) {
					t.Errorf("the gateway's file lacks the roster in force: %v", err)
				}
			})
		})
	}
}
