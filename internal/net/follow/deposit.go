package follow

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/deposit"
)

const (
	depositHedge   = 200 * time.Millisecond
	depositTimeout = 10 * time.Second // for one node's dealings
)

// CompleteDeposit adds the sources' dealings to d, until it is whole or each source has been asked once.
// It returns the sources that answered.
func CompleteDeposit(ctx context.Context, d *deposit.Deposit, sources []remote.Node) (answered []remote.Node) {
	if d.Whole() {
		return nil
	}
	var held atomic.Uint64
	held.Store(uint64(d.Dealers()))
	epoch := d.Committee.Epoch
	ask := func(ctx context.Context, from remote.Node) (*deposit.Dealings, error) {
		ctx, cancel := context.WithTimeout(ctx, depositTimeout)
		defer cancel()
		return from.Deposit(ctx, remote.DepositRequest{Epoch: epoch, Held: quorum.Seats(held.Load())})
	}
	take := func(from remote.Node, dealings *deposit.Dealings, err error) (useful, enough bool) {
		if err == nil {
			answered = append(answered, from)
			_ = d.AddEach(*dealings) // a false dealing takes the place of no true one
			held.Store(uint64(d.Dealers()))
		}
		return d.Whole(), d.Whole()
	}
	search := Search{Sources: sources, Width: 1, Hedge: depositHedge, Crowd: d.Committee.Size().Threshold()}
	_ = Ask(ctx, search, ask, take) // the caller sees whether d is whole
	return answered
}
