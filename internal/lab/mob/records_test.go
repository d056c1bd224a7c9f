package mob

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/pin/pintest"
)

// Each standby introduces itself on its eight links, and then begins a TLS handshake message that it never
// finishes. The threat model says that all 536 take a dealer to 1.2 GiB at the most.
func TestUnfinishedTLSMessagesDoNotAddUp(t *testing.T) {
	for name, attacks := range map[string]bool{"control: links alone": false, "unfinished messages": true} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			before := s.peak()
			var links sync.WaitGroup
			var held atomic.Int32
			for i := range 8 * len(s.keys) {
				links.Go(func() {
					retry.Sleep(ctx, rand.N(2*spread))
					var keyLog strings.Builder
					config := pin.Client(func(sign.PublicKey) bool { return true })
					config.NextProtos, config.KeyLogWriter = []string{"sealed/1"}, &keyLog
					dialer := tls.Dialer{NetDialer: &net.Dialer{Control: narrow}, Config: config}
					dialled, err := dialer.DialContext(ctx, "tcp", s.victim.Address)
					if err != nil {
						return
					}
					conn, key := dialled.(*tls.Conn), s.keys[i/8]
					defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
					defer conn.NetConn().Close()
					if peer.Introduce(conn, key.id, key.secret) != nil || conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
						return
					}
					retry.Sleep(ctx, time.Second)
					if attacks {
						conn.NetConn().Write(pintest.UnfinishedMessage(keyLog.String()))
					}
					conn.Read(make([]byte, 1))
					if ctx.Err() != nil {
						held.Add(1)
					}
				})
			}
			s.trade(ctx)
			links.Wait()
			t.Logf("%d links stayed open, and the dealer went from %d to %d MiB", held.Load(), before, s.peak())
			if s.peak() > 1241 {
				t.Error("that is over the documented bound")
			}
		})
	}
}
