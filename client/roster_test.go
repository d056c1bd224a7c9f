package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

// A rosterGateway serves one roster, whichever it is asked for.
type rosterGateway struct {
	api.UnimplementedGatewayServiceHandler
	served *member.Served
}

func (g rosterGateway) Roster(_ context.Context, r *api.RosterRequest) (*api.RosterResponse, error) {
	return rosters.Answer(g.served, r), nil
}

func serveRoster(t *testing.T, r *client.Roster) client.Gateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := sign.NewKey()
	admit := func(ctx context.Context, _ api.Call, serve func(context.Context) error) error { return serve(ctx) }
	server := api.NewServer(key, rosterGateway{served: member.Serve(r)}, admit, slog.New(slog.DiscardHandler))
	go api.Serve(server, listener)
	t.Cleanup(func() { server.Close() })
	return client.Gateway{Address: listener.Addr().String(), Key: key.Public()}
}

func TestGatewaysCannotPassOffAnotherRoster(t *testing.T) {
	t.Parallel()
	l := ledgertest.New(t, 4)
	roster := func(number uint64, members int) *client.Roster {
		r := &client.Roster{Ledger: l.Genesis.ID(), Number: number}
		for i := range members {
			card := client.Card{Name: fmt.Sprint("m", i)}
			binary.BigEndian.PutUint32(card.Sign[:], uint32(i))
			copy(card.Read[:], card.Sign[:])
			r.Cards = append(r.Cards, card)
		}
		r.Endorsements = []genesis.Endorsement{genesis.Endorse(l.Authority[0], r.Digest()), genesis.Endorse(l.Authority[1], r.Digest())}
		return r
	}
	older, inForce, rival, forged := roster(2, 20), roster(3, 30), roster(3, 29), roster(3, 30)
	forged.Number = 4
	liars := []client.Gateway{serveRoster(t, older), serveRoster(t, rival), serveRoster(t, forged)}
	fetch := func(ctx context.Context, gateways ...client.Gateway) (*client.Roster, error) {
		ledger, err := client.Connect(l.Genesis, client.Options{Gateways: gateways})
		if err != nil {
			t.Fatal(err)
		}
		defer ledger.Close()
		return ledger.Member(client.NewKeys([32]byte{1})).RosterFor(ctx, &client.Trade{Roster: inForce.Ref()})
	}

	if r, err := fetch(within(t, 10*patience), liars...); !errors.Is(err, client.ErrStaleRoster) {
		t.Errorf("from liars alone: %v, %v", r, err)
	}
	if r, err := fetch(within(t, ample), append(liars, serveRoster(t, inForce))...); err != nil || r.Ref() != inForce.Ref() {
		t.Errorf("with one honest gateway: %v", err)
	}
}

// nextRoster returns the verified roster that adds cards to one before, which is nil for the first.
func nextRoster(t *testing.T, l *ledgertest.Ledger, before *client.Roster, cards ...client.Card) *client.Roster {
	r := &client.Roster{Ledger: l.Genesis.ID(), Number: 1, Cards: cards}
	if before != nil {
		r.Number, r.Cards = before.Number+1, slices.Concat(before.Cards, cards)
		r.Earlier = append(slices.Clone(before.Earlier), before.Digest())
	}
	r.Endorsements = []genesis.Endorsement{genesis.Endorse(l.Authority[0], r.Digest()), genesis.Endorse(l.Authority[1], r.Digest())}
	if err := r.Verify(l.Genesis); err != nil {
		t.Fatal(err)
	}
	return r
}

// A reader that holds a first roster which the ledger never named must judge by the ledger's.
func TestARivalFirstRosterGivesNoVerdict(t *testing.T) {
	t.Parallel()
	l := ledgertest.New(t, 4)
	school := client.Card{Name: "school", Address: client.NewKeys([32]byte{1}).Address()}
	first, rival := nextRoster(t, l, nil, school), nextRoster(t, l, nil)
	abandoned := nextRoster(t, l, first, client.Card{Name: "gym", Since: 2})
	second := nextRoster(t, l, first)
	for _, held := range []*client.Roster{first, abandoned, rival} {
		ledger, err := client.Connect(l.Genesis, client.Options{Roster: held, Gateways: []client.Gateway{serveRoster(t, second)}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(ledger.Close)
		for _, inForce := range []client.RosterRef{first.Ref(), second.Ref()} {
			r, err := ledger.Member(client.NewKeys([32]byte{1})).RosterFor(within(t, ample), &client.Trade{Roster: inForce})
			if err != nil {
				t.Fatal(err)
			}
			if p, err := r.Verdict(school.Address, school.Address, inForce); err != nil || p.Refusal != "" {
				t.Errorf("with a roster %d of %d cards, under roster %d: %+v, %v", held.Number, len(held.Cards), inForce.Number, p, err)
			}
		}
	}
}
