package main

import (
	"bytes"
	"encoding/json"
	"log"
	"slices"
	"sync"
	"time"
)

// A logLine has the fields of a node's log that the scenes look at.
type logLine struct {
	Msg                  string
	Height, Epoch, Round uint64
}

const lacksBlocks = "the data folder lacks blocks that this node has held; it neither votes nor answers until it has caught up"

// logged returns the lines with a message that a node has logged from an offset on.
func (p process) logged(offset int64, message string) (lines []logLine) {
	for text := range bytes.Lines(p.logFrom(offset)) {
		var line logLine
		if json.Unmarshal(text, &line) == nil && line.Msg == message {
			lines = append(lines, line)
		}
	}
	return lines
}

// sitting returns the last committee that a node has logged. Its Epoch is 0 if there is none.
func (p process) sitting() (line logLine) {
	for _, line = range p.logged(0, closing) {
	}
	return line
}

// poolsOf returns all the nodes of these dealers' seats.
func (p *play) poolsOf(dealers []process) []process {
	return where(p.nodes, func(n process) bool {
		return slices.ContainsFunc(dealers, func(d process) bool { return d.Seat == n.Seat })
	})
}

// wipeUntilBack wipes the pools of some dealers, and returns once each of those votes again, in the same epoch.
func (p *play) wipeUntilBack(dealers []process) {
	witness := p.dealers[len(p.dealers)-1]
	before := witness.sitting()
	b := p.spoiling(p.poolsOf(dealers), nil, nil)
	b.strike()
	e := p.record.begin(event{Op: "fault", Who: names(b.victims)})
	offsets := map[string]int64{}
	for _, n := range b.victims {
		offsets[n.Name] = n.logSize()
	}
	b.undo()
	waits := func(d process) bool {
		return !slices.ContainsFunc(d.logged(offsets[d.Name], "voting"), func(l logLine) bool { return l.Epoch == before.Epoch })
	}
	returned := await(3*time.Minute, func() bool { return !slices.ContainsFunc(dealers, waits) })
	p.record.saw("return", "B15 P29 P51", unless(returned, "%s did not vote again in their epoch", names(where(dealers, waits))))
	p.record.end(e, nil)

	for _, n := range b.victims {
		// A node that joins from a snapshot starts at that, but has first logged the height that its folder had.
		starts := slices.Concat(n.logged(offsets[n.Name], lacksBlocks), n.logged(offsets[n.Name], "started"))
		if len(starts) > 0 && starts[0].Height > 0 {
			fatal("%s was wiped, and started at height %d", n.Name, starts[0].Height)
		}
	}
}

// wipesInARow wipes f other pools three times, the moment that the last ones vote again.
// Only one pool in the end has kept its disk, and yet no more than f dealers were ever faulty at once.
func (p *play) wipesInARow() {
	trades := p.load.sample(20, 40)
	for wave := range 3 {
		trades = append(trades, p.load.sample(20, 0)...)
		p.wipeUntilBack(p.dealers[wave*p.f() : (wave+1)*p.f()])
	}
	each(16, trades, func(t trade) {
		newcomer := p.load.open(t.to.name)
		defer newcomer.Close()
		p.load.read(event{ID: t.id, Must: "B2 B7 B14 B17 P3 P7"}, newcomer)
	})
}

// fewFromEscrow has f pools dead through a whole handover.
func (p *play) fewFromEscrow() {
	b := p.killing(p.pools(p.f()))
	e := p.aim(b, "", nil)
	p.handOver()
	p.requireSaving("B11 P16")
	p.record.end(e, nil)
	p.readFromReturned(b.undo)
}

// fewFromTwins wipes f pools.
func (p *play) fewFromTwins() {
	p.readFromReturned(func() { p.wipeUntilBack(p.dealers[:p.f()]) })
}

// readFromReturned brings back the first f pools. Once they are ready, in the same epoch,
// it leaves only their dealers and one other, so that every read needs them all.
func (p *play) readFromReturned(bringBack func()) {
	witness := p.dealers[len(p.dealers)-1]
	before := witness.sitting().Epoch
	bringBack()
	looks := p.returns
	p.returns = nil // or recover would call a round
	returned := p.recover() && witness.sitting().Epoch == before
	p.returns = looks
	p.record.saw("return", "B15 P29 P51", unless(returned, "%s were not ready again in their epoch", names(p.pools(p.f()))))
	sitting := where(p.list(), func(n process) bool { return n.Role == "dealer" })
	p.few(p.leaving(without(sitting, without(sitting, p.pools(p.f()+1))), nil), "")
}

// refreshBesideLiars wipes one pool while f-1 others spend their turns on empty blocks. Those f then go down,
// so that saving needs every other dealer to have kept its keys.
func (p *play) refreshBesideLiars() {
	liars := p.dealers[1:p.f()]
	release := p.corrupt(p.poolsOf(liars))
	p.lying("censor", func() {
		p.wipeUntilBack(p.dealers[:1])
		p.awaitLies("censor", liars)
	})
	release()
	b := p.killing(p.pools(p.f()))
	e := p.aim(b, "", nil)
	p.requireSaving("B11 P16 P31")
	p.record.end(e, nil)
	b.undo()
}

// winnerCutOff cuts off the standbys of f pools, and calls rounds until some of them have won a seat. Then every node
// outside the new committee goes down, and so do f dealers. When the cut heals, saving needs the winners, who know of none of this.
func (p *play) winnerCutOff() {
	away := without(p.pools(p.f()), p.dealers)
	if len(away) == 0 {
		fatal("winner-cut-off needs standbys")
	}
	heal := p.cut(away)
	var sitting, winners []process
	for round := 0; len(winners) == 0; round++ {
		if round == 40 {
			fatal("none of %s has won a seat", names(away))
		}
		p.handOver()
		sitting = where(p.list(), func(n process) bool { return n.Role == "dealer" })
		winners = without(sitting, without(sitting, away))
	}
	present := without(sitting, winners)
	log.Printf("        %s won unawares", names(winners))
	time.Sleep(15 * time.Second) // until the last committee has erased its secrets, and the links are given up
	for _, n := range winners {
		if n.sitting().Epoch >= present[0].sitting().Epoch {
			fatal("%s has heard of its seat through the cut", n.Name)
		}
	}

	p.dice.Shuffle(len(present), func(i, j int) { present[i], present[j] = present[j], present[i] })
	b := p.killing(slices.Concat(without(p.nodes, sitting), present[:p.f()]))
	e := p.aim(b, "", nil)
	e.Resume = 10
	time.Sleep(3 * time.Second)
	p.record.end(e, nil)
	heal()
	p.requireSaving("B11 B15 P16")
	b.undo()
}

// requireSaving has a few members each save a trade, which its counterparty then reads.
func (p *play) requireSaving(promises string) {
	var saving sync.WaitGroup
	for range 8 {
		saving.Go(func() {
			send, t := p.load.draft(pick(p.load.honest))
			if p.load.save(event{Op: "save", Must: promises}, t, send).Code == "" {
				p.load.read(event{ID: t.id, Must: "B7 P7"}, t.to)
				return
			}
			p.load.running.Go(func() { p.load.saveAtLast(t, send) })
		})
	}
	saving.Wait()
}
