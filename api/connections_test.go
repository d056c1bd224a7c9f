package api

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

// A guest is the far end of a connection.
type guest struct {
	net.Conn
	address netip.Addr
	closed  bool
}

func (g *guest) Close() error { g.closed = true; return nil }

func (g *guest) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(g.address, 1))
}

func (g *guest) Read(p []byte) (int, error) { return len(p), nil }

func arrive(cs *Connections, address int) *conn {
	return cs.add(&guest{address: netip.AddrFrom4([4]byte{10, 0, byte(address >> 8), byte(address)})}, nil)
}

func hungUp(c *conn) bool { return c.Conn.(*guest).closed }

// Each squatter has an address of its own, so that none holds more than a member.
func TestSquattersMakeWayAndCallersDoNot(t *testing.T) {
	cs := &Connections{maxCount: 32, maxWeight: maxWeight}
	caller, rested := arrive(cs, 0), arrive(cs, 1)
	caller.calls.Add(1)
	for range 100 {
		arrive(cs, 2).Close()
	}
	if hungUp(rested) {
		t.Fatal("connections that had ended were counted")
	}
	var squatters []*conn
	for i := range 1000 {
		squatters = append(squatters, arrive(cs, 2+i))
		if hungUp(squatters[i]) {
			t.Fatal("a newcomer was put out")
		}
	}
	open := 1
	for _, c := range squatters {
		if !hungUp(c) {
			open++
			c.calls.Add(1)
		}
	}
	if hungUp(caller) || !hungUp(rested) || open > 32 {
		t.Fatalf("%d are open; the caller is closed: %v; the idler: %v", open, hungUp(caller), hungUp(rested))
	}
	for ; open < 32; open++ {
		arrive(cs, 2000+open).calls.Add(1)
	}
	if !hungUp(arrive(cs, 3000)) {
		t.Error("a server full of callers took one more")
	}
}

// Honest members share an address with the hog, and their connections are older and idle.
func TestWhoeverHoldsMostConnectionsGivesWay(t *testing.T) {
	for name, hog := range map[string]*sign.PublicKey{"a stranger": nil, "a member": {0xff}} {
		cs := &Connections{maxCount: 256, maxWeight: maxWeight}
		var honest []*conn
		for i := range 200 {
			honest = append(honest, arrive(cs, 0))
			Call{conn: honest[i]}.Identify(&sign.PublicKey{byte(i)})
		}
		for range 5000 {
			c := arrive(cs, 0)
			Call{conn: c}.Identify(hog)
			c.calls.Add(1)
		}
		honest = append(honest, arrive(cs, 1))
		for _, c := range honest {
			if hungUp(c) || cs.Count() > 256 {
				t.Fatalf("%s had a member put out, or %d connections kept", name, cs.Count())
			}
		}
	}
}

func TestBytesThatLeadToNoCallAreCharged(t *testing.T) {
	cs := NewConnections()
	c := arrive(cs, 0)
	for range 100 {
		c.Read(make([]byte, 10_000))
	}
	if got := cs.weight.Load() * weightBytes; got < maxUnexplained {
		t.Errorf("a connection that may buffer %d bytes is charged %d", maxUnexplained, got)
	}
	c.called()
	if got := cs.weight.Load(); got != idleWeight {
		t.Errorf("after a call it weighs %d", got)
	}
}

func TestConnectionsLeaveFilesForTheRest(t *testing.T) {
	if most := NewConnections().maxCount; uint64(most) >= openFileLimit() {
		t.Errorf("%d connections, with %d files", most, openFileLimit())
	}
}

// Each attacker keeps few connections. The honest ones are older, and idle.
func TestManySmallHoldersCannotPutOutIdleControllers(t *testing.T) {
	for name, attack := range map[string]func(cs *Connections, i int){
		"strangers with an address for each connection": func(cs *Connections, i int) { arrive(cs, 1000+i) },
		"40 members": func(cs *Connections, i int) {
			Call{conn: arrive(cs, 1000+i)}.Identify(&sign.PublicKey{1: 1 + byte(i%40)})
		},
	} {
		cs := &Connections{maxCount: 512, maxWeight: maxWeight}
		var honest []*conn
		for i := range 200 {
			honest = append(honest, arrive(cs, i))
			Call{conn: honest[i]}.Identify(&sign.PublicKey{byte(i)})
		}
		for i := range 5000 {
			attack(cs, i)
		}
		if kept := len(slices.DeleteFunc(honest, hungUp)); kept < 200 {
			t.Errorf("%s put out %d of 200 controllers", name, 200-kept)
		}
	}
}

// A controller counts as a stranger until its handshake is over and it has made a call.
func TestNewcomersHaveTimeToShowTheirTokens(t *testing.T) {
	cs := &Connections{maxCount: 512, maxWeight: maxWeight}
	for i := range 512 {
		Call{conn: arrive(cs, i)}.Identify(&sign.PublicKey{byte(i), byte(i >> 8)})
	}
	var newcomers []*conn
	for i := range 2000 {
		newcomers = append(newcomers, arrive(cs, 1000+i))
		if i >= 100 && hungUp(newcomers[i-100]) {
			t.Fatalf("newcomer %d was put out within 100 arrivals", i-100)
		}
	}
}

// The busiest controller needs a second connection once it has 512 trades at one gateway. When idle
// controllers fill that gateway, it should close one of theirs, and not one with trades in flight.
func TestIdleConnectionsGoBeforeOneWithHundredsOfTrades(t *testing.T) {
	cs := &Connections{maxCount: 512, maxWeight: maxWeight}
	var links []*conn
	for _, trades := range []int32{callsPerLink, callsPerLink, 200} {
		c := arrive(cs, 0)
		Call{conn: c}.Identify(&sign.PublicKey{2: 1})
		c.calls.Store(trades)
		links = append(links, c)
	}
	for i := range 512 {
		Call{conn: arrive(cs, 1+i)}.Identify(&sign.PublicKey{byte(i), byte(i >> 8)})
	}
	for _, c := range links {
		if hungUp(c) {
			t.Errorf("a connection with %d trades in flight was closed, and %d idle ones were kept", c.calls.Load(), cs.Count()-1)
		}
	}
}
