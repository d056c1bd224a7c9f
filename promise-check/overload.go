package main

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// overload leaves one gateway and a bare quorum, which runs for only a twentieth of each second. Meanwhile every
// controller begins ten trades a second. Saving must go on throughout, and the backlog must clear soon after.
func (p *play) overload() {
	const seconds, perSecond = 20, 10
	b := p.killing(append(p.pools(p.f()), p.gateways[1:]...))
	e := p.aim(b, "", nil)
	p.requireSaving("P49")
	slowed, shed := without(p.nodes, b.victims), p.gateways[0].shedTrades()
	var trading sync.WaitGroup
	for range 2 {
		before, _ := p.load.reached()
		for range seconds / 2 {
			for range perSecond * len(p.load.honest) {
				trading.Go(p.load.trade)
			}
			pause(slowed)
			time.Sleep(950 * time.Millisecond)
			resume(slowed)
			time.Sleep(50 * time.Millisecond)
		}
		after, _ := p.load.reached()
		p.record.saw("saving under overload", "P49", unless(after > before, "nothing was saved in %d s", seconds/2))
	}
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
