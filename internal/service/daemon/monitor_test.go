package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// Whoever replaces machines one by one takes the next when the last is ready.
func TestANodeThatOwesItsColumnsIsNotReady(t *testing.T) {
	for _, owes := range []bool{false, true} {
		if err := checkReady(&remote.StatusReply{CaughtUp: true, Owes: owes}); (err != nil) != owes {
			t.Errorf("it owes its columns: %v, and the verdict is %v", owes, err)
		}
	}
}

func TestADealerWithNoVaultShareIsNotReady(t *testing.T) {
	for _, vault := range []bool{false, true} {
		if err := checkReady(&remote.StatusReply{CaughtUp: true, Dealer: true, Voting: true, Vault: vault}); (err == nil) != vault {
			t.Errorf("it has its share: %v, and the verdict is %v", vault, err)
		}
	}
}

// A wiped dealer abstains for two blocks, and ordering stops for good if over f do so at once.
func TestADealerThatDoesNotVoteIsNotReady(t *testing.T) {
	for _, voting := range []bool{false, true} {
		if err := checkReady(&remote.StatusReply{CaughtUp: true, Dealer: true, Voting: voting, Vault: true}); (err == nil) != voting {
			t.Errorf("it votes: %v, and the verdict is %v", voting, err)
		}
	}
}

func TestMonitor(t *testing.T) {
	const here, elsewhere = "127.0.0.1:1", "192.0.2.1:1"
	for _, c := range []struct {
		path, from string
		unready    error
		want       int
	}{
		{"/metrics", elsewhere, nil, http.StatusOK},
		{"/healthz", elsewhere, errors.New("behind"), http.StatusOK},
		{"/readyz", elsewhere, nil, http.StatusOK},
		{"/readyz", elsewhere, errors.New("behind"), http.StatusServiceUnavailable},
		{"/debug/pprof/goroutine", here, nil, http.StatusOK},
		{"/debug/pprof/goroutine", elsewhere, nil, http.StatusForbidden},
		{"/debug/pprof/profile", elsewhere, nil, http.StatusForbidden},
		{"/debug/pprof/trace", elsewhere, nil, http.StatusForbidden},
	} {
		request, response := httptest.NewRequest("GET", c.path, nil), httptest.NewRecorder()
		request.RemoteAddr = c.from
		monitor(prometheus.NewRegistry(), func(context.Context) error { return c.unready }).ServeHTTP(response, request)
		if response.Code != c.want {
			t.Errorf("%s from %s: got %d, want %d", c.path, c.from, response.Code, c.want)
		}
	}
}

func TestIdleConnectionsToTheMonitorAreClosedAndHideNothing(t *testing.T) {
	const crowd, most = 300, 64
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ports, release, err := devnet.ReservePorts(1)
	must(err)
	defer release()
	address := fmt.Sprint("127.0.0.1:", ports[0])
	server, err := startMonitor(address, prometheus.NewRegistry(), nil, slog.New(slog.DiscardHandler))
	must(err)
	defer server.Close()

	closed := make(chan bool, crowd)
	for range crowd {
		conn, err := net.Dial("tcp", address)
		must(err)
		defer conn.Close()
		fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
		must(conn.SetReadDeadline(time.Now().Add(time.Minute)))
		go func() {
			_, err := io.Copy(io.Discard, conn)
			closed <- !errors.Is(err, os.ErrDeadlineExceeded)
		}()
	}
	for n := range crowd - most {
		if !<-closed {
			t.Fatalf("the monitor keeps %d idle connections", crowd-n)
		}
	}
	response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + address + "/healthz")
	must(err)
	response.Body.Close()
}

// A stalledCaller takes no answer until it is released.
type stalledCaller struct {
	*httptest.ResponseRecorder
	stalled, released chan struct{}
}

func (c stalledCaller) Write(p []byte) (int, error) {
	select {
	case c.stalled <- struct{}{}:
	case <-c.released:
	}
	<-c.released
	return len(p), nil
}

func TestCallersThatStallKeepNoScrapeOut(t *testing.T) {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: "one"}))
	handler := monitor(metrics, nil)
	stalled, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	for range 2 * maxGatherings {
		go handler.ServeHTTP(stalledCaller{httptest.NewRecorder(), stalled, released}, httptest.NewRequest("GET", "/metrics", nil))
		<-stalled
	}
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest("GET", "/metrics", nil))
	if response.Code != http.StatusOK {
		t.Errorf("the scrape gets %d", response.Code)
	}

	server, err := startMonitor("127.0.0.1:0", metrics, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	if server.ReadTimeout == 0 || server.WriteTimeout == 0 {
		t.Error("a caller may stall for ever")
	}
}
