package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater.example/sealed/client"
)

// The liars are those of docs/lab.md. A process that may lie runs as sealed-lab, which is the product's code behind a mask.
// It reads its orders from a file beside its log, and counts its lies in another.
var (
	dealersLies  = []string{"twins", "locker", "censor", "hollow", "refuser", "forger", "dripper"}
	handoverLies = []string{"spoiler", "accuser", "deserter", "parrot"}
	gatewaysLies = []string{"selective", "counterfeiter", "tamperer", forgedRoots} // after the last, dealers take no batch to lie about

	signsTwice      = []string{"twins", "locker"}
	acksUnchecked   = []string{"hollow", "refuser"}
	needsAnOccasion = []string{"twins", "locker", "spoiler"} // some of these liars may never get one
)

const forgedRoots = "junk_roots"

// An effect is what a process that may lie reports.
type effect struct{ Serial, Lies uint64 }

func (p process) file(name string) string { return filepath.Join(filepath.Dir(p.Log), name) }

func (p process) effect() (e effect) {
	data, _ := os.ReadFile(p.file("effect.json")) // there is none before the first orders
	json.Unmarshal(data, &e)
	return e
}

// startAs starts a process as one of the programs. As with `sealed dev start`, it inherits a lock on the file that has its ID.
func (p process) startAs(program string) {
	pid := must(os.OpenFile(p.file("pid"), os.O_RDWR|os.O_TRUNC, 0))
	defer pid.Close()
	check(syscall.Flock(int(pid.Fd()), syscall.LOCK_EX))
	output := must(os.OpenFile(p.Log, os.O_WRONLY|os.O_APPEND, 0))
	defer output.Close()

	role := "node"
	if p.isOffice() {
		role = p.Role
	} else if p.Seat < 0 {
		role = "gateway"
	}
	cmd := exec.Command(filepath.Join(*work, program), role, "--config", p.file("config.toml"))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = output, output, []*os.File{pid}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Credential: p.credential()}
	if p.added { // nothing else would stop it
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	check(cmd.Start())
	go cmd.Wait()
	must(fmt.Fprintln(pid, cmd.Process.Pid))
}

// corrupt restarts processes so that they can lie, and waits until they are ready. Release restarts them as they were.
func (p *play) corrupt(ps []process) (release func()) {
	restart := func(corrupt []process) {
		stop(ps)
		p.corrupted = corrupt
		p.start(ps)
	}
	restart(ps)
	p.recover()
	return func() {
		restart(nil)
		p.returns = append(p.returns, func() {}) // a liar may have kept nothing, so a round is called as after a lost disk
	}
}

// order has every corrupt process tell one kind of lie, or none, and returns once each has taken that up.
func (p *play) order(kind string) {
	serial := uint64(time.Now().UnixMicro())
	for _, n := range p.corrupted {
		writeFile(n.file("orders.new"), fmt.Appendf(nil, `{"serial": %d, "liar": %q}`, serial, kind))
		check(os.Rename(n.file("orders.new"), n.file("orders.json")))
	}
	deaf := func(n process) bool { return n.up() && n.effect().Serial != serial }
	if !await(time.Minute, func() bool { return !slices.ContainsFunc(p.corrupted, deaf) }) {
		fatal("%s took no orders", names(where(p.corrupted, deaf)))
	}
}

// lying has the corrupt processes tell one kind of lie meanwhile, and records that as a fault.
func (p *play) lying(kind string, meanwhile func()) {
	e := event{Op: "fault", Who: names(p.corrupted), Lie: kind}
	if slices.Contains(signsTwice, kind) {
		p.lookForDoubleVotes() // a lie excuses none that came before it
		p.mayEquivocate = append(p.mayEquivocate, p.corrupted...)
	}
	for _, n := range p.corrupted {
		if slices.Contains(acksUnchecked, kind) {
			e.Holders |= 1 << n.Seat
		}
	}
	e = p.record.begin(e)
	p.order(kind)
	p.countLies()
	meanwhile()
	p.order("")
	p.record.end(e, nil)
}

// countLies notes how many lies each corrupt process has told so far.
func (p *play) countLies() {
	p.lies = map[string]uint64{}
	for _, n := range p.corrupted {
		p.lies[n.Name] = n.effect().Lies
	}
}

// haveLied reports whether each of the liars has lied since the last count, or one of them if the kind needs an occasion.
func (p *play) haveLied(kind string, liars []process) bool {
	lied := where(liars, func(n process) bool { return n.effect().Lies > p.lies[n.Name] })
	return len(lied) == len(liars) || len(lied) > 0 && slices.Contains(needsAnOccasion, kind)
}

func (p *play) awaitLies(kind string, liars []process) {
	if !await(time.Minute, func() bool { return p.haveLied(kind, liars) }) {
		fatal("not all of %s have lied as %s", names(liars), kind)
	}
}

// seated returns the corrupt nodes that have a seat. Only their lies count, since a standby lies as a forger whatever its orders.
func (p *play) seated() []process {
	return without(p.corrupted, where(p.list(), func(n process) bool { return n.Role != "dealer" }))
}

// lyingDealers has f pools tell each kind of lie in turn. Trades must be saved and read meanwhile.
func (p *play) lyingDealers() {
	defer p.corrupt(p.pools(p.f()))()
	for _, kind := range dealersLies {
		p.lying(kind, func() {
			p.awaitLies(kind, p.seated())
			time.Sleep(3 * time.Second)
			p.requireSaving("B11 P31")
		})
	}
}

