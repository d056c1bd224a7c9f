package gateway

import (
	"context"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// committees holds what a gateway's answers about committees share.
type committees struct {
	// latest is encoded once, because every member that trades asks for it at a handover.
	latest   atomic.Pointer[encodedCommittee]
	fetching singleflight.Group // by epoch
}

type encodedCommittee struct {
	epoch      uint64
	data       []byte
	completion []byte // for a member that has its hint
}

// Committee implements api.GatewayServiceHandler.
func (g *gateway) Committee(ctx context.Context, r *api.CommitteeRequest) (*api.CommitteeResponse, error) {
	if _, err := g.epochFor(ctx, r.Epoch); err != nil {
		return nil, err
	}
	latest := g.verifier.LatestProven()
	var data []byte
	switch {
	case r.Hint:
		if n := g.notice(); n != nil {
			data = n.hint
		}
	case r.GoalEpoch > 0:
		return g.servePage(ctx, r)
	case r.Epoch == 0 && latest.Epoch <= r.KnownEpoch:
	case r.Epoch == 0 || r.Epoch == latest.Epoch:
		data = g.committees.encodeLatest(latest).data
	default:
		c, err := g.pastCommittee(ctx, r.Epoch)
		if err != nil {
			return nil, err
		}
		data = c.Encode()
	}
	if err := holdAnswer(ctx, len(data)); err != nil {
		return nil, err
	}
	return &api.CommitteeResponse{Committee: data}, nil
}

func (c *committees) encodeLatest(latest *ledger.ProvenCommittee) *encodedCommittee {
	kept := c.latest.Load()
	if kept == nil || kept.epoch != latest.Epoch {
		kept = &encodedCommittee{epoch: latest.Epoch, data: latest.Encode()}
		if latest.Epoch > 1 {
			kept.completion = latest.Completion()
		}
		c.latest.Store(kept)
	}
	return kept
}

// pastCommittee returns the committee of an epoch that the gateway has reached. If the verifier
// lacks it, the calls that want it share one fetch. Only a member's call can cause that.
func (g *gateway) pastCommittee(ctx context.Context, epoch uint64) (*ledger.ProvenCommittee, error) {
	if c, err := g.verifier.Committee(epoch); err == nil {
		return c, nil
	}
	if err := g.limiters.onlyMembers(ctx); err != nil {
		return nil, err
	}
	return fetchShared(ctx, g, &g.committees.fetching, strconv.FormatUint(epoch, 10), func(ctx context.Context, from remote.Node) (*ledger.ProvenCommittee, error) {
		return follow.Learn(ctx, from, g.verifier, epoch)
	})
}

// fetchShared has some dealer prove a part of the committees' history, once for all the calls that give the same key.
func fetchShared[T any](ctx context.Context, g *gateway, calls *singleflight.Group, key string, prove func(context.Context, remote.Node) (T, error)) (proven T, err error) {
	done, err := g.limiters.send(ctx, fetchingOne, 1)
	if err != nil {
		return proven, err
	}
	defer func() { done(err) }()
	// The fetch outlives a caller that hangs up, since others may be waiting for it.
	fetched, err, _ := calls.Do(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		defer cancel()
		return first(ctx, g.sitting.Load(), prove)
	})
	if err != nil {
		return proven, code.Unavailable.Errorf("no dealer proves that past committee: %v", err)
	}
	return fetched.(T), nil
}
