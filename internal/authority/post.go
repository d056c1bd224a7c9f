package authority

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/status"
	"tidewater.example/sealed/internal/wire"
)

const (
	pollInterval   = 300 * time.Millisecond
	postTimeout    = 3 * time.Second
	stragglerGrace = 3 * time.Second
)

// Post offers a signed decree until the ledger has ordered it, and returns how
// the ledger then stands. It is safe to repeat.
func Post(ctx context.Context, o *status.Observer, d *ledger.Decree) (*status.Survey, error) {
	var (
		expected *genesis.Registry // once the decree was seen to be next
		ordered  time.Time
		pending  error
	)
	for {
		s, err := o.Survey(ctx)
		switch {
		case err != nil:
			if pending == nil || ctx.Err() == nil { // an answer cut short says nothing
				pending = err
			}
		case s.Decrees+1 < d.Number:
			return nil, code.BadNote.Errorf("decree %d must wait for decree %d; apply that first, or propose again", d.Number, s.Decrees+1)
		case s.Decrees < d.Number:
			if expected, err = d.Amend(s.Registry); err != nil {
				return nil, err
			}
			offer(ctx, o, s.Registry.Gateways, d)
			pending = code.Unavailable.Errorf("decree %d is not ordered yet, and still may be; see `sealed status`, and apply it again", d.Number)
		case !inForce(d, s.Registry, expected):
			return nil, code.Replayed.Errorf("the ledger has had its decree %d; if this act is still wanted, propose it again", d.Number)
		default:
			if ordered.IsZero() {
				ordered = time.Now()
			}
			if s.Agreed == s.Answered || time.Since(ordered) > stragglerGrace {
				return s, nil
			}
			pending = code.Unavailable.Errorf("decree %d is ordered, but only %d dealers say so yet", d.Number, s.Agreed)
		}
		if !follow.Sleep(ctx, pollInterval) {
			return nil, pending
		}
	}
}

func offer(ctx context.Context, o *status.Observer, gateways []genesis.Gateway, d *ledger.Decree) {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	note := wire.Marshal(&ledger.Note{Decree: d})
	var posting sync.WaitGroup
	for _, g := range gateways {
		posting.Go(func() {
			gateway := o.Dial(g)
			defer gateway.Close()
			_ = gateway.Post(ctx, note) // only the dealers' word counts
		})
	}
	posting.Wait()
}

// inForce tells a decree whose number is used from a rival that took the number.
func inForce(d *ledger.Decree, r, expected *genesis.Registry) bool {
	switch d.Act {
	case ledger.IssueGrant:
		return slices.Contains(r.Grants, d.Grant)
	case ledger.RevokeGrant:
		return !slices.ContainsFunc(r.Grants, func(g genesis.Grant) bool { return g.Key == d.Grant.Key })
	case ledger.ReplaceNode:
		node, _, _ := r.Node(d.Node.Key)
		_, _, oldStays := r.Node(d.Old)
		return node == d.Node && (!oldStays || d.Old == d.Node.Key)
	case ledger.AdmitGateway:
		return slices.Contains(r.Gateways, d.Gateway)
	case ledger.RemoveGateway:
		_, listed := r.Gateway(d.Old)
		return !listed
	}
	// Calling a round is the one act that leaves the registry as it was.
	return expected != nil && bytes.Equal(wire.Marshal(r), wire.Marshal(expected))
}
