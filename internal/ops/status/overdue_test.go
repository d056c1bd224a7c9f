package status

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
)

func TestLiarsCannotCallANodeOverdue(t *testing.T) {
	id, heard := sign.PublicKey{1}, make(overdue)
	repeated := &remote.StatusReply{Progress: &remote.Progress{Overdue: []sign.PublicKey{id, id, id}}}
	for seat := range 22 {
		if heard.has(id, 64) {
			t.Fatalf("%d dealers were believed", seat)
		}
		heard.hear(seat, repeated)
	}
	if !heard.has(id, 64) {
		t.Error("22 dealers were not believed")
	}
}
