package order

// The simulator runs the real engines in simulated time, a millisecond at a time, beside
// f faulty seats. It fails on a fork, a double vote or a vote against a lock, and measures
// how long a batch waits for its block. It charges nothing for CPU or bandwidth.
//
// A seed fixes the network's delays and all that the faulty seats do. The goroutines of
// one engine may still race within a millisecond, so a run need not repeat exactly.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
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
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

const (
	ms = time.Millisecond

	// The App's times, before scenario.Heavy multiplies them.
	composing  = 5 * ms
	checking   = 5 * ms
	committing = 7 * ms

	simInterval = 100 * ms
	warmUp      = time.Second // all seats behave for this long
)

// A scenario says what goes wrong after the warm-up.
type scenario struct {
	Seats  int
	Seed   uint64
	Attack attack
	Row    int // the longest row of faulty turns; with 0, the faulty seats are drawn from the seed

	LinkMs  int  // the delay one way, beside the 1 to 5 ms that each message takes
	NoiseMs int  // each message takes a random part of this longer
	SlowMs  int  // added to all that one honest dealer sends
	DeafMs  int  // added to all that honest dealers send to it
	Outage  int  // seconds for which that dealer is cut off first; batches arrive after them
	OneBusy bool // that dealer alone has work, as when a gateway shows its certificates to no other
	Heavy   int  // multiplies the App's times
	Jitter  bool // each call to the App takes a random part of that

	ShiftMs  int  // the outage passes to the next honest dealer this often, and takes its links down
	NoBlocks bool // the outage cuts nobody off, but loses every proposal
	DieLate  bool // the dead seats work until the outage ends
	LockSome bool // NoBlocks lasts until the turn before the dead seats', whose prevotes one dealer misses
	Unlinked bool // the honest dealers form pairs that have no link, and hear of each other through the rest
	HalfDown bool // the liars drop their links to every other honest dealer

	SlowClocks int // so many honest dealers find every other dealer's block dated ahead
	FastClocks int // if not 0, the liars' blocks are dated ahead, and only so many honest dealers take that
	FastDates  int // so many honest dealers date their blocks ahead of the other honest dealers' clocks

	Doubting bool // the liars say in every round that they find its block dated ahead

	Seconds int // for how long batches arrive
	Chaos   int // seconds of loss, delay and crashes before that
}

// An outcome is what a run measured once any chaos had ended.
type outcome struct {
	Longest   time.Duration // that a batch waited until f+1 honest dealers had its block
	Stalled   bool          // some batch was never ordered
	Lost      int           // rounds of honest proposers that the height went on past
	Level     uint8         // the highest of any round
	LastLevel uint8
	Blocks    int
	Empty     int // blocks that order nothing, as the liars' do
	Crashes   int
	KBps      int // sent by one honest dealer
}

// A stamp is the header of a simulated block.
type stamp struct {
	turn turn.Turn
	cut  uint64 // the block orders every batch that came before this many nanoseconds
	kind blockKind
}

type blockKind uint8

const (
	goodBlock  blockKind = iota
	otherBlock           // as good, but different
	junkBlock            // refused at once
	hungBlock            // its check never ends
	aheadBlock           // dated ahead of every clock
)

func (s *stamp) Code(c *wire.Codec) {
	s.turn.Code(c)
	c.U64(&s.cut)
	c.U8((*uint8)(&s.kind))
}

func stampOf(header []byte) (s stamp) {
	_ = wire.Unmarshal(header, &s)
	return s
}

type packet struct {
	from, to int
	data     []byte
}

