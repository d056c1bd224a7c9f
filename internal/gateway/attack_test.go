package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// The calls pass the gate but no connection. Under the race detector, carrying all these answers
// takes 20 s of CPU, and holds up the other tests in the process.
// Time is simulated, so that a slow machine cannot make the answers miss the gateway's deadline.
func TestLiarsCannotFillAGatewayWithAnswers(t *testing.T) { simulate(t, 64, fillWithAnswers) }

func fillWithAnswers(t *testing.T, r *rig) {
	r.until(r.client, "epoch 1 sits", func(s *api.StatusResponse) bool { return s.Epoch == 1 })
	r.set(bloated, seats(0, 21)...)
	request := &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1}), Want: 64}
	g := r.gateway.Load()
	token := strings.TrimPrefix(r.as(0).Authorization(g.members.audience, time.Now()), "Bearer ")
	for request.Avoid != 1<<64-1 {
		var response *api.ReadResponse
		r.must(g.gate(r.ctx, api.Call{Procedure: api.GatewayServiceReadProcedure, Token: token}, func(ctx context.Context) (err error) {
			response, err = g.Read(ctx, request)
			return err
		}))
		answers := response.Answers
		if len(answers) == 0 {
			t.Fatalf("no answers, with only the seats %b avoided", request.Avoid)
		}
		size := 0
		for _, a := range answers {
			size, request.Avoid = size+len(a.Answer), request.Avoid|1<<a.Seat
		}
		if size > 3*remote.Read.MaxReply || proto.Size(response) > api.MaxResponse {
			t.Fatalf("the gateway gathered %d MiB for one call", size>>20)
		}
	}
}

func TestAnswersCountAgainstTheirReader(t *testing.T) {
	d := newLimiters(nil)
	var hog, other account
	question := func(a *account) *visit {
		v := &visit{limiter: d.questions}
		v.holders.Store(1)
		v.held = d.questions.Admit(&a.questions, 1, v)
		return v
	}
	v, held := question(&hog), 0
	for v.hold(read.MaxAnswer) {
		if held += read.MaxAnswer; held > 1<<30 {
			t.Fatal("one member has the gateway hold over a gigabyte")
		}
	}
	if !question(&other).hold(read.MaxAnswer) || v.preempted.Load() {
		t.Error("it left no room for another")
	}
	if v.leave(); !question(&hog).hold(held) {
		t.Error("its places were not given back")
	}
}

// Someone with no token starts calls, and never ends their bodies. A member needs
// the same kind of call to learn of each new committee.
func TestAStrangerCannotKeepMembersFromNewCommittees(t *testing.T) {
	r := newRig(t, 4)
	stranger := &http.Transport{
		DialContext:       (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext,
		TLSClientConfig:   pin.Client(func(sign.PublicKey) bool { return true }),
		ForceAttemptHTTP2: true,
	}
	defer stranger.CloseIdleConnections()
	var calls sync.WaitGroup
	defer calls.Wait()
	flood, stop := context.WithCancel(r.ctx)
	defer stop()
	full, turnedAway := context.WithCancelCause(flood)
	defer turnedAway(nil)
	for range questionPlaces / questionWeights[api.GatewayServicePostProcedure] / 2 {
		body, rest := io.Pipe()
		defer rest.Close()
		request, err := http.NewRequestWithContext(flood, "POST", "https://"+r.address+api.GatewayServicePostProcedure, body)
		r.must(err)
		request.Header.Set("Content-Type", "application/proto")
		calls.Go(func() {
			response, err := stranger.RoundTrip(request)
			if turnedAway(err); err == nil {
				response.Body.Close()
			}
		})
	}
	if <-full.Done(); context.Cause(full) != context.Canceled {
		t.Fatal(context.Cause(full))
	}
	_, err := r.client.Committee(r.ctx, nil, new(api.CommitteeRequest))
	r.must(err)
}
