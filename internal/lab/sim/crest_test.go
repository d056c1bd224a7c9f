//go:build !race

package sim

// This file times trades through a handover, at four sites. CPU, bandwidth and disks take no time here, so every wait is the protocol's.

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
)

var (
	crestSeats = flag.Int("crest-seats", 7, "the seats of the tests of a crest; 64 takes minutes")
	crestRate  = flag.Int("crest-rate", 50, "the trades a second of the tests of a crest")
	crestTrace = flag.Bool("crest-trace", false, "have the tests of a crest log the waits of each tenth of a second")
)

const (
	crestSites   = 4
	crestMembers = 200

	memberRoundTrip = 50 * time.Millisecond
)

// acrossFourSites gives 30 ms between sites, and 50 ms from a member to its own, by round trip. The nodes of a pool may lie apart.
func acrossFourSites(from, to netip.Addr) time.Duration {
	delay := 250 * time.Microsecond
	if from.As4()[3]%crestSites != to.As4()[3]%crestSites {
		delay = 15 * time.Millisecond
	}
	if from.As4()[1] == 3 || to.As4()[1] == 3 {
		delay += memberRoundTrip / 2
	}
	return delay
}

// A crest is a cluster whose members each have a client, and keep to the gateway of their site.
type crest struct {
	*handoverRig
	members []*client.Member

	mu    sync.Mutex
	saves []*timedSave
}

type timedSave struct {
	began, ended time.Time
	epoch        uint64
	calls        []time.Time
}

func (s *timedSave) wait() time.Duration { return s.ended.Sub(s.began) }

type timedSaveKey struct{}

