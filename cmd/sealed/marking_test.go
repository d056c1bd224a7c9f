package main

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/profiles"
)

// A marker stands between a member and a real gateway. It holds the secrets of the
// dealer in seat 0, and plays that dealer's part in marking the member.
type marker struct {
	api.GatewayServiceHandler // nil, since a read by receipt makes no other calls

	gateway *api.Client
	member  *api.Credential
	dealer  read.Holding
	baiting atomic.Bool
	first   atomic.Pointer[api.ReadRequest] // the first query after the bait
}

func (m *marker) Committee(ctx context.Context, r *api.CommitteeRequest) (*api.CommitteeResponse, error) {
	committee, err := m.gateway.Committee(ctx, m.member, r)
	return &api.CommitteeResponse{Committee: committee}, err
}

func (m *marker) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	answers, err := m.gateway.Read(ctx, m.member, r)
	if err != nil {
		return nil, err
	}
	if !m.baiting.Load() {
		m.first.CompareAndSwap(nil, r)
		return &api.ReadResponse{Answers: answers}, nil
	}
	var q read.Query
	if err := wire.Unmarshal(r.Query, &q); err != nil {
		return nil, err
	}
	lie, err := new(read.Disclosure).Seal(&q, &m.dealer)
	if err != nil {
		return nil, err
	}
	return &api.ReadResponse{Answers: append(answers, &api.Answer{Seat: 0, Answer: wire.Marshal(lie)})}, nil
}

// mark PROFILE BAIT LATER has a member read two trades of epoch 1 through a marker, given
// their receipts' files. It fails if the second read avoids the dealer that lied in the first.
func mark(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	cluster, err := devnet.Open(ts.MkAbs("run"))
	ts.Check(err)
	defer cluster.Close()
	profile, err := profiles.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	g, honest := cluster.Genesis, cluster.Genesis.Gateways[0]
	m := &marker{
		gateway: api.NewClient(api.Audience{Ledger: g.ID(), Gateway: honest.Key}, honest.Address),
		member:  api.NewCredential(profile.Keys.Signer()),
	}
	defer m.gateway.Close()
	var saved handover.Saved
	dealer := cluster.Where(func(p devnet.Process) bool { return p.Seat == 0 })[0]
	ts.Check(wire.Unmarshal(cluster.Keyring(disk.OS, dealer).Peek(), &saved))
	m.dealer = read.Holding{Ledger: g.ID(), Delivery: group.NewMultiplier(&saved.Secrets[len(saved.Secrets)-1].Delivery)}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	ts.Check(err)
	key := sign.NewKey()
	admit := func(ctx context.Context, _ api.Call, serve func(context.Context) error) error { return serve(ctx) }
	server := api.NewServer(key, m, admit, slog.New(slog.DiscardHandler))
	go api.Serve(server, listener)
	defer server.Close()
	ledger, err := client.Connect(g, client.Options{Gateways: []client.Gateway{{Name: "marker", Address: listener.Addr().String(), Key: key.Public()}}})
	ts.Check(err)
	defer ledger.Close()

	// By the vault, since a read by key shares also avoids seats that gave no ack.
	victim := ledger.Member(profile.Keys).By(client.VaultRoad)
	for i, file := range args[1:] {
		m.baiting.Store(i == 0)
		receipt, err := client.VerifyReceipt(g, []byte(ts.ReadFile(file)))
		ts.Check(err)
		_, err = victim.ReadReceipt(ctx, receipt)
		ts.Check(err)
	}
	if avoided := m.first.Load().Avoid; avoided != 0 {
		ts.Fatalf("the member is marked: it avoids seats %b", avoided)
	}
}
