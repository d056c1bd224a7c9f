package api

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/apitest"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// overHTTP says which way in the tests take. They run once for each.
var overHTTP bool

func TestMain(m *testing.M) { apitest.BothWays(m, &overHTTP) }

type countingListener struct {
	net.Listener
	accepted *atomic.Int32
}

func (l countingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		l.accepted.Add(1)
	}
	return c, err
}

// A stand is a gateway that checks tokens and leaves Submit to the test.
type stand struct {
	UnimplementedGatewayServiceHandler
	submit      func(split []byte) ([]byte, error)
	audience    Audience
	address     string
	connections atomic.Int32
	verified    atomic.Pointer[Token]
}

func (s *stand) Submit(_ context.Context, r *SubmitRequest) (*SubmitResponse, error) {
	receipt, err := s.submit(r.Split)
	return &SubmitResponse{Receipt: receipt}, err
}

func (s *stand) gate(ctx context.Context, call Call, serve func(context.Context) error) error {
	token, err := ParseToken(call.Token)
	if err != nil {
		return err
	}
	if last := s.verified.Load(); last == nil || !last.Equal(&token) {
		if err := token.CheckSignature(s.audience); err != nil {
			return err
		}
		s.verified.Store(&token)
	}
	return serve(ctx)
}

func serve(t testing.TB, submit func([]byte) ([]byte, error)) (*stand, *Client, *Credential) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := sign.NewKey()
	s := &stand{submit: submit, audience: Audience{Gateway: key.Public()}, address: listener.Addr().String()}
	server := NewServer(key, s, s.gate, slog.New(slog.DiscardHandler))
	if overHTTP {
		server.WithoutFrames()
	}
	go Serve(server, countingListener{listener, &s.connections})
	c := NewClient(s.audience, s.address)
	t.Cleanup(func() { c.Close(); server.Close() })
	return s, c, NewCredential(sign.NewKey())
}

func echo(split []byte) ([]byte, error) { return split, nil }

func TestErrorsKeepTheirCodes(t *testing.T) {
	for sent, want := range map[error]code.Error{
		code.Overloaded.After(250*time.Millisecond, "full"): {Code: code.Overloaded, Message: "full", RetryAfter: 250 * time.Millisecond},
		code.StaleEpoch:                {Code: code.StaleEpoch, Message: "stale_epoch"},
		errors.New("a private detail"): {Code: code.Internal, Message: "the gateway failed; its log says why"},
	} {
		_, c, member := serve(t, func([]byte) ([]byte, error) { return nil, sent })
		_, err := c.Submit(t.Context(), member, nil)
		if got, ok := errors.AsType[*code.Error](err); !ok || *got != want {
			t.Errorf("%v arrived as %v", sent, err)
		}
	}
}

func TestRefusals(t *testing.T) {
	s, c, member := serve(t, echo)
	if got, err := c.Submit(t.Context(), member, []byte("split")); err != nil || !bytes.Equal(got, []byte("split")) {
		t.Fatal(got, err)
	}
	otherLedger, otherKey := s.audience, s.audience
	otherLedger.Ledger[0]++
	otherKey.Gateway = sign.NewKey().Public()
	for name, try := range map[string]struct {
		client *Client
		as     *Credential
		size   int
		want   code.Code
	}{
		"no token":       {c, nil, 1, code.Unauthenticated},
		"another ledger": {NewClient(otherLedger, s.address), member, 1, code.Unauthenticated},
		"an impostor":    {NewClient(otherKey, s.address), member, 1, code.Unavailable},
		"oversized":      {c, member, 2 * MaxRequest, code.TooLarge},
	} {
		if _, err := try.client.Submit(t.Context(), try.as, make([]byte, try.size)); code.Of(err) != try.want {
			t.Errorf("%s: got %v, want %s", name, err, try.want)
		}
	}
}

func TestTokens(t *testing.T) {
	now, here, there := time.Unix(1e9, 0), Audience{Gateway: sign.PublicKey{1}}, Audience{Gateway: sign.PublicKey{2}}
	member := NewCredential(sign.NewKey())
	for age := time.Duration(0); age < time.Hour; age += time.Minute {
		token, err := ParseToken(member.Authorization(here, now.Add(age))[len(bearer):])
		if err != nil || token.CheckSignature(here) != nil || token.CheckSignature(there) == nil {
			t.Fatalf("after %v: the token does not belong to its gateway alone: %v", age, err)
		}
		for skew, valid := range map[time.Duration]bool{-21: false, -10: true, 0: true, 10: true, 21: false} {
			if err := token.CheckTime(now.Add(age + skew*time.Minute)); (err == nil) != valid {
				t.Errorf("after %v, with a skew of %d minutes: %v", age, skew, err)
			}
		}
	}
}

func TestABurstSharesConnections(t *testing.T) {
	const burst = 20 * callsPerConnection
	var arrived, done sync.WaitGroup
	arrived.Add(burst)
	s, c, member := serve(t, func([]byte) ([]byte, error) {
		arrived.Done()
		arrived.Wait()
		return nil, nil
	})
	for range burst {
		done.Go(func() {
			if _, err := c.Submit(t.Context(), member, make([]byte, 7000)); err != nil {
				t.Error(err)
			}
		})
	}
	done.Wait()
	if got := s.connections.Load(); got > 2*burst/callsPerConnection {
		t.Errorf("%d calls opened %d connections", burst, got)
	}
}

func FuzzToken(f *testing.F) {
	wiretest.Fuzz(f, func(_ *testing.T, token *Token) { token.CheckSignature(Audience{}) }, &Token{Expires: 1})
}

// BenchmarkSubmit times both ends of a call of a trade's size, 200 at once for each thread.
func BenchmarkSubmit(b *testing.B) {
	for _, connections := range []string{"shared", "own", "new"} {
		b.Run(connections, func(b *testing.B) {
			s, shared, member := serve(b, echo)
			split := make([]byte, 7000)
			b.SetParallelism(200)
			b.ReportAllocs()
			began := cpu()
			defer func() { b.ReportMetric(float64((cpu()-began).Microseconds())/float64(b.N), "cpu-µs/op") }()
			b.RunParallel(func(pb *testing.PB) {
				c := shared
				if connections != "shared" {
					c = NewClient(s.audience, s.address)
					c.transport.httpOnly.Store(overHTTP) // spares the handshake in which it would learn that
					defer c.Close()
				}
				for pb.Next() {
					if _, err := c.Submit(b.Context(), member, split); err != nil {
						b.Error(err)
					}
					if connections == "new" {
						c.Close()
					}
				}
			})
		})
	}
}

func cpu() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
