package client

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

const (
	// rosterCheck is how many times the Patience a Ledger goes on reading, on average, before it asks which roster is in force.
	// The blocks that it reads may all be old, and its gateway may have no new ones to show.
	rosterCheck = 60
	// stuckAfter is how many times the Patience a call goes unserved before its gateways are suspected of having been removed.
	stuckAfter = 5
	// backgroundFetch bounds the download of a roster that no call is waiting for.
	backgroundFetch = 10 * time.Minute
)

// A gatewayList is the gateways that a Ledger uses, and the rosters that they come from.
type gatewayList struct {
	listMu   sync.RWMutex
	gateways []*gateway    // replaced whole, and never changed in place
	relisted chan struct{} // closed when gateways is replaced
	ordered  *Roster       // the newest that was given to the Ledger, or named by a block; nil for genesis
	offered  *Roster       // a fetched one that no block has named, or nil
	inForce  uint64        // the highest number that a block has named
}

// listed returns the gateways in use, and a channel that is closed when they change.
func (l *gatewayList) listed() ([]*gateway, <-chan struct{}) {
	l.listMu.RLock()
	defer l.listMu.RUnlock()
	return l.gateways, l.relisted
}

// inUse returns the gateways in use. The caller must not change the slice.
func (l *gatewayList) inUse() []*gateway {
	all, _ := l.listed()
	return all
}

// useNamed takes up the gateways of r, which covers the roster that a verified block names. If r is a later one,
// the ledger may never order it. So it adds gateways, with those that it has removed since the named one,
// and takes none away until a block names it.
func (l *Ledger) useNamed(r *Roster, named RosterRef) {
	l.listMu.Lock()
	defer l.listMu.Unlock()
	later := named.Number > l.inForce
	l.inForce = max(l.inForce, named.Number)
	switch {
	case r == l.ordered || r.Number < numberOf(l.ordered) || named.Number == 0:
		return
	case r.Number == named.Number:
		l.ordered = r
	case r != l.offered || later:
		l.offered = r
	default:
		return
	}
	l.relist()
}

// useGiven takes up a roster from the member's profile, unless the Ledger has one as new.
func (l *Ledger) useGiven(r *Roster) {
	held := l.Roster()
	l.listMu.Lock()
	defer l.listMu.Unlock()
	if r.Number <= numberOf(l.ordered) || r.Disowned(l.verifier) {
		return
	}
	l.verifier.Heed(r.Succession)
	if numberOf(held) < r.Number {
		l.roster.CompareAndSwap(held, r)
	}
	l.ordered = r
	l.relist()
}

// forget has a disowned roster no longer outrank others. Its gateways stay until one of those comes, which they may have to bring.
func (l *Ledger) forget(r *Roster) {
	l.listMu.Lock()
	defer l.listMu.Unlock()
	if l.ordered == r {
		l.ordered = nil
	}
	if l.offered == r {
		l.offered = nil
	}
}

func numberOf(r *Roster) uint64 {
	if r == nil {
		return 0
	}
	return r.Number
}

// relist brings the gateways into line with the rosters. One that stays keeps its
// connection and what has been seen of it. The caller holds listMu.
func (l *Ledger) relist() {
	entries := l.options.Gateways
	if len(entries) == 0 {
		entries = l.ordered.GatewaysOf(l.genesis)
		if numberOf(l.offered) > numberOf(l.ordered) {
			entries = slices.Concat(entries, l.offered.GatewaysSince(l.genesis, max(l.inForce, numberOf(l.ordered))))
		}
	}
	var next []*gateway
	for _, entry := range entries {
		if !slices.ContainsFunc(next, func(g *gateway) bool { return g.Gateway == entry }) {
			next = append(next, l.gatewayFor(entry))
		}
	}
	if len(next) == 0 || slices.Equal(next, l.gateways) {
		return
	}
	for _, g := range l.gateways {
		l.release(g) // it has been removed, or the Ledger may now keep to another
	}
	close(l.relisted)
	l.gateways, l.relisted = next, make(chan struct{})
}

// gatewayFor returns the gateway in use that has this entry, or else a new one. The caller holds listMu.
func (l *Ledger) gatewayFor(entry Gateway) *gateway {
	if i := slices.IndexFunc(l.gateways, func(g *gateway) bool { return g.Gateway == entry }); i >= 0 {
		return l.gateways[i]
	}
	audience := api.Audience{Ledger: l.verifier.Ledger(), Gateway: entry.Key}
	caller := api.NewClientOver(l.options.Dial, audience, entry.Address)
	caller.OnCall = l.options.OnCall
	return &gateway{Gateway: entry, site: l.genesis.Sites.Of(entry.Key), rank: random.Shared.Uint64(), api: caller, pulse: caller, rereads: make(chan struct{}, maxRereads)}
}

// A rosterWatch is the work by which a Ledger learns of a new roster while no call needs one.
type rosterWatch struct {
	mu      sync.Mutex // keeps work from starting while close waits
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	interval time.Duration // between routine checks; random, so that Ledgers which start together do not ask together
	fetching atomic.Bool
	checking atomic.Bool
	checked  atomic.Bool               // it has asked at least once
	sought   atomic.Pointer[time.Time] // when seekInForce last asked the gateways, or nil
	asked    atomic.Pointer[time.Time] // when the Ledger began, or last asked which roster is in force
}

func newRosterWatch(patience time.Duration) *rosterWatch {
	w := &rosterWatch{interval: rosterCheck*patience/2 + random.Duration(rosterCheck*patience)}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.asked.Store(new(time.Now()))
	return w
}

// noteAsked records that the Ledger is asking which roster is in force.
func (w *rosterWatch) noteAsked() {
	w.asked.Store(new(time.Now()))
	w.checked.Store(true)
}

