package search

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/watermark"
)

// storm runs each of the plan's troubles again and again, at a pace of its own, until the calm.
func (t *stormTrial) storm(number int) {
	seed := t.plan.Seed<<8 + uint64(number)
	t.say("storm %d begins", number)
	t.calm.Store(new(make(chan struct{})))
	t.enlist(generator(seed, "liars"))
	go t.scheme(generator(seed, "moods"))
	go t.trade(0, generator(seed, "trades"))
	go t.trade(1, generator(seed, "more trades"))
	go t.inquire(generator(seed, "questions"))
	recurring := map[string]func(*rand.Rand){
		"cut at write": t.setTraps(0, func(r *rand.Rand) string { return oneOf(r, writes...) }),
		"cut at message": t.setTraps(1, func(r *rand.Rand) string {
			return oneOf(r, "sending ", "sending ", "hearing ", "answering ", "") + oneOf(r, messages...)
		}),
		"partitions": func(r *rand.Rand) { t.partition(r, ms(oneOf(r, 300, 2000, 8000, 20000, 60000))) },
		"absences":   t.isolate,
		"weather":    t.changeWeather,
		"wipes":      func(r *rand.Rand) { t.loseDisk(oneOf(r, t.nodes()...), false) },
		"rollbacks": func(r *rand.Rand) {
			for _, h := range t.nodes() {
				if h.backup.Load() == nil || r.IntN(3) == 0 {
					h.backup.Store(h.Backup())
				}
			}
			if t.nap(ms(oneOf(r, 100, 1000, 4000))) {
				t.loseDisk(oneOf(r, t.nodes()...), true)
			}
		},
		"gateway restarts": func(r *rand.Rand) { t.cut(t.host(oneOf(r, t.Gateways...).Key), someOutage(), "by chance") },
		"calls":            func(*rand.Rand) { t.decree(ledger.Decree{Act: ledger.CallRound}) },
		"grants":           t.grantAndRevoke,
		"gateway decrees":  t.removeAndAdmit,
		"fog":              t.befog,
		"lost keys":        t.loseKeys,
		"rot":              t.rot,
		"streams":          t.stream,
		"full disks":       t.fillDisks,
		"slow disks":       t.slowDisks,
		"clocks":           t.setClocks,
		"replacements":     t.replace,
		"moving liars":     t.moveLiars,
	}
	calm := *t.calm.Load()
	for name, trouble := range recurring {
		if r := generator(seed, name); t.plan.has(name) {
			go func() {
				for pace := oneOf(r, 1000, 4000, 12000); t.nap(ms(r.IntN(pace))); {
					trouble(r)
					if calm != *t.calm.Load() {
						return
					}
				}
			}()
		}
	}
	r := generator(seed, "storm")
	time.Sleep(ms(t.plan.StormS*500 + r.IntN(t.plan.StormS*1000)))
	if t.plan.has("long partition") && number == t.plan.Storms/2 {
		t.partition(r, time.Duration(oneOf(r, 3, 3, 6, 20))*time.Minute)
	}
	// Liars that go on talking can cure a halt, so they often fall silent just as a node loses power.
	aim, cuts, was := r.IntN(3), t.outages.Load(), t.status().Handover
	for range 1000 {
		if aim == 0 || aim == 1 && t.outages.Load() > cuts || aim == 2 && t.status().Handover != was {
			break
		}
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(ms(r.IntN(oneOf(r, 1, 30, 200))))
	t.becalm(r)
}

// nap sleeps, unless the calm comes first, and reports whether the storm goes on.
func (t *stormTrial) nap(d time.Duration) bool {
	select {
	case <-time.After(d):
		return t.storming()
	case <-*t.calm.Load():
		return false
	}
}

func (t *stormTrial) storming() bool {
	select {
	case <-*t.calm.Load():
		return false
	default:
		return true
	}
}

func (t *stormTrial) partition(r *rand.Rand, lasts time.Duration) {
	apart, names, share := map[netip.Addr]bool{}, []string{}, oneOf(r, 20, 50)
	for _, p := range slices.Concat(t.Gateways, t.Nodes()) {
		if r.IntN(100) < share {
			apart[p.IP], names = true, append(names, p.Name)
		}
	}
	way := oneOf(r, "both ways", "outwards", "inwards")
	t.say("for %v, %v are cut off %s", lasts, names, way)
	defer t.Network.Cut(func(from, to netip.Addr) bool {
		return from != sim.MembersHost && to != sim.MembersHost && apart[from] != apart[to] && (way == "both ways" || apart[from] == (way == "outwards"))
	})()
	t.nap(lasts)
}

// isolate cuts one node off until the calm.
func (t *stormTrial) isolate(r *rand.Rand) {
	h := oneOf(r, t.nodes()...)
	t.say("%s is cut off until the calm", h.Name)
	heal := t.Network.Cut(func(from, to netip.Addr) bool { return from == h.IP || to == h.IP })
	t.nap(time.Hour)
	heal()
}

// changeWeather has the network lose or delay some kinds of message between honest processes.
func (t *stormTrial) changeWeather(r *rand.Rand) {
	w, lasts := someMood(r, Drop, Drop, Delay, Delay, Lose), ms(oneOf(r, 1000, 4000, 12000, 50000))
	if r.IntN(2) == 0 {
		w.only, w.percent = oneOf(r, messages...), 100
	}
	t.say("for %v the weather is %+v", lasts, *w)
	t.weather.Store(w)
	t.nap(lasts)
	t.weather.CompareAndSwap(w, nil)
}

// befog also sets traps at the signatures that are made meanwhile.
func (t *stormTrial) befog(r *rand.Rand) {
	f := &fog{seed: r.Uint64(), lucky: r.IntN(3 * t.plan.Seats)}
	t.say("a fog falls, except for seat %d", f.lucky)
	t.fog.Store(f)
	defer t.fog.CompareAndSwap(f, nil)
	for n := 1 + r.IntN(12); n > 0 && t.nap(ms(r.IntN(1500))); n-- {
		trap := &trap{what: oneOf(r, "record-", "record-", "locked-", "sending vote/pr", "sending vote/commit"), reach: oneOf(r, 0, 0, 0, 100)}
		trap.left.Store(1 + r.Int64N(12))
		if t.plan.has("cut at write") {
			t.traps[2].Store(trap)
		}
	}
}

// fillDisks leaves some nodes, or all, no room in their data folders for a while. That loses no data, so they stay honest.
func (t *stormTrial) fillDisks(r *rand.Rand) {
	share, lasts := oneOf(r, 20, 50, 100), ms(oneOf(r, 50, 1000, 4000, 12000))
	size := oneOf(r, 0, 1+r.Int64N(4<<20))
	for _, h := range t.nodes() {
		if r.IntN(100) < share {
			t.say("for %v the disk of %s has a size of %d", lasts, h.Name, size)
			h.wasFull.Store(true)
			h.Full.Store(size == 0)
			if size > 0 {
				h.Size.Store(size)
			}
			defer h.makeRoom()
		}
	}
	t.nap(lasts)
}

func (t *stormTrial) slowDisks(r *rand.Rand) {
	for _, h := range t.nodes() {
		longest := oneOf[int64](r, 0, 5, 5, 40, 40, 300, 300, 3000, 40000)
		t.say("a sync takes %s up to %d ms", h.Name, longest)
		h.slowness.Store(longest)
	}
}

// setClocks sets some processes' clocks wrong by the same amount, and the others' right.
func (t *stormTrial) setClocks(r *rand.Rand) {
	by, share := oneOf(r, -1*time.Second, time.Second)*oneOf[time.Duration](r, 3, 15, 15, 100, 1800), oneOf(r, 20, 20, 50, 100)
	for _, p := range slices.Concat(t.Nodes(), t.Gateways) {
		if h, adopted := t.byKey.Load(p.Key); adopted && r.IntN(100) < share {
			t.say("the clock of %s is off by %v", p.Name, by)
			atomic.StoreInt64(&h.(*host).skew, int64(by))
		} else if adopted {
			atomic.StoreInt64(&h.(*host).skew, 0)
		}
	}
}

// mayHarm reports whether the count of faulty nodes allows harm to a node's files. If so, the node is counted.
func (t *stormTrial) mayHarm(h *host) bool {
	t.look()
	founded := h.Status().Epoch > 0 // a founder that loses its disk in the founding may found again
	t.mu.Lock()
	defer t.mu.Unlock()
	allowed := t.storming() && founded && t.tip.TipEpoch > 0 && t.keyless.Load() != h && t.charge(h)
	if allowed {
		h.lostDisk.Store(true)
		h.harmed = time.Now()
	}
	return allowed
}

// loseDisk wipes or damages a node's data folder, or rolls it back.
func (t *stormTrial) loseDisk(h *host, rollback bool) {
	backup := h.backup.Load()
	if rollback && backup == nil || !t.mayHarm(h) {
		return
	}
	harm, why := h.Wipe, "and its data folder"
	switch {
	case rollback:
		harm, why = func() { h.Restore(backup) }, "and returns with an old data folder"
	case t.plan.has("damage") && chance(75):
		part := oneOf(random.Shared, node.HistoryDir, node.EngineDir, node.KeySharesDir, keyring.Prefix, node.HistoryDir+"/index", "", "", "", "")
		harm, why = func() { h.Tamper(func(files disk.FS) { t.damage(h, files, part) }) }, "and some of its data"
	}
	o := someOutage()
	o.meanwhile = harm
	if t.plan.has("lost watermarks") && chance(50) {
		alone := chance(50)
		if alone {
			why = "and nothing"
		}
		why += " with its watermark"
		o.meanwhile = func() {
			if !alone {
				harm()
			}
			h.Tamper(func(files disk.FS) { _ = files.Remove(t.KeyPath(h.Process.Process) + watermark.Suffix) })
			h.markLost.Store(new(time.Now()))
		}
	}
	t.cut(h, o, why)
}

// rot flips bits in the files of a running node.
func (t *stormTrial) rot(r *rand.Rand) {
	h := oneOf(r, t.nodes()...)
	if files := h.Disk(); files != nil && t.mayHarm(h) {
		t.damage(h, files, "")
	}
}

// damage removes one part of a data folder. If none is named, it flips bits in some of the files.
func (t *stormTrial) damage(h *host, files disk.FS, part string) {
	dir, r := t.DataDir(h.Process.Process), random.Shared
	var paths []string
	var walk func(string)
	walk = func(path string) {
		if info, err := files.Stat(path); err == nil && part != "" && strings.HasPrefix(path, filepath.Join(dir, part)) {
			t.say("%s loses %s", h.Name, path[len(dir):])
			_ = files.RemoveAll(path)
		} else if err == nil && !info.IsDir() && info.Size() > 0 {
			paths = append(paths, slices.Repeat([]string{path}, 1+4*strings.Count(path, ".seg"))...)
		} else if err == nil && info.IsDir() {
			names, _ := files.List(path)
			for _, name := range names {
				walk(filepath.Join(path, name))
			}
		}
	}
	walk(dir)
	for n := oneOf(r, 1, 4, 16); part == "" && len(paths) > 0 && n > 0; n-- {
		path := oneOf(r, paths...)
		info, err := files.Stat(path)
		if err != nil || info.Size() == 0 {
			continue // a running node has removed it
		}
		at := r.Int64N(info.Size())
		t.say("%s has a bit flipped in %s, at %d of %d", h.Name, path[len(dir):], at, info.Size())
		h.flipped.Store(true)
		_ = disktest.Flip(files, path, at)
	}
}

// recruit gives a role to as many of the candidates as the count of faulty nodes allows.
func (t *stormTrial) recruit(r *rand.Rand, candidates []*host, as role) {
	for _, i := range r.Perm(len(candidates)) {
		if h := candidates[i]; h.role() != as && t.charge(h) {
			t.cast(h, as)
		}
	}
}

// moveLiars lets the liars go, so that the next committee can have other faulty nodes, or takes new ones.
func (t *stormTrial) moveLiars(r *rand.Rand) {
	t.look()
	t.mu.Lock()
	defer t.mu.Unlock()
	switch choice := r.IntN(4); {
	case choice == 0:
		for _, h := range t.sitting().members {
			t.cast(h, honest)
		}
	case choice == 1 && t.winners != nil:
		t.recruit(r, t.winners.members, lying)
	default:
		t.recruit(r, t.sitting().members, lying)
	}
}

func (t *stormTrial) grantAndRevoke(r *rand.Rand) {
	_, key := t.seed.Keys(fmt.Sprint("auditor ", r.Uint64())).GrantKey()
	t.decree(ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}})
	t.decree(ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: key}})
}

