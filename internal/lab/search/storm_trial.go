package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/liar"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/keyring"
)

// patience is how long each step of a calm may take. It is long, since storms look for what never ends.
const patience = 10 * time.Minute

// A stormTrial carries out a plan of storms.
type stormTrial struct {
	*rig
	calm atomic.Pointer[chan struct{}] // closed when the storm ends

	byKey    sync.Map // of hosts
	members  sync.Map // by number
	cutting  sync.Mutex
	outages  atomic.Uint64
	traps    [3]atomic.Pointer[trap]
	weather  atomic.Pointer[mood] // of the network between honest processes
	mischief atomic.Pointer[mood] // of the liars
	fog      atomic.Pointer[fog]
	bold     atomic.Int64
	removing atomic.Bool          // the lying gateway is being removed and admitted again
	keyless  atomic.Pointer[host] // the node that waits for its reset, or nil
	archive  archive

	// lapse is the first broken promise that need not end the trial. It is reported if all else holds.
	lapse atomic.Pointer[Outcome]

	// The rig's lock guards these.
	world
	hosts []*host
	heard hearsay
	votes map[position]ibft.Statement
}

func newStormTrial(r *rig) *stormTrial {
	t := &stormTrial{rig: r, votes: make(map[position]ibft.Statement)}
	t.tip = &remote.StatusReply{Progress: new(remote.Progress)}
	return t
}

func (t *stormTrial) configure(o *sim.Options) {
	o.Round, o.Writing, o.Exited = time.Duration(t.plan.RoundS)*time.Second, t.writing, t.exited
	o.Log = func(p *sim.Process) *slog.Logger {
		skewClock(&t.host(p.Key).skew) // this is the first thing that a process does
		return slog.New(&listener{t: t, self: t.host(p.Key)})
	}
	o.Wrap = func(ctx context.Context, p *sim.Process, links peer.Network) peer.Network {
		f := stormFilter{links, ctx, t.host(p.Key), t}
		if !p.IsGateway() {
			go f.plot()
		}
		return f
	}
}

// exited starts a process again if it had to stop, as its service manager would. Any other exit is a failure.
func (t *stormTrial) exited(p *sim.Process, err error) {
	switch h := t.host(p.Key); {
	case h.lostDisk.Load() && strings.Contains(fmt.Sprint(err), "will be rebuilt at the next start"):
		t.cut(h, outage{lasts: time.Second}, "to rebuild its index")
	case h.wasFull.Load() && mentionsFullDisk(fmt.Sprint(err)):
		t.cut(h, outage{lasts: time.Second}, "for want of room")
	default:
		t.fail("exit", "%s stopped by itself: %v", p.Name, err)
	}
}

func mentionsFullDisk(text string) bool { return strings.Contains(text, syscall.ENOSPC.Error()) }

func (t *stormTrial) run() {
	t.calm.Store(new(make(chan struct{})))
	t.found()
	for number := range t.plan.Storms {
		t.storm(number)
		t.requireTrade()
	}
	t.progress()
	t.audit()
	if o := t.lapse.Load(); o != nil {
		t.end(o.Broken, o.Detail)
	}
}

func (t *stormTrial) complete(o *Outcome) {
	o.Blocks, o.Epochs, o.Outages = t.tip.Height, t.tip.Epoch, t.outages.Load()
}

// failLater notes a broken promise, and lets the trial go on to look for a worse one.
func (t *stormTrial) failLater(check, format string, args ...any) {
	detail := fmt.Sprintf("at %.1f s, ", time.Since(t.began).Seconds()) + fmt.Sprintf(format, args...)
	t.lapse.CompareAndSwap(nil, &Outcome{Broken: check, Detail: detail})
}

func (t *stormTrial) found() {
	for _, p := range slices.Concat(t.Nodes(), t.Gateways) {
		t.adopt(p)
	}
	t.mu.Lock()
	t.seat(t.Genesis.Founders())
	t.mu.Unlock()
	go t.watch()
	if !t.plan.has("founding") {
		t.require("founding", func() bool { return t.status().TipEpoch > 0 })
	}
}

// enlist chooses a storm's first liars. It may leave room for lost disks.
func (t *stormTrial) enlist(r *rand.Rand) {
	t.look()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.hosts {
		t.cast(h, honest)
	}
	if r.IntN(2) == 0 || !t.plan.has("moving liars") && !t.plan.has("wipes") && !t.plan.has("rollbacks") {
		t.recruit(r, t.sitting().members, lying)
	}
	for _, h := range t.hosts {
		if t.plan.has("lying standbys") && !h.IsGateway() && !slices.Contains(t.sitting().members, h) && r.IntN(2) == 0 && t.charge(h) {
			t.cast(h, lying)
		}
	}
	if t.plan.has("lying gateway") {
		t.cast(t.host(t.lyingGateway().Key), lying)
	}
	if t.plan.has("lying gateway") && t.plan.has("forging gateway") {
		go t.lyingGateway().Wear(oneOf(r, liar.Names(liar.Gateway)...))
	}
}

