package watchers

import (
	"io"
	"net"
	"strings"
	"testing"
	"testing/iotest"

	"tidewater.example/sealed/internal/net/officeapi"
)

func TestARequestForAWebSocketMayComeInPieces(t *testing.T) {
	const request = "GET " + officeapi.WatchPath + " HTTP/1.1\r\nHost: office\r\n\r\n"
	recognised := func(from io.Reader) bool {
		conn, _ := net.Pipe()
		first, _ := readHello(mute{conn, from})
		return asksForWebSocket(first)
	}
	if !recognised(strings.NewReader(request)) {
		t.Fatal("a whole request is not recognised")
	}
	if !recognised(iotest.OneByteReader(strings.NewReader(request))) {
		t.Error("a request that comes byte by byte is not taken for a WebSocket's")
	}
}
