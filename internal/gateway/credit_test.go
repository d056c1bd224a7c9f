package gateway

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// A muteSeat is dealers of whom one does all else honestly, but leaves deliveries unanswered.
type muteSeat struct {
	*fakeDealers
	seat int
}

func (n muteSeat) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Deliver && to.Key == n.Signing[n.seat] {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// submitter returns a way to submit a member's splits to the last gateway started. They pass
// its gate but no connection, and each is charged so many places whatever its size.
func (r *rig) submitter(member, places int) func(context.Context, *share.Split) error {
	g := r.gateway.Load()
	token := strings.TrimPrefix(r.as(member).Authorization(g.members.audience, time.Now()), "Bearer ")
	call := api.Call{Procedure: api.GatewayServiceSubmitProcedure, Token: token, Size: (places - 1) * placeBytes}
	return func(ctx context.Context, s *share.Split) error {
		return g.gate(ctx, call, func(ctx context.Context) error {
			_, err := g.Submit(ctx, &api.SubmitRequest{Split: wire.Marshal(s)})
			return err
		})
	}
}

// Cheaters spoil f shares of each trade, which proves nothing against them, and one more dealer is mute.
// Such a trade stays in doubt for ten seconds. Every trade here is charged for 128, so that 256 fill
// the gateway. TestAStormOfTradesInDoubtKeepsNoHonestTradeOut in internal/lab/sim has the true size.
func TestTradesInDoubtKeepNoHonestTradeOut(t *testing.T) {
	const places, cheaters, calls, honest = 128, 8, 300, 5
	const pause, attack = 500 * time.Millisecond, 25 * time.Second
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.startGatewayOn(muteSeat{r.fakeDealers, 3})
		storm, stop := context.WithCancel(r.ctx)
		var cheating sync.WaitGroup
		var wasted atomic.Int64
		var names []func(context.Context, *share.Split) error
		for i := range cheaters {
			names = append(names, r.submitter(honest+i, places))
		}
		// A trade is offered in the name of one cheater after another, until it is let in.
		offer := func(split *share.Split) (dealt bool) {
			for _, submit := range names {
				if err := submit(storm, split); code.Of(err) != code.Overloaded {
					return storm.Err() == nil
				}
			}
			return false
		}
		for range calls {
			split := r.split(r.draft(honest), 0)
			cheating.Go(func() {
				for storm.Err() == nil {
					if offer(split) {
						wasted.Add(1)
					} else {
						time.Sleep(pause)
					}
				}
			})
			synctest.Wait()
		}
		sent, refused := 0, 0
		time.Sleep(2 * time.Second)
		for began := time.Now(); time.Since(began) < attack; time.Sleep(pause) {
			member := sent % honest
			sent++
			if r.submitter(member, places)(r.ctx, r.split(r.draft(member))) != nil {
				refused++
			}
		}
		stop()
		cheating.Wait()
		if refused > 0 {
			t.Errorf("%d of %d honest trades were turned away", refused, sent)
		}
		// After the first burst, each cheater may have one trade in ten seconds.
		if most := int64(calls + 2*cheaters); wasted.Load() == 0 || wasted.Load() > most {
			t.Errorf("%d trades were dealt in vain, where 1 to %d are expected", wasted.Load(), most)
		}
	})
}

// A liar refuses an honest trade, and the dealer that it needs instead is five seconds late.
func TestATradeInDoubtIsStillSavedAndLeavesNothingHeld(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.set(refusing, 0)
		r.set(paused, 3)
		outcome := r.submit(r.client, 0, r.split(r.draft(0)))
		time.Sleep(5 * time.Second)
		d := r.gateway.Load().limiters
		if d.trades.Taken() != 0 || d.answered.Taken() != 1 {
			t.Errorf("the trade holds %d places of those for trades, and %d of those for doubt", d.trades.Taken(), d.answered.Taken())
		}
		r.set(honest, 3)
		r.saved(outcome)
		synctest.Wait()
		member := d.members.account(r.members[0].Signer().Public())
		if d.answered.Taken() != 0 || member.dealt.Load() != 0 || d.waste.Load() > 0 || member.credit.Load() != 1 {
			t.Errorf("%d places are held, %d are in doubt, %d are wasted and %d are earned",
				d.answered.Taken(), member.dealt.Load(), d.waste.Load(), member.credit.Load())
		}
	})
}

// Liars make a slow dealer necessary for minutes. Every trade is saved in the end, so none is wasted.
func TestCreditAppliesForAsLongAsManyTradesAreInDoubt(t *testing.T) {
	l, member := newLimiters(nil), new(account)
	v := &visit{member: member, places: 2 * toleratedWaste}
	member.dealt.Add(int64(v.places))
	l.doubt(v)
	for range 5 * wasteTicks {
		l.endDoubt(v, false)
		l.doubt(v)
		l.fadeWaste()
	}
	if l.bars(member, 0, time.Now()) == nil {
		t.Error("a member with no credit may add to the slow dealer's queue")
	}
}
