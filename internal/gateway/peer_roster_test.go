package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

// A peerGateway serves one roster, whichever it is asked for. Every address leads to it.
type peerGateway struct {
	api.UnimplementedGatewayServiceHandler
	peer.Sockets
	dial   pin.Dialer
	served atomic.Pointer[member.Served]
	asked  atomic.Int32
}

func (p *peerGateway) Dial(ctx context.Context, address string) (net.Conn, error) {
	return p.dial(ctx, address)
}

func (p *peerGateway) Roster(_ context.Context, r *api.RosterRequest) (*api.RosterResponse, error) {
	p.asked.Add(1)
	return rosters.Answer(p.served.Load(), r), nil
}

func TestAGatewayTakesNoRosterFromAnotherThatWasNeverOrdered(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		r, key := buildRig(t, newFakeDealers(t, 4)), sign.NewKey()
		r.simulated = true
		listener, dial := r.listen()
		liar := &peerGateway{dial: dial}
		admit := func(ctx context.Context, _ api.Call, serve func(context.Context) error) error { return serve(ctx) }
		server := api.NewServer(key, liar, admit, slog.New(slog.DiscardHandler))
		go api.Serve(server, listener)
		defer server.Close()

		after := func(before *member.Roster, cards ...member.Card) *member.Roster {
			next := &member.Roster{Ledger: r.genesis.ID(), Number: 1, Cards: cards, Gateways: []genesis.Gateway{{Name: "liar", Address: "liar:1", Key: key.Public()}}}
			if before != nil {
				next.Number, next.Earlier = before.Number+1, append(slices.Clone(before.Earlier), before.Digest())
			}
			next.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, next.Digest())}
			return next
		}
		ann := member.Card{Name: "ann", Address: r.members[0].Address()}
		first := after(nil, ann)
		inForce := after(first, ann)
		ann.Until = 3
		neverOrdered := after(inForce, ann, member.Card{Name: "stranger", Address: r.members[1].Address(), Since: 3})
		liar.served.Store(member.Serve(neverOrdered))
		r.must(first.Save(r.roster))
		r.sockets = liar
		r.client = r.startGateway()

		r.enact(r.client, inForce.Ref())
		r.trade(0)
		time.Sleep(10 * rosterWait)
		if asked := liar.asked.Load(); asked == 0 || asked > 11 {
			t.Errorf("the other gateway was asked %d times", asked)
		}
		for caller, want := range []code.Code{"", code.Unavailable} { // while it lacks the roster, it calls nobody unknown
			_, err := r.client.Roster(r.ctx, r.as(caller), new(api.RosterRequest))
			if code.Of(err) != want {
				t.Errorf("%s gets %v", neverOrdered.Cards[caller].Name, err)
			}
		}
		liar.served.Store(member.Serve(inForce))
		time.Sleep(3 * rosterWait)
		if kept, err := member.LoadRoster(r.roster, r.genesis); err != nil || !kept.Is(inForce.Ref()) {
			t.Errorf("the gateway's file lacks the roster in force: %v", err)
		}
		_, err := r.client.Roster(r.ctx, r.as(1), new(api.RosterRequest))
		r.want(code.UnknownMember, err)
	})
}

// Endorsements cover only a flat head's digest, so anyone can put those of a true head on one of any size.
func TestAGatewayKeepsNothingOfARosterWithBorrowedEndorsements(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		held := r.gateway.Load().members.roster.Load().Roster
		madeUp := &member.Roster{Flat: true, Ledger: held.Ledger, Number: 1 << 40, Cards: slices.Repeat(held.Cards, 100), Endorsements: held.Endorsements}
		own, endorsed := madeUp.Digest(), held.Digest()
		head := bytes.Replace(member.Serve(madeUp).Head, own[:], endorsed[:], 1)
		missing, err := r.client.PutRoster(r.ctx, &api.PutRosterRequest{Head: head})
		if code.Of(err) != code.Malformed {
			t.Errorf("the gateway asks for %d pieces: %v", len(missing), err)
		}
	})
}