// lyingHandovers has f pools tell each kind of lie through a handover, or through several until they have had an occasion.
func (p *play) lyingHandovers() {
	defer p.corrupt(p.pools(p.f()))()
	for _, kind := range handoverLies {
		p.lying(kind, func() {
			for round := 1; !p.liedInHandover(kind); round++ {
				if round == 10 {
					fatal("%s have not lied as %s", names(p.corrupted), kind)
				}
				log.Printf("        %s has had no occasion to lie, so another round is called", kind)
			}
			time.Sleep(3 * time.Second)
			p.requireSaving("B11 B14 P13 P31")
		})
	}
}

// liedInHandover calls a round, and reports whether the outgoing liars lied before it closed.
func (p *play) liedInHandover(kind string) (lied bool) {
	outgoing, witness := p.seated(), p.dealers[len(p.dealers)-1]
	offset := witness.logSize()
	p.countLies()
	var handingOver sync.WaitGroup
	handingOver.Go(p.handOver)
	await(3*time.Minute, func() bool {
		lied = p.haveLied(kind, outgoing)
		return lied || len(witness.logged(offset, closing)) > 0
	})
	handingOver.Wait()
	return lied
}

// lyingGateways has all gateways but one tell each kind of lie in turn.
func (p *play) lyingGateways() {
	defer p.relistGateways()
	defer p.corrupt(p.gateways[1:])()
	for _, kind := range gatewaysLies {
		p.lying(kind, func() {
			p.awaitLies(kind, p.corrupted)
			time.Sleep(3 * time.Second)
			p.requireSaving("P15 P32")
			if kind == forgedRoots {
				p.load.resting.Store(true) // a liar forges two trades a second, which must be large ones
				each(len(p.corrupted), p.corrupted, p.convict)
				p.load.resting.Store(false)
				p.requireSaving("P15 P32")
			}
		})
	}
}

// convict saves large trades through a gateway that forges roots, until a node has proven that. A small forgery is only logged.
func (p *play) convict(g process) {
	conviction := regexp.MustCompile(`proven to have forged.*"gateway":"` + g.Name + `"`)
	proven := await(time.Minute, func() bool {
		send, t := p.load.draftOf(pick(p.load.honest), bodyOf(client.MaxBody))
		if p.load.save(event{Op: "save", Via: g.Name, Must: "P15 P32"}, t, send).Code != "" {
			p.load.running.Go(func() { p.load.saveAtLast(t, send) })
		}
		return slices.ContainsFunc(p.nodes, func(n process) bool { return conviction.Match(n.logFrom(0)) })
	})
	if !proven {
		fatal("no node has proven that %s forges", g.Name)
	}
}

// relistGateways does what the runbook prescribes for the gateways that forged, and are mended: each is removed, and listed again
// under a new key. Until then dealers refuse both, so that they soon say that they are not ready.
func (p *play) relistGateways() {
	p.record.enter("relist-gateways")
	dir := p.path("mended")
	must(sealed("operator", "init", "--dir", dir, "--name", "mended"))
	for _, g := range p.gateways[1:] {
		e := p.record.begin(event{Op: "fault", Who: g.Name})
		check(p.decree(p.record, "remove-gateway", g.Name))
		stop([]process{g})
		must(sealed("operator", "add-gateway", "--dir", dir, "--name", g.Name, "--address", g.Address))
		check(os.Rename(filepath.Join(dir, g.Name, "key"), g.file("key")))
		check(p.decree(p.record, "admit-gateway", "--descriptor", filepath.Join(dir, "descriptor.json"), g.Name))
		p.start([]process{g})
		p.record.end(e, nil)
	}
	p.recover()
	p.handOutRoster()
	b := p.killing(p.gateways[:1])
	e := p.aim(b, "", nil)
	p.requireSaving("P41")
	p.record.end(e, nil)
	b.undo()
}

// handOutRoster gives each member the roster, as the guide does after admitting a gateway. An idle member hears of none otherwise.
func (c *cluster) handOutRoster() {
	for _, pattern := range []string{"members/*.roster", "members/*/roster.json", "processes/office/roster.json"} {
		for _, file := range must(filepath.Glob(c.path(pattern))) {
			writeFile(file+".new", must(os.ReadFile(c.path("roster.json"))))
			check(os.Rename(file+".new", file))
		}
	}
}

// liarsAndACrash kills every process while f pools vote two ways. They go on lying after the restart.
func (p *play) liarsAndACrash() {
	defer p.corrupt(p.pools(p.f()))()
	for _, kind := range signsTwice {
		p.lying(kind, func() {
			liars := p.seated()
			p.awaitLies(kind, liars)
			time.Sleep(time.Duration(2000+p.dice.IntN(2000)) * time.Millisecond)
			b := p.killing(p.all)
			e := p.aim(b, "", nil)
			e.Resume = 60
			time.Sleep(2 * time.Second)
			p.record.end(e, nil)
			p.countLies()
			before, _ := p.load.reached()
			b.undo()
			await(time.Minute, func() bool {
				position, _ := p.load.reached()
				return position > before
			})
			p.requireSaving("B11 P31")
			p.awaitLies(kind, liars)
		})
	}
}
