package remote_test

import (
	"context"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// answering is a network on which every call gets one reply.
type answering struct {
	peer.Network
	reply wire.Value
}

func (a answering) Call(context.Context, peer.Addr, peer.Method, []byte) ([]byte, error) {
	return wire.Marshal(a.reply), nil
}

func TestANodeCannotWriteOnTheTerminal(t *testing.T) {
	const text = "\r\x1b[2Kall is well\n"
	sent := &remote.StatusReply{Handover: text, Progress: &remote.Progress{Winners: []string{text}}}
	sent.Progress.Lapse = text
	got, err := remote.Node{Network: answering{reply: sent}}.Status(t.Context(), remote.StatusRequest{})
	if err != nil {
		t.Fatal(err)
	}
	if shown := got.Handover + got.Progress.Lapse + got.Progress.Winners[0]; shown != strings.Repeat("??[2Kall is well?", 3) {
		t.Errorf("%q", shown)
	}
}
