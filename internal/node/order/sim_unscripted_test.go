package order

// Liars that follow no script, beside dealers that lose power between any two writes.
// When the trouble ends the liars fall silent, so that every honest vote is needed.

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

var (
	wildSeeds = flag.Int("unscripted", 20, "seeds of unscripted liars")

	// -lost-logs adds a harsher crash. The gain was not measured. It is off because that goes beyond a loss of
	// power. Set it after changing what a dealer keeps of its votes, as `make test-ordering` does. See
	// journal/bugs/01-crash-after-a-double-vote.md.
	wildLogs = flag.Int("lost-logs", 0, "percent of crashes that also lose the log")

	// -watermarks tests the engine together with its watermark. The gain was not measured. It is off because the
	// plain run tests the engine alone. Turn it on after changing what a dealer keeps of its votes, as `make
	// test-ordering` does. See journal/bugs/101-locked-dealer-on-an-old-folder.md.
	wildMarks = flag.Bool("watermarks", false, "give each dealer a watermark, on a disk that loses power with the other")

	// -old-folders at 30 halted 7 of 60 seeds before the fix of bug 101. It is off because it needs -watermarks,
	// without which a dealer may sign twice. Set it after changing what a dealer keeps of its votes, as `make
	// test-ordering` does. See journal/bugs/101-locked-dealer-on-an-old-folder.md.
	wildOld = flag.Int("old-folders", 0, "percent of crashes after which the engine's folder is as at an earlier start")
)

// A wildRun is one process of a dealer.
type wildRun struct {
	*simSeat
	disk.FS
	mu        sync.Mutex
	synced    int64
	countdown int
	off       bool
	left      *disktest.Mem
	log       []byte
	seed      uint64

	marks, marksLeft *disktest.Mem // the watermark's disk, or nil
}

func (r *wildRun) Synced(_ string, size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.synced = size
}

func (r *wildRun) isOff() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.off
}

func (r *wildRun) Send(to int, msg []byte) {
	if !r.isOff() {
		r.simSeat.Send(to, msg)
	}
}

// Propose makes blocks of several parts with some seeds.
func (r *wildRun) Propose(ctx context.Context, height uint64, t turn.Turn) (header, body []byte, err error) {
	header, _, err = r.simSeat.Propose(ctx, height, t)
	return header, make([]byte, r.Seed%5/4*70<<10), err
}

func (r *wildRun) Commit(d Decided, _ int) error {
	time.Sleep(committing)
	if !r.isOff() {
		r.store(d)
	}
	return nil
}

func (r *wildRun) logPath() string { return files{r.mem, r.folder(), r.chain.Epoch}.log() }

func (r *wildRun) powerOff() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.off {
		return
	}
	r.off, r.left = true, r.mem.Tear(int(r.seed%3)*50, r.seed)
	if r.marks != nil {
		r.marksLeft = r.marks.Tear(int(r.seed>>16%3)*50, r.seed)
	}
	data, _ := os.ReadFile(r.logPath())
	size := min(int(r.synced), len(data))
	r.log = data[:size+(len(data)-size)*int(r.seed>>8%3)/2]
}

func (r *wildRun) step(_, _ string, do func() error) error {
	r.mu.Lock()
	r.countdown--
	due := r.countdown == 0
	r.mu.Unlock()
	if due {
		r.powerOff()
	}
	return do()
}

// A wild is a simulation whose liars draw each message at random, and which a test can also step by hand.
type wild struct {
	*sim
	runs   []*wildRun
	known  map[uint64]map[seal.BlockID]content
	ids    map[uint64][]seal.BlockID
	cut    [quorum.MaxSeats][quorum.MaxSeats]int // percent lost
	hidden bool                                  // precommits for a block are lost, so that rounds and locks pile up
	mute   bool                                  // the network carries nothing, and the test delivers by hand
	marked bool                                  // dealers that start from now on have a watermark
	rounds int

	copies    [quorum.MaxSeats][]folderCopy // as each start found the folder
	announced [quorum.MaxSeats]string       // the body last given to Config.Precommitting, under mu
}

