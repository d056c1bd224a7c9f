package peer

import (
	"crypto/tls"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/pin/pintest"
)

func TestANodeRefusesACostlyHello(t *testing.T) {
	_, to := start(t, sign.NewKey(), "127.0.0.1:0")
	conn, err := tls.Dial("tcp", to.Address, pintest.CostlyHello(protocol))
	if err == nil {
		conn.Close()
		t.Error("the node finished the handshake")
	}
}

func TestADiallerRefusesACostlyCertificate(t *testing.T) {
	key := sign.NewKey()
	config := pin.Server(key)
	config.Certificates, config.NextProtos = []tls.Certificate{pintest.CostlyCertificate(t, key)}, []string{protocol}
	liar, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	defer liar.Close()
	client, _ := start(t, sign.NewKey(), "")
	client.Send(Addr{Key: key.Public(), Address: liar.Addr().String(), Holds: key.Public()}, vote, nil)
	conn, err := liar.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.(*tls.Conn).Handshake() == nil {
		t.Error("the dialler finished the handshake")
	}
}

// The limits on a handshake must leave room for the longest honest introduction.
func TestEndsThatShowTheMostKeysCanLink(t *testing.T) {
	client, server, to := pair(t)
	keys := make([]*sign.PrivateKey, MaxShown)
	for i := range keys {
		keys[i] = sign.NewKey()
	}
	client.Show(keys[0].Public(), keys...)
	server.Show(to.Key, keys...)
	to.Holds = keys[MaxShown-1].Public()
	want(t, "", errOf(client.Call(t.Context(), to, echo, make([]byte, 1<<20))))
}
