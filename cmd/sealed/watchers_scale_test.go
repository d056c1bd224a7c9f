//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/lab/meter"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// These turn on the measurement of an office's watchers. It is off because it takes minutes, and a
// file for each watcher. `make test-office` turns it on. See journal/the-office-pushes.md.
var (
	idleWatchers = flag.Int("idle-watchers", 0, "measure an office with so many members that only ping")
	busyRate     = flag.Int("busy-rate", 0, "measure an office while so many deals a second are made")
	busyMakers   = flag.Int("busy-makers", 1, "how many members, each with a watch, make those deals' offers")
	busyDealers  = flag.Int("busy-dealers", 4, "the ledger's dealers")
)

func TestAnOfficesWatchersAtScale(t *testing.T) {
	if *idleWatchers == 0 && *busyRate == 0 {
		t.Skip("give -idle-watchers or -busy-rate")
	}
	const takers = 32
	l := newWatchedLedger(t, *busyDealers, *idleWatchers+*busyMakers+takers, 0)
	if *idleWatchers > 0 {
		l.measureIdle(*busyMakers + takers)
	}
	if *busyRate > 0 {
		l.measureBusy(takers)
	}
}

// usage returns the CPU time and the memory of all the office's processes, with shared pages counted once.
func (l *watchedLedger) usage() (cpu time.Duration, kilobytes int) {
	first := l.PID(l.office)
	for _, pid := range append(meter.Children(first), first) {
		var spent unix.Timespec
		check(l.t, unix.ClockGettime(int32(^pid<<3|2), &spent)) // the process's own clock
		maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
		check(l.t, err)
		share, _ := strconv.Atoi(string(regexp.MustCompile(`Pss:\s+(\d+)`).FindSubmatch(maps)[1]))
		cpu, kilobytes = cpu+time.Duration(spent.Nano()), kilobytes+share
	}
	return cpu, kilobytes
}

func (l *watchedLedger) measureIdle(firstMember int) {
	const window = 2 * officeapi.PingEvery
	count := *idleWatchers
	cpuStart, _ := l.usage()
	time.Sleep(10 * time.Second)
	cpuBefore, memoryBefore := l.usage()
	l.t.Logf("with no watcher, the office took %.4f cores", (cpuBefore-cpuStart).Seconds()/10)
	var pongs, ended atomic.Int64
	var dialing errgroup.Group
	dialing.SetLimit(256)
	began := time.Now()
	for i := range count {
		dialing.Go(func() error {
			conn, err := l.dialWatch(firstMember + i)
			if err == nil {
				go idle(conn, &pongs, &ended)
			}
			return err
		})
	}
	check(l.t, dialing.Wait())
	cpuOpen, _ := l.usage()
	l.t.Logf("%d watchers were admitted in %v, for %v of the office's CPU each", count, time.Since(began), (cpuOpen-cpuBefore)/time.Duration(count))
	time.Sleep(time.Second) // for the last ones to catch up
	cpuOpen, _ = l.usage()
	pongs.Store(0)
	time.Sleep(window)
	cpuAfter, memory := l.usage()
	l.t.Logf("idle, they had %d pongs, and took %.4f cores and %.1f KB each", pongs.Load(), (cpuAfter-cpuOpen).Seconds()/window.Seconds(), float64(memory-memoryBefore)/float64(count))
	if ended.Load() > 0 {
		l.t.Errorf("%d watches have ended", ended.Load())
	}
}

func idle(conn *tls.Conn, pongs, ended *atomic.Int64) {
	var ping func()
	ping = func() {
		if _, err := conn.Write(officeapi.AppendFrame(nil, &officeapi.Ping{})); err == nil {
			time.AfterFunc(officeapi.PingEvery, ping)
		}
	}
	time.AfterFunc(rand.N(officeapi.PingEvery), ping)
	for {
		if _, err := officeapi.ReadFromOffice(conn); err != nil {
			ended.Add(1)
			return
		}
		pongs.Add(1)
	}
}