// start runs work in the background, with a context that ends at close.
func (w *rosterWatch) start(work func(context.Context)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() == nil {
		w.running.Go(func() { work(w.ctx) })
	}
}

func (w *rosterWatch) close() {
	w.mu.Lock()
	w.cancel()
	w.mu.Unlock()
	w.running.Wait()
}

// followsGateways reports whether the Ledger's gateways are those of the roster in force.
func (l *Ledger) followsGateways() bool {
	return l.watch != nil && len(l.options.Gateways) == 0 && l.followsRoster()
}

// learnRoster has the Ledger take up the gateways of a roster that a confirmed block names.
// It does not wait for the download, since the caller's work needs no roster.
func (m *Member) learnRoster(named RosterRef) {
	l := m.ledger
	if named.Number == 0 || !l.followsGateways() {
		return
	}
	if r := l.Roster(); r.Speaks(l.verifier, named) {
		l.useNamed(r, named)
		return
	}
	if l.watch.fetching.Swap(true) {
		return
	}
	l.watch.start(func(ctx context.Context) {
		defer l.watch.fetching.Store(false)
		m.WithTimeout(backgroundFetch).covering(ctx, named)
	})
}

// watchRoster asks which roster is in force, if that is due. A removed gateway still proves tips, but turns
// away reads and trades as in an outage. Silence and overload are no such sign, so slowness alone asks nothing.
func (r *race) watchRoster(m *Member, stuck bool) {
	turnedAway := stuck && slices.ContainsFunc(r.lanes, func(l lane) bool { return l.turnedAway })
	suspicious := turnedAway && !slices.ContainsFunc(r.lanes, func(l lane) bool { return shed(l.err) })
	switch {
	case !m.ledger.followsGateways():
	case suspicious && !m.ledger.watch.checked.Load(): // the process may not live to see an interval pass
		m.checkRoster(0)
	case suspicious:
		m.checkRoster(stuckAfter * r.patience)
	case !turnedAway && m.ledger.budget.balance(time.Now()) < budgetReserve-0.5: // the ledger may be overloaded, and a routine check can wait
	case r.duty != saving || turnedAway:
		m.checkRoster(m.ledger.watch.interval)
	}
}

// checkRoster asks in the background which roster is in force, for a token of
// the budget, unless the Ledger is asking or has asked within the interval.
func (m *Member) checkRoster(every time.Duration) {
	l, began := m.ledger, time.Now()
	if began.Sub(*l.watch.asked.Load()) < every || l.watch.checking.Swap(true) {
		return
	}
	paid := l.budget.take(0, began)
	if !paid {
		l.watch.checking.Store(false)
		return
	}
	l.watch.noteAsked()
	l.watch.start(func(ctx context.Context) {
		defer l.watch.checking.Store(false)
		// It lasts long enough to be reported as delayed. Nothing else tells a gateway that is cut off from an idle ledger.
		m := m.WithTimeout(m.delay + callTimeout)
		tip, err := anyGateway(ctx, m, policy{duty: listing}, m.awaitedTip)
		if err != nil {
			return
		}
		if time.Since(began) < l.options.Patience {
			l.budget.credit(1, time.Now())
		}
		m.learnRoster(tip.Roster)
		m.seekInForce(tip.Roster)
	})
}

// seekInForce asks the gateways in the background for the very roster that a proven tip names, if the
// Ledger has only a later one. That may never be ordered, and while it is all that the Ledger has, no gateway is given up.
func (m *Member) seekInForce(named RosterRef) {
	l := m.ledger
	l.listMu.RLock()
	lacks := numberOf(l.ordered) < named.Number && named.Number < numberOf(l.offered)
	l.listMu.RUnlock()
	if !lacks || !l.followsGateways() {
		return
	}
	sought := l.watch.sought.Load()
	if sought != nil && time.Since(*sought) < rosterCheck*l.options.Patience || !l.watch.sought.CompareAndSwap(sought, new(time.Now())) {
		return
	}
	l.watch.start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, rosterCheck*l.options.Patience)
		defer cancel()
		fetch := m.rosterDownload(func(need *rosters.Need) { need.Wanted = []RosterRef{named} })
		fetch.Exact = true
		if r := fetch.Run(ctx); r != nil {
			l.useNamed(r, named)
		}
	})
}

// A rosterFile is a roster in a member's profile, which may be replaced while the Ledger runs.
type rosterFile struct {
	path string
	read os.FileInfo // of the version that was read last, or nil
}

// newRosterFile must be called before the file is first read, so that no version is missed.
func newRosterFile(path string) *rosterFile {
	info, _ := os.Stat(path)
	return &rosterFile{path, info}
}

// watchFiles takes up each newer roster that is put in one of the files. No gateway
// can tell a Ledger of its successors once all that the Ledger knows are gone.
func (l *Ledger) watchFiles(ctx context.Context, files ...*rosterFile) {
	ticks := time.NewTicker(rosterRetry)
	defer ticks.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		for _, f := range files {
			if r := f.reload(l.genesis); r != nil {
				l.useGiven(r)
			}
		}
	}
}

// reload returns the file's roster, or nil if that is unchanged or does not verify.
// A file that cannot be read is tried again at the next call.
func (f *rosterFile) reload(g *Genesis) *Roster {
	info, err := os.Stat(f.path)
	if err != nil || f.read != nil && os.SameFile(info, f.read) && info.Size() == f.read.Size() && info.ModTime().Equal(f.read.ModTime()) {
		return nil
	}
	data, err := os.ReadFile(f.path)
	if err != nil {
		return nil
	}
	f.read = info
	r, _ := member.DecodeRoster(f.path, data, g)
	return r
}