type sim struct {
	scenario
	t      *testing.T
	dir    string
	size   quorum.Size
	random *rand.Rand
	chain  seal.Chain
	keys   []*sign.PrivateKey
	turns  []int
	seats  []*simSeat
	zero   time.Time

	honest, liars, dead, slow quorum.Seats
	dying                     quorum.Seats // those that DieLate stops when the outage ends
	laggard                   int          // the honest dealer that SlowMs delays

	inFlight map[time.Duration][]packet
	lastDue  [quorum.MaxSeats][quorum.MaxSeats]time.Duration
	votes    voteLog
	plots    map[position]*plot
	sent     int
	crashes  int

	level, highestLevel uint8

	lockRound   int  // the round that ends LockSome's outage, or 0 until it has begun
	lockedApart bool // the dealer that missed its prevotes has precommitted

	mu      sync.Mutex
	began   time.Duration // when the faults did, or 0
	blocks  []Decided
	commits [][]time.Duration // by block, when each honest dealer had it
}

// A simSeat is one engine's App and Network.
type simSeat struct {
	*sim
	seat   int
	engine atomic.Pointer[Engine]
	mem    *disktest.Mem

	// Under sim.mu.
	outbox []packet
	height int
	behind int // a seat to fetch blocks from, or -1
	jitter *rand.Rand
}

func simulate(t *testing.T, sc scenario) (got outcome) {
	// CometBFT subscribes to SIGHUP, and the goroutine behind that must start outside the bubble.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	// Its log is synced for real, which is much cheaper in memory.
	dir, err := os.MkdirTemp("/dev/shm", "order")
	if err != nil {
		dir = t.TempDir()
	}
	defer os.RemoveAll(dir)
	bubble.Test(t, func(t *testing.T) {
		s := &sim{scenario: sc, t: t, dir: dir, size: quorum.Size(sc.Seats), zero: time.Now(),
			random: rand.New(rand.NewPCG(sc.Seed, 1)), chain: seal.Chain{Ledger: digest.Hash{1}, Epoch: 1},
			inFlight: make(map[time.Duration][]packet), plots: make(map[position]*plot), votes: newVoteLog()}
		got = s.run()
	})
	t.Logf("%+v: %+v", sc, got)
	return got
}

func (s *sim) now() time.Duration { return time.Since(s.zero) }

func (s *sim) run() outcome {
	s.turns, s.honest = s.random.Perm(s.Seats), s.size.All()
	for seat := range s.Seats {
		s.keys = append(s.keys, sign.KeyFromSeed([32]byte{byte(seat)}))
		s.chain.Keys = append(s.chain.Keys, s.keys[seat].Public())
		s.seats = append(s.seats, &simSeat{sim: s, seat: seat, mem: disktest.NewMem(), behind: -1, jitter: rand.New(rand.NewPCG(s.Seed, uint64(seat)))})
	}
	defer s.stop()
	for _, p := range s.seats {
		check(s.t, CreateRecord(p.mem, p.folder(), s.chain.Epoch, s.chain.Keys[p.seat]))
		p.start()
	}
	for s.now() < warmUp || !s.betweenHeights() {
		s.tick(false)
	}
	s.beginFaults()
	for s.now() < s.began+time.Duration(s.Chaos)*time.Second && !s.t.Failed() {
		s.tick(true)
	}
	for s.inOutage() && !s.t.Failed() {
		s.tick(false)
	}
	s.mu.Lock()
	from, firstBlock := s.now(), len(s.blocks)
	s.dead |= s.dying
	s.mu.Unlock()
	for seat := range s.dying.Each() {
		s.seats[seat].stop()
	}
	to := from + time.Duration(s.Seconds)*time.Second
	// Rounds cost real time, and liars may drive hundreds in a simulated second.
	mostRounds := len(s.plots) + 30*s.Seconds + 3*s.Seats
	for s.orderedUntil() < to && s.now() < to+3*time.Minute && len(s.plots) < mostRounds && !s.t.Failed() {
		s.tick(false)
	}
	got := s.report(firstBlock, from, to)
	for seat := range s.honest.Each() {
		if got.Stalled {
			s.t.Logf("seat %d waits: %+v", seat, s.seats[seat].engine.Load().Waiting())
		}
	}
	return got
}

