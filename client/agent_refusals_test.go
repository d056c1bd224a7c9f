package client_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/internal/storage/profiles"
)

func TestAnAgentRefusesNoOfferForGoodWhileANewKeyAwaitsItsDecree(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	p, err := profiles.Load(profile)
	g.must(err)
	g.must(p.ReplaceKey([32]byte{newAnn}))
	call, terms := g.serveAgent(profile), proposal("2030-01-01T00:00:00Z", time.Now().Add(time.Hour))
	if status := call("POST /v1/offers", "k", terms, nil); status != 503 {
		t.Errorf("before the decree the offer gets %d", status)
	}
	g.replaceKeys("ann", newAnn)
	if status := call("POST /v1/offers", "k", terms, nil); status != 200 {
		t.Errorf("after the decree it gets %d", status)
	}
}

// A hastyListener's connections time out after their first read, as if the caller had been paused.
type hastyListener struct{ net.Listener }

type hastyConn struct {
	net.Conn
	begun bool
}

func (l hastyListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &hastyConn{Conn: c}, err
}

func (c *hastyConn) Read(p []byte) (int, error) {
	if c.begun {
		return 0, os.ErrDeadlineExceeded
	}
	c.begun = true
	return c.Conn.Read(p)
}

func TestAnAgentTellsACutOffUploadFromAPausedOne(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	for _, want := range []client.Code{client.ErrMalformed, client.ErrUnavailable} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		g.must(err)
		if want == client.ErrUnavailable {
			listener = hastyListener{listener}
		}
		profile := g.install(1)
		g.serveAgentOn(profile, listener)
		token, err := os.ReadFile(filepath.Join(profile, agent.TokenFile))
		g.must(err)
		conn, err := net.Dial("tcp", listener.Addr().String())
		g.must(err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST /v1/trades?to=bob HTTP/1.1\r\nHost: agent\r\nIdempotency-Key: order\r\nAuthorization: Bearer %s\r\nContent-Length: 10\r\n\r\nhalf", token)
		g.must(err, conn.(*net.TCPConn).CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		g.must(err)
		var problem agent.Problem
		g.must(json.NewDecoder(response.Body).Decode(&problem))
		if problem.Code != want {
			t.Errorf("the upload gets %v, and not %s", &problem, want)
		}
	}
}
