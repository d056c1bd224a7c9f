package client_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// A narrowSite is a World whose gateways all reach the member over one link, in simulated time.
type narrowSite struct {
	*readtest.World
	gateways []*fake
	drafts   []*share.Draft
	pipes    map[string]*pipeListener
	steps    int // that a stream reads ahead, or zero for the usual number

	rate    atomic.Int64 // in bytes a second, or zero for no limit
	upward  bool         // the link is as narrow towards the gateways
	carried atomic.Int64
	mu      sync.Mutex
	free    time.Time // when the link will have sent what it has been given
}

// onALink is simulate for a parallel test.
func onALink(t *testing.T, gateways int, test func(*testing.T, *narrowSite)) {
	t.Parallel()
	simulate(t, gateways, test)
}

// simulate runs a test in simulated time.
func simulate(t *testing.T, gateways int, test func(*testing.T, *narrowSite)) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for connections and their timers to end
		s := &narrowSite{World: readtest.New(t, 4), pipes: make(map[string]*pipeListener)}
		for i := range gateways {
			l := &pipeListener{name: fmt.Sprint("g", i), conns: make(chan net.Conn), closed: make(chan struct{})}
			f := newFakeOn(t, s.World, l.name, l)
			f.fullPages = true
			s.gateways, s.pipes[l.name] = append(s.gateways, f), l
		}
		test(t, s)
	})
}

func (s *narrowSite) trade(blocks, count, size int) {
	for range blocks {
		drafts, _ := s.Trade(count, size)
		s.drafts = append(s.drafts, drafts...)
	}
}

