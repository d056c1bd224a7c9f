package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/sealed/api/internal/frames"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func raced() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestALyingGatewayCannotFillAMembersMemory(t *testing.T) {
	const size = 8 << 20
	// The race detector allocates twice for each growth of a buffer, and empties pools.
	measurable := !raced()
	for name, c := range map[string]struct {
		status int
		format string
		body   []byte
	}{
		"empty blocks":    {200, "proto", bytes.Repeat([]byte{0x0a, 0}, size/2)},
		"empty manifests": {200, "proto", protowire.AppendBytes([]byte{0x0a}, bytes.Repeat([]byte{0x12, 0}, size/2))},
		"empty details":   {503, "json", slices.Concat([]byte(`{"details":[`), bytes.Repeat([]byte("{},"), size/3), []byte("{}]}"))},
	} {
		key := sign.NewKey()
		liar := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/"+c.format)
			w.WriteHeader(c.status)
			w.Write(c.body)
		}))
		liar.TLS, liar.EnableHTTP2 = pin.Server(key), true
		if !overHTTP && c.status == http.StatusOK {
			liar.TLS.NextProtos = []string{frames.Protocol}
			liar.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){frames.Protocol: answerInFrames(c.body)}
		}
		liar.StartTLS()
		client := NewClient(Audience{Gateway: key.Public()}, liar.Listener.Addr().String())

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := client.Blocks(t.Context(), nil, &BlocksRequest{})
		runtime.ReadMemStats(&after)
		if times := (after.TotalAlloc - before.TotalAlloc) / size; !errors.Is(err, code.Unavailable) || measurable && times > 10 {
			t.Errorf("%s: took %d times their size, and ended with %.200v", name, times, err)
		} else {
			t.Logf("%s: took %d times their size: %v", name, times, err)
		}
		client.Close()
		liar.Close()
	}
}

// answerInFrames serves a connection, and answers each call with the same bytes.
func answerInFrames(answer []byte) func(*http.Server, *tls.Conn, http.Handler) {
	server := frames.Server{MaxRequest: MaxRequest, ReadTimeout: readTimeout, AnswerTimeout: answerTimeout, IdleTimeout: idleTimeout}
	server.Handle = func(ctx context.Context, r *frames.Request) *code.Error {
		r.ReadBody()
		r.Answer(ctx, func([]byte) ([]byte, error) { return answer, nil })
		return nil
	}
	return func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		ended := make(chan struct{})
		server.Serve(context.Background(), conn, func() { close(ended) })
		<-ended
	}
}

// The console keeps each second of a gateway's status for five minutes.
func TestAClientKeepsNoUnknownFields(t *testing.T) {
	second := &Second{Unix: 7}
	second.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 1<<16)))
	client := serveStatus(t, &StatusResponse{Seconds: []*Second{second}}, func(*Server, *sign.PrivateKey) {})
	status, err := client.Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if got := status.Seconds[0]; got.Unix != 7 || len(got.ProtoReflect().GetUnknown()) > 0 {
		t.Errorf("second %d came with %d unknown bytes", got.Unix, len(got.ProtoReflect().GetUnknown()))
	}
}

// A process may have thousands of trades in flight at a liar, which can answer them all at once. It
// can also choose Connect for its client, so the bound must hold both ways.
func TestAnAnswerToATradeIsNoLargerThanAReceipt(t *testing.T) {
	for size, want := range map[int]code.Code{ledger.MaxReceiptBytes: "", 1 << 20: code.Unavailable} {
		client := answeringWith(t, size)
		if _, err := client.Submit(t.Context(), nil, nil); code.Of(err) != want {
			t.Errorf("a receipt of %d bytes: %v", size, err)
		}
		if _, err := client.Lookup(t.Context(), nil, new(LookupRequest)); code.Of(err) != want {
			t.Errorf("a look-up's answer of %d bytes: %v", size, err)
		}
	}
}

// A part of 64 seats' largest batch takes under 11 KB.
func TestAPartOfAManifestIsNoLargerThanAPiece(t *testing.T) {
	for size, want := range map[int]code.Code{12_000: "", 17_000: code.Unavailable} {
		if _, err := answeringWith(t, size).ManifestPart(t.Context(), nil, new(ManifestPartRequest)); code.Of(err) != want {
			t.Errorf("a part of %d bytes: %v", size, err)
		}
	}
}

func TestAPieceOfARosterIsNoLargerThanTheLargestHead(t *testing.T) {
	const gatewayBytes = 2*(4+committee.MaxText) + len(sign.PublicKey{}) + 8
	const largest = 2*genesis.MaxGateways*gatewayBytes + genesis.MaxSuccessionBytes + 128<<10 // the rest is for a pin, endorsements and events
	for size, want := range map[int]code.Code{largest: "", 3 << 20: code.Unavailable} {
		if _, err := answeringWith(t, size).Roster(t.Context(), nil, new(RosterRequest)); code.Of(err) != want {
			t.Errorf("an answer of %d bytes: %v", size, err)
		}
	}
}

// answeringWith returns the client of a gateway that answers every call with so many bytes in the first field.
func answeringWith(t *testing.T, size int) *Client {
	key, body := sign.NewKey(), protowire.AppendBytes([]byte{0x0a}, make([]byte, size))
	liar := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		w.Write(body)
	}))
	liar.TLS, liar.EnableHTTP2 = pin.Server(key), true
	if !overHTTP {
		liar.TLS.NextProtos = []string{frames.Protocol}
		liar.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){frames.Protocol: answerInFrames(body)}
	}
	liar.StartTLS()
	client := NewClient(Audience{Gateway: key.Public()}, liar.Listener.Addr().String())
	t.Cleanup(liar.Close)
	t.Cleanup(client.Close)
	return client
}
