//go:build !race

package node_test

import (
	"strings"
	"testing"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

func TestAGatewayOfVersionOneIsToldToUpgrade(t *testing.T) {
	inMesh(t, 4, func(w *mesh) {
		p := w.Nodes()[0]
		for format, excused := range map[byte]bool{1: true, 2: false} {
			_, err := w.gateway.Call(w.ctx, peer.Addr{Key: p.Key, Address: p.Address}, remote.Deliver, []byte{format})
			if err == nil || strings.Contains(err.Error(), "upgrade this gateway") != excused {
				w.t.Errorf("a delivery of format %d that does not decode gets %v", format, err)
			}
		}
	})
}