func (s *sim) stop() {
	for _, p := range s.seats {
		p.stop()
	}
	time.Sleep(10 * time.Second) // lets the App's calls end
}

// tick lets one millisecond pass. The engines are at rest whenever the simulator looks at them.
func (s *sim) tick(chaos bool) {
	time.Sleep(ms)
	synctest.Wait()
	for _, m := range s.inFlight[s.now()] {
		s.seats[m.to].engine.Load().Receive(m.from, m.data)
	}
	delete(s.inFlight, s.now())
	synctest.Wait()
	if s.began > 0 {
		s.lie()
		synctest.Wait()
	}
	for _, p := range s.seats {
		outbox, from := p.takeOutput()
		locked := s.watch(p.seat, outbox)
		for _, m := range outbox {
			s.route(m, chaos)
		}
		if from >= 0 {
			p.catchUp(s.seats[from])
		}
		// A crash is likeliest just when a dealer has locked.
		if chaos && s.honest.Has(p.seat) && (locked && s.random.IntN(4) == 0 || s.random.IntN(4000) == 0) {
			p.crash(s.random.IntN(2) == 0)
		}
	}
}

// betweenHeights reports whether all wait for one height's first proposal, which is not due yet.
func (s *sim) betweenHeights() bool {
	first := viewOf(s.seats[0].engine.Load())
	return first.h != nil && !slices.ContainsFunc(s.seats, func(p *simSeat) bool {
		v := viewOf(p.engine.Load())
		return v.h == nil || v.h.number != first.h.number || v.round.drafting || v.round.checking
	})
}

// beginFaults chooses the faulty seats. A row begins at the fourth turn from now, and the
// other faulty seats follow it alone or in pairs.
func (s *sim) beginFaults() {
	h := viewOf(s.seats[0].engine.Load()).h
	faulty := s.random.Perm(s.Seats)[:s.size.Faulty()]
	for i, round := 0, 3; s.Row > 0 && i < len(faulty); i, round = i+1, round+1 {
		if i >= s.Row && (i-s.Row)%3 != 1 {
			round += 2
		}
		faulty[i] = h.proposer(round)
	}
	s.mu.Lock()
	s.began = s.now()
	for i, seat := range faulty {
		switch {
		case s.Attack == calm:
			continue
		case s.Attack == dead && s.DieLate:
			s.dying.Add(seat)
		case s.Attack == dead || s.Attack == siege && i%3 == 0:
			s.dead.Add(seat)
		case s.Attack == siege && i%3 == 1:
			s.slow.Add(seat)
		default:
			s.liars.Add(seat)
		}
		s.honest.Remove(seat)
	}
	s.laggard = slices.Collect(s.honest.Each())[0]
	s.mu.Unlock()
	for seat := range (s.liars | s.dead).Each() {
		s.seats[seat].stop()
	}
}

func (s *sim) inOutage() bool {
	end := s.outageEnds()
	if s.LockSome && !s.lockedApart {
		end += 5 * time.Minute // several laps at the highest level
	}
	return s.began > 0 && s.now() < end
}

// outageEnds returns the earliest time at which the outage does.
func (s *sim) outageEnds() time.Duration { return s.began + time.Duration(s.Outage)*time.Second }

// rank returns how many honest seats come before this one.
func (s *sim) rank(seat int) int { return (s.honest & (only(seat) - 1)).Len() }

func (s *sim) isCutOff(seat int) bool {
	switch {
	case !s.inOutage() || s.NoBlocks:
		return false
	case s.ShiftMs > 0:
		return s.honest.Has(seat) && s.rank(seat) == int((s.now()-s.began).Milliseconds())/s.ShiftMs%s.honest.Len()
	}
	return seat == s.laggard
}

// unlinked reports whether dealer a knows that it has no link to b, which is alive.
func (s *sim) unlinked(a, b int) bool {
	paired := s.Unlinked && s.began > 0 && s.honest.Has(a) && s.honest.Has(b) && s.rank(a)^1 == s.rank(b)
	dropped := s.HalfDown && s.liars.Has(b) && s.rank(a)%2 == 0
	return paired || dropped || s.ShiftMs > 0 && (s.isCutOff(a) || s.isCutOff(b))
}

