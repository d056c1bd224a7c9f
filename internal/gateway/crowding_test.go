package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Strangers make calls and never read the answers, until their limiter is full.
func TestStrangersTakeNoPlacesFromMembers(t *testing.T) {
	r := newIdleRig(t, 4)
	r.writeRoster(1, r.members[:rigMembers], r.authority)
	m := &members{genesis: r.genesis, path: r.roster}
	_, err := m.reload()
	r.must(err)
	d, now := newLimiters(m), time.Now()
	token := func(member int) string {
		return strings.TrimPrefix(r.as(member).Authorization(m.audience, now), "Bearer ")
	}
	from := func(address int) string { return fmt.Sprintf("192.0.2.%d:1", address) }
	enter := func(procedure, token string, address int) error {
		_, err := d.enter(api.Call{Procedure: procedure, Token: token, From: from(address)}, now)
		return err
	}
	// A token that proves nothing does no harm, and earns nothing.
	outsiders := token(rigMembers)
	r.must(enter(api.GatewayServiceCommitteeProcedure, outsiders, 0))
	squatting := make(map[*account]bool)
	for address := range 32 {
		squatting[d.stranger(from(address))] = true
		for _, procedure := range []string{api.GatewayServicePostProcedure, api.GatewayServiceCommitteeProcedure, api.GatewayServiceStatusProcedure} {
			for enter(procedure, "", address) == nil {
			}
		}
	}
	// Addresses share accounts by a secret hash, so the newcomer's must be one that holds nothing.
	newcomer := 99
	for squatting[d.stranger(from(newcomer))] {
		newcomer++
		if newcomer > 120 {
			t.Fatal("32 addresses hold the accounts of all the others")
		}
	}
	r.must(enter(api.GatewayServiceCommitteeProcedure, outsiders, newcomer))
	if taken := d.anonymous.Taken(); d.questions.Taken() != 0 || taken > strangerPlaces || taken < strangerPlaces*9/10 {
		t.Fatalf("strangers hold %d places of their own and %d of members'", taken, d.questions.Taken())
	}
	for procedure := range questionWeights {
		if err := enter(procedure, token(0), 0); err != nil {
			t.Errorf("a member's call of %s: %v", procedure, err)
		}
	}
}

// A committee is over 64 KiB only if its names and addresses are as long as they may be.
func TestACommitteeIsChargedItsSize(t *testing.T) {
	f := newFakeDealers(t, 64)
	f.with(func() {
		long, next := strings.Repeat("x", committee.MaxText), f.successor()
		for seat := range next.Seats {
			next.Seats[seat].Name, next.Seats[seat].Operator, next.Seats[seat].Address = long, long, long
		}
		f.close(next)
	})
	g := &gateway{verifier: ledger.NewVerifier(f.genesis), limiters: newLimiters(nil), started: make(chan struct{})}
	g.sitting.Store(new(epoch))
	close(g.started)
	v, err := g.limiters.enter(api.Call{Procedure: api.GatewayServiceCommitteeProcedure}, time.Now())
	if err = errors.Join(err, g.verifier.Block(&f.blocks[0]), g.verifier.Block(&f.blocks[1])); err != nil {
		t.Fatal(err)
	}
	response, err := g.Committee(context.WithValue(t.Context(), visitKey{}, v), new(api.CommitteeRequest))
	if err != nil {
		t.Fatal(err)
	}
	if size := len(response.Committee); size <= answerBytes || v.limiter.Taken()*answerBytes < size {
		t.Errorf("an answer of %d KiB is charged as %d KiB", size>>10, v.limiter.Taken()*answerBytes>>10)
	}
}

// A slowArchive is dealers that never answer a request for old blocks or for the registry.
// It reports the first such request.
type slowArchive struct {
	*fakeDealers
	asked chan archiveRequest
}

type archiveRequest struct {
	lane   peer.Lane
	budget uint64
}

func (a *slowArchive) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var r remote.BlocksRequest
	old := m.ID == remote.Blocks.ID && wire.Unmarshal(request, &r) == nil && r.Manifests
	if !old && m != remote.Registry {
		return a.fakeDealers.Call(ctx, to, m, request)
	}
	select {
	case a.asked <- archiveRequest{m.Lane, r.Budget}:
	default:
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOneMemberHasFewFetchesWithTheDealers(t *testing.T) {
	first := &api.BlocksRequest_Height{Height: 1}
	for name, c := range map[string]struct {
		calls   int
		request *api.BlocksRequest // or nil for the registry
		want    archiveRequest
	}{
		"pages":    {20, &api.BlocksRequest{From: first}, archiveRequest{peer.Repair, 0}},
		"blocks":   {100, &api.BlocksRequest{From: first, Limit: 1}, archiveRequest{peer.Repair, 1}},
		"registry": {100, nil, archiveRequest{peer.Fetch, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newIdleRig(t, 4)
			r.writeRoster(1, r.members[:rigMembers], r.authority)
			r.handOver() // so that the gateway starts after block 1
			archive := &slowArchive{r.fakeDealers, make(chan archiveRequest, 1)}
			client := r.startGatewayOn(archive)
			ask := func() (err error) {
				if c.request == nil {
					_, err = client.Registry(r.ctx, r.as(0), 0)
				} else {
					_, err = client.Blocks(r.ctx, r.as(0), c.request)
				}
				return err
			}
			ended := make(chan error, c.calls)
			for range c.calls {
				go func() { ended <- ask() }()
			}
			if got := <-archive.asked; got != c.want {
				t.Errorf("the dealers were asked %+v, not %+v", got, c.want)
			}
			r.want(code.Overloaded, <-ended)
		})
	}
}