type folderCopy struct {
	mem *disktest.Mem
	log []byte
}

func (w *wild) boot(seat int) {
	p := w.seats[seat]
	r := &wildRun{simSeat: p, seed: w.random.Uint64()}
	r.FS = disktest.Intercept(p.mem, r.step)
	if info, err := os.Stat(r.logPath()); err == nil {
		r.synced = info.Size()
	}
	mirror := w.mirror(r, w.runs[seat])
	w.runs[seat] = r
	announce := func(_ uint64, body []byte) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.announced[seat] = string(body)
		return nil
	}
	e, err := Start(Config{Chain: p.chain, First: 1, Seat: seat, Key: p.keys[seat], Turns: p.turns, Dir: p.folder(), FS: r, Tip: p.tip(),
		Interval: simInterval, App: r, Network: r, Random: rand.NewPCG(w.random.Uint64(), 0), Mirror: mirror, Precommitting: announce})
	check(w.t, err)
	p.engine.Store(e)
	synctest.Wait()
}

// mirror opens the watermark that the run before left, if dealers have one.
func (w *wild) mirror(r, before *wildRun) Mirror {
	if !*wildMarks && !w.marked {
		return nil
	}
	r.marks = disktest.NewMem()
	if before != nil && before.marks != nil {
		r.marks = before.marksLeft
	}
	mark := openMirror(w.t, disktest.Intercept(r.marks, r.step))
	check(w.t, mark.Begin(w.chain.Epoch))
	return mark
}

func (w *wild) reboot(seat int) {
	r := w.runs[seat]
	r.powerOff()
	r.stop()
	if *wildOld > 0 {
		copies := append(w.copies[seat], folderCopy{r.left.Crash(), r.log})
		w.copies[seat] = copies[max(0, len(copies)-4):]
		if old := copies[w.random.IntN(len(copies))]; w.random.IntN(100) < *wildOld {
			r.left, r.log = old.mem.Crash(), old.log
		}
	}
	r.mem = r.left
	check(w.t, os.WriteFile(r.logPath(), r.log, 0o600))
	if w.random.IntN(100) < *wildLogs {
		check(w.t, os.Remove(r.logPath()))
	}
	w.crashes++
	w.boot(seat)
}

func (w *wild) learn(e *Engine, height uint64, c content) seal.BlockID {
	id := e.rules.Block(height, c.header, c.body).ID
	if w.known[height] == nil {
		w.known[height], w.ids[height] = make(map[seal.BlockID]content), []seal.BlockID{{}}
	}
	if _, ok := w.known[height][id]; !ok {
		w.known[height][id], w.ids[height] = c, append(w.ids[height], id)
	}
	return id
}

func (w *wild) votesOf(at position, id seal.BlockID, seats quorum.Seats) *votes {
	m := &votes{kind: seal.Kind(at.step), round: at.round, block: id, seats: seats}
	for seat := range seats.Each() {
		m.signatures = append(m.signatures, w.chain.SignVote(w.keys[seat], m.kind, at.height, at.round, id))
	}
	return m
}

func (w *wild) any(seats quorum.Seats) int {
	list := slices.Collect(seats.Each())
	return list[w.random.IntN(len(list))]
}

