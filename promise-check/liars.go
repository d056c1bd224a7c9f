package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// The liars are those of docs/lab.md. A process that may lie runs as sealed-lab, which is the product's code behind a mask.
// It reads its orders from a file beside its log, and counts its lies in another.
var (
	dealersLies  = []string{"twins", "locker", "censor", "hollow", "refuser", "forger", "dripper"}
	handoverLies = []string{"spoiler", "accuser", "deserter", "parrot"}
	gatewaysLies = []string{"junk_roots", "selective", "counterfeiter", "tamperer"}

	signsTwice      = []string{"twins", "locker"}
	acksUnchecked   = []string{"hollow", "refuser"}
	needsAnOccasion = []string{"twins", "locker", "spoiler"} // some of these liars may never get one
)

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
	if p.Seat < 0 {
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
	defer p.corrupt(p.gateways[1:])()
	for _, kind := range gatewaysLies {
		p.lying(kind, func() {
			p.awaitLies(kind, p.corrupted)
			time.Sleep(3 * time.Second)
			p.requireSaving("P15 P32")
		})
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
