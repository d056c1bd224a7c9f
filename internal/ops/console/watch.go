package console

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// At 600 nodes these come to about 370 small questions a second, in all.
const (
	dealerPause  = 500 * time.Millisecond
	standbyPause = 5 * time.Second
	gatewayPause = time.Second
	surveyPause  = 500 * time.Millisecond
	searchPause  = 2 * time.Second // a survey that finds no quorum asks every node

	gatewayTimeout = 3 * time.Second
)

// A watch keeps a sight up to date. Each process has a goroutine that asks it,
// so one that hangs delays no news of the others.
type watch struct {
	observer *status.Observer
	cancel   context.CancelFunc
	running  sync.WaitGroup

	mu    sync.Mutex
	sight *sight
}

func startWatch(o *status.Observer) *watch {
	ctx, cancel := context.WithCancel(context.Background())
	w := &watch{observer: o, cancel: cancel, sight: newSight(o.Genesis)}
	w.running.Go(func() { w.run(ctx) })
	return w
}

func (w *watch) stop() {
	w.cancel()
	w.running.Wait()
}

func (w *watch) picture() (p *picture) {
	w.with(func(s *sight) { p = s.picture(time.Now()) })
	return p
}

func (w *watch) with(do func(*sight)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do(w.sight)
}

// run asks everyone, and starts afresh whenever it learns that everyone has changed.
func (w *watch) run(ctx context.Context) {
	for ctx.Err() == nil {
		asking, stop := context.WithCancel(ctx)
		w.with(func(s *sight) {
			for _, n := range s.nodes() {
				w.running.Go(func() { w.askNode(asking, n.Node, n.dealer) })
			}
			for _, g := range s.registry.Gateways {
				w.running.Go(func() { w.askGateway(asking, g) })
			}
		})
		for ctx.Err() == nil && !w.survey(ctx) {
		}
		stop()
	}
}

// survey gets proof of the tip, and reports whether the committee or the registry
// has changed. If neither has, it pauses.
func (w *watch) survey(ctx context.Context) (changed bool) {
	began, pause := time.Now(), searchPause
	survey, err := w.observer.Survey(ctx)
	w.with(func(s *sight) {
		changed = s.learn(w.observer.Latest()) // even a survey that fails may prove a committee
		if err == nil && s.hearSurvey(survey, began) {
			changed = true
		}
		if s.recent(time.Now()) {
			pause = surveyPause
		}
	})
	if !changed {
		if err == nil {
			w.fillCommittees(ctx)
		}
		retry.Sleep(ctx, pause)
	}
	return changed
}

// fillCommittees fetches the earlier committees that the list of changes lacks.
func (w *watch) fillCommittees(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, searchPause)
	defer cancel()
	for {
		var epoch uint64
		w.with(func(s *sight) { epoch = s.lacking() })
		if epoch == 0 {
			return
		}
		c, err := w.observer.Committee(ctx, epoch)
		if err != nil {
			return
		}
		w.with(func(s *sight) { s.committees = append(s.committees, c) })
	}
}

func (w *watch) askNode(ctx context.Context, node committee.Node, dealer bool) {
	pause := standbyPause
	if dealer {
		pause = dealerPause
	}
	for {
		var due uint64
		w.with(func(s *sight) { due = s.height })
		reply := w.observer.Ask(ctx, node, remote.StatusRequest{Progress: dealer})
		if ctx.Err() != nil {
			return
		}
		w.with(func(s *sight) { s.hearNode(node.Key, account{reply, due}) })
		if dealer {
			// In step, so that dealers are asked about the same block.
			retry.Sleep(ctx, time.Until(time.Now().Truncate(pause).Add(pause)))
		} else {
			retry.Sleep(ctx, pause/2+rand.N(pause))
		}
	}
}

func (w *watch) askGateway(ctx context.Context, g genesis.Gateway) {
	gateway := w.observer.Dial(g)
	defer gateway.Close()
	for {
		reply := ask(ctx, gateway)
		if ctx.Err() != nil {
			return
		}
		w.with(func(s *sight) { s.hearGateway(g.Key, reply, time.Now()) })
		retry.Sleep(ctx, gatewayPause)
	}
}

func ask(ctx context.Context, gateway *api.Client) *api.StatusResponse {
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	if reply, err := gateway.Status(ctx); err == nil {
		return reply
	}
	return nil
}