// loses reports whether the outage of NoBlocks loses a packet, and notes how far LockSome has come.
func (s *sim) loses(sent packet) bool {
	var m message
	_ = wire.Unmarshal(sent.data, &m)
	switch p := m.payload.(type) {
	case *proposal:
		if s.LockSome && s.lockRound == 0 && s.now() >= s.outageEnds() && s.dead.Has(viewOf(s.seats[sent.from].engine.Load()).h.proposer(p.round+1)) {
			s.lockRound = p.round
		}
		return s.lockRound == 0
	case *votes:
		if s.lockRound == 0 || p.round != s.lockRound {
			return false
		}
		if p.kind == seal.Precommit && p.seats.Has(s.laggard) {
			s.mu.Lock()
			s.lockedApart = true
			s.mu.Unlock()
		}
		return p.kind == seal.Prevote && sent.to == s.laggard
	}
	return false
}

func (s *sim) route(m packet, chaos bool) {
	if s.began > 0 && s.honest.Has(m.from) && !s.dead.Has(m.to) {
		s.sent += len(m.data)
	}
	if (s.liars | s.dead).Has(m.to) || s.isCutOff(m.from) || s.isCutOff(m.to) || chaos && s.random.IntN(5) == 0 {
		return
	}
	if s.unlinked(m.from, m.to) || s.NoBlocks && s.inOutage() && s.loses(m) {
		return
	}
	delay := max(s.LinkMs, 1) + 1 + s.random.IntN(5)
	if s.began > 0 {
		delay += s.random.IntN(1 + s.NoiseMs)
	}
	switch {
	case chaos:
		delay += s.random.IntN(1 + s.random.IntN(100))
	case s.slow.Has(m.from):
		delay += 1000
	case s.began > 0 && m.from == s.laggard:
		delay += s.SlowMs
	case s.began > 0 && m.to == s.laggard:
		delay += s.DeafMs
	}
	due := max(s.now()+time.Duration(delay)*ms, s.lastDue[m.from][m.to]) // links keep order
	s.lastDue[m.from][m.to] = due
	s.inFlight[due] = append(s.inFlight[due], m)
}

// orderedUntil returns the time before which every batch is in a block that f+1 honest dealers have.
func (s *sim) orderedUntil() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.blocks) - 1; i >= max(0, len(s.blocks)-2); i-- {
		if len(s.commits[i]) >= s.size.Threshold() {
			return time.Duration(stampOf(s.blocks[i].Header).cut)
		}
	}
	return 0
}

func (s *sim) report(firstBlock int, from, to time.Duration) outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	got := outcome{Level: s.highestLevel, LastLevel: s.level, Crashes: s.crashes, KBps: s.sent / s.honest.Len() / int(1+(s.now()-s.began).Milliseconds())}
	oldest := from // of the batches that are still waiting
	for i := firstBlock; i < len(s.blocks) && len(s.commits[i]) >= s.size.Threshold() && oldest < to; i++ {
		b := stampOf(s.blocks[i].Header)
		got.Blocks++
		if b.cut == 0 {
			got.Empty++
		}
		if cut := time.Duration(b.cut); cut > oldest {
			got.Longest, oldest = max(got.Longest, s.commits[i][s.size.Faulty()]-oldest), cut
		}
	}
	if oldest < to {
		got.Longest, got.Stalled = max(got.Longest, s.now()-oldest), true
	}
	for at, p := range s.plots {
		wentOn := s.plots[position{at.height, at.round + 1, 0}] != nil
		if wentOn && s.honest.Has(p.proposer) && int(at.height) > firstBlock && (int(at.height) > len(s.blocks) || at.round < s.blocks[at.height-1].Seal.Round) {
			got.Lost++
		}
	}
	return got
}

