package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"io"
	"net"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/ops/devnet"
)

var (
	// -relay-seats plays the attack that left one trade saved in 10 s before its fix. It is off because it asserts
	// real speed. Set it after changing links, as `make test-mob` does. See
	// journal/bugs/03-forwarded-addresses.md.
	relaySeats = flag.Int("relay-seats", 0, "seats in the attack by forwarded addresses, of which as many lie as may; it takes a minute")

	// -relay-passive tries the attack's weaker form, in which liars only pass bytes on. The test plays the stronger
	// form by default. Use the flag to learn whether a failure needs that form.
	relayPassive = flag.Bool("relay-passive", false, "the liars' addresses merely lead to the victim, as a DNS name would")
)

// startRealCluster starts real processes, and stops them when the test ends.
func startRealCluster(t *testing.T, o devnet.Options) *devnet.Cluster {
	t.Helper()
	program, err := exec.LookPath("sealed")
	check(t, err)
	c, err := devnet.Create(t.TempDir(), o)
	check(t, err)
	c.Command = []string{program}
	t.Cleanup(func() { c.Down(); c.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check(t, c.Up(ctx))
	return c
}

// saveFor saves one trade after another for a while. It returns how many got a receipt, and the longest gap.
func saveFor(t *testing.T, c *devnet.Cluster, period time.Duration) (saved int, gap time.Duration) {
	t.Helper()
	m, err := client.Open(c.ProfileDir("m0"))
	check(t, err)
	defer m.Close()
	to, err := m.Resolve(t.Context(), "m1")
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), period)
	defer cancel()
	for last := time.Now(); ctx.Err() == nil; {
		_, err := m.Submit(ctx, to, []byte("42 kWh"))
		gap = max(gap, time.Since(last))
		if err == nil {
			saved, last = saved+1, time.Now()
		}
	}
	return saved, gap
}

// A lying dealer controls its own address, and nothing else. It passes the bytes of whoever dials
// it to an honest dealer. If the caller proved its keys there, that dealer would take the link for
// one more of the caller's own, and close the caller's real links to make room.
//
// It asserts real speed. Package peer has its small form, TestLinksMeantForOthersDisplaceNoRealLink.
func TestLiarsThatForwardTheirAddressesDoNotStopSaving(t *testing.T) {
	if *relaySeats == 0 {
		t.Skip("needs -relay-seats, as in `make test-mob`")
	}
	c := startRealCluster(t, devnet.Options{Dealers: *relaySeats, Gateways: 2})
	nodes := c.Nodes()
	faulty := c.Genesis.Size().Faulty()
	liars, honest := nodes[:faulty], nodes[faulty:]
	victim := honest[0] // one more than can be spared
	check(t, c.Kill(liars...))

	saved, gap := saveFor(t, c, 10*time.Second)
	t.Logf("control, with %d of %d dealers silent: %d trades in 10 s, longest wait %v", len(liars), len(nodes), saved, gap.Round(time.Millisecond))
	if saved == 0 {
		t.Fatal("the control saved nothing")
	}

	ctx, stop := context.WithCancel(t.Context())
	var attack sync.WaitGroup
	defer attack.Wait()
	defer stop()
	var relayed atomic.Int64
	for _, liar := range liars {
		listener, err := net.Listen("tcp", liar.Address)
		check(t, err)
		context.AfterFunc(ctx, func() { listener.Close() })
		attack.Go(func() {
			for {
				caller, err := listener.Accept()
				if err != nil {
					return
				}
				relayed.Add(1)
				attack.Go(func() { forwardHandshake(ctx, caller, victim.Address) })
			}
		})
		if *relayPassive {
			continue
		}
		// A node that is dialled by the liar redials the liar at once, with no backoff.
		keys, err := c.CopyKeys(liar)
		check(t, err)
		for _, p := range honest {
			attack.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					for _, key := range keys {
						knockAt(p.Address, liar.Key, key)
					}
				}
			})
		}
	}
	saveFor(t, c, 5*time.Second) // the backoffs grow
	saved, gap = saveFor(t, c, 30*time.Second)
	t.Logf("under attack: %d trades in 30 s, longest wait %v, %d connections forwarded", saved, gap.Round(time.Millisecond), relayed.Load())
	if gap > 5*time.Second {
		t.Errorf("%d of %d dealers, who control only their own addresses, stopped saving for %v", len(liars), len(nodes), gap.Round(time.Second))
	}
}

// forwardHandshake passes a handshake and an introduction on. It then hangs up on the caller, so that
// it dials again, and keeps the victim's end open.
func forwardHandshake(ctx context.Context, caller net.Conn, address string) {
	defer caller.Close()
	victim, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return
	}
	defer victim.Close()
	defer context.AfterFunc(ctx, func() { victim.Close(); caller.Close() })()
	go func() {
		defer caller.Close()
		for encrypted := 0; encrypted < 2 || *relayPassive; { // TLS's Finished, and the introduction
			record := make([]byte, 5)
			if _, err := io.ReadFull(caller, record); err != nil {
				victim.Close()
				return
			}
			record = append(record, make([]byte, binary.BigEndian.Uint16(record[3:]))...)
			io.ReadFull(caller, record[5:])
			victim.Write(record)
			if record[0] == 23 {
				encrypted++
			}
		}
	}()
	io.Copy(caller, victim)
	if *relayPassive {
		return
	}
	io.Copy(io.Discard, victim)
}

// knockAt makes a link as a node, and closes it.
func knockAt(address string, id sign.PublicKey, key *sign.PrivateKey) {
	config := pin.Client(func(sign.PublicKey) bool { return true })
	config.NextProtos = []string{"sealed/1"}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Second}, "tcp", address, config)
	if err == nil {
		conn.SetDeadline(time.Now().Add(time.Second))
		peer.Introduce(conn, id, key)
		conn.Close()
	}
}
