package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
)

// dialFrom opens a connection from another address of the loopback network.
func dialFrom(t *testing.T, host int, to Addr) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(host>>8), byte(host))}}
	conn, err := dialer.DialContext(t.Context(), "tcp", to.Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// linkOver makes a link on a connection, and returns once the server has judged it.
func linkOver(raw net.Conn, key *sign.PrivateKey) error {
	config := pin.Client(func(sign.PublicKey) bool { return true })
	config.NextProtos = []string{protocol}
	conn := tls.Client(raw, config)
	if err := conn.Handshake(); err != nil {
		return err
	}
	if err := Introduce(conn, key.Public(), key); err != nil {
		return err
	}
	conn.Write(header{kind: kindPing}.append(nil))
	_, err := next(conn)
	return err
}

// auditBeside has an auditor call a node on two lanes. Strangers make a link from each host
// of squatters before it calls, and from each of hosts before it is answered. The node expects
// a peer at each of the listed addresses.
func auditBeside(t *testing.T, squatters, hosts []int, listed ...string) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	server.Expect(peersAt(listed))
	server.Admit(func(Party) Standing { return Stranger })
	for _, host := range squatters {
		want(t, "", linkOver(dialFrom(t, host, to), sign.NewKey()))
	}
	auditor, _ := start(t, sign.NewKey(), "")
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, m := range []Method{{ID: 10, Name: "status", Lane: Prompt, Public: true}, {ID: 11, Name: "blocks", Lane: Fetch, Public: true}} {
		entered, release := blocks(server, m)
		defer release()
		calls.Go(func() {
			if _, err := auditor.Call(t.Context(), to, m, nil); err != nil {
				t.Errorf("the auditor was put out: %v", err)
			}
		})
		eventually(t, "the call arrives", func() bool { return entered.Load() == 1 })
	}
	for _, host := range hosts {
		want(t, "", linkOver(dialFrom(t, host, to), sign.NewKey()))
	}
}

func peersAt(addresses []string) map[sign.PublicKey]string {
	peers := make(map[sign.PublicKey]string)
	for _, address := range addresses {
		peers[sign.NewKey().Public()] = address
	}
	return peers
}

// addressOf returns an address on a host of dialFrom.
func addressOf(host int) string { return fmt.Sprintf("127.1.%d.%d:7000", host>>8, host&255) }

// hostsInTurn returns a host for each of so many links.
func hostsInTurn(links, hosts int) (all []int) {
	for link := range links {
		all = append(all, 1+link%hosts)
	}
	return all
}

func TestOneHostCannotKeepOutAnotherStranger(t *testing.T) {
	auditBeside(t, nil, hostsInTurn(4*maxStrangers, 1))
}

// Beside squatters with a link each, a stranger that calls on two lanes has the most links of any host.
func TestSquattersDoNotMakeAStrangerEvictItself(t *testing.T) {
	auditBeside(t, hostsInTurn(maxStrangers, maxStrangers), nil)
}

func TestManyHostsCannotKeepOutAStranger(t *testing.T) {
	auditBeside(t, nil, hostsInTurn(4*maxStrangers, maxStrangers))
}

// The node that is locked out calls from a listed address, and so do the liars.
func TestListedHostsCannotKeepOutAStrangerAtAListedAddress(t *testing.T) {
	listed := []string{"127.0.0.1:7000"}
	for _, host := range hostsInTurn(maxStrangers, maxStrangers) {
		listed = append(listed, addressOf(host))
	}
	auditBeside(t, nil, hostsInTurn(10*maxStrangers, maxStrangers), listed...)
}

func TestHundredsOfHostsCannotKeepOutAStranger(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 69, `the auditor was put out`, func(t *testing.T) {
		auditBeside(t, nil, hostsInTurn(maxUnknown+maxStrangers, maxUnknown/4))
	})
}

