package node

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// wantDate takes a gateway's request for a block that is dated at a time or later.
func (dl *dealer) wantDate(_ context.Context, from peer.Caller, r *remote.DateRequest) ([]byte, error) {
	if err := dl.admitReader(from.Key); err != nil {
		return nil, err
	}
	v := dl.now()
	if t := dl.rotation.term(v.Committee.Epoch); t != nil {
		t.mu.Lock()
		t.agenda.WantDate(v.State, r.TimeMs, time.Now())
		t.mu.Unlock()
		t.wake()
	}
	return nil, nil
}
