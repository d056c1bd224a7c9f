package peer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

var (
	echo   = Method{ID: 1, Name: "echo", Lane: Bulk, MaxRequest: 4 << 20, MaxReply: 4 << 20}
	vote   = Method{ID: 2, Name: "vote", Lane: Prompt, MaxRequest: 1 << 20}
	wait   = Method{ID: 3, Name: "wait", Lane: Prompt, MaxRequest: 16, MaxReply: 16}
	public = Method{ID: 4, Name: "public", Lane: Fetch, MaxRequest: 1 << 20, MaxReply: 1 << 20, Public: true}
)

func echoes(_ context.Context, _ Caller, request []byte) ([]byte, error) { return request, nil }

func start(t testing.TB, key *sign.PrivateKey, listen string) (*Links, Addr) {
	t.Helper()
	l, err := New(key, Options{Listen: listen, Metrics: prometheus.NewRegistry()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	l.Admit(func(Party) Standing { return Insider })
	l.Handle(echo, echoes)
	l.Handle(public, echoes)
	return l, Addr{Key: key.Public(), Address: l.Address(), Holds: key.Public()}
}

func pair(t testing.TB) (client, server *Links, to Addr) {
	client, _ = start(t, sign.NewKey(), "")
	server, to = start(t, sign.NewKey(), "127.0.0.1:0")
	return client, server, to
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never came true: %s", what)
		}
	}
}

func TestCallsOfEverySize(t *testing.T) {
	client, _, to := pair(t)
	sizes := []int{0, 1, 150, burstSize, 500_000, 4 << 20}
	for d := -2 * headerSize; d <= headerSize; d++ {
		sizes = append(sizes, recordSize+d, 3*recordSize+d)
	}
	var wg sync.WaitGroup
	for _, size := range sizes {
		wg.Go(func() {
			request := make([]byte, size)
			rand.Read(request)
			for range 3 {
				if reply, err := client.Call(t.Context(), to, echo, request); err != nil || !bytes.Equal(reply, request) {
					t.Errorf("%d bytes came back as %d: %v", size, len(reply), err)
				}
			}
		})
	}
	wg.Wait()
}

func TestMessagesArriveInOrder(t *testing.T) {
	client, server, to := pair(t)
	var next atomic.Uint64
	server.Handle(vote, func(_ context.Context, _ Caller, m []byte) ([]byte, error) {
		if want := digest.U64(next.Add(1) - 1); !bytes.HasPrefix(m, want) {
			t.Errorf("got message %x, want %x", m[:8], want)
		}
		return nil, nil
	})
	const count = 5000
	for i := range uint64(count) {
		client.Send(to, vote, append(digest.U64(i), make([]byte, i%100/99*40_000)...))
	}
	eventually(t, "all arrive", func() bool { return next.Load() == count })
}

func TestErrorsCrossTheLink(t *testing.T) {
	client, server, to := pair(t)
	for _, c := range []struct {
		err  error
		want code.Error
	}{
		{fmt.Errorf("wrapped: %w", code.Throttled.After(time.Second, "wait")), code.Error{Code: code.Throttled, Message: "wait", RetryAfter: time.Second}},
		{code.UnknownID, code.Error{Code: code.UnknownID, Message: "unknown_id"}},
		{code.BadShare.Errorf("\x1b[2J"), code.Error{Code: code.BadShare, Message: "?[2J"}},
		{errors.New("a private detail"), code.Error{Code: code.Internal, Message: "the peer failed; its log says why"}},
	} {
		server.Handle(wait, func(context.Context, Caller, []byte) ([]byte, error) { return nil, c.err })
		_, err := client.Call(t.Context(), to, wait, nil)
		if got, ok := errors.AsType[*code.Error](err); !ok || *got != c.want {
			t.Errorf("%v arrived as %v", c.err, err)
		}
	}
}

func TestCancellationReachesTheHandler(t *testing.T) {
	client, server, to := pair(t)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	server.Handle(wait, func(ctx context.Context, _ Caller, _ []byte) ([]byte, error) {
		cancel()
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	})
	if _, err := client.Call(ctx, to, wait, nil); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	<-ended
}

// The linger here is an hour, so a call that is answered has not waited it out.
func TestACallLingersOnlyForCompany(t *testing.T) {
	client, server, to := pair(t)
	patient := Method{ID: 5, Name: "patient", Lane: Prompt, MaxRequest: 16, MaxReply: 16, Linger: time.Hour}
	server.Handle(patient, echoes)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	want(t, "", errOf(client.Call(ctx, to, patient, nil))) // alone on its link

	entered, release := blocks(server, wait)
	defer release()
	go client.Call(ctx, to, wait, nil)
	eventually(t, "the link is busy", func() bool { return entered.Load() == 1 })

	brief := patient
	brief.Linger = time.Millisecond
	want(t, "", errOf(client.Call(ctx, to, brief, nil))) // no company comes, and its reply does not wait either
}

func TestLingeringFramesLeaveWithTheNextPromptOne(t *testing.T) {
	k := newLink(t.Context())
	for call := range uint32(3) {
		k.push(frame{kind: kindCall, call: call, linger: time.Hour}, maxQueued)
	}
	if len(k.wake) != 0 {
		t.Fatal("a frame that lingers woke the writer")
	}
	k.push(frame{kind: kindCall, call: 3}, maxQueued)
	if burst := k.take(nil); len(k.wake) != 1 || len(burst) != 4 || burst[0].call != 0 || burst[3].call != 3 {
		t.Fatalf("the writer was woken %d times, for %v", len(k.wake), burst)
	}
	// The alarm is set afresh for the next frame.
	<-k.wake
	k.push(frame{kind: kindCall, linger: time.Millisecond}, maxQueued)
	eventually(t, "the linger runs out", func() bool { return len(k.wake) == 1 })
}

// slowDialler takes a while over each connection.
type slowDialler struct{ TCP }

const slowDial = 50 * time.Millisecond

func (s slowDialler) Dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(slowDial)
	return s.TCP.Dial(ctx, address)
}

func TestOnlyTheFirstCallReportsAWaitForItsLink(t *testing.T) {
	_, to := start(t, sign.NewKey(), "127.0.0.1:0")
	client, err := New(sign.NewKey(), Options{Sockets: slowDialler{}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var waited [2]time.Duration
	for i := range waited {
		if _, err := client.Call(WithDialTime(t.Context(), &waited[i]), to, echo, nil); err != nil {
			t.Fatal(err)
		}
	}
	if waited[0] < slowDial || waited[1] != 0 {
		t.Errorf("the calls waited %v", waited)
	}
}
