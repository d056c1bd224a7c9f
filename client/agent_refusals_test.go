package client_test

import (
	"bufio"
	"crypto/sha256"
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

// queueAsEarlierBuild writes a trade with bob into an agent's queue, as e4252846 did.
func (g *grid) queueAsEarlierBuild(profile, key string) {
	quoted, err := json.Marshal(key)
	g.must(err)
	sum := sha256.Sum256(quoted)
	ticket, dir := fmt.Sprintf("%x", sum[:16]), filepath.Join(profile, "agent", "queue")
	line, err := json.Marshal(map[string]any{"ticket": ticket, "key": key, "kind": "trade", "to": "bob", "queued_at": time.Now(), "state": "queued", "body": body})
	g.must(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, ticket), fmt.Appendf(nil, "%s\n%x\n", line, sha256.Sum256(line)), 0o600))
}

func TestAnAgentSavesWhatAnEarlierBuildQueuedUnderAnOddKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	g.order(profile, "saved", body)
	g.queueAsEarlierBuild(profile, "site\t7")
	g.queueAsEarlierBuild(profile, "saved\u200b")
	call := g.serveAgent(profile)
	for key, position := range map[string]uint64{"site\t7": 2, "saved\u200b": 1} {
		var receipt agent.Receipt
		if status := call("POST /v1/trades?to=bob&wait=300", key, body, &receipt); status != 200 || receipt.Position != position {
			t.Errorf("the key %+q gets %d, and position %d", key, status, receipt.Position)
		}
	}
	if status := call("POST /v1/trades?to=bob&wait=300", "site\t8", body, nil); status != 400 {
		t.Errorf("a new key with a tab gets %d", status)
	}
}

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
