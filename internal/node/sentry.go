package node

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/sealed/internal/node/custody"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// This file connects custody's Sentry to the node.

// A node that has caught up once lags again if it adds a block of over replayAge, and until it has added no such block for replayPause.
const (
	replayAge   = 3 * time.Second
	replayPause = 10 * time.Second
)

// postSentry gives c a Sentry, which watches until stop returns.
func (c *Config) postSentry(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	sentry := custody.NewSentry(c.custody(), c.Seeds)
	sentry.DestroyKeyShares = c.destroyKeyShares
	c.sentry = sentry
	var watching sync.WaitGroup
	watching.Go(func() { sentry.Run(ctx) })
	return func() {
		cancel()
		watching.Wait()
	}
}

// eraseBesideReadOnlyKeys gives the Sentry one look if the key's volume takes no writes. No start succeeds then, but the data disk may be sound.
func (c *Config) eraseBesideReadOnlyKeys(ctx context.Context) {
	if unix.Access(filepath.Dir(c.KeyFile), unix.W_OK) == unix.EROFS {
		c.sentry.Linger(ctx)
	}
}

// heedSentry runs for as long as the node serves.
func (fo *follower) heedSentry() {
	var height uint64
	var replayed time.Time
	lagging := func() []committee.Node {
		v, ahead := fo.now(), fo.sources.ahead.Load()
		if height > 0 && v.Tip.Height > height && time.Since(time.UnixMilli(int64(v.Tip.TimeMs))) > replayAge {
			replayed = time.Now()
		}
		height = v.Tip.Height
		if fo.caughtUp.Load() && !fo.writes.hung() && time.Since(replayed) > replayPause && (ahead == nil || ahead.Epoch <= v.Committee.Epoch) {
			return fo.beyondItsPeers(v)
		}
		return fo.sources.latestDealers(v)
	}
	state := func() *ledger.State { return fo.now().State }
	fo.sentry.Serve(fo.ctx, custody.Ward{Lagging: lagging, State: state, Hung: fo.writes.hung, Succeeded: fo.rotation.succeed})
}

// beyondItsPeers returns all nodes for a dealer that reaches no quorum, since its epoch can close unheard. Otherwise it returns nil.
func (fo *follower) beyondItsPeers(v *view) []committee.Node {
	if t := fo.rotation.term(v.Committee.Epoch); t != nil && t.reaches().Len() < v.Committee.Size().Quorum() {
		return v.nodes
	}
	return nil
}
