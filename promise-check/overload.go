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

// overload leaves one gateway and a bare quorum, which runs for only a twentieth of each second. First each controller
// keeps ten trades in flight, which shows what that can carry. Then each begins ten a second. Four fifths as many must
// be saved, and the backlog must clear soon after.
func (p *play) overload() {
	const seconds, perSecond = 20, 10
	b := p.killing(append(p.pools(p.f()), p.gateways[1:]...))
	e := p.aim(b, "", nil)
	p.requireSaving("P49")
	slowed := without(p.nodes, b.victims)
	crawl := func(eachSecond func()) (saved uint64) {
		before, _ := p.load.reached()
		for range 2 {
			for range seconds / 2 {
				eachSecond()
				pause(slowed)
				time.Sleep(950 * time.Millisecond)
				resume(slowed)
				time.Sleep(50 * time.Millisecond)
			}
			after, _ := p.load.reached()
			p.record.saw("saving while slowed", "P49", unless(after-before > saved, "nothing was saved in %d s", seconds/2))
			saved = after - before
		}
		return saved
	}

	var trading sync.WaitGroup
	p.load.resting.Store(true)
	for range perSecond * len(p.load.honest) {
		trading.Go(func() {
			for p.load.resting.Load() {
				p.load.trade()
			}
		})
	}
	capacity := crawl(func() {})
	p.load.resting.Store(false)

	shed := p.gateways[0].shedTrades()
	saved := crawl(func() {
		for range perSecond * len(p.load.honest) {
			trading.Go(p.load.trade)
		}
	})
	log.Printf("        %d trades were saved under overload, and %d before it", saved, capacity)
	p.record.saw("saving under overload", "P49", unless(5*saved >= 4*capacity, "%d trades were saved, of a capacity of %d", saved, capacity))
	if p.gateways[0].shedTrades() == shed {
		fatal("%s has shed no trade, so it was not overloaded", p.gateways[0].Name)
	}

	var cleared atomic.Bool
	p.load.running.Go(func() {
		trading.Wait()
		cleared.Store(true)
	})
	p.record.saw("backlog clears", "P49", unless(await(2*time.Minute, cleared.Load), "%d trades are unsaved", p.load.unsaved.Load()))
	p.requireSaving("P49")
	p.record.end(e, nil)
	b.undo()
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
