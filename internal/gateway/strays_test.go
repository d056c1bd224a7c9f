package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/protocol/genesis"
)

func bornAt(birth uint32) (id share.ID) {
	binary.BigEndian.PutUint32(id[:], birth)
	return id
}

// withGateways has the gateway count so many others, each of which takes an equal part of the budget for strays.
func (r *rig) withGateways(count int) *gateway {
	g := r.gateway.Load()
	served := *g.members.roster.Load()
	roster := *served.Roster
	roster.Gateways = make([]genesis.Gateway, count)
	served.Roster = &roster
	g.members.roster.Store(&served)
	return g
}

func TestStraysShareABudgetAndNoOtherTradeWaitsForIt(t *testing.T) {
	const gateways, flood, callers = 20, 5 * time.Second, 400
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(0)
		g := r.withGateways(gateways)
		g.limiters.longFrom.Store(1)
		pace := func(member int, birth uint32) (time.Duration, error) {
			began := time.Now()
			err := r.asking(member, func(ctx context.Context, _ *visit) error { return g.paceStray(ctx, bornAt(birth)) })
			return time.Since(began), err
		}
		ago := func(d time.Duration) uint32 { return share.BirthAt(time.Now().Add(-d)) }

		end := time.Now().Add(flood)
		var passed atomic.Int64
		var flooding sync.WaitGroup
		for i := range callers {
			flooding.Go(func() {
				for birth := []uint32{share.Undated, ago(24 * time.Hour)}[i%2]; time.Now().Before(end); {
					if _, err := pace(0, birth); err != nil {
						r.want(code.Overloaded, err)
						time.Sleep(time.Second)
					} else if time.Now().Before(end) {
						passed.Add(1)
					}
				}
			})
		}
		time.Sleep(flood / 2)
		for _, age := range []time.Duration{0, 2 * time.Hour, -time.Hour} {
			if took, err := pace(0, ago(age)); err != nil || took > 0 {
				t.Errorf("a key that is %v old waited %v: %v", age, took, err)
			}
		}
		if took, err := pace(1, share.Undated); err != nil || took > 100*time.Millisecond {
			t.Errorf("another member's stray waited %v: %v", took, err)
		}
		flooding.Wait()
		budget := int64(straysPerSecond / gateways * flood / time.Second)
		if passed.Load() < budget*9/10 || passed.Load() > budget+strayBurst {
			t.Errorf("%d strays passed, on a budget of %d", passed.Load(), budget)
		}
	})
}

func TestStraysWaitOnlyOnALongLedger(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(0)
		g, submit := r.withGateways(straysPerSecond), r.submitter(0, 1) // one a second
		saveInTurn := func(name string) time.Duration {
			began := time.Now()
			for i := range 5 {
				r.must(submit(r.ctx, r.split(r.draftUnder(0, fmt.Sprint(name, i)))))
			}
			return time.Since(began)
		}
		g.limiters.strays.SetLimit(1)
		g.limiters.strays.AllowN(time.Now(), int(g.limiters.strays.Tokens()))
		if took := saveInTurn("young"); took > time.Second {
			t.Errorf("on a young ledger they took %v", took)
		}
		g.limiters.longFrom.Store(1)
		if took := saveInTurn("long"); took < 3*time.Second {
			t.Errorf("on a long ledger they took %v", took)
		}
	})
}

// One busy member is enough to have trades rationed: see TestOneMembersBacklogShutsOutNoQuietMember.
func TestAQuietMembersStrayIsNotRefusedForAnothersBacklog(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(0)
		g := r.withGateways(20)
		g.limiters.longFrom.Store(1)
		stray := r.split(r.draftUnder(1, "order 1"))
		synctest.Wait() // until time passes, the gateway does not end the rations
		g.limiters.trades.Ration(true)
		r.must(r.submitter(1, 1)(r.ctx, stray))
	})
}

// The budget is spent here, so each stray that is let in stays.
func TestStraysWaitInLittleOfARationedWindow(t *testing.T) {
	const window = 4 * strayPart
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(0)
		g := r.withGateways(straysPerSecond) // one a second
		l := g.limiters
		l.longFrom.Store(1)
		l.strays.SetLimit(1)
		l.strays.AllowN(time.Now(), int(l.strays.Tokens()))
		synctest.Wait() // until time passes, the gateway does not resize its window again
		l.trades.Apply(admission.Decision{Room: window, Full: true})
		ctx, cancel := context.WithCancel(r.ctx)
		var calls sync.WaitGroup
		var refused atomic.Int64
		waitingOf := func(members ...*account) int {
			refused.Store(0)
			for _, member := range members {
				visiting := context.WithValue(ctx, visitKey{}, &visit{member: member, places: 1})
				calls.Go(func() {
					if g.paceStray(visiting, bornAt(share.Undated)) != nil {
						refused.Add(1)
					}
				})
				synctest.Wait()
			}
			return len(members) - int(refused.Load())
		}
		if waiting := waitingOf(slices.Repeat([]*account{new(account)}, window)...); waiting != 1 {
			t.Errorf("%d of one member's strays wait", waiting)
		}
		var quiet []*account
		for range window {
			quiet = append(quiet, new(account))
		}
		if waiting := waitingOf(quiet...); waiting != window/strayPart {
			t.Errorf("%d other members' strays wait, in a window of %d", waiting, window)
		}
		cancel()
		calls.Wait()
		if left := l.straying.Load(); left != 0 {
			t.Errorf("%d places are still counted", left)
		}
	})
}