func newCrest(t *testing.T, c *Cluster) *crest {
	g := startGrid(t, c, crestMembers)
	r := &crest{handoverRig: &handoverRig{Cluster: c, t: t, member: g.controller(0)}}
	roster, err := client.LoadRoster(c.RosterPath(), c.Genesis)
	must(t, err)
	var warming errgroup.Group
	for i, keys := range g.keys {
		l, err := client.Connect(c.Genesis, client.Options{Roster: roster, Dial: g.sockets(i).Dial, OnCall: r.noteCall})
		must(t, err)
		context.AfterFunc(c.ctx, l.Close)
		m := l.Member(keys).Via(c.Gateways[i%len(c.Gateways)].Name).WithTimeout(time.Minute)
		r.members = append(r.members, m)
		warming.Go(func() error {
			for range tradesForANotice / crestMembers {
				if _, err := m.Submit(c.Context(), m.Address(), []byte{1}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	must(t, warming.Wait())
	return r
}

func (r *crest) noteCall(ctx context.Context) {
	if s, timed := ctx.Value(timedSaveKey{}).(*timedSave); timed {
		r.mu.Lock()
		defer r.mu.Unlock()
		s.calls = append(s.calls, time.Now())
	}
}

// trade has random members save at random times, until stop is called. That waits for the trades in flight.
func (r *crest) trade() (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var saving sync.WaitGroup
	saving.Go(func() {
		for dice := rand.New(rand.NewPCG(1, 2)); ctx.Err() == nil; {
			time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(*crestRate)))
			m, s := r.members[dice.IntN(len(r.members))], &timedSave{began: time.Now()}
			r.saves = append(r.saves, s)
			saving.Go(func() {
				receipt, err := m.Submit(context.WithValue(r.Context(), timedSaveKey{}, s), m.Address(), make([]byte, 2048))
				must(r.t, err)
				s.ended, s.epoch = time.Now(), receipt.Epoch
			})
		}
	})
	return func() {
		cancel()
		saving.Wait()
	}
}

// killDealers stops so many, and gives the rest time to notice.
func (r *crest) killDealers(count int) {
	dealers := slices.DeleteFunc(slices.Clone(r.Nodes()), func(p *Process) bool { return !p.Status().Dealer })
	for _, p := range dealers[:count] {
		p.Crash()
	}
	time.Sleep(10 * time.Second)
}

// handOver calls a round amid trades, and returns when the first node had the closing block.
func (r *crest) handOver() (closed time.Time) {
	stop := r.trade()
	time.Sleep(3 * time.Second)
	r.callRound()
	r.require("the closing", func() bool { return r.furthest().Status().Epoch == 2 })
	closed = time.Now()
	time.Sleep(8 * time.Second)
	stop()
	if *crestTrace {
		r.t.Log(r.trace(closed))
	}
	return closed
}

// waits returns, in rising order, those of the trades that began in a span of time.
func (r *crest) waits(from time.Time, length time.Duration) (waits []time.Duration) {
	for _, s := range r.saves {
		if since := s.began.Sub(from); since >= 0 && since < length {
			waits = append(waits, s.wait().Round(time.Millisecond))
		}
	}
	slices.Sort(waits)
	return waits
}

// worstP99 is the highest p99 of any 10 s.
func (r *crest) worstP99() (worst time.Duration) {
	last := r.saves[len(r.saves)-1].began
	for from := r.saves[0].began; from.Add(10 * time.Second).Before(last); from = from.Add(time.Second) {
		waits := r.waits(from, 10*time.Second)
		worst = max(worst, waits[len(waits)*99/100])
	}
	return worst
}

// trace gives the slowest trade of each tenth of a second, and when it made its calls, in ms from the closing.
func (r *crest) trace(closed time.Time) string {
	var lines strings.Builder
	ms := func(at time.Time) int64 { return at.Sub(closed).Milliseconds() }
	for rest := r.saves; len(rest) > 0; {
		n := slices.IndexFunc(rest, func(s *timedSave) bool { return s.began.Sub(rest[0].began) > 100*time.Millisecond })
		if n < 0 {
			n = len(rest)
		}
		s := slices.MaxFunc(rest[:n], func(a, b *timedSave) int { return int(a.wait() - b.wait()) })
		fmt.Fprintf(&lines, "\n%6d: waited %4d in epoch %d, until %6d; calls at", ms(s.began), s.wait().Milliseconds(), s.epoch, ms(s.ended))
		for _, at := range s.calls {
			fmt.Fprintf(&lines, " %d", ms(at))
		}
		rest = rest[n:]
	}
	return lines.String()
}

func crestOptions() Options {
	return Options{Seats: *crestSeats, Pool: 2, Gateways: crestSites, Latency: acrossFourSites}
}

// check holds the trades around a closing to a limit on the worst p99. A member that had not heard of the closing must need one refusal, and no fetch.
func (r *crest) check(closed time.Time, limit time.Duration) {
	calm, worst := r.waits(r.saves[0].began, 3*time.Second), r.worstP99()
	r.t.Logf("before the handover the median is %v and the p99 %v; the worst p99 is %v", calm[len(calm)/2], calm[len(calm)*99/100], worst)
	if worst > limit {
		r.t.Errorf("the worst p99 is over %v:%s", limit, r.trace(closed))
	}
	var refused, fetching int
	for _, s := range r.saves {
		if len(s.calls) > 1 && s.began.After(closed.Add(time.Second)) {
			refused++
			if s.calls[1].Sub(s.calls[0]) > memberRoundTrip*3/2 {
				fetching++
			}
		}
	}
	// A trade fetches if another of its member's was in flight, and had asked for the committee.
	if refused < crestMembers/10 || fetching > refused/5 {
		r.t.Errorf("of %d trades that were refused well after the closing, %d took a further round trip", refused, fetching)
	}
}

func TestAHandoverAtTheCrest(t *testing.T) {
	t.Parallel()
	Run(t, crestOptions(), func(t *testing.T, c *Cluster) {
		r := newCrest(t, c)
		r.check(r.handOver(), 500*time.Millisecond)
	})
}

func TestAHandoverAtTheCrestBesideADeadThird(t *testing.T) {
	t.Parallel()
	Run(t, crestOptions(), func(t *testing.T, c *Cluster) {
		r := newCrest(t, c)
		r.killDealers((*crestSeats - 1) / 3)
		r.check(r.handOver(), time.Second)
	})
}

// A block costs every dealer as much without trades as with them, and holds up the next.
func TestAHandoversNotesShareTheBlocksOfTrades(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 2, Gateways: crestSites, Latency: acrossFourSites}, func(t *testing.T, c *Cluster) {
		g := startGrid(t, c, 1)
		r := &crest{handoverRig: &handoverRig{Cluster: c, t: t, member: g.controller(0)}}
		r.members = []*client.Member{r.member}
		// bareGaps has a committee hand over, and returns how long after the block before it each block without trades came.
		bareGaps := func(epoch uint64) (gaps []time.Duration) {
			first := r.furthest().Status().Height + 1
			r.callRound()
			r.require("the closing", func() bool { return r.furthest().Status().Epoch > epoch })
			for p, height := r.furthest(), first; height <= p.Status().Height; height++ {
				if h := headerAt(t, p, height); h.Trades == 0 && h.Epoch == epoch {
					gaps = append(gaps, time.Duration(h.TimeMs-headerAt(t, p, height-1).TimeMs)*time.Millisecond)
				}
			}
			return gaps
		}
		stop := r.trade()
		time.Sleep(3 * time.Second)
		if gaps := bareGaps(1); len(gaps) > 0 && slices.Min(gaps) < 250*time.Millisecond {
			t.Errorf("amid trades, blocks of notes alone came after %v", gaps)
		}
		stop()
		time.Sleep(3 * time.Second)
		if gaps := bareGaps(2); slices.Min(gaps) > 200*time.Millisecond {
			t.Errorf("with no trades to wait for, blocks of notes came after %v", gaps)
		}
	})
}