func (p *simSeat) folder() string { return filepath.Join(p.dir, fmt.Sprint(p.seat)) }

func (p *simSeat) start() {
	cfg := Config{Chain: p.chain, First: 1, Seat: p.seat, Key: p.keys[p.seat], Turns: p.turns, Dir: p.folder(), FS: p.mem,
		Interval: simInterval, App: p, Network: p, Random: rand.NewPCG(p.random.Uint64(), 0)}
	cfg.Tip = p.tip()
	if p.Chaos > 0 {
		cfg.FS = disktest.Intercept(p.mem, p.checkSpare)
	}
	e, err := Start(cfg)
	check(p.t, err)
	p.engine.Store(e)
	synctest.Wait()
}

// checkSpare takes one step of the disk, and looks at what a loss of power would then leave.
// A lock at the height being decided must come with its block and its polka.
func (p *simSeat) checkSpare(_, _ string, do func() error) error {
	err := do()
	p.mu.Lock()
	seed, decided := p.jitter.Uint64(), uint64(p.height)
	p.mu.Unlock()
	left := spareFiles{files: files{p.mem.Tear(50, seed), p.folder(), p.chain.Epoch}}
	signed, _ := left.recordFile().read()
	if signed.lock.height > decided {
		if block, _ := left.find(p.engine.Load().rules, signed.lock); block == nil {
			p.t.Errorf("seat %d would have no spare for its lock at %+v", p.seat, signed.lock.position)
		}
	}
	return err
}

func (p *simSeat) tip() *Decided {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.height == 0 {
		return nil
	}
	return new(p.blocks[p.height-1])
}

func (p *simSeat) stop() {
	e := p.engine.Load()
	e.Stop()
	synctest.Wait()
	if len(e.Failed()) > 0 {
		p.t.Errorf("seat %d failed: %v", p.seat, <-e.Failed())
	}
}

// crash cuts the power and restarts the dealer at once.
func (p *simSeat) crash(loseLog bool) {
	p.stop()
	p.mem = p.mem.Crash()
	if loseLog {
		check(p.t, os.RemoveAll(p.folder()))
	}
	p.crashes++
	p.start()
}

func (p *simSeat) takeOutput() (outbox []packet, behind int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	outbox, behind = p.outbox, p.behind
	p.outbox, p.behind = nil, -1
	return outbox, behind
}

// catchUp fetches another seat's tip, which takes a round trip and a commit.
func (p *simSeat) catchUp(from *simSeat) {
	tip := from.tip()
	if tip == nil {
		return
	}
	time.AfterFunc(2*time.Duration(p.LinkMs)*ms+committing, func() {
		p.store(*tip)
		p.engine.Load().Advance(*tip)
	})
}

func (p *simSeat) work(ctx context.Context, d time.Duration) error {
	p.mu.Lock()
	if p.began > 0 && p.Heavy > 0 {
		d *= time.Duration(p.Heavy)
	}
	if p.began > 0 && p.Jitter {
		d = time.Duration(1+p.jitter.Int64N(d.Milliseconds())) * ms
	}
	p.mu.Unlock()
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (p *simSeat) Propose(ctx context.Context, _ uint64, t turn.Turn) (header, body []byte, err error) {
	return wire.Marshal(&stamp{t, uint64(p.now()), goodBlock}), nil, p.work(ctx, composing)
}

func (*simSeat) Turn(header []byte) turn.Turn { return stampOf(header).turn }

func (p *simSeat) Check(ctx context.Context, _ uint64, proposer int, header, _ []byte) error {
	switch stampOf(header).kind {
	case junkBlock:
		return errors.New("junk")
	case aheadBlock:
		return ErrAhead
	case hungBlock:
		<-ctx.Done()
		return ctx.Err()
	}
	if err := p.work(ctx, checking); err != nil {
		return err
	}
	if p.findsAhead(proposer) {
		return ErrAhead
	}
	return nil
}

// findsAhead reports whether a proposer's block is dated ahead of this dealer's clock. The
// wrong clocks are those of the first honest seats.
func (p *simSeat) findsAhead(proposer int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	rank := p.rank(p.seat)
	if p.FastDates > 0 {
		return p.began > 0 && p.honest.Has(proposer) && p.rank(proposer) < p.FastDates && rank >= p.FastDates
	}
	if p.FastClocks > 0 {
		return p.liars.Has(proposer) && rank >= p.FastClocks
	}
	return p.began > 0 && proposer != p.seat && rank < p.SlowClocks
}

func (p *simSeat) Commit(d Decided, _ int) error {
	_ = p.work(context.Background(), committing)
	p.store(d)
	return nil
}

func (p *simSeat) store(d Decided) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := int(d.Height) - 1
	if i == len(p.blocks) {
		p.blocks, p.commits = append(p.blocks, d), append(p.commits, nil)
	} else if !bytes.Equal(p.blocks[i].Header, d.Header) {
		p.t.Errorf("fork at height %d", d.Height)
	}
	for ; p.height <= i; p.height++ {
		if p.honest.Has(p.seat) {
			p.commits[p.height] = append(p.commits[p.height], p.now())
		}
	}
}