// removeAndAdmit takes the second gateway off the ledger for a while. Its batches may be under way.
func (t *stormTrial) removeAndAdmit(r *rand.Rand) {
	if g, _ := t.Genesis.Gateway(t.lyingGateway().Key); !t.removing.Swap(true) {
		defer t.removing.Store(false)
		t.decree(ledger.Decree{Act: ledger.RemoveGateway, Old: g.Key})
		t.nap(ms(r.IntN(3000)))
		t.decree(ledger.Decree{Act: ledger.AdmitGateway, Gateway: g})
	}
}

// replace follows the operators' guide: the old node stays up.
func (t *stormTrial) replace(r *rand.Rand) {
	old := oneOf(r, t.nodes()...)
	if _, _, founder := t.Genesis.Node(old.Key); !founder || old.replaced || t.keyless.Load() == old || len(t.Nodes()) >= t.plan.Seats*t.plan.Pool+3 {
		return
	}
	old.replaced = true
	successor, entry := t.Successor(old.Process)
	t.adopt(successor)
	t.decree(ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: entry})
}

// decree has the authority repeat a decree until it is ordered.
func (t *stormTrial) decree(draft ledger.Decree) {
	t.decreeing <- struct{}{}
	defer func() { <-t.decreeing }()
	number := t.status().Decrees + 1
	t.say("the authority signs decree %d, of act %d", number, draft.Act)
	var d *ledger.Decree
	for ; t.status().Decrees < number; time.Sleep(time.Second) {
		t.mu.Lock()
		witness := t.witness
		t.mu.Unlock()
		if d == nil && witness != nil {
			if signed, err := t.Endorsed(draft, witness.Process); err == nil && signed.Number == number {
				d = signed
			}
		}
		if d != nil {
			go t.post(d)
		}
	}
}

// chance is true in so many cases of a hundred.
func chance(percent int) bool { return random.Shared.IntN(100) < percent }
