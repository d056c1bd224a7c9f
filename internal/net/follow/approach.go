package follow

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	approachAge    = time.Hour // a pin that is younger is only a few epochs behind
	approachStride = 8         // committees that one node is asked for at once
	approachHedge  = 500 * time.Millisecond
	approachMisses = 8 // nodes that do not give a whole stride, before it is taken to reach past the present
)

// Approach brings an anchored verifier whose pin has this age close to the sitting committee, one seal at a time.
// FindTip would get there too, but it fetches each committee from every node that answers, and waits for each in turn.
// So liars who make Approach stop early cost time, and nothing else. Seeds are as for FindTip.
func Approach(ctx context.Context, network peer.Network, g *genesis.Genesis, v *ledger.Verifier, age time.Duration, seeds ...string) {
	if age < approachAge {
		return
	}
	nodes := remote.Seeds(network, seeds)
	for _, node := range slices.Concat(g.Pools...) {
		nodes = append(nodes, remote.At(network, node))
	}
	var served []remote.Node // the node that gave the last stride, if any
	for reached := uint64(0); v.Anchored() && v.Pin().Epoch > reached; {
		reached = v.Pin().Epoch
		search := Search{Sources: slices.Concat(served, Shuffled(nodes)), Width: 1, Hedge: approachHedge}
		misses := 0
		served = nil
		call, cancel := context.WithTimeout(ctx, askTimeout)
		first := reached + 1
		_ = Ask(call, search, func(ctx context.Context, from remote.Node) (struct{}, error) {
			return struct{}{}, learnStride(ctx, from, v, first)
		}, func(from remote.Node, _ struct{}, err error) (useful, enough bool) {
			if err != nil || v.Pin().Epoch < first+approachStride-1 {
				misses++
				return false, misses == approachMisses
			}
			served = []remote.Node{from}
			return true, true
		})
		cancel()
	}
}

// learnStride fetches the committees from an epoch on together, and teaches them to v in order.
func learnStride(ctx context.Context, from remote.Node, v *ledger.Verifier, first uint64) error {
	var proofs [approachStride][]byte
	var errs [approachStride]error
	var fetches sync.WaitGroup
	for i := range proofs {
		fetches.Go(func() { proofs[i], errs[i] = from.Committee(ctx, first+uint64(i)) })
	}
	fetches.Wait()
	for i, proof := range proofs {
		if errs[i] != nil {
			return errs[i]
		}
		if first+uint64(i) <= v.Pin().Epoch {
			continue // another node was quicker
		}
		if _, err := v.Advance(proof); err != nil {
			return err
		}
	}
	return nil
}
