package main

import (
	"context"
	"io"
	"log"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// overload leaves one gateway and a bare quorum, which runs for only a twentieth of each second. Its capacity is the most that it
// saves while each controller keeps 10, 20, 40 or 80 trades in flight: with too few, its delay is the limit. When each begins
// ten a second, four fifths of that must be saved, and the backlog must clear soon after.
func (p *play) overload() {
	const seconds, perSecond = 20, 10
	b := p.killing(append(p.pools(p.f()), p.gateways[1:]...))
	e := p.aim(b, "", nil)
	p.requireSaving("P49")
	slowed := without(p.nodes, b.victims)
	crawl := func(eachSecond func()) (saved uint64) {
		before, _ := p.load.reached()
		for range 2 {
			throttle(slowed, seconds/2, eachSecond)
			after, _ := p.load.reached()
			p.record.saw("saving while slowed", "P49", unless(after-before > saved, "nothing was saved in %d s", seconds/2))
			saved = after - before
		}
		return saved
	}

	var trading sync.WaitGroup
	keeping := func(inFlight int) uint64 {
		p.load.resting.Store(true)
		defer p.load.resting.Store(false)
		for range inFlight * len(p.load.honest) {
			trading.Go(func() {
				for p.load.resting.Load() {
					p.load.trade()
				}
			})
		}
		saved := crawl(func() {})
		log.Printf("        %d trades were saved with %d in flight for each controller", saved, inFlight)
		return saved
	}
	requireClearing := func() bool {
		var cleared atomic.Bool
		p.load.running.Go(func() {
			trading.Wait()
			cleared.Store(true)
		})
		p.record.saw("backlog clears", "P49", unless(await(2*time.Minute, cleared.Load), "%d trades are unsaved", p.load.unsaved.Load()))
		return cleared.Load()
	}
	capacity := keeping(perSecond)

	shed := p.gateways[0].shedTrades()
	saved := crawl(func() {
		for range perSecond * len(p.load.honest) {
			trading.Go(p.load.trade)
		}
	})
	log.Printf("        %d trades were saved under overload", saved)
	if p.gateways[0].shedTrades() == shed {
		fatal("%s has shed no trade, so it was not overloaded", p.gateways[0].Name)
	}
	cleared := requireClearing()
	p.requireSaving("P49")

	for inFlight := 2 * perSecond; cleared && inFlight <= 8*perSecond; inFlight *= 2 {
		capacity = max(capacity, keeping(inFlight))
		cleared = requireClearing()
	}
	p.record.saw("saving under overload", "P49", unless(5*saved >= 4*capacity, "%d trades were saved, of a capacity of %d", saved, capacity))
	p.record.end(e, nil)
	b.undo()
}

// throttle lets the processes run for only the last twentieth of each of so many seconds. A shell keeps the time: this process
// plays thousands of members, and would wake later, and so give the nodes more time, the more trades it had in flight (bug 1331).
func throttle(ps []process, seconds int, eachSecond func()) {
	const script = `set -e; seconds=$1; shift
		for _ in $(seq $seconds); do kill -STOP "$@"; sleep 0.95; kill -CONT "$@"; sleep 0.05; done`
	args := []any{"-c", script, "throttle", seconds}
	for _, p := range ps {
		pid := p.pid()
		if pid == 0 {
			fatal("%s is down, and cannot be slowed", p.Name)
		}
		args = append(args, pid)
	}
	var shell sync.WaitGroup
	began := time.Now()
	shell.Go(func() { must(command(context.Background(), nil, "sh", args...)) })
	shell.Go(func() {
		if !await(time.Duration(seconds)*time.Second, func() bool { return ps[0].paused() && ps[len(ps)-1].paused() }) {
			fatal("%s were not slowed", names(ps))
		}
	})
	for second := range seconds {
		time.Sleep(time.Until(began.Add(time.Duration(second) * time.Second)))
		eachSecond()
	}
	shell.Wait()
}

var shedMetric = regexp.MustCompile(`(?m)^sealed_gateway_calls_total\{code="overloaded",method="Submit"\} (\S+)`)

// shedTrades returns how many trades a gateway says that it has answered with "overloaded".
func (p process) shedTrades() float64 {
	ctx, cancel := context.WithTimeout(context.Background(), mustTimeout)
	defer cancel()
	response := must(http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "GET", "http://"+p.Monitor+"/metrics", nil))))
	defer response.Body.Close()
	if match := shedMetric.FindSubmatch(must(io.ReadAll(response.Body))); match != nil {
		return must(strconv.ParseFloat(string(match[1]), 64))
	}
	return 0
}
