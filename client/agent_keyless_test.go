package client_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/service/agent"
)

const keylessTrade = "POST /v1/trades?to=bob&wait=300"

// It is not parallel, since another test's child process holds every socket open between its fork and its exec.
func TestAKeylessRepeatIsRefusedIfTheAnswerWasNotRead(t *testing.T) {
	g := newGrid(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	g.must(err)
	profile := g.install(1)
	call := g.serveAgentOn(profile, listener)
	for range 2 {
		if status := call(keylessTrade, "", []byte("read"), new(agent.Receipt)); status != 200 {
			t.Fatalf("a trade whose equal was answered gets %d", status)
		}
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	g.must(err)
	token, err := os.ReadFile(filepath.Join(profile, agent.TokenFile))
	g.must(err)
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 6\r\n\r\nunread", keylessTrade, listener.Addr(), token)
	_, err = conn.Read(make([]byte, 1))
	g.must(err, conn.Close())
	var problem agent.Problem
	if status := call(keylessTrade, "", []byte("unread"), &problem); status != 409 || problem.SavedAs == nil {
		t.Errorf("the repeat gets %d and %+v", status, problem)
	}
	if status := g.serveAgent(g.backUp(profile))(keylessTrade, "", []byte("unread"), nil); status != 409 {
		t.Errorf("after a restart it gets %d", status)
	}
}

func TestAKeylessRepeatIsRefusedIfTheAgentDiedBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, crashed := g.install(1), make(chan string, 1)
	g.inFlight(func() { crashed <- g.backUp(profile) })
	g.serveAgent(profile)(keylessTrade, "", body, nil)
	left := <-crashed
	g.must(os.RemoveAll(filepath.Join(left, "agent", "queue"))) // an entry leaves it before its caller is answered
	if status := g.serveAgent(left)(keylessTrade, "", body, nil); status != 409 {
		t.Errorf("the repeat gets %d", status)
	}
}

func TestAKeylessRepeatIsRefusedIfItsCallerLostTheAnswer(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 556, `traded twice`, func(t *testing.T) {
		g := newGrid(t)
		call := g.serveAgent(g.install(1))
		var first, again agent.Receipt
		call(keylessTrade, "", body, &first)
		if status := call(keylessTrade, "", body, &again); status == 200 && again.ID != first.ID {
			t.Error("the request is traded twice")
		}
	})
}
