package client_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// A spy is a gateway that serves honestly, and notes the key in each caller's token by procedure.
type spy struct {
	*fake
	callers sync.Map
}

func newSpy(t *testing.T, w *readtest.World) *spy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := sign.NewKey()
	listed := client.Gateway{Name: "bad", Address: listener.Addr().String(), Key: key.Public()}
	s := &spy{fake: &fake{Gateway: listed, world: w, calls: map[string]int{}}}
	gate := func(ctx context.Context, call api.Call, serve func(context.Context) error) error {
		if token, err := api.ParseToken(call.Token); err == nil {
			s.callers.Store(call.Procedure, token.Member)
		}
		return s.gate(ctx, call, serve)
	}
	server := api.NewServer(key, s, gate, slog.New(slog.DiscardHandler))
	go api.Serve(server, listener)
	t.Cleanup(func() { server.Close() })
	return s
}

// spiedOn has one member save a trade and another read it. Both keep to the honest gateway, whose
// messages the attacker may delay. It reports whether the spy then knows both parties.
func spiedOn(t *testing.T, delayed bool) bool {
	w := readtest.New(t, 4)
	spy := newSpy(t, w)
	s, options := &site{World: w, bad: spy.fake, good: newFake(t, w, "good")}, client.Options{Patience: ample}
	if delayed {
		s.good.set(hung)
		options.Patience = patience
	}
	r := submit(t, s.connect(t, options).Member(readtest.Author).Via("good"))
	if _, err := s.connect(t, options).Member(readtest.Counterparty).Via("good").Read(within(t, ample), r.ID); err != nil {
		t.Fatal(err)
	}
	author, _ := spy.callers.Load(submits)
	reader, _ := spy.callers.Load(reads)
	return author == readtest.Author.Address().Sign && reader == counterparty.Sign
}

func TestAGatewayLearnsNothingOfPromptCallsAtAnother(t *testing.T) {
	if spiedOn(t, false) {
		t.Error("the spy names both parties")
	}
}

func TestAGatewayCannotLearnThePartiesOfOthersTrades(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 92, `the spy names both parties`, func(t *testing.T) {
		if spiedOn(t, true) {
			t.Error("the spy names both parties")
		}
	})
}
