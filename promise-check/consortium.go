package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// replaceAuthority replaces every key of the authority while f pools are down and a gateway is cut off, and kills everything
// in the round that this calls. The retired keys must then order nothing, and the new ones must admit members and sign anchors.
func (p *play) replaceAuthority() {
	old, heirs := p.path("authority"), p.path("heirs")
	check(os.Mkdir(heirs, 0o700))
	for _, file := range p.auditKeys() { // they need those to sign grants
		writeFile(filepath.Join(heirs, filepath.Base(file)), must(os.ReadFile(file)))
	}
	act := []any{"replace-authority", "--threshold", 2}
	for i := range 3 {
		public := must(sealed("authority", "keygen", "--out", filepath.Join(heirs, fmt.Sprint("key", i))))
		act = append(act, "--authority", strings.TrimSpace(string(public)))
	}
	b := p.killing(p.pools(p.f()))
	e := p.aim(b, "", nil)
	heal := p.cut(p.gateways[:1])
	check(p.decreeBy(p.record, slices.Concat(keysIn(old), keysIn(heirs)), act...))
	check(os.Rename(old, p.path("retired")))
	check(os.Rename(heirs, old))
	p.heirsRule = true
	time.Sleep(time.Duration(p.dice.IntN(2000)) * time.Millisecond)
	running := without(p.all, b.victims)
	kill(running)
	p.start(running)

	newcomer := p.newcomers("under-heirs", 1)[0]
	defer newcomer.Close()
	p.requireDeals(newcomer)
	heal()
	p.record.saw("retired keys", "P24 P57", unless(p.decreeBy(p.record, keysIn(p.path("retired")), "call-round") != nil, "they ordered a decree"))
	p.handOver()
	p.record.saw("anchor", "P50 P57", p.decree(p.record, "anchor"))
	p.record.end(e, nil)
	b.undo()
}

// callRound has the authority call a round, and waits until a later one has sealed a block.
func (p *play) callRound() error {
	round, err := p.confirmedRound()
	if err := errors.Join(err, p.decree(p.record, "call-round")); err != nil {
		return err
	}
	return p.awaitRoundAfter(round)
}

func (p *play) confirmedRound() (uint64, error) {
	var now status
	confirmed := await(time.Minute, func() bool {
		now, _ = p.status()
		return now.Recent
	})
	return now.Round, unless(confirmed, "no quorum confirms the round")
}

// awaitRoundAfter waits until a later round has sealed a block.
func (p *play) awaitRoundAfter(round uint64) error {
	began := await(3*time.Minute, func() bool {
		time.Sleep(500 * time.Millisecond)
		now, _ := p.status()
		return now.Recent && now.Round > round
	})
	return unless(began, "round %d has not ended", round)
}

// changingNodes adds a node to each of f+1 pools while f others are down, and kills each as it joins. It then retires and wipes
// every older node of those pools, and moves one newcomer. In the end the newcomers alone must serve the whole history.
// The cluster's folder does not know them, so this is the last scene.
func (p *play) changingNodes() {
	f := p.f()
	leaving, b := p.pools(f+1), p.killing(p.poolsOf(p.dealers[f+1:2*f+1]))
	e := p.aim(b, "", nil)
	var added []process
	for i, d := range p.dealers[:f+1] {
		n := p.addNode(i, d.Seat)
		time.Sleep(time.Duration(p.dice.IntN(2000)) * time.Millisecond)
		kill([]process{n})
		p.start([]process{n})
		added = append(added, n)
	}
	p.requireState(added, "standby, ready", "dealer, ready")
	p.requireSaving("P58")

	retire := []any{"retire-node"}
	for _, n := range leaving {
		retire = append(retire, n.Name)
	}
	check(p.decree(p.record, retire...))
	p.handOver()
	p.requireState(added, "dealer, ready")
	p.requireSaving("P58")
	kill(leaving)
	wipe(leaving)
	p.nodes, p.all = append(without(p.nodes, leaving), added...), append(without(p.all, leaving), added...)
	p.requireSaving("P58")
	p.record.end(e, nil)
	b.undo()
	p.recover()

	added[0] = p.move(added[0])
	p.requireState(added, "dealer, ready")
	p.requireSaving("P58")
	p.recover()
	p.few(p.leaving(added, nil), "")
}

// addNode has a new operator make a node, has the authority add that to a pool, and starts it.
func (p *play) addNode(number, seat int) process {
	operator := fmt.Sprint("isle", number)
	dir, name := p.path("newcomers", operator), operator+"-1"
	n := process{
		Name: name, Seat: seat, Address: fmt.Sprint("127.0.0.1:", 9000+number), group: firstGroup + len(p.all) + 1 + number, added: true,
		Dir: filepath.Join(dir, name, "data"), Log: filepath.Join(dir, name, "log"), KeyFile: filepath.Join(dir, name, "key"),
	}
	check(os.MkdirAll(filepath.Dir(dir), 0o700))
	must(sealed("operator", "init", "--dir", dir, "--name", operator))
	must(sealed("operator", "add-node", "--dir", dir, "--name", name, "--address", n.Address))
	writeFile(filepath.Join(dir, "genesis.json"), must(os.ReadFile(p.path("genesis.json"))))
	const inMemory = "allow_folders_in_memory = true\n" // which a cluster has if it was founded there
	if strings.Contains(string(must(os.ReadFile(p.all[0].file("config.toml")))), inMemory) {
		writeFile(n.file("config.toml"), append([]byte(inMemory), must(os.ReadFile(n.file("config.toml")))...))
	}
	writeFile(n.Log, nil)
	writeFile(n.file("pid"), nil)
	check(p.decree(p.record, "add-node", "--descriptor", filepath.Join(dir, "descriptor.json"), "--seat", seat))
	p.start([]process{n})
	return n
}

// move restarts an added node at another port, and only then has the authority say so.
func (p *play) move(n process) process {
	moved, config := n, n.file("config.toml")
	moved.Address = "127.0.0.1:8999"
	stop([]process{n})
	writeFile(config, []byte(strings.ReplaceAll(string(must(os.ReadFile(config))), n.Address, moved.Address)))
	p.start([]process{moved})
	check(p.decree(p.record, "set-address", n.Name, moved.Address))
	p.nodes, p.all = append(without(p.nodes, []process{n}), moved), append(without(p.all, []process{n}), moved)
	return moved
}

// requireState waits until `sealed status` gives each of the nodes one of the states.
func (p *play) requireState(nodes []process, states ...string) {
	seen := map[string]string{}
	lags := func(n process) bool { return !slices.Contains(states, seen[n.Name]) }
	e := p.record.begin(event{Op: "added nodes", Must: "P58"})
	reached := await(3*time.Minute, func() bool {
		time.Sleep(500 * time.Millisecond)
		status, _ := p.status()
		for _, line := range status.Processes {
			seen[line.Name] = line.State
		}
		return !slices.ContainsFunc(nodes, lags)
	})
	p.record.end(e, unless(reached, "%s are not %q: %v", names(where(nodes, lags)), states, seen))
}