// measureBusy times each deal from its block's own time, and from its taker's receipt, until its maker has verified it.
func (l *watchedLedger) measureBusy(takers int) {
	const warmUp, window = 3 * time.Second, 20 * time.Second
	ctx, stop := context.WithTimeout(l.t.Context(), 3*time.Minute)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	members := make([]*client.Member, *busyMakers+takers)
	for i := range members {
		members[i] = l.member(i)
	}
	var heardAt sync.Map
	var heard atomic.Int64
	for _, maker := range members[:*busyMakers] {
		tasks.Go(func() {
			for news, err := range office.New(maker, office.Contact{Address: l.office.Address}).Watch(office.Cursor{}).Follow(ctx) {
				if err != nil {
					return
				}
				for _, item := range news.Items {
					if item.Deal == nil || item.Kind != deal.KindDeal {
						l.t.Errorf("position %d is of the kind %s", item.Position, item.Kind)
					}
					if _, again := heardAt.LoadOrStore(item.Position, time.Now()); again {
						l.t.Errorf("position %d came twice", item.Position)
					}
					heard.Add(1)
				}
			}
		})
	}

	deals := l.prepare(ctx, members, *busyRate*int((warmUp+window).Seconds()))
	l.t.Logf("%d deals are split", len(deals))
	var trading errgroup.Group
	var cpuBefore time.Duration
	began, first := time.Now(), *busyRate*int(warmUp.Seconds())
	for i := range deals {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(*busyRate))))
		if i == first {
			cpuBefore, _ = l.usage()
		}
		trading.Go(func() error {
			d := &deals[i]
			receipt, err := d.taker.SaveSplit(ctx, d.split)
			if err != nil { // as when the gateway is overloaded for a moment
				receipt, err = d.taker.Save(ctx, d.draft)
			}
			if err == nil {
				*d = busyDeal{position: receipt.Position, block: receipt.Time, at: time.Now()}
			}
			return err
		})
	}
	check(l.t, trading.Wait())
	took := time.Since(began)
	for heard.Load() < int64(len(deals)) {
		check(l.t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	cpuAfter, _ := l.usage()

	var fromBlock, fromReceipt []time.Duration
	for _, d := range deals[first:] {
		at, _ := heardAt.Load(d.position)
		fromBlock, fromReceipt = append(fromBlock, at.(time.Time).Sub(d.block)), append(fromReceipt, at.(time.Time).Sub(d.at))
	}
	l.t.Logf("%.0f deals a second took %v of the office's CPU each", float64(len(deals))/took.Seconds(), (cpuAfter-cpuBefore)/time.Duration(len(fromBlock)))
	l.t.Logf("they were verified %s after their block's time, and %s after their receipt", spread(fromBlock), spread(fromReceipt))
}

// A busyDeal is one that is ready to be sent, and then one that is saved.
type busyDeal struct {
	taker *client.Member
	draft *client.Draft
	split *client.Split

	position  uint64
	block, at time.Time
}

// prepare signs and splits deals ahead of time, which leaves the cores to the office and the makers.
func (l *watchedLedger) prepare(ctx context.Context, members []*client.Member, count int) []busyDeal {
	splitter, err := members[0].Splitter(ctx)
	check(l.t, err)
	deals := make([]busyDeal, count)
	var preparing errgroup.Group
	preparing.SetLimit(runtime.GOMAXPROCS(0))
	for i := range deals {
		preparing.Go(func() error {
			maker, taker := rand.N(*busyMakers), *busyMakers+rand.N(len(members)-*busyMakers)
			terms := markettest.Terms(devnet.MemberName(maker), devnet.MemberName(taker), uint64(1+i))
			terms.Expires = time.Now().Add(deal.DefaultValidity).Truncate(time.Second)
			offer := &deal.Offer{Kind: deal.KindDeal, Ledger: l.Genesis.ID(), Terms: terms, Maker: terms.Seller}
			if err := offer.Sign(members[maker].Keys()); err != nil {
				return err
			}
			body, err := offer.Body()
			if err != nil {
				return err
			}
			draft, err := members[taker].Prepare(members[maker].Address(), body)
			if err == nil {
				deals[i] = busyDeal{taker: members[taker], draft: draft, split: splitter.Split(draft)}
			}
			return err
		})
	}
	check(l.t, preparing.Wait())
	return deals
}

func spread(waits []time.Duration) string {
	slices.Sort(waits)
	at := func(percent int) int64 { return waits[(len(waits)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("%d ms (p99 %d, worst %d)", at(50), at(99), at(100))
}