// member has the timeout of the commands, and keeps to the first gateway.
func (s *narrowSite) member(t *testing.T, keys *client.Keys) *client.Member {
	options := client.Options{Dial: s.dial}
	for _, f := range s.gateways {
		options.Gateways = append(options.Gateways, f.Gateway)
	}
	for {
		l, err := client.Connect(s.Genesis, options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(l.Close)
		l.ReadAhead(s.steps)
		if m := l.Member(keys); m.Gateway() == s.gateways[0].Name {
			return m.WithTimeout(time.Minute)
		}
	}
}

// settle checks that every trade comes, in order, and returns how long that took. It calls each after every trade.
func (s *narrowSite) settle(t *testing.T, each func(settled int)) time.Duration {
	t.Helper()
	began, i := time.Now(), 0
	for trade, err := range s.member(t, readtest.Settlement).Settle(within(t, time.Hour), 1, false) {
		if err != nil {
			t.Fatalf("after %d trades of %d: %v", i, len(s.drafts), err)
		}
		if trade.Position != uint64(i+1) || trade.ID != s.drafts[i].ID() || string(trade.Body) != string(s.drafts[i].Body) {
			t.Fatalf("trade %d came as position %d, or with another body", i+1, trade.Position)
		}
		i++
		each(i)
	}
	if i != len(s.drafts) {
		t.Fatalf("the stream ended after %d trades of %d", i, len(s.drafts))
	}
	t.Logf("%v, %d KB", time.Since(began), s.carried.Load()/1000)
	return time.Since(began)
}

func (s *narrowSite) dial(ctx context.Context, address string) (net.Conn, error) {
	near, down := net.Pipe()
	up, far := net.Pipe()
	select {
	case s.pipes[address].conns <- far:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.upward {
		go carry(up, down, s.book)
	} else {
		go carry(up, down, func(int) time.Duration { return 0 })
	}
	if rate := s.pipes[address].drip; rate > 0 {
		go carry(down, up, func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(rate) })
	} else {
		go carry(down, up, s.book)
	}
	return near, nil
}

// carry moves one way of a connection through a queue, as sockets do. Simulated
// time would stand still if a writer waited for the link while it held a lock.
func carry(to, from net.Conn, delay func(bytes int) time.Duration) {
	queue := make(chan []byte, 1<<12)
	go func() {
		defer close(queue)
		for {
			packet := make([]byte, 4<<10)
			n, err := from.Read(packet)
			if err != nil {
				return
			}
			queue <- packet[:n]
		}
	}()
	defer to.Close()
	var err error
	for packet := range queue {
		if err == nil {
			time.Sleep(delay(len(packet)))
			_, err = to.Write(packet)
		}
	}
}

// book returns how long a packet takes, behind those of all connections.
func (s *narrowSite) book(bytes int) time.Duration {
	s.carried.Add(int64(bytes))
	rate := s.rate.Load()
	if rate == 0 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(time.Until(s.free), 0) + time.Duration(bytes)*time.Second/time.Duration(rate)
	s.free = time.Now().Add(wait)
	return wait
}

// A pipeListener is its own address.
type pipeListener struct {
	name   string
	drip   int64 // if set, the bytes a second at which its gateway sends, apart from the link
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr  { return l }
func (l *pipeListener) Network() string { return "pipe" }
func (l *pipeListener) String() string  { return l.name }

func TestFindOverASlowLink(t *testing.T) {
	onALink(t, 6, func(t *testing.T, s *narrowSite) {
		s.trade(60, 10, 100)
		s.rate.Store(4 << 10)
		began, found := time.Now(), 0
		for e, err := range s.member(t, readtest.Counterparty).Find(within(t, time.Hour), 1, false) {
			found++
			if err != nil || e.Position != uint64(found) {
				t.Fatalf("after %d trades of %d: position %d, %v", found-1, len(s.drafts), e.Position, err)
			}
		}
		if found != len(s.drafts) {
			t.Errorf("found %d trades of %d", found, len(s.drafts))
		}
		t.Logf("%v, %d KB", time.Since(began), s.carried.Load()/1000)
	})
}

func TestSettleOverASlowLink(t *testing.T) {
	for name, c := range map[string]struct {
		gateways, blocks, trades, size int
		rate                           int64
	}{
		"many entries":                 {2, 60, 1, 60_000, 32 << 10},
		"six gateways":                 {6, 60, 1, 60_000, 32 << 10},
		"an entry takes three minutes": {6, 2, 24, 60_000, 8 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			onALink(t, c.gateways, func(t *testing.T, s *narrowSite) {
				s.trade(c.blocks, c.trades, c.size)
				s.rate.Store(c.rate)
				least := time.Duration(c.blocks*c.trades*c.size) * time.Second / time.Duration(c.rate)
				if took := s.settle(t, func(int) {}); took > 3*least {
					t.Errorf("settlement took %v, where the link needs %v", took, least)
				}
			})
		})
	}
}

func TestSettleOverASlowLinkBesideGatewaysThatHang(t *testing.T) {
	onALink(t, 3, func(t *testing.T, s *narrowSite) {
		s.trade(30, 2, 60_000)
		s.rate.Store(16 << 10)
		s.gateways[0].set(hung)
		s.gateways[1].set(hung)
		s.settle(t, func(int) {})
	})
}

func TestSettleOverALinkThatTurnsSlowAndRecovers(t *testing.T) {
	onALink(t, 2, func(t *testing.T, s *narrowSite) {
		s.trade(120, 1, 60_000)
		s.rate.Store(1 << 20)
		var recovered time.Time
		s.settle(t, func(settled int) {
			switch settled {
			case 10:
				s.rate.Store(16 << 10)
			case 60:
				s.rate.Store(0)
				recovered = time.Now()
			}
		})
		if took := time.Since(recovered); took > 5*time.Second {
			t.Errorf("settlement took %v more after the link had recovered", took)
		}
	})
}

// delaying holds each page and read for so long.
func delaying(d time.Duration) vice {
	return vice{gate: func(ctx context.Context, procedure string) error {
		if procedure == api.GatewayServiceReadProcedure || procedure == api.GatewayServiceBlocksProcedure {
			select {
			case <-time.After(d):
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}}
}

// The link is fast, and all gateways but one make it look slow. One entry at a time would take them minutes.
func TestGatewaysCannotPassForASlowLink(t *testing.T) {
	for _, delay := range []time.Duration{900 * time.Millisecond, 1900 * time.Millisecond, 6 * time.Second, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			onALink(t, 3, func(t *testing.T, s *narrowSite) {
				s.trade(120, 1, 60_000)
				s.gateways[0].set(delaying(delay))
				s.gateways[1].set(delaying(delay))
				if took := s.settle(t, func(int) {}); took > 10*time.Second {
					t.Errorf("settlement took %v", took)
				}
			})
		})
	}
}

func TestAStreamStillTimesOutWhenNoGatewayAnswers(t *testing.T) {
	onALink(t, 2, func(t *testing.T, s *narrowSite) {
		s.trade(12, 3, 60_000)
		for _, procedure := range []string{api.GatewayServiceBlocksProcedure, api.GatewayServiceReadProcedure} {
			for _, f := range s.gateways {
				f.set(vice{gate: func(ctx context.Context, called string) error {
					if called == procedure {
						<-ctx.Done()
					}
					return ctx.Err()
				}})
			}
			began := time.Now()
			var end error
			for _, end = range s.member(t, readtest.Settlement).Settle(within(t, time.Hour), 1, false) {
			}
			if took := time.Since(began); client.CodeOf(end) != code.Unavailable || took.Round(time.Second) != time.Minute {
				t.Errorf("without %s, the stream ended after %v with %v", procedure, took, end)
			}
		}
	})
}

// All gateways hang for 20 s, which passes for a slow link. Then only one goes on.
// After the first 15 s the others may also fail each call in a few seconds, as a new connection's handshake does.
func TestAfterAnOutageAStreamAsksEveryGatewayInTime(t *testing.T) {
	for i := range 18 {
		survivor, failAfter := i%6, []time.Duration{time.Hour, 5 * time.Second, 10 * time.Second}[i/6]
		t.Run(fmt.Sprint(survivor, " ", failAfter), func(t *testing.T) {
			onALink(t, 6, func(t *testing.T, s *narrowSite) {
				s.trade(3, 2, 100)
				over := time.Now().Add(20 * time.Second)
				for i, f := range s.gateways {
					f.set(vice{gate: func(ctx context.Context, procedure string) error {
						if procedure != api.GatewayServiceBlocksProcedure {
							return nil
						}
						wait := time.Hour
						if time.Until(over) <= 5*time.Second {
							wait = failAfter
						}
						if i == survivor && time.Until(over) < wait {
							return delaying(time.Until(over)).gate(ctx, procedure)
						}
						return cmp.Or(delaying(wait).gate(ctx, procedure), error(code.Unavailable))
					}})
				}
				for _, err := range s.member(t, readtest.Counterparty).Find(within(t, time.Hour), 1, false) {
					if err != nil {
						t.Fatal(err)
					}
				}
			})
		})
	}
}

// The first gateway takes 12 s over a page, as after a pause, and then hangs. Only the last serves later pages.
// The gateways are asked in a random order, and a lucky one hides the fault about one time in four.
func TestOneLateAnswerDoesNotLetHungGatewaysHoldAStream(t *testing.T) {
	t.Parallel()
	for i := range 6 {
		t.Run(fmt.Sprint(i), findAfterOneLateAnswer)
	}
}

func findAfterOneLateAnswer(t *testing.T) {
	onALink(t, 6, func(t *testing.T, s *narrowSite) {
		s.trade(6, 2, 100)
		over := time.Now().Add(12 * time.Second)
		for i, f := range s.gateways {
			f.set(vice{gate: func(ctx context.Context, procedure string) error {
				wait, paused := time.Hour, time.Now().Before(over)
				if i == 0 && paused || i == 5 && !paused {
					wait = time.Until(over)
				}
				return delaying(wait).gate(ctx, procedure)
			}})
		}
		const limit = 12*time.Second + 5*5*time.Second // any call waits up to 5 s at each gateway that hangs
		if took, err := s.find(t, s.member(t, readtest.Counterparty), false); err != nil || took > limit {
			t.Errorf("the stream ended after %v with %v", took, err)
		}
	})
}

func TestALongDelayDoesNotPassForASlowLink(t *testing.T) {
	onALink(t, 1, func(t *testing.T, s *narrowSite) {
		s.trade(60, 1, 60_000)
		s.gateways[0].set(delaying(6 * time.Second))
		if took := s.settle(t, func(int) {}); took > 2*time.Minute {
			t.Errorf("on a link with no limit, settlement took %v", took)
		}
	})
}

func TestADelayThatBeginsLateDoesNotPassForASlowLink(t *testing.T) {
	onALink(t, 2, func(t *testing.T, s *narrowSite) {
		s.trade(120, 1, 60_000)
		s.rate.Store(16 << 10)
		var changed time.Time
		s.settle(t, func(settled int) {
			if settled == 5 {
				s.rate.Store(0)
				s.gateways[0].set(delaying(6 * time.Second))
				s.gateways[1].set(delaying(6 * time.Second))
				changed = time.Now()
			}
		})
		if took := time.Since(changed); took > 2*time.Minute {
			t.Errorf("on a link with no limit, settlement took %v", took)
		}
	})
}

func TestAFollowerStillReportsThatNoGatewayAnswers(t *testing.T) {
	onALink(t, 1, func(t *testing.T, s *narrowSite) {
		s.gateways[0].set(hung)
		var reported atomic.Bool
		m := s.member(t, readtest.Counterparty).WithTimeout(0).OnDelay(time.Minute, func(error) { reported.Store(true) })
		for range m.Find(within(t, time.Minute+time.Second), 1, true) {
		}
		if !reported.Load() {
			t.Error("a minute without an answer was not reported")
		}
	})
}

// find returns the error that ends a member's Find before it has given every trade, and how long that took.
func (s *narrowSite) find(t *testing.T, m *client.Member, follow bool) (time.Duration, error) {
	began, found := time.Now(), 0
	for _, err := range m.Find(within(t, time.Hour), 1, follow) {
		found++
		if err != nil || found == len(s.drafts) {
			t.Logf("%v, %d KB", time.Since(began), s.carried.Load()/1000)
			return time.Since(began), err
		}
	}
	return time.Since(began), fmt.Errorf("the stream ended after %d trades of %d", found, len(s.drafts))
}

// Hedges divide the link, the more so the more gateways there are.
func TestManyGatewaysDoNotKeepABlockFromCrossingASlowLink(t *testing.T) {
	onALink(t, 6, func(t *testing.T, s *narrowSite) {
		s.trade(1, 256, 10)
		s.rate.Store(3000)
		if _, err := s.find(t, s.member(t, readtest.Counterparty), false); err != nil {
			t.Error(err)
		}
	})
}

func TestFindPassesABlockThatTakesTheLinkAMinute(t *testing.T) {
	onALink(t, 6, func(t *testing.T, s *narrowSite) {
		s.trade(1, 1024, 10)
		s.rate.Store(2000)
		all := s.gateways
		for _, gateways := range []int{1, 6} {
			s.gateways = all[:gateways]
			if _, err := s.find(t, s.member(t, readtest.Counterparty), false); err != nil {
				t.Errorf("with %d gateways: %v", gateways, err)
			}
		}
		if _, err := s.find(t, s.member(t, readtest.Counterparty).WithTimeout(0), true); err != nil {
			t.Errorf("a follower: %v", err)
		}
	})
}

// moved returns a member that has the first gateway at an address that it has left, and after that at its own.
// So it is for a member whose roster is later than the one in force.
func (s *narrowSite) moved(t *testing.T, keys *client.Keys) *client.Member {
	old := s.gateways[0].Gateway
	old.Address = "left"
	options := client.Options{Gateways: []client.Gateway{old}, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if address == old.Address {
			return nil, net.ErrClosed
		}
		return s.dial(ctx, address)
	}}
	for _, f := range s.gateways {
		options.Gateways = append(options.Gateways, f.Gateway)
	}
	l, err := client.Connect(s.Genesis, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l.Member(keys).WithTimeout(time.Minute)
}

func TestFindPassesASlowBlockThroughAGatewayThatHasMoved(t *testing.T) {
	onALink(t, 1, func(t *testing.T, s *narrowSite) {
		s.trade(1, 1024, 10)
		s.rate.Store(2000)
		if _, err := s.find(t, s.moved(t, readtest.Counterparty), false); err != nil {
			t.Error(err)
		}
	})
}

func TestViaFindsAGatewayThatHasMoved(t *testing.T) {
	onALink(t, 3, func(t *testing.T, s *narrowSite) {
		var setbacks atomic.Int32
		m := s.moved(t, readtest.Author).Via("g0").OnSetback(func(string, error) { setbacks.Add(1) })
		const trades = 5
		for range trades {
			if _, err := m.Submit(within(t, time.Hour), counterparty, body); err != nil {
				t.Fatal(err)
			}
		}
		if taken := s.gateways[0].count(submits); setbacks.Load() > 1 || taken < trades-1 {
			t.Errorf("the gateway took %d trades of %d, after %d setbacks", taken, trades, setbacks.Load())
		}
	})
}

// padding is a gateway whose pages are too long for a slow link.
var padding = vice{blocks: func(r *api.BlocksResponse) { r.Blocks[0].Block = make([]byte, 1<<20) }}

func TestGatewaysThatDripCannotHoldAStream(t *testing.T) {
	for _, c := range []struct {
		rate   int64
		honest bool          // the last of the three gateways
		limit  time.Duration // on the time until the stream has ended, in either way
	}{
		{2000, true, 10 * time.Second},
		{2000, false, time.Minute + 3*91*time.Second},
		{200, false, time.Minute + 3*20*time.Second},
	} {
		t.Run(fmt.Sprint(c.rate, " ", c.honest), func(t *testing.T) {
			onALink(t, 3, func(t *testing.T, s *narrowSite) {
				s.trade(1, 2, 10)
				for i, f := range s.gateways {
					if i < 2 || !c.honest {
						f.set(padding)
						s.pipes[f.Name].drip = c.rate
					}
				}
				took, err := s.find(t, s.member(t, readtest.Counterparty), false)
				if took > c.limit || c.honest && err != nil || !c.honest && client.CodeOf(err) != code.Unavailable {
					t.Errorf("the stream ended after %v with %v", took, err)
				}
			})
		})
	}
}

// Two gateways drip, and the honest one hangs for two minutes.
func TestGatewaysThatDripDoNotKeepAFollowerFromOneThatIsBack(t *testing.T) {
	t.Parallel()
	simulate(t, 3, func(t *testing.T, s *narrowSite) {
		s.trade(1, 2, 10)
		for _, f := range s.gateways[:2] {
			f.set(padding)
			s.pipes[f.Name].drip = 2000
		}
		back := time.Now().Add(2 * time.Minute)
		s.gateways[2].set(vice{gate: func(ctx context.Context, procedure string) error {
			return delaying(time.Until(back)).gate(ctx, procedure)
		}})
		if _, err := s.find(t, s.member(t, readtest.Counterparty).WithTimeout(0), true); err != nil {
			t.Fatal(err)
		}
		if late := time.Since(back); late > 30*time.Second {
			t.Errorf("the follower was served %v after the honest gateway was back", late)
		}
	})
}

// A gateway allows 90 s for an answer, so this block must come in pieces.
func TestFindPassesABlockThatTakesTheLinkTwoMinutes(t *testing.T) {
	t.Parallel()
	simulate(t, 1, func(t *testing.T, s *narrowSite) {
		s.trade(1, 1024, 10)
		s.rate.Store(1100)
		m := s.member(t, readtest.Counterparty)
		if _, err := m.Read(within(t, time.Hour), s.drafts[0].ID()); err != nil {
			t.Fatal(err)
		}
		if _, err := s.find(t, m, false); err != nil {
			t.Fatalf("a read succeeds, and find does not: %v", err)
		}
	})
}

func readALargeTrade(t *testing.T, gateways int) {
	simulate(t, gateways, func(t *testing.T, s *narrowSite) {
		s.trade(1, 1, 64_000)
		s.rate.Store(8000)
		defer func(began time.Time) { t.Logf("%v, %d KB", time.Since(began), s.carried.Load()/1000) }(time.Now())
		if _, err := s.member(t, readtest.Counterparty).Read(within(t, time.Hour), s.drafts[0].ID()); err != nil {
			t.Fatalf("a trade that takes the link eight seconds was not read in a minute: %v", err)
		}
	})
}

func TestALargeTradeIsReadOverASlowLinkThroughOneGateway(t *testing.T) {
	t.Parallel()
	readALargeTrade(t, 1)
}

func TestALargeTradeIsReadOverASlowLinkThroughSixGateways(t *testing.T) {
	t.Parallel()
	readALargeTrade(t, 6)
}

func TestLiarsCannotSpoilOrHoldUpABlockThatComesInParts(t *testing.T) {
	t.Parallel()
	onlyParts := func(v vice) vice {
		return vice{gate: func(ctx context.Context, procedure string) error {
			if procedure != api.GatewayServiceManifestPartProcedure {
				return nil
			}
			return v.gate(ctx, api.GatewayServiceBlocksProcedure)
		}}
	}
	var first atomic.Pointer[[]byte]
	for name, v := range map[string]vice{
		"silent":   onlyParts(hung),
		"dripping": onlyParts(delaying(3 * time.Second)),
		"false":    {part: func(r *api.ManifestPartResponse) { r.Part[len(r.Part)/2] ^= 1 }},
		"repeating": {part: func(r *api.ManifestPartResponse) {
			first.CompareAndSwap(nil, new(r.Part))
			r.Part = *first.Load()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, s *narrowSite) {
				s.trade(1, 400, 10)
				s.gateways[0].set(v)
				s.gateways[1].set(v)
				if took := s.settle(t, func(int) {}); took > 4*time.Second || s.gateways[2].count(api.GatewayServiceManifestPartProcedure) == 0 {
					t.Errorf("settlement took %v, or no part from the honest gateway", took)
				}
				s.gateways[2].set(onlyParts(hung))
				if _, err := s.find(t, s.member(t, readtest.Counterparty), false); name != "dripping" && client.CodeOf(err) != code.Unavailable {
					t.Errorf("with no honest gateway: %v", err)
				}
			})
		})
	}
}

func TestAFastLinkSoonTakesLargeBlocksWhole(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, s *narrowSite) {
				s.trade(4, 256, 10)
				s.gateways[0].set(vice{gate: func(ctx context.Context, _ string) error {
					return delaying(delay).gate(ctx, api.GatewayServiceBlocksProcedure)
				}})
				s.settle(t, func(int) {})
				if parts, reads := s.gateways[0].count(api.GatewayServiceManifestPartProcedure), s.gateways[0].count(api.GatewayServiceReadProcedure); parts > 4 || reads > 8 {
					t.Errorf("four blocks took %d parts and %d reads", parts, reads)
				}
			})
		})
	}
}
