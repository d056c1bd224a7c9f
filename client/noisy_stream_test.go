package client_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// noisyEntries turns on a measurement. It is off because each entry is split and rebuilt for real, and one run says
// little. Turn it on after a change to a stream's hedges. journal/office-intake.md has the figures of 2,000.
var noisyEntries = flag.Int("noisy-entries", 0, "follow so many entries through noisy gateways")

// followAtAPace settles 40 entries a second as they are saved, over a fast link, while each read takes as long as delay says.
// It returns the trades' waits, the shortest first, and the number of reads.
func (s *narrowSite) followAtAPace(t *testing.T, entries int, delay func(gateway, read int) time.Duration) (waits []time.Duration, reads int) {
	var mu sync.Mutex
	return s.followThrough(t, entries, func(ctx context.Context, gateway, read int) error {
		mu.Lock()
		wait := delay(gateway, read)
		mu.Unlock()
		retry.Sleep(ctx, wait)
		return ctx.Err()
	})
}

// followThrough is followAtAPace with a gate that each read must pass.
func (s *narrowSite) followThrough(t *testing.T, entries int, gate func(ctx context.Context, gateway, read int) error) (waits []time.Duration, reads int) {
	const gap = time.Second / 40
	var mu sync.Mutex
	count := 0
	for i, f := range s.gateways {
		f.set(vice{gate: func(ctx context.Context, procedure string) error {
			if !strings.HasSuffix(procedure, api.GatewayServiceReadProcedure) {
				return nil
			}
			mu.Lock()
			count++
			read := count
			mu.Unlock()
			return gate(ctx, i, read)
		}})
	}
	began := time.Now()
	var trading sync.WaitGroup
	defer trading.Wait()
	trading.Go(func() {
		for range entries {
			s.Trade(1, 100)
			time.Sleep(gap)
		}
	})
	for trade, err := range s.member(t, readtest.Settlement).Settle(within(t, time.Hour), 1, true) {
		if err != nil || trade.Position != uint64(len(waits)+1) {
			t.Fatalf("after %d trades: %v", len(waits), err)
		}
		waits = append(waits, time.Since(began)-time.Duration(len(waits))*gap)
		if len(waits) == entries {
			break
		}
	}
	slices.Sort(waits)
	mu.Lock()
	defer mu.Unlock()
	t.Logf("p50 %v, p90 %v, p99 %v, %d reads for %d entries", waits[entries/2], waits[entries*9/10], waits[entries*99/100], count, entries)
	return waits, count
}

func TestAnEntryThatIsOvertakenIsHedgedWithinHalfASecond(t *testing.T) {
	onALink(t, 3, func(t *testing.T, s *narrowSite) {
		const entries, stuck = 160, 3
		waits, reads := s.followAtAPace(t, entries, func(_, read int) time.Duration {
			if read%40 == 0 && read <= 40*stuck {
				return time.Minute
			}
			return 200 * time.Millisecond
		})
		if longest := waits[entries-1]; longest > 1100*time.Millisecond || reads != entries+stuck {
			t.Errorf("a trade waited %v, and there were %d reads", longest, reads)
		}
	})
}

func TestAStreamWhoseReadsAreAllSlowSendsHardlyAnyTwice(t *testing.T) {
	onALink(t, 3, func(t *testing.T, s *narrowSite) {
		const entries = 160
		_, reads := s.followAtAPace(t, entries, func(_, read int) time.Duration { return time.Duration(1100+read%7*500) * time.Millisecond })
		if reads > entries+entries/10 {
			t.Errorf("there were %d reads", reads)
		}
	})
}

// Most reads take a fifth of a second, but one in 30 takes four, as do all at three gateways whose machines are starved.
func TestAStreamIsNotHeldUpByTheSlowestReadsOfNoisyGateways(t *testing.T) {
	if *noisyEntries == 0 {
		t.Skip("only with -noisy-entries")
	}
	onALink(t, 20, func(t *testing.T, s *narrowSite) {
		random := rand.New(rand.NewPCG(1, 2))
		waits, reads := s.followAtAPace(t, *noisyEntries, func(gateway, _ int) time.Duration {
			if random.IntN(30) == 0 || gateway%7 == 3 {
				return 4 * time.Second
			}
			return 150*time.Millisecond + time.Duration(random.ExpFloat64()*float64(80*time.Millisecond))
		})
		if late := waits[len(waits)*9/10]; late > 1500*time.Millisecond || reads > len(waits)*11/10 {
			t.Errorf("a tenth of the trades waited over %v, and there were %d reads", late, reads)
		}
	})
}

// Pages come from one gateway, and entries from any. One that had seen no claim would serve settlement as one of the crowd.
func TestEachReadOfASettlementClaimsItsGrant(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.Trade(2, 100)
	office := s.through(t, s.good).Member(readtest.Settlement)
	var claims, bare atomic.Int64
	s.good.set(vice{readClaim: func(encoded []byte) {
		var claim read.GrantClaim
		if wire.Unmarshal(encoded, &claim) == nil && claim.Holds(s.Genesis.ID(), office.Address().Sign) {
			claims.Add(1)
		} else {
			bare.Add(1)
		}
	}})
	for _, err := range office.Settle(within(t, time.Minute), 1, false) {
		if err != nil {
			t.Fatal(err)
		}
	}
	if claims.Load() == 0 || bare.Load() > 0 {
		t.Errorf("%d reads had a valid claim, and %d had none", claims.Load(), bare.Load())
	}
}

// Gateways that yield to trades serve few reads at once, and turn away those that have waited for 6 s. They serve
// half of what is saved here, so a stream that read in order would be behind by as long as it has run.
func TestAStreamBehindFullGatewaysIsNotHeldUpByItsUnluckiestEntries(t *testing.T) {
	if *noisyEntries == 0 {
		t.Skip("only with -noisy-entries")
	}
	onALink(t, 8, func(t *testing.T, s *narrowSite) {
		const atOnce, each = 2, 800 * time.Millisecond
		var places [8]chan struct{}
		for i := range places {
			places[i] = make(chan struct{}, atOnce)
		}
		began := time.Now()
		waits, _ := s.followThrough(t, *noisyEntries, func(ctx context.Context, gateway, _ int) error {
			if time.Since(began) < time.Second { // the window opens
				retry.Sleep(ctx, 50*time.Millisecond)
				return nil
			}
			select {
			case places[gateway] <- struct{}{}:
				defer func() { <-places[gateway] }()
				retry.Sleep(ctx, each)
			case <-time.After(6 * time.Second):
				return code.Overloaded.After(250*time.Millisecond, "the gateway has more than it can serve")
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		if median, least := waits[len(waits)/2], time.Duration(len(waits)/2)*time.Second/40; median > 2*least {
			t.Errorf("the median wait is %v, where %v would do", median, least)
		}
	})
}
