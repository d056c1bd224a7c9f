package peer

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"

	"tidewater.example/sealed/internal/knownbug"
	"tidewater.example/sealed/internal/pin"
	"tidewater.example/sealed/internal/sign"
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
// of squatters before it calls, and from each of hosts before it is answered.
func auditBeside(t *testing.T, squatters, hosts []int) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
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
	knownbug.Fails(t, 69, `the auditor was put out`, func(t *testing.T) {
		auditBeside(t, nil, hostsInTurn(4*maxStrangers, maxStrangers))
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
