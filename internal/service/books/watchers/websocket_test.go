package watchers

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

// watchFromPage opens a watch inside a WebSocket.
func (o *office) watchFromPage(name string) *member {
	socket, _, err := new(websocket.Dialer).Dial("ws://"+o.address+officeapi.WatchPath, http.Header{"Origin": {"https://trade.example.com"}})
	o.must(err)
	o.t.Cleanup(func() { socket.Close() })
	settings := pin.Client(func(key sign.PublicKey) bool { return key == keyOf("office").Public() })
	settings.Certificates, settings.NextProtos = []tls.Certificate{pin.Certificate(keyOf(name))}, []string{officeapi.WatchProtocol}
	m := &member{o, tls.Client(&tunnel{Conn: socket.NetConn(), socket: socket, message: http.NoBody}, settings)}
	m.conn.SetDeadline(time.Now().Add(ample))
	m.send(&officeapi.Watch{Ledger: testLedger, Epoch: 1})
	return m
}

func TestAPageWatchesByAWebSocketInAnyProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("workers need Linux")
	}
	t.Parallel()
	o := newOffice(t, 1, 1)
	o.watchFromPage("nobody").expect("unknown_member, end")
	o.eventually("the stranger has left", func() bool { return o.pool.Watchers() == 0 })
	var pages []*member
	for _, name := range []string{"ann", "bob"} {
		pages = append(pages, o.watchFromPage(name))
		pages[len(pages)-1].expect("pong 0, pong 0")
	}
	if n := o.pool.Processes(); n != 2 {
		t.Errorf("the two pages are served by %d processes", n)
	}
	o.bulk = 60 << 10
	o.trade("ann", "bob")
	for i, page := range pages {
		page.expect(fmt.Sprint("committee 1, block ", o.horizon.TimeMs, ", batch, trade ", i+1))
	}
	o.retire("bob")
	pages[1].expect("unknown_member, end")
}

func TestARequestThatOpensNoWebSocketIsClosed(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 4, 0)
	start := "GET " + officeapi.WatchPath + " HTTP/1.1\r\nHost: office\r\n"
	for request, want := range map[string]string{start + "\r\n": "HTTP/1.1 426", start + "junk\r\n\r\n": "", start + "Cookie: " + strings.Repeat("a", maxUpgradeBytes): ""} {
		conn, err := net.Dial("tcp", o.address)
		o.must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(ample))
		io.WriteString(conn, request)
		answer, err := io.ReadAll(conn)
		if timeout, is := err.(net.Error); is && timeout.Timeout() || !strings.HasPrefix(string(answer), want) {
			t.Errorf("%.60q gives %q and %v", request, answer, err)
		}
	}
	o.eventually("all have left", func() bool { return o.pool.Watchers() == 0 })
}

// openTunnel returns both ends of a WebSocket in memory. The page's end is the bare connection, whose answers are dropped.
func openTunnel(t *testing.T) (page, stream net.Conn) {
	page, raw := net.Pipe()
	t.Cleanup(func() { page.Close() })
	go io.Copy(io.Discard, page)
	go io.WriteString(page, "GET "+officeapi.WatchPath+" HTTP/1.1\r\nHost: office\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	stream, err := streamOf(t.Context(), raw)
	if err != nil {
		t.Fatal(err)
	}
	return page, stream
}

func TestAWebSocketTakesFewFramesThatCarryNothing(t *testing.T) {
	const mask, frames = "\x00\x00\x00\x00", 2000
	ping, empty, oneByte := "\x89\x80"+mask, "\x82\x80"+mask, "\x82\x81"+mask+"a"
	memberPing := "\x82\xab" + mask + strings.Repeat("a", 43)
	for name, c := range map[string]struct {
		each    string
		carried int
		want    error
	}{
		"pings":               {ping, 0, errIdleFrames},
		"empty messages":      {empty, 0, errIdleFrames},
		"a byte to a message": {oneByte, frames, nil},
		"a proxy that pings":  {strings.Repeat(ping, 6) + memberPing, 43 * frames, nil},
	} {
		page, stream := openTunnel(t)
		go io.WriteString(page, strings.Repeat(c.each, frames)+oneByte)
		if _, err := io.ReadFull(stream, make([]byte, c.carried+1)); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