// act has the liars send one dealer one thing that they could have made.
func (w *wild) act(mayDecide bool) {
	seat := w.any(w.honest)
	e := w.seats[seat].engine.Load()
	v := viewOf(e)
	if v.h == nil {
		return
	}
	height, liar := v.h.number, w.any(w.liars)
	round := max(0, v.round.number+[]int{0, 0, 0, 0, 0, 0, -1, -1, -2, -5, 1, 1, 2}[w.random.IntN(13)])
	w.rounds = max(w.rounds, v.round.number)
	send := func(from int, p payload) { e.Receive(from, encode(w.chain.Epoch, height, p)) }
	var id seal.BlockID
	if ids := w.ids[height]; len(ids) > 0 && w.random.IntN(3) > 0 {
		id = ids[len(ids)-1-w.random.IntN(1+w.random.IntN(min(len(ids), 4)))]
	}
	switch choice := w.random.IntN(10); {
	case choice < 6:
		at := position{height, round, step(kinds[w.random.IntN(2)])}
		if at.step == step(seal.Precommit) && !mayDecide {
			id = seal.BlockID{}
		}
		w.votes.add(at, id, w.liars)
		if choice < 2 {
			send(liar, w.votesOf(at, id, w.votes.cast[at][id]))
			return
		}
		for liar := range w.liars.Each() {
			send(liar, w.votesOf(at, id, only(liar)))
		}
	case choice < 8 && w.liars.Has(v.h.proposer(round)):
		proposer, cited := v.h.proposer(round), -1
		c, old := w.known[height][id]
		if !old || w.random.IntN(2) == 0 {
			c = content{header: wire.Marshal(&stamp{turn: v.h.turn(round), kind: blockKind(w.random.IntN(1 + w.random.IntN(4)))})}
			id = w.learn(e, height, c)
		} else {
			cited = w.random.IntN(round+1) - 1
		}
		send(proposer, &proposal{round, cited, w.chain.SignProposal(w.keys[proposer], height, round, cited, id), c})
	case choice == 8:
		for liar := range w.liars.Each() {
			send(liar, &status{active: true, round: round + w.random.IntN(3), polka: -1})
		}
	case choice == 9:
		if c, ok := w.known[height][id]; ok {
			send(liar, &c)
		}
	}
}

func (w *wild) tick(trouble bool, crashEvery int) {
	time.Sleep(2 * ms)
	synctest.Wait()
	for _, at := range []time.Duration{w.now() - ms, w.now()} {
		for _, m := range w.inFlight[at] {
			w.seats[m.to].engine.Load().Receive(m.from, m.data)
		}
		delete(w.inFlight, at)
	}
	synctest.Wait()
	if trouble && w.random.IntN(150) == 0 {
		for from := range w.Seats {
			for to := range w.Seats {
				w.cut[from][to] = []int{0, 0, 0, 30, 100}[w.random.IntN(5)]
			}
		}
		if w.random.IntN(2) == 0 {
			victim := w.any(w.honest)
			for other := range w.Seats {
				w.cut[victim][other], w.cut[other][victim] = 100*w.random.IntN(2), 100
			}
		}
	}
	if trouble && w.random.IntN(3) == 0 {
		w.act(w.Seed%4 == 0)
		synctest.Wait()
	}
	for seat := range w.honest.Each() {
		p, r := w.seats[seat], w.runs[seat]
		outbox, from := p.takeOutput()
		w.watch(seat, outbox)
		for _, m := range outbox {
			var decoded message
			check(w.t, wire.Unmarshal(m.data, &decoded))
			if offer, ok := decoded.payload.(*proposal); ok {
				w.learn(p.engine.Load(), decoded.height, offer.content)
			}
			if v, ok := decoded.payload.(*votes); ok && trouble && w.hidden && v.kind == seal.Precommit && !v.block.IsZero() && w.random.IntN(8) > 0 {
				continue
			}
			if !w.mute && (!trouble || w.random.IntN(100) >= w.cut[m.from][m.to]) {
				w.route(m, false)
			}
		}
		if from >= 0 && w.honest.Has(from) && !r.isOff() {
			if tip := w.seats[from].tip(); tip != nil {
				p.store(*tip)
				p.engine.Load().Advance(*tip)
			}
		}
		switch {
		case r.isOff():
			w.reboot(seat)
		case !trouble:
		case w.random.IntN(crashEvery) > 0:
		case w.random.IntN(2) == 0:
			w.reboot(seat)
		default:
			r.mu.Lock()
			r.countdown = 1 + w.random.IntN(8)
			r.mu.Unlock()
		}
	}
}

