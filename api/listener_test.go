package api

import (
	"crypto/tls"
	"net"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

// endlessCallers is a listener at which a silent caller is always waiting.
type endlessCallers struct{ net.Listener }

func (endlessCallers) Accept() (net.Conn, error) {
	near, _ := net.Pipe()
	return near, nil
}

func TestStrangersAtAListenerGiveWayToAMembersCall(t *testing.T) {
	set := &Connections{maxCount: 64, maxWeight: maxWeight}
	listener := set.Listener(endlessCallers{})
	members, _ := listener.Accept()
	strangers, _ := listener.Accept()
	defer ServingMember(ConnContext(t.Context(), tls.Server(members, nil)), sign.PublicKey{1})()
	for range 1000 {
		listener.Accept()
	}
	if members.(*conn).closed || !strangers.(*conn).closed || set.Count() > 64 {
		t.Errorf("%d connections are open; the member's is closed: %v", set.Count(), members.(*conn).closed)
	}
}
