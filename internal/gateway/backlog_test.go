package gateway

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
)

// A backlog is tens of thousands of calls, so what each keeps decides the gateway's memory.
func TestATradeThatWaitsDoesNotKeepItsRequest(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		g := r.gateway.Load()
		request := &api.SubmitRequest{Split: wire.Marshal(r.split(r.draft(0)))}
		bytes := weak.Make(&request.Split[0])
		call := api.Call{Procedure: api.GatewayServiceSubmitProcedure, Token: strings.TrimPrefix(r.as(0).Authorization(g.members.audience, time.Now()), "Bearer ")}
		saved := make(chan error)
		go func() {
			saved <- g.gate(r.ctx, call, func(ctx context.Context) error {
				_, err := g.Submit(ctx, request)
				return err
			})
		}()
		synctest.Wait()
		runtime.GC()
		if g.limiters.unsaved() != 1 || bytes.Value() != nil {
			t.Errorf("%d trades wait for the beat, and the request is at %p", g.limiters.unsaved(), bytes.Value())
		}
		r.must(<-saved)
	})
}