// inWild starts the honest dealers of a committee whose first f seats lie, in simulated time.
func inWild(t *testing.T, sc scenario, turns []int, test func(*wild)) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	dir, err := os.MkdirTemp("/dev/shm", "order")
	if err != nil {
		dir = t.TempDir()
	}
	defer os.RemoveAll(dir)
	bubble.Test(t, func(t *testing.T) {
		s := &sim{scenario: sc, t: t, dir: dir, size: quorum.Size(sc.Seats), zero: time.Now(), turns: turns,
			random: rand.New(rand.NewPCG(sc.Seed, 1)), chain: seal.Chain{Ledger: digest.Hash{1}, Epoch: 1},
			inFlight: make(map[time.Duration][]packet), votes: newVoteLog()}
		w := &wild{sim: s, runs: make([]*wildRun, sc.Seats), known: make(map[uint64]map[seal.BlockID]content), ids: make(map[uint64][]seal.BlockID)}
		w.seat()
		defer func() {
			for seat := range w.honest.Each() {
				w.seats[seat].stop()
			}
			time.Sleep(10 * time.Second)
		}()
		test(w)
	})
}

func (w *wild) seat() {
	w.honest = w.size.All()
	if w.turns == nil {
		w.turns = w.random.Perm(w.Seats)
	}
	for seat := range w.Seats {
		w.keys = append(w.keys, sign.KeyFromSeed([32]byte{byte(seat)}))
		w.chain.Keys = append(w.chain.Keys, w.keys[seat].Public())
		w.seats = append(w.seats, &simSeat{sim: w.sim, seat: seat, mem: disktest.NewMem(), behind: -1, jitter: rand.New(rand.NewPCG(w.Seed, uint64(seat)))})
	}
	for seat := range w.size.Faulty() {
		w.liars.Add(seat)
		w.honest.Remove(seat)
	}
	for seat := range w.honest.Each() {
		p := w.seats[seat]
		check(w.t, CreateRecord(p.mem, p.folder(), w.chain.Epoch, w.chain.Keys[seat]))
		w.boot(seat)
	}
}

// pass lets time go by, with no trouble.
func (w *wild) pass(d time.Duration) {
	for end := w.now() + d; w.now() < end; {
		w.tick(false, 0)
	}
}

// show gives a dealer the liars' votes at a position, with the like votes that others have really cast.
func (w *wild) show(seat int, at position, id seal.BlockID) {
	w.votes.add(at, id, w.liars)
	w.seats[seat].engine.Load().Receive(0, encode(w.chain.Epoch, at.height, w.votesOf(at, id, w.votes.cast[at][id])))
}

func (w *wild) made() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.blocks)
}

// makes reports whether two more blocks come in time, on a perfect network with silent liars.
func (w *wild) makes(within time.Duration) bool {
	for end, goal := w.now()+within, w.made()+2; w.made() < goal && !w.t.Failed(); w.tick(false, 0) {
		if w.now() > end {
			return false
		}
	}
	return true
}

func (w *wild) describe(seat int) {
	e := w.seats[seat].engine.Load()
	r := e.signer.remembered()
	w.t.Logf("seat %d waits: %+v; it last signed at %v, and locked at %v", seat, e.Waiting(), r.last.position, r.lock.position)
}

func (w *wild) run() {
	var longest time.Duration
	for range 6 {
		crashEvery := []int{60, 300, 3000}[w.random.IntN(3)]
		w.hidden = w.random.IntN(2) == 0
		for end := w.now() + time.Duration(100+w.random.IntN([]int{2500, 12000}[w.Seed%2]))*ms; w.now() < end && !w.t.Failed(); {
			w.tick(true, crashEvery)
		}
		if w.random.IntN(2) == 0 { // a blackout
			for seat := range w.honest.Each() {
				w.runs[seat].powerOff()
			}
			clear(w.inFlight)
		}
		began := w.now()
		made := w.makes(3 * time.Minute)
		longest = max(longest, w.now()-began)
		if !made {
			for seat := range w.honest.Each() {
				w.describe(seat)
			}
			w.t.Fatalf("no block for three minutes after the trouble ended")
		}
	}
	w.t.Logf("blocks %d, crashes %d, highest round %d, longest wait %v", w.made(), w.crashes, w.rounds, longest)
}

func TestOrderingUnscriptedLiars(t *testing.T) {
	for i := range uint64(*wildSeeds) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWild(t, scenario{Seats: []int{4, 4, 7}[seed%3], Seed: seed}, nil, (*wild).run)
		})
	}
}
