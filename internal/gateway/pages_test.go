package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A squatter is a call that holds its places until it is made to give way.
type squatter struct{ ended bool }

func (*squatter) Preemptible() bool { return true }
func (s *squatter) Preempt()        { s.ended = true }

// Members fill the limiter for questions, each with less than a full page takes, and renew every call that
// is ended. They do so while settlement's page is on its way. There are more of them than there is room for.
func TestHundredsOfMembersCannotStarveSettlementOfNewBlocks(t *testing.T) {
	for members, places := range map[int]int{600: 31, 1000: 20, 2100: 8} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			simulate(t, 4, func(t *testing.T, r *rig) {
				for range 20 {
					r.trade(1)
				}
				g := r.gateway.Load()
				blocks, _ := g.recent.from(0, 1)
				for _, k := range blocks {
					<-k.fetched
					for i := range k.entries { // as large as a full batch's
						full := *k.entries[i].manifest
						full.Commitments = make([]byte, batch.MaxTrades*share.MaxCommitmentSize)
						k.entries[i].manifest = &full
					}
				}
				token := strings.TrimPrefix(r.as(0).Authorization(g.members.audience, time.Now()), "Bearer ")
				page := func(meanwhile func()) (size int, ended bool) {
					r.must(g.gate(r.ctx, api.Call{Procedure: api.GatewayServiceBlocksProcedure, Token: token}, func(ctx context.Context) error {
						response, err := g.Blocks(ctx, &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: 1}})
						v := ctx.Value(visitKey{}).(*visit)
						size = proto.Size(response)
						if held := v.member.questions.Held(); size > (held+1)*answerBytes {
							t.Errorf("a page of %d bytes is charged %d places", size, held)
						}
						meanwhile()
						ended = v.preempted.Load()
						return err
					}))
					return size, ended
				}
				if size, _ := page(func() {}); size < remote.ReplyBudget/2 {
					t.Errorf("with room to spare, a page has only %d bytes", size)
				}

				shares, calls := make([]admission.Share, members), make([]*squatter, members)
				squat := func() {
					for range 10 {
						for i, call := range calls {
							if call == nil || call.ended {
								calls[i] = new(squatter)
								calls[i].ended = g.limiters.questions.Admit(&shares[i], places, calls[i]) == nil
								g.limiters.questions.Book(new(admission.Share), time.Now()) // as the gate does for the call that was ended
							}
						}
					}
				}
				squat()
				const pages = 3
				lost := 0
				for range pages {
					if size, ended := page(squat); ended || size == 0 {
						lost++
					}
				}
				if lost > 0 {
					t.Errorf("%d of %d pages were ended on their way", lost, pages)
				}

				// They may also keep still until a page is on its way, so that nobody has lately been turned away.
				time.Sleep(11 * time.Second)
				if size, ended := page(squat); ended {
					t.Errorf("a page of %d bytes was ended after a lull", size)
				}
			})
		})
	}
}

// Members ask for pages of old blocks all the time, and settlement asks again whenever it is told to.
func TestHundredsOfMembersCannotStarveSettlementOfOldBlocks(t *testing.T) {
	const pageTime, patience = 100 * time.Millisecond, time.Minute // for which `sealed settle` waits
	starve := func(t *testing.T, greedy int) {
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
				go func() {
					for member := new(account); attack.Err() == nil; {
						// One whose wait has run out asks again at once. Otherwise its place in the
						// queue would stay free or not, by the order in which goroutines wake.
						asked := time.Now()
						if fetch(member) != nil && time.Since(asked) == 0 {
							time.Sleep(pageTime)
						}
					}
				}()
			}
			time.Sleep(time.Second + pageTime/2)
			for office, began := new(account), time.Now(); ; {
				refusal, refused := errors.AsType[*code.Error](fetch(office))
				if !refused {
					return
				}
				time.Sleep(refusal.RetryAfter.Truncate(pageTime) + pageTime)
				if time.Since(began) > patience {
					t.Fatalf("beside %d greedy members, settlement got no page in %v", greedy, patience)
				}
			}
		})
	}
	t.Run("control with 200", func(t *testing.T) { starve(t, 200) })
	t.Run("600", func(t *testing.T) { starve(t, 600) })
	t.Run("2,000", func(t *testing.T) { starve(t, 2000) })
}
