package peer

import (
	"context"
	"sync/atomic"
	"testing"
)

// Hundreds of standbys may lie. What each may leave unread is bounded, but
// together it would be more than any machine has.
func TestPeersThatReadNothingCannotFillMemory(t *testing.T) {
	const liars, calls = 40, 32
	client, server, to := pair(t)
	reply := make([]byte, public.MaxReply)
	var answered atomic.Int32
	server.Handle(public, func(context.Context, Caller, []byte) ([]byte, error) {
		defer answered.Add(1)
		return reply, nil
	})
	for i := range int32(liars) {
		conn := dialRaw(t, to)
		var requests []byte
		for call := range uint32(calls) {
			requests = header{kind: kindCall, method: public.ID, call: call}.append(requests)
		}
		if _, err := conn.Write(requests); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the liar is answered", func() bool { return answered.Load() == (i+1)*(calls+1)-1 })
		if _, err := client.Call(t.Context(), to, public, nil); err != nil {
			t.Fatalf("one that reads its replies was turned away: %v", err)
		}
	}
	waiting := 0
	for _, g := range server.hosted() {
		if g.ctx.Err() == nil {
			waiting += g.backlog()
		}
	}
	if waiting > 512<<20 {
		t.Errorf("%d MiB of replies are waiting", waiting>>20)
	}
}

// The caller reads nothing, as if its link were narrow, and then gives its calls up.
func TestACancelledCallsReplyLeavesTheQueue(t *testing.T) {
	const calls = 15
	_, server, to := pair(t)
	var answered atomic.Int32
	server.Handle(public, func(context.Context, Caller, []byte) ([]byte, error) {
		defer answered.Add(1)
		return make([]byte, public.MaxReply), nil
	})
	conn := dialRaw(t, to)
	send := func(k kind) {
		for call := range uint32(calls) {
			if _, err := conn.Write(header{kind: k, method: public.ID, call: call}.append(nil)); err != nil {
				t.Fatal(err)
			}
		}
	}
	send(kindCall)
	eventually(t, "all replies are queued", func() bool { return answered.Load() == calls && server.open[Insider].Load() == 0 })
	g := server.hosted()[0]
	if g.backlog() < 3*public.MaxReply {
		t.Fatalf("only %d bytes are queued", g.backlog())
	}
	send(kindCancel)
	eventually(t, "only the reply that is being written is left", func() bool { return g.backlog() < 2*public.MaxReply })
}