// becalm ends the storm. The liars fall silent, and so do as many other dealers as the count allows.
func (t *stormTrial) becalm(r *rand.Rand) {
	t.look()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.say("the calm begins")
	close(*t.calm.Load())
	t.moved = time.Now()
	for _, h := range t.hosts {
		h.slowness.Store(0)
		h.makeRoom()
		atomic.StoreInt64(&h.skew, 0)
		if h.role() == lying {
			t.cast(h, silent)
		}
	}
	t.recruit(r, t.sitting().members, silent)
	if t.winners != nil {
		t.recruit(r, t.winners.members, silent)
	}
	if t.plan.has("deserted") && r.IntN(2) == 0 { // any number of standbys may be faulty
		t.recruit(r, slices.DeleteFunc(slices.Clone(t.hosts), func(h *host) bool { return h.IsGateway() }), silent)
	}
}

// regular returns the same client for a member each time, so that it must get over whatever it has been told.
func (t *stormTrial) regular(i int, through ...*sim.Process) *client.Member {
	m, found := t.members.Load(i)
	if !found {
		m, _ = t.members.LoadOrStore(i, t.member(i, t.Client(through...)).WithTimeout(patience))
	}
	return m.(*client.Member)
}

// trade sends trades through the storm: one member by both gateways, and one by the second alone.
func (t *stormTrial) trade(i int, r *rand.Rand) {
	m, began := t.regular(i, t.Gateways[i:]...), time.Now()
	for pace := oneOf(r, 600, 2000, 5000); t.nap(ms(r.IntN(pace)) + time.Since(began)/20); {
		count, padding := 1, 0
		if t.plan.has("bursts") && r.IntN(10) == 0 {
			count, padding = 20, 1950 // enough for a batch to have a reserve
		}
		for range count {
			go t.saveOne(m, oneOf(random.Shared, time.Second, 5*time.Second, 40*time.Second), padding)
		}
	}
}

// inquire asks about saved trades through the storm. No answer need come, but none may be wrong.
func (t *stormTrial) inquire(r *rand.Rand) {
	m, began, calm := t.regular(counterparty), time.Now(), t.calm.Load()
	for calm == t.calm.Load() && t.nap(ms(r.IntN(3000))+time.Since(began)/20) {
		all := t.receipts()
		if len(all) == 0 {
			continue
		}
		s := oneOf(r, all[len(all)-1], all[len(all)-1], oneOf(r, all...))
		_ = t.undenied(t.lookUp(m.By(oneOf(r, client.AnyRoad, client.VaultRoad)), s, 4*time.Second))
	}
}

// undenied returns the error of a read of a saved trade, unless it is a wrong answer. That fails a check of its own.
func (t *stormTrial) undenied(err error) error {
	if errors.Is(err, code.UnknownID) || errors.Is(err, code.NotAuthorized) || errors.Is(err, code.WrittenOff) {
		t.fail("denial", "%v", err)
	}
	return err
}

// stream asks for the ledger's end, or for the latest trades up to it. No answer need come, but
// none may leave out a trade that had its receipt before the question.
func (t *stormTrial) stream(r *rand.Rand) {
	all := t.receipts()
	if len(all) == 0 {
		return
	}
	slices.SortFunc(all, func(a, b saved) int { return cmp.Compare(a.receipt.Position, b.receipt.Position) })
	due := all[max(0, len(all)-1-r.IntN(6)):]
	from, last := due[0].receipt.Position, due[len(due)-1].receipt
	ctx, cancel := context.WithTimeout(t.Context(), oneOf(r, 4*time.Second, 20*time.Second))
	defer cancel()
	// arrived takes the next trade of a stream, which must not have passed over one that is due.
	arrived := func(e client.Entry) {
		if len(due) == 0 || e.Position < due[0].receipt.Position {
			return
		}
		if e.ID != due[0].receipt.ID || e.Position != due[0].receipt.Position {
			t.fail("denial", "a stream gave position %d, and not the trade at %d", e.Position, due[0].receipt.Position)
		}
		due = due[1:]
	}
	switch m := t.regular(counterparty); r.IntN(3) {
	case 0:
		if end, err := m.End(ctx); err == nil && end <= last.Position {
			t.fail("denial", "the ledger is proven to end before position %d, although %d is saved", end, last.Position)
		}
		return
	case 1:
		for entry, err := range m.Find(ctx, from, false) {
			if err != nil {
				return
			}
			arrived(entry)
		}
	default:
		l := t.Client()
		defer l.Close()
		for trade, err := range l.Member(t.seed.Keys(devnet.Settlement)).Settle(ctx, from, false) {
			if err != nil {
				return
			}
			arrived(trade.Entry)
		}
	}
	if len(due) > 0 {
		t.fail("denial", "a stream ended without an error before position %d", due[0].receipt.Position)
	}
}

