package failover

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// A bareStream fetches entries from gateways that a function stands in for, over a link that is known to be fast.
type bareStream struct {
	t       *testing.T
	member  *Caller
	link    *Congestion
	running sync.WaitGroup
}

func newBareStream(t *testing.T, gateways int) *bareStream {
	l, m := bareMember()
	for range gateways {
		l.gateways = append(l.gateways, &Gateway{API: api.NewClientOver(nil, api.Audience{}, "")})
	}
	s := &bareStream{t: t, member: m, link: NewCongestion(nil)}
	s.link.window = StreamBytes
	return s
}

func (s *bareStream) fetch(position uint64, answer func(ctx context.Context, gateway int) error) {
	entry := s.link.Entry(position)
	entry.Bytes = 1000
	attempt := func(ctx context.Context, g *Gateway) (struct{}, error) {
		return LargeCall(ctx, s.member.pool, g, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, answer(ctx, slices.Index(s.member.pool.gateways, g))
		})
	}
	s.running.Go(func() {
		err := entry.Run(s.t.Context(), s.member, func(ctx context.Context, m *Caller) error {
			_, err := Call(ctx, m, Policy{Duty: Settling}, attempt)
			return err
		})
		if err != nil {
			s.t.Error(err)
		}
	})
}

func TestEntriesThatAFullGatewayHasShedGoFirstAndFewerAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const entries, wait = 64, 6 * time.Second
		s, began := newBareStream(t, 1), time.Now()
		var mu sync.Mutex
		var servedAt [2 * entries]time.Duration
		fetch := func(position int) {
			s.fetch(uint64(position+1), func(ctx context.Context, _ int) error {
				if time.Since(began) == 0 {
					retry.Sleep(ctx, wait+time.Duration(position)*time.Millisecond)
					return code.Overloaded
				}
				retry.Sleep(ctx, 3*time.Second)
				mu.Lock()
				defer mu.Unlock()
				servedAt[position] = time.Since(began)
				return nil
			})
		}
		for position := range entries {
			fetch(position)
		}
		time.Sleep(wait + 100*time.Millisecond)
		for position := range entries {
			fetch(entries + position)
		}
		s.running.Wait()
		if earlier, later := slices.Max(servedAt[:entries/2]), slices.Min(servedAt[entries:]); later < earlier+2*time.Second {
			t.Errorf("the first entries were served after %v, and one that came later after %v", earlier, later)
		}
	})
}

// The first gateway is the quickest with entries, and holds blocks back. The last is slow with both.
func TestPagesGoToTheGatewayWhoseBlocksAreYoungest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		s, entries, ages := newBareStream(t, 3), []time.Duration{10 * ms, 40 * ms, 200 * ms}, []time.Duration{900 * ms, 100 * ms, 300 * ms}
		all, asked := s.member.pool.gateways, make([]int, 3)
		if s.link.PageGateway(s.member) != nil {
			t.Error("a quiet stream has left its own gateway")
		}
		s.link.NotePage(all[2], ages[2])
		for range 500 {
			for i, g := range all {
				s.link.speeds.usual.note(g, entries[i])
			}
			i := slices.Index(all, s.link.PageGateway(s.member))
			asked[i]++
			s.link.NotePage(all[i], ages[i])
			time.Sleep(200 * ms)
		}
		if asked[0] > 2 || asked[2] > int(tryPagesEvery/(200*ms)) {
			t.Errorf("in 100 s the gateways were asked for %v pages", asked)
		}
	})
}

// Five of twenty gateways are near. One of those turns slow, as a liar may that has attracted the stream.
func TestABusyStreamKeepsToTheQuickestGateways(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const blocks, perBlock, near = 200, 20, 35 * time.Millisecond
		s := newBareStream(t, 20)
		var mu sync.Mutex
		var served [20]int
		late := 0
		for block := range blocks {
			began := time.Now()
			for entry := range perBlock {
				s.fetch(uint64(block*perBlock+entry+1), func(ctx context.Context, gateway int) error {
					took := near
					if gateway%4 != 0 {
						took = 2 * near
					} else if gateway == 0 && block > blocks/2 {
						took = 10 * near
					}
					retry.Sleep(ctx, took)
					mu.Lock()
					defer mu.Unlock()
					served[gateway]++
					return nil
				})
				time.Sleep(time.Microsecond)
			}
			s.running.Wait()
			if block > blocks/4 && time.Since(began) > near+time.Millisecond {
				late++
			}
			time.Sleep(200*time.Millisecond - time.Since(began))
		}
		if late > 2 || slices.Max(served[:]) > blocks*perBlock*2/5 {
			t.Errorf("%d blocks waited for a slow gateway, and the gateways served %v", late, served)
		}
	})
}