func (p *simSeat) HasWork() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.OneBusy || p.began == 0 || p.seat == p.laggard
}

func (p *simSeat) Up(seat int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.dead.Has(seat) && !p.unlinked(p.seat, seat)
}

func (p *simSeat) Behind(seat int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.behind = seat
}

func (p *simSeat) Send(to int, msg []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outbox = append(p.outbox, packet{p.seat, to, msg})
}

// A voteLog holds every vote that has been signed, by the liars too.
type voteLog struct {
	cast  map[position]map[seal.BlockID]quorum.Seats
	locks [quorum.MaxSeats]mark // each dealer's last precommit for a block
}

func newVoteLog() voteLog { return voteLog{cast: make(map[position]map[seal.BlockID]quorum.Seats)} }

func (l *voteLog) add(at position, id seal.BlockID, seats quorum.Seats) {
	if l.cast[at] == nil {
		l.cast[at] = make(map[seal.BlockID]quorum.Seats)
	}
	l.cast[at][id] |= seats
}

// unlocked reports whether there is a polka that lets the holder of a lock prevote otherwise in a round.
func (l *voteLog) unlocked(lock mark, round int, n quorum.Size) bool {
	for r := lock.round + 1; r <= round; r++ {
		for id, seats := range l.cast[position{lock.height, r, step(seal.Prevote)}] {
			if id != lock.block && seats.Len() >= n.Quorum() {
				return true
			}
		}
	}
	return false
}

// watch holds a dealer's own votes against Tendermint's rules, and reports whether it has just locked.
func (s *sim) watch(seat int, outbox []packet) (locked bool) {
	for i, sent := range outbox {
		var m message
		if i > 0 && &sent.data[0] == &outbox[i-1].data[0] || wire.Unmarshal(sent.data, &m) != nil {
			continue
		}
		v, ok := m.payload.(*votes)
		if !ok || v.seats != only(seat) {
			continue
		}
		at, lock := position{m.height, v.round, step(v.kind)}, s.votes.locks[seat]
		if s.votes.cast[at][v.block].Has(seat) {
			continue
		}
		for _, seats := range s.votes.cast[at] {
			if seats.Has(seat) {
				s.t.Errorf("seat %d voted twice at %+v", seat, at)
			}
		}
		s.votes.add(at, v.block, only(seat))
		switch {
		case v.kind == seal.Precommit && !v.block.IsZero():
			s.votes.locks[seat], locked = mark{at, v.block}, true
		case v.kind == seal.Prevote && lock.height == at.height && v.block != lock.block && !s.votes.unlocked(lock, v.round, s.size):
			s.t.Errorf("seat %d prevoted at %+v against its lock of round %d", seat, at, lock.round)
		}
	}
	return locked
}
