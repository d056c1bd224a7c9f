package authority

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

// Stage hands the plan's roster to the gateways before its decree is offered, so that they can serve it
// from the very block that names it. A gateway that the decree admits is left out.
// Gateways cannot prevent a decree, so Stage never fails.
func (plan *Plan) Stage(ctx context.Context, o *status.Observer) {
	if plan.Roster == nil {
		return
	}
	deliver(ctx, o, plan.Roster, plan.before.GatewaysOf(o.Genesis))
}

// Deliver hands the roster in force to each of its gateways, and returns an error for each that has not taken it.
func Deliver(ctx context.Context, o *status.Observer, r *member.Roster) []error {
	return deliver(ctx, o, r, r.GatewaysOf(o.Genesis))
}

// deliver gives up on a gateway that is silent, and on the slower half once the others have had the roster for a while.
func deliver(ctx context.Context, o *status.Observer, r *member.Roster, gateways []genesis.Gateway) (missed []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	served, taken := member.Serve(r), 0
	var mu sync.Mutex
	var uploads sync.WaitGroup
	for _, g := range gateways {
		uploads.Go(func() {
			err := upload(ctx, o, g, served)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				missed = append(missed, fmt.Errorf("%s: %w", g.Name, err))
				return
			}
			taken++
			if taken == (len(gateways)+1)/2 {
				time.AfterFunc(stragglerGrace, cancel)
			}
		})
	}
	uploads.Wait()
	return missed
}

func upload(ctx context.Context, o *status.Observer, g genesis.Gateway, r *member.Served) error {
	gateway := o.Dial(g)
	defer gateway.Close()
	probe, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	if _, err := gateway.Status(probe); err != nil && probe.Err() != nil {
		return err
	}
	return rosters.Upload(ctx, gateway, r)
}
