package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// The watchers always list a second office, which runs only while a site is lost. Its port is free, since the check has a network of its own.
const secondOfficeAddress = "127.0.0.1:7451"

// loseASite cuts off a quarter of the pools, one gateway, and the office at which all the watchers are. If the site is dark, members
// cannot reach it either. Otherwise its gateway and its office go on taking calls, and know of nothing new.
// Trades, deals and handovers must go on, and every watcher must move to the second office.
func (p *play) loseASite(dark bool, phase string) {
	second := p.startSecondOffice()
	defer kill(second)

	site := append(p.pools(*dealers/4), p.gateways[0])
	rules := fmt.Sprintf("meta skgid %d tcp dport {%s} counter drop;", p.office[0].group, ports(without(p.all, site)))
	if dark {
		rules += fmt.Sprintf("tcp dport {%[1]s} counter drop; tcp sport {%[1]s} counter drop;", ports(slices.Concat(p.gateways[:1], p.office)))
	}
	var healNodes, healRest func()
	strike := func() { healNodes, healRest = p.cut(site), drop("output", rules) }

	var busy sync.WaitGroup
	e := p.aim(blow{victims: slices.Concat(site, p.office), strike: strike}, phase, &busy)
	busy.Go(func() { p.market.requireHearing("P64 P70") })
	p.requireSaving("P16 P70")
	busy.Wait()
	p.handOver()
	p.requireSaving("P16 P70")
	p.requireHistory("B7 P7 P70")
	p.market.requireHearing("P64 P70")
	p.record.end(e, nil)
	healNodes()
	healRest()
}

// startSecondOffice starts an office with the first one's key and a database of its own, and waits until it has caught up.
func (p *play) startSecondOffice() []process {
	first, dir := p.office[0], p.path("second", "office") // as deep as the first one's folder, whose profile has relative paths
	second := process{Name: "second-office", Role: first.Role, Address: secondOfficeAddress, Log: filepath.Join(dir, "log"), group: firstGroup - 1, added: true}
	if _, err := os.Stat(dir); err != nil {
		check(os.MkdirAll(dir, 0o700))
		must(command(context.Background(), nil, "cp", first.file("key"), first.file("profile.toml"), first.file("roster.json"), dir))
		writeFile(second.file("config.toml"), fmt.Appendf(nil, "profile = '.'\ndatabase = 'books.db'\nlisten = '%s'\n", second.Address))
		writeFile(second.file("pid"), nil)
		writeFile(second.Log, nil)
	}
	p.start([]process{second})
	if !await(mustTimeout, second.listens) {
		fatal("the second office does not listen: %s", second.logFrom(0))
	}
	p.market.statement(event{Via: second.Address, Interval: 3600, Must: "P46"}, p.load.settlement)
	return []process{second}
}
