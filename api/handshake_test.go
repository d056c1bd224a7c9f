package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/pin/pintest"
)

// A fixedStatus is a gateway that answers only Status.
type fixedStatus struct {
	GatewayServiceHandler
	status *StatusResponse
}

func (s fixedStatus) Status(context.Context, *StatusRequest) (*StatusResponse, error) {
	return s.status, nil
}

// serveStatus starts a server after change has had its way with it, and returns a client of it.
func serveStatus(t *testing.T, status *StatusResponse, change func(*Server, *sign.PrivateKey)) *Client {
	key := sign.NewKey()
	open := func(ctx context.Context, _ Call, serve func(context.Context) error) error { return serve(ctx) }
	server := NewServer(key, fixedStatus{status: status}, open, slog.New(slog.DiscardHandler))
	if overHTTP {
		server.WithoutFrames()
	}
	change(server, key)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(server, listener)
	client := NewClient(Audience{Gateway: key.Public()}, listener.Addr().String())
	t.Cleanup(func() { client.Close(); server.Close() })
	return client
}

func TestAClientRefusesACostlyCertificate(t *testing.T) {
	client := serveStatus(t, &StatusResponse{}, func(s *Server, key *sign.PrivateKey) {
		s.tls.Certificates = []tls.Certificate{pintest.CostlyCertificate(t, key)}
	})
	_, err := client.Status(t.Context())
	if !errors.Is(err, code.Unavailable) || !strings.Contains(err.Error(), pin.ErrLongHandshake.Error()) {
		t.Errorf("the call ended with %v", err)
	}
}

func TestAGatewayRefusesACostlyHelloAndServesBrowsersALongCertificate(t *testing.T) {
	client := serveStatus(t, &StatusResponse{}, func(s *Server, key *sign.PrivateKey) {
		certificate := pintest.CostlyCertificate(t, key)
		OpenToBrowsers(s, func() *tls.Certificate { return &certificate }, nil)
	})
	conn, err := tls.Dial("tcp", client.address, pintest.CostlyHello("h2"))
	if err == nil {
		conn.Close()
		t.Error("the gateway finished the handshake")
	}
	for _, major := range []int{1, 2} {
		browser := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: major == 2}
		defer browser.CloseIdleConnections()
		body := strings.NewReader("{" + strings.Repeat(" ", 2*pin.FromClient) + "}")
		response, err := (&http.Client{Transport: browser}).Post("https://"+client.address+GatewayServiceStatusProcedure, "application/json", body)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK || response.ProtoMajor != major {
			t.Errorf("a browser of HTTP/%d got %s by %s", major, response.Status, response.Proto)
		}
	}
}