// lookUp reads a trade by its ID alone, so that the nodes must find it.
func (t *stormTrial) lookUp(m *client.Member, s saved, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	trade, err := m.Read(ctx, s.receipt.ID)
	if err != nil {
		return fmt.Errorf("position %d, in block %d: %w", s.receipt.Position, s.receipt.Height, err)
	}
	t.compare(s, trade)
	return nil
}

// progress requires each thing that the ledger does to happen again.
func (t *stormTrial) progress() {
	t.requireTrade()
	round := t.status().Progress.Round
	var called atomic.Bool
	go func() {
		for t.status().Round <= round { // an attempt that began in the storm may lapse
			if p := t.status().Progress; p.Phase == handover.Idle && !p.Called || !called.Load() {
				t.decree(ledger.Decree{Act: ledger.CallRound})
				called.Store(true)
			}
			time.Sleep(time.Second)
		}
	}()
	t.require("decree", called.Load)
	t.require("handover", func() bool { return t.status().Round > round })
	epoch := t.status().Epoch
	t.require("first block", func() bool { return t.status().TipEpoch >= epoch })
	t.requireTrade()
}

// audit requires every trade that has a receipt to be read, and every honest node to be whole again.
func (t *stormTrial) audit() {
	all := t.receipts()
	t.timed("settlement", func() error { return t.undenied(t.settle(all, patience)) })
	t.mu.Lock()
	tip := t.tip
	for _, h := range t.hosts { // those that were faulty must recover too
		t.cast(h, honest)
	}
	t.mu.Unlock()
	t.require("whole nodes", func() bool {
		return !slices.ContainsFunc(t.nodes(), func(h *host) bool {
			s := h.Status()
			return t.keyless.Load() == h || !s.CaughtUp || s.LockedOut || s.Height < tip.Height || s.Missing > 0 && !h.replaced || s.Damaged > 0
		})
	})
	t.require("erasure", func() bool {
		return !slices.ContainsFunc(t.nodes(), func(h *host) bool { return t.keepsOldSecrets(h, tip.Epoch) })
	})
	reader := t.regular(counterparty)
	t.timed("read", func() error {
		return forEach(all, func(s saved) error { return t.undenied(t.lookUp(reader, s, patience)) })
	})
	t.readFromAThreshold(reader, all)
}

// readFromAThreshold stops all nodes but f+1 dealers, which must serve a sample of the trades by the vault.
func (t *stormTrial) readFromAThreshold(reader *client.Member, all []saved) {
	var tip *remote.StatusReply
	var kept []*host
	t.require("whole dealers", func() bool {
		t.mu.Lock()
		tip, kept = t.tip, slices.Clone(t.sitting().members)
		t.mu.Unlock()
		return tip.TipEpoch == tip.Epoch && !slices.ContainsFunc(kept, func(h *host) bool {
			s := h.Status()
			return !s.Vault || !s.Voting || s.Missing > 0 || s.Height != tip.Height
		})
	})
	random.Shared.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
	// Damage is mended only once it is found, so a dealer with flipped bits does not count. It stays
	// only if there are too few others, or it could serve what one of those has lost.
	sound := slices.DeleteFunc(slices.Clone(kept), func(h *host) bool { return h.flipped.Load() })
	if threshold := quorum.Size(t.plan.Seats).Threshold(); len(sound) >= threshold {
		kept = sound[:threshold]
	}
	for _, h := range t.nodes() {
		if !slices.Contains(kept, h) {
			h.PowerOff(0)
		}
	}
	t.timed("threshold", func() error {
		for range 8 {
			if err := t.read(reader.By(client.VaultRoad), oneOf(random.Shared, all...), patience); err != nil {
				return t.undenied(err)
			}
		}
		return nil
	})
}

func (t *stormTrial) keepsOldSecrets(h *host, sitting uint64) bool {
	dir, files := t.DataDir(h.Process.Process), h.Disk()
	names, _ := files.List(dir)
	twins, _ := files.List(files.PathDir(t.KeyPath(h.Process.Process)))
	for _, name := range append(names, twins...) {
		if epoch, ours := keyring.EpochOf(name); ours && epoch < sitting {
			return true
		}
	}
	names, _ = files.List(files.PathJoin(dir, node.KeySharesDir))
	return slices.ContainsFunc(names, func(name string) bool {
		var epoch uint64
		_, err := fmt.Sscanf(name, "epoch-%d", &epoch)
		return err == nil && epoch < sitting
	})
}

func (t *stormTrial) host(key sign.PublicKey) *host {
	h, _ := t.byKey.Load(key)
	return h.(*host)
}

func (t *stormTrial) nodes() (nodes []*host) {
	for _, p := range t.Nodes() {
		if h, adopted := t.byKey.Load(p.Key); adopted {
			nodes = append(nodes, h.(*host))
		}
	}
	return nodes
}

func (t *stormTrial) status() *remote.StatusReply {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.tip
}

func (t *stormTrial) require(step string, holds func() bool) {
	t.timed(step, func() error {
		for began := time.Now(); !holds(); time.Sleep(2 * glance) {
			if time.Since(began) > patience {
				return errors.New("not yet")
			}
		}
		return nil
	})
}
