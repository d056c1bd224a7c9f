package pin

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

const (
	liveIP   = "192.0.2.1"
	silentIP = "2001:db8::1"
	closedIP = "192.0.2.2"
	never    = time.Hour
)

// answers returns a lookup that takes so long. With no IP addresses it fails.
func answers(after time.Duration, ips ...string) func(context.Context, string) ([]net.IPAddr, error) {
	return func(ctx context.Context, _ string) ([]net.IPAddr, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(after):
		}
		if len(ips) == 0 {
			return nil, errors.New("no answer")
		}
		var found []net.IPAddr
		for _, ip := range ips {
			found = append(found, net.IPAddr{IP: net.ParseIP(ip)})
		}
		return found, nil
	}
}

func connectToLive(ctx context.Context, _, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	if host == silentIP {
		<-ctx.Done()
	}
	if host != liveIP || ctx.Err() != nil {
		return nil, errors.New("no connection")
	}
	conn, _ := net.Pipe()
	return conn, nil
}

func TestDiallingAName(t *testing.T) {
	for _, c := range []struct {
		name          string
		system, hasty func(context.Context, string) ([]net.IPAddr, error)
		connects      bool
		takes         time.Duration
	}{
		{"all is well", answers(0, liveIP), answers(0, closedIP), true, 0},
		{"the first name server is dead", answers(5*time.Second, liveIP), answers(serverPatience, liveIP), true, hedgeDelay + serverPatience},
		{"every lookup is slower than the timeout", answers(5*time.Second, liveIP), answers(time.Second), true, 5 * time.Second},
		{"the first name server is slow and the second stale", answers(time.Second, liveIP), answers(serverPatience, closedIP), true, time.Second},
		{"the first name server is dead and the peer down", answers(never), answers(serverPatience, closedIP), false, hedgeDelay + serverPatience + DialTimeout},
		{"no name server answers", answers(never), answers(time.Second), false, lookupTimeout},
		{"there is no such name", answers(0), answers(0, liveIP), false, 0},
		{"only the last address works", answers(0, silentIP, closedIP, liveIP), answers(never), true, hedgeDelay},
		{"no address works", answers(time.Second, silentIP, closedIP), answers(never), false, time.Second + DialTimeout},
	} {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				began := time.Now()
				_, err := tcp{c.system, c.hasty, connectToLive}.dial(t.Context(), "node.example:7400", DialTimeout)
				if took := time.Since(began); (err == nil) != c.connects || took != c.takes {
					t.Errorf("the dial ended after %v with the error %v", took, err)
				}
			})
		})
	}
}

func TestTheHastyLookupLeavesASilentNameServer(t *testing.T) {
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	var conn net.Conn
	for { // a starved process can miss the dial's own timeout
		conn, err = hasty.Dial(t.Context(), "udp", silent.LocalAddr().String())
		if !os.IsTimeout(err) {
			break
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	conn.SetDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the wait for an answer ended with %v", err)
	}
}
