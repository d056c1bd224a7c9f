package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/gateway/admission"
)

// idleLimiters returns limiters with no gateway behind them, and a way to make each member's token.
func idleLimiters(t *testing.T) (r *rig, d *limiters, token func(member int) string) {
	r = newIdleRig(t, 4)
	r.writeRoster(1, r.members[:rigMembers], r.authority)
	m := &members{genesis: r.genesis, path: r.roster}
	_, err := m.reload()
	r.must(err)
	return r, newLimiters(m), func(member int) string {
		return strings.TrimPrefix(r.as(member).Authorization(m.audience, time.Now()), "Bearer ")
	}
}

// squat starts calls that never end, each as large as is still let in, until the limiters refuse them all.
func squat(d *limiters, call api.Call, procedures ...string) {
	for _, call.Procedure = range procedures {
		for _, call.Size = range []int{api.MaxRequest, 0} {
			for err := error(nil); err == nil; {
				_, err = d.enter(call, time.Now())
			}
		}
	}
}

func TestStrangersCannotKeepOutStatusOrDecrees(t *testing.T) {
	for _, addresses := range []int{8, 200} {
		d := newLimiters(nil)
		// An address shares its account with others by a hash, and then waits for them. These do not.
		honest := "192.0.2.1:1"
		for i := range addresses {
			if from := fmt.Sprintf("10.0.%d.%d:1", i/256, i%256); d.stranger(from) != d.stranger(honest) {
				squat(d, api.Call{From: from}, api.GatewayServicePostProcedure, api.GatewayServiceStatusProcedure)
			}
		}
		for _, procedure := range []string{api.GatewayServicePostProcedure, api.GatewayServiceStatusProcedure, api.GatewayServiceCommitteeProcedure} {
			v, err := d.enter(api.Call{Procedure: procedure, From: honest}, time.Now())
			if err != nil || d.anonymous.Taken() > strangerPlaces {
				t.Fatalf("beside %d addresses, %s: %v, with %d places taken", addresses, procedure, err, d.anonymous.Taken())
			}
			v.leave()
		}
	}
}

// The members start trades and questions, and never send their bodies.
func TestMembersCannotKeepOutAnother(t *testing.T) {
	r, d, token := idleLimiters(t)
	for liar := 1; liar <= 12; liar++ {
		squat(d, api.Call{Token: token(liar)}, api.GatewayServiceSubmitProcedure, api.GatewayServiceBlocksProcedure, api.GatewayServiceLookupProcedure)
		call := api.Call{Procedure: api.GatewayServiceSubmitProcedure, Token: token(0), Size: api.MaxRequest}
		v, err := d.enter(call, time.Now())
		r.must(err)
		v.leave()
		for call.Procedure = range questionWeights {
			v, err := d.enter(call, time.Now())
			r.must(err)
			v.leave()
		}
	}
	if d.anonymous.Taken() != 0 || d.questions.Taken() > questionPlaces {
		t.Errorf("%d places of strangers and %d of members are taken", d.anonymous.Taken(), d.questions.Taken())
	}
}

// Six members ask for a block far ahead, on a real gateway. A call that gives way must really end.
func TestSixMembersCannotShutOutReads(t *testing.T) { simulate(t, 4, sixMembersFlood) }

func sixMembersFlood(_ *testing.T, r *rig) {
	var calls sync.WaitGroup
	defer calls.Wait()
	flood, stop := context.WithCancel(r.ctx)
	defer stop()
	const room = questionPlaces / pageWeight
	ended := make(chan error, 7*room)
	request := &api.BlocksRequest{From: &api.BlocksRequest_Height{Height: 1 << 40}, WaitMs: 10_000}
	for liar, open := 1, 0; liar <= 6; liar++ {
		as := r.as(liar)
		for range room {
			calls.Go(func() {
				_, err := r.client.Blocks(flood, as, request)
				ended <- err
			})
		}
		for open += room; open > room; open-- {
			r.want(code.Overloaded, <-ended)
		}
	}
	_, err := r.lookup(r.client, share.ID{1})
	r.want(code.UnknownID, err)
	_, err = r.client.Committee(r.ctx, r.as(0), new(api.CommitteeRequest))
	r.must(err)
}

func TestATradeKeepsItsPlaceUntilItHasHadTimeForItsReceipt(t *testing.T) {
	r, d, token := idleLimiters(t)
	d.trades.Resize(1, 1)
	submit := func(member int) (*visit, error) {
		return d.enter(api.Call{Procedure: api.GatewayServiceSubmitProcedure, Token: token(member)}, time.Now())
	}
	v, err := submit(1)
	r.must(err)
	v.holders.Add(1) // as enqueue does
	_, err = submit(0)
	r.want(code.Overloaded, err)

	v.savedAt.Store(time.Now().Add(time.Hour).UnixNano()) // just now, however slow this test is
	v.leave()
	_, err = submit(0)
	r.want(code.Overloaded, err)

	v.savedAt.Store(time.Now().Add(-2 * admission.Patience).UnixNano())
	_, err = submit(0)
	r.must(err)
}

// Greedy members keep four calls each for pages of old blocks, and soon repeat a refused one.
func TestGreedyMembersCannotStarveSettlementOfPages(t *testing.T) {
	const pageTime, pages = 100 * time.Millisecond, 10
	for _, greedy := range []int{8, 12, 50} {
		bubble.Test(t, func(t *testing.T) {
			d := newLimiters(nil)
			attack, stop := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute)
			defer stop()
			fetch := func(member *account) error {
				done, err := d.send(context.WithValue(attack, visitKey{}, &visit{member: member}), fetchingPage, 1)
				if err == nil {
					time.Sleep(pageTime)
					done(nil)
				}
				return err
			}
			for range greedy {
				member := new(account)
				for range 4 {
					go func() {
						for attack.Err() == nil {
							if fetch(member) != nil {
								time.Sleep(pageTime / 4)
							}
						}
					}()
				}
			}
			office, began := new(account), time.Now()
			for page := range pages {
				time.Sleep(time.Millisecond)
				if err := fetch(office); err != nil {
					t.Fatalf("beside %d greedy members, page %d: %v", greedy, page, err)
				}
			}
			each := time.Since(began) / pages
			t.Logf("beside %d greedy members, a page took %v", greedy, each)
			if fair := pageTime * time.Duration(2+greedy/queueBounds[fetchingPage].Most); each > fair+pageTime/4 {
				t.Errorf("beside %d greedy members, a page took %v", greedy, each)
			}
		})
	}
}
