package search

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// events holds what can happen, by name. Each returns once it is over, and takes its choices from r.
var events = map[string]func(t *trial, r *rand.Rand, lasts time.Duration){
	"crash":     (*trial).crash,
	"blackout":  (*trial).blackout,
	"wipe":      (*trial).wipe,
	"partition": (*trial).partition,
	"loss":      (*trial).lose,
	"round":     (*trial).callRound,
	"replace":   (*trial).replace,
	"retire":    (*trial).retire,
}

func (t *trial) strike(e Event) {
	if e.After != "" {
		t.within(20*time.Second, func(v *view) bool {
			return v.Progress.Phase.String() == e.After || e.After == "closed" && v.TipEpoch < v.Epoch
		})
	}
	time.Sleep(ms(e.AtMs))
	events[e.What](t, generator(e.Pick, e.What), ms(e.ForMs))
}

// victim is more often a dealer than not.
func (t *trial) victim(r *rand.Rand) *sim.Process {
	dealer, node := oneOf(r, t.view.Load().dealers...), oneOf(r, t.Nodes()[:t.plan.Seats*t.plan.Pool]...)
	return oneOf(r, dealer, dealer, node)
}

func (t *trial) crash(r *rand.Rand, lasts time.Duration) {
	t.outage(r, lasts, oneOf(r, t.victim(r), t.victim(r), t.victim(r), t.honestGateway()))
}

func (t *trial) blackout(r *rand.Rand, lasts time.Duration) {
	spared := oneOf(r, 0, 50)
	t.outage(r, lasts, slices.DeleteFunc(slices.Concat(t.Gateways, t.Nodes()), func(*sim.Process) bool { return r.IntN(100) < spared })...)
}

// outage cuts the victims' power, perhaps between two writes, and starts them again. If it
// is silent, their peers are not told that the connections have ended until then.
func (t *trial) outage(r *rand.Rand, lasts time.Duration, victims ...*sim.Process) {
	t.say("the power fails for %v: %s", lasts, t.view.Load().describe(victims))
	silent, amidWrites := r.IntN(2) == 0, r.IntN(2)
	var all sync.WaitGroup
	for _, p := range victims {
		changes, surviving := amidWrites*(1+r.IntN(30)), oneOf(r, 0, 0, 50, 100)
		all.Go(func() {
			p.CrashAmidWrites(changes, time.Second, surviving)
			if silent {
				defer t.Network.Cut(func(from, to netip.Addr) bool { return from == p.IP || to == p.IP })()
			}
			time.Sleep(lasts)
			p.Start()
		})
	}
	all.Wait()
}

// wipe empties a node's disk, if that stays within the fault model. A dealer or a winner that loses
// its disk is one of the f, so one node in a trial may if the liars leave room. A standby always
// may, unless a handover has yet to end.
func (t *trial) wipe(r *rand.Rand, lasts time.Duration) {
	p := t.victim(r)
	wiped := p.WipeIf(func() bool {
		return t.dispensable(p) || t.plan.Liars < quorum.Size(t.plan.Seats).Faulty() && t.wiped.CompareAndSwap(false, true)
	})
	t.say("%s is down for %v; its disk is lost: %v", p.Name, lasts, wiped)
	time.Sleep(lasts)
	p.Start()
}

func (t *trial) dispensable(p *sim.Process) bool {
	v := t.view.Load()
	return v.settled() && !slices.Contains(v.dealers, p)
}

func (t *trial) partition(r *rand.Rand, lasts time.Duration) {
	apart := make(map[netip.Addr]bool)
	side := slices.DeleteFunc(slices.Concat(t.Gateways, t.Nodes()), func(*sim.Process) bool { return r.IntN(2) == 0 })
	for _, p := range side {
		apart[p.IP] = true
	}
	oneWay := r.IntN(4) == 0
	t.say("a partition for %v, one way %v: %s", lasts, oneWay, t.view.Load().describe(side))
	heal := t.Network.Cut(func(from, to netip.Addr) bool {
		return from != sim.MembersHost && to != sim.MembersHost && apart[from] != apart[to] && (apart[from] || !oneWay)
	})
	time.Sleep(lasts)
	heal()
}

// A loss drops a share of the messages of some methods between some processes and all the others.
type loss struct {
	methods uint64 // a bit for each method's ID, modulo 64
	peers   uint64 // a bit for the first byte of each process's ID, modulo 64
	percent int
	repairs bool // it takes the calls in the lane for repairs too, and all of them
}

func (t *trial) lose(r *rand.Rand, lasts time.Duration) {
	l := &loss{methods: r.Uint64(), peers: r.Uint64() | r.Uint64(), percent: oneOf(r, 20, 50, 100)}
	t.say("for %v, %d%% of some messages are lost", lasts, l.percent)
	t.loss.Store(l)
	time.Sleep(lasts)
	t.loss.CompareAndSwap(l, nil)
}

func (t *trial) lost(other sign.PublicKey, m peer.Method) bool {
	l := t.loss.Load()
	if l == nil {
		return false
	}
	return l.repairs && m.Lane == peer.Repair || l.methods>>(m.ID%64)&1 == 1 && l.peers>>(other[0]%64)&1 == 1 && random.Shared.IntN(100) < l.percent
}

func (t *trial) callRound(*rand.Rand, time.Duration) {
	t.say("the authority calls a round")
	t.decree(ledger.Decree{Act: ledger.CallRound})
}

// retire tries the claim that the last committee may vanish once the next has signed. Repairs fail
// throughout a handover, and if the new committee signs meanwhile, every other node loses its disk.
func (t *trial) retire(r *rand.Rand, lasts time.Duration) {
	round, l := t.view.Load().Round, &loss{repairs: true}
	t.say("repairs fail for up to %v", lasts)
	t.loss.Store(l)
	defer t.loss.CompareAndSwap(l, nil)
	t.callRound(r, 0)
	if !t.within(lasts, func(v *view) bool { return v.Round > round && v.settled() }) {
		return
	}
	dealers := t.view.Load().dealers
	t.say("every node but the dealers loses its disk")
	var all sync.WaitGroup
	for _, p := range t.Nodes() {
		if !slices.Contains(dealers, p) {
			all.Go(func() {
				p.WipeIf(func() bool { return t.dispensable(p) })
				p.Start()
			})
		}
	}
	all.Wait()
}

// replace follows the operators' guide: the old node stays up.
func (t *trial) replace(r *rand.Rand, _ time.Duration) {
	old := t.victim(r)
	_, _, founder := t.Genesis.Node(old.Key)
	if _, again := t.replaced.LoadOrStore(old, true); again || !founder {
		return
	}
	successor, entry := t.Successor(old)
	t.say("the authority replaces %s with %s", old.Name, successor.Name)
	successor.Start()
	t.decree(ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: entry})
}
