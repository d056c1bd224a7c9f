package api

import (
	"crypto/tls"
	"net"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

func TestStrangersAtAListenerGiveWayToAMembersCall(t *testing.T) {
	set := &Connections{maxCount: 64, maxWeight: maxWeight}
	accept := func() net.Conn { // a silent caller
		near, _ := net.Pipe()
		tracked := set.Track(near)
		SpeaksHTTP(tracked)
		return tracked
	}
	members, strangers := accept(), accept()
	defer ServingMember(ConnContext(t.Context(), tls.Server(members, nil)), sign.PublicKey{1})()
	for range 1000 {
		accept()
	}
	if members.(*conn).closed || !strangers.(*conn).closed || set.Count() > 64 {
		t.Errorf("%d connections are open; the member's is closed: %v", set.Count(), members.(*conn).closed)
	}
}
