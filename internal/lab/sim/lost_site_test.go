//go:build !race

package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
)

// These flags enlarge the test of a lost site, which then takes minutes. With 16 seats and 40 trades of 40,000 bytes a
// second, batches make both trips and need spares. Use them with -v to trace a change. See journal/a-lost-site.md.
var (
	siteSeats = flag.Int("site-seats", 4, "the seats in the test of a lost site")
	siteRate  = flag.Int("site-rate", 15, "its trades in a second")
	siteBytes = flag.Int("site-bytes", 2048, "the size of its trades")
)

const (
	outageSites = 4
	// A member trades once in so long on average, as each of 200,000 does at 20,000 trades a second.
	tradeEvery = 10 * time.Second

	cutAt, healAt, outageEnd = 2 * time.Second, 17 * time.Second, 22 * time.Second
)

func siteOf(host netip.Addr) int { return int(host.As4()[3]) % outageSites }

func isMember(host netip.Addr) bool { return host.As4()[1] >= 2 }

// acrossSites has the distances of workloads/site_outage.json.
func acrossSites(from, to netip.Addr) time.Duration {
	delay := 200 * time.Microsecond
	if siteOf(from) != siteOf(to) {
		delay += 15 * time.Millisecond
	}
	if isMember(from) || isMember(to) {
		delay += 25 * time.Millisecond
	}
	return delay
}

// A timeline is the waits of trades, by the second in which each began.
type timeline struct {
	mu    sync.Mutex
	waits map[int][]time.Duration
}

func (l *timeline) between(from, to int) (waits []time.Duration) {
	for second := from; second < to; second++ {
		waits = append(waits, l.waits[second]...)
	}
	slices.Sort(waits)
	return waits
}

func (l *timeline) worstP99() (worst time.Duration) {
	for second := range l.waits {
		waits := l.between(second, second+10)
		worst = max(worst, waits[len(waits)*99/100])
	}
	return worst
}

func (l *timeline) String() string {
	var text strings.Builder
	for _, second := range slices.Sorted(maps.Keys(l.waits)) {
		waits := l.between(second, second+1)
		at := func(percent int) int64 { return waits[(len(waits)-1)*percent/100].Milliseconds() }
		fmt.Fprintf(&text, "\nsecond %2d: median %4d, p90 %4d, longest %4d ms", second, at(50), at(90), at(100))
	}
	return text.String()
}

// A quarter of the dealers and of the gateways fall silent, and return. Each member meets its dead gateway by
// itself, and must then avoid the site's other one. Work takes no time here, so this shows the protocol's own waits.
func TestALostSiteIsHardlyNoticed(t *testing.T) {
	t.Parallel()
	line := loseASite(t, func(from, to netip.Addr) bool { return isLost(from) != isLost(to) })
	cut := int(cutAt / time.Second)
	if longest := slices.Max(line.between(0, cut)); longest > 2*time.Second {
		t.Errorf("a trade that was under way at the cut took %v", longest)
	}
	if longest := slices.Max(line.between(cut, int(outageEnd/time.Second))); longest > 1500*time.Millisecond {
		t.Errorf("a trade after the cut took %v", longest)
	}
}

// The lost gateways still answer members' pings, and only their dealers are out of reach.
func TestASiteThatOnlyMembersReachIsHardlyNoticed(t *testing.T) {
	t.Parallel()
	line := loseASite(t, func(from, to netip.Addr) bool { return isLost(from) != isLost(to) && !isMember(from) && !isMember(to) })
	if p99 := line.worstP99(); p99 > 1500*time.Millisecond {
		t.Errorf("the worst p99 of 10 s is %v", p99)
	}
}

func isLost(host netip.Addr) bool { return siteOf(host) == 0 && !isMember(host) }

// loseASite severs some links for a while, as members trade, and returns their waits.
func loseASite(t *testing.T, severed func(from, to netip.Addr) bool) *timeline {
	line := &timeline{waits: make(map[int][]time.Duration)}
	Run(t, Options{Seats: *siteSeats, Gateways: 2 * outageSites, Sites: outageSites, Latency: acrossSites}, func(t *testing.T, c *Cluster) {
		members := make([]*client.Member, *siteRate*int(tradeEvery/time.Second))
		g := startGrid(t, c, len(members))
		var trades sync.WaitGroup
		for i := range members {
			members[i] = g.controller(i).WithTimeout(time.Minute)
			trades.Go(func() {
				_, err := members[i].Splitter(t.Context())
				must(t, err)
			})
		}
		trades.Wait()

		began, dials := time.Now(), g.dials.Load()
		time.AfterFunc(cutAt, func() {
			time.AfterFunc(healAt-cutAt, c.Network.Cut(severed))
		})
		dice := rand.New(rand.NewPCG(1, 2))
		for time.Since(began) < outageEnd {
			m, due := members[dice.IntN(len(members))], time.Since(began)
			trades.Go(func() {
				_, err := m.Submit(t.Context(), m.Address(), make([]byte, *siteBytes))
				must(t, err)
				line.mu.Lock()
				defer line.mu.Unlock()
				line.waits[int(due/time.Second)] = append(line.waits[int(due/time.Second)], time.Since(began)-due)
			})
			time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(*siteRate)))
		}
		trades.Wait()
		dials = g.dials.Load() - dials
		t.Logf("the worst p99 of 10 s is %v, and %d members made %d connections%v", line.worstP99(), len(members), dials, line)
		if dials > int64(len(members))/2 {
			t.Errorf("%d members made %d connections, though only a quarter of them lost their gateway", len(members), dials)
		}
	})
	return line
}
