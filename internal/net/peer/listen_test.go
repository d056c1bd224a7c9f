package peer

import (
	"net"
	"testing"
	"time"
)

func TestListenWaitsForAPortThatIsAboutToBeFree(t *testing.T) {
	holder, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(portPatience/100, func() { holder.Close() })
	listener, err := TCP{}.Listen(holder.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
}
