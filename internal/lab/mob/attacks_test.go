package mob

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// An attack is what a liar writes on each of its links, again and again.
type attack struct {
	name  string
	bytes []byte
	every time.Duration
	reads bool
}

var attacks = []attack{
	{"nothing", nil, time.Hour, true},
	{"calls that wait", calls(512, remote.Blocks, &remote.BlocksRequest{Height: 1 << 40, WaitMs: remote.MaxWaitMs}), 10 * time.Second, true},
	{"requests that never end", append(header(remote.Deliver, 0, remote.Deliver.MaxRequest), make([]byte, remote.Deliver.MaxRequest-1)...), time.Hour, true},
	{"unread history", calls(64, remote.Blocks, &remote.BlocksRequest{Position: 1, Manifests: true, Columns: true}), 10 * time.Second, false},
	{"unread news", calls(512, remote.Blocks, &remote.BlocksRequest{Position: 1 << 40, WaitMs: remote.MaxWaitMs, Manifests: true, Columns: true}), 10 * time.Second, false},
	{"unread refusals", calls(4096, peer.Method{ID: 255}, &remote.StatusRequest{}), time.Second, false},
}

func header(m peer.Method, call, size int) []byte {
	const kindCall = 2
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{kindCall, m.ID}, uint32(call)), uint32(size))
}

func calls[T any, P wire.Pointer[T]](count int, m peer.Method, request P) (frames []byte) {
	payload := wire.Marshal(request)
	for call := range count {
		frames = append(append(frames, header(m, call, len(payload))...), payload...)
	}
	return frames
}

// mount keeps up as many links as a key may have.
func (a attack) mount(ctx context.Context, key credential, victim devnet.Process) {
	config := pin.Client(func(sign.PublicKey) bool { return true })
	config.NextProtos = []string{"sealed/1"}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Control: narrow}, Config: config}
	var links sync.WaitGroup
	for range 8 {
		links.Go(func() {
			for pause := rand.N(spread); retry.Sleep(ctx, pause); pause = time.Second {
				if conn, err := dialer.DialContext(ctx, "tcp", victim.Address); err == nil {
					a.press(ctx, key, conn.(*tls.Conn))
				}
			}
		})
	}
	links.Wait()
}

func (a attack) press(ctx context.Context, key credential, conn *tls.Conn) {
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	if peer.Introduce(conn, key.id, key.secret) != nil {
		return
	}
	if a.reads {
		go io.Copy(io.Discard, conn)
	}
	for {
		if _, err := conn.Write(a.bytes); err != nil || !retry.Sleep(ctx, a.every) {
			return
		}
	}
}

// narrow gives a socket the segments of a real network and small buffers. On
// loopback the kernel would otherwise hold megabytes for each link.
func narrow(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10)
		syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 32<<10)
	})
}