// A distant dealer's handshake takes longer than one host needs to open a thousand connections.
func TestOneHostCannotKeepOutADealer(t *testing.T) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	dialFrom(t, 1, to)
	eventually(t, "the dealer is accepted", func() bool { return len(server.hosted()) == 1 })
	dealer := server.hosted()[0]
	for range maxHandshakes {
		dialFrom(t, 2, to)
	}
	want(t, "", linkOver(dialFrom(t, 2, to), sign.NewKey())) // so all the others have been accepted
	if context.Cause(dealer.ctx) == errEvicted {
		t.Error("the dealer's handshake was evicted")
	}
}

// A node that is locked out is a stranger, but it calls from where the registry lists it.
func TestManyHostsCannotKeepOutAStrangerAtAListedAddress(t *testing.T) {
	auditBeside(t, nil, hostsInTurn(4*maxStrangers, maxStrangers), "127.0.0.1:7000")
}

// A liar whose name resolves to this node has honest nodes call it as strangers.
func TestListedHostsCannotKeepOutAnAuditor(t *testing.T) {
	var listed []string
	for _, host := range hostsInTurn(maxStrangers, maxStrangers) {
		listed = append(listed, addressOf(host))
	}
	auditBeside(t, nil, hostsInTurn(4*maxStrangers, maxStrangers), listed...)
}

// The flood has no more links from any host than a dealer has, and some of its hosts are listed too.
func TestManyHostsCannotKeepOutADealer(t *testing.T) {
	const listed, proved, named, unknown, flood = 1001, 1002, 1003, 1004, 256
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	behindNAT, hasName := sign.NewKey(), sign.NewKey()
	name := Addr{Key: hasName.Public(), Address: "dealer.example:7000"}
	peers := peersAt([]string{addressOf(listed), addressOf(1), addressOf(2)})
	peers[behindNAT.Public()], peers[name.Key] = "192.0.2.1:7000", name.Address
	server.Expect(peers)
	server.Admit(func(p Party) Standing {
		if p.ID == behindNAT.Public() && p.Holds(p.ID) {
			return Insider
		}
		return Stranger
	})
	want(t, "", linkOver(dialFrom(t, proved, to), behindNAT))
	_, behindName := start(t, hasName, fmt.Sprintf("127.1.%d.%d:0", named>>8, named&255))
	server.sockets = resolver{address: behindName.Address}
	eventually(t, "the name is reached", func() bool { return server.Up(name) })

	dealers := []int{listed, proved, named, unknown}
	for _, host := range dealers {
		dialFrom(t, host, to)
	}
	eventually(t, "the dealers are accepted", func() bool { return len(server.hosted()) == 1+len(dealers) })
	handshakes := server.hosted()[1:]
	for _, host := range hostsInTurn(maxHandshakes+flood, flood) {
		dialFrom(t, host, to)
	}
	want(t, "", linkOver(dialFrom(t, 1, to), sign.NewKey())) // so all the others have been accepted
	for i, g := range handshakes {
		if dealers[i] != unknown && context.Cause(g.ctx) == errEvicted {
			t.Errorf("the handshake from %v was evicted", g.origin)
		}
	}
	if handshakes[len(dealers)-1].ctx.Err() == nil {
		t.Error("the flood ended no handshake at all")
	}
}

// A resolver leads every name to one address.
type resolver struct {
	TCP
	address string
}

func (r resolver) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return r.TCP.Dial(ctx, r.address)
}

// A liar makes one address after another its own, and leaves strangers' links from each.
func TestAPeerThatMovesAddsNoRoom(t *testing.T) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	liar := sign.NewKey()
	server.Expect(map[sign.PublicKey]string{liar.Public(): "192.0.2.1:7000"})
	server.Admit(func(p Party) Standing {
		if p.ID == liar.Public() {
			return Outsider
		}
		return Stranger
	})
	for host := 1; host <= 4; host++ {
		want(t, "", linkOver(dialFrom(t, host, to), liar))
		for range maxStrangers {
			want(t, "", linkOver(dialFrom(t, host, to), sign.NewKey()))
		}
	}
	strangers := 0
	for _, g := range server.hosted() {
		if g.is(Caller{}) && g.ctx.Err() == nil {
			strangers++
		}
	}
	if known := len(server.origins.now()); strangers > 2*maxStrangers || known > 2 {
		t.Errorf("the node keeps %d strangers' links, and knows %d origins", strangers, known)
	}
}
