package node

// This file puts both ordering engines, and several rules for waiting, side by side so that they can be compared.
// journal/ibft.md has the results. Every node of a cluster must have the same settings from its founding on:
//
//	SEALED_ORDERING  empty for CometBFT, "ibft", or "all-to-all" for IBFT with votes that go to everyone
//	SEALED_PATIENCE  empty for package ibft's own rules, "capped" or "rehearsed"
//	SEALED_SYNC_MS   adds a random time of up to this to each sync, once the ledger has trades

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/node/order"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

type anyEngine interface {
	Receive(seat int, message []byte)
	Wake()
	Advance(order.Decided)
	Locked() uint64
	Abstaining() bool
	Waiting() order.Wait
	Failed() <-chan error
	Stop()
}

type engine struct{ anyEngine }

func (t *term) startEngine(cfg order.Config) (*engine, error) {
	name := os.Getenv("SEALED_ORDERING")
	if name == "" {
		e, err := order.Start(cfg)
		return &engine{e}, err
	}
	c := consensus.Config{Config: cfg, Seed: t.committee.Seed, Closes: t.Closes, AllToAll: name == "all-to-all"}
	switch os.Getenv("SEALED_PATIENCE") {
	case "capped":
		c.Patience = &capped{n: t.committee.Size()}
	case "rehearsed":
		r := &rehearsed{term: t}
		c.Patience = r
		e, err := consensus.Start(c)
		return &engine{echoing{e, r}}, err
	}
	e, err := consensus.Start(c)
	return &engine{e}, err
}

func (n *node) slowed(fsys disk.FS) disk.FS {
	ms, _ := strconv.Atoi(os.Getenv("SEALED_SYNC_MS"))
	if ms <= 0 {
		return fsys
	}
	return disktest.Intercept(fsys, func(op, _ string, do func() error) error {
		if v := n.now(); op == "sync" && v != nil && v.Tip.End() > 500 {
			time.Sleep(rand.N(time.Duration(ms) * time.Millisecond))
		}
		return do()
	})
}

const rivalsLeast = 240 * time.Millisecond

// capped waits twice the median of the last turns, up to 3 s. While a majority has failed, every eighth turn gets 6 s more.
type capped struct {
	n      quorum.Size
	took   [quorum.MaxSeats]ibft.Time
	failed quorum.Seats
}

func (c *capped) Wait(a ibft.Attempt) ibft.Time {
	took := c.took
	slices.Sort(took[:c.n])
	wait := min(max(rivalsLeast, 2*took[c.n/2]), 3*time.Second)
	if c.failed.Len() > int(c.n)/2 && a.Turn%8 == 0 {
		wait += 6 * time.Second
	}
	return wait
}

func (c *capped) Ended(a ibft.Attempt, outcome ibft.Outcome) {
	if outcome == ibft.Sealed {
		c.took[a.Proposer] = min(a.Lasted, c.Wait(a))
		c.failed.Remove(a.Proposer)
	} else {
		c.took[a.Proposer] = 500 * time.Millisecond
		c.failed.Add(a.Proposer)
	}
}

// rehearsed waits six times what a trial block, a sync and a quorum of echoes take. Once work is overdue, every eighth
// turn gets the work's age more, up to 6 s. A proposer that fails is passed over for eight laps.
type rehearsed struct {
	term *term

	mu                        sync.Mutex
	compose, sync, trip, kept ibft.Time
	rehearsedAt, pingedAt     time.Time
	rehearsing, pinging       bool
	echoes                    quorum.Seats
	benched                   [quorum.MaxSeats]uint64
	oldest                    batch.ID
	oldestSince               time.Time
	turn                      uint64
	age                       ibft.Time // of the work when that turn began
}

func (r *rehearsed) usual(a ibft.Attempt) ibft.Time {
	compose, trip := r.compose, r.trip
	if r.rehearsing {
		compose = max(compose, time.Since(r.rehearsedAt))
	}
	if r.pinging {
		trip = max(trip, time.Since(r.pingedAt))
	}
	return max(rivalsLeast, r.kept, 6*(compose+max(r.sync, a.Syncing)+trip))
}

func (r *rehearsed) overdue(a ibft.Attempt) bool { return r.age > 8*r.usual(a) }
func (r *rehearsed) long(a ibft.Attempt) bool    { return r.overdue(a) && a.Turn%8 == 0 }

func (r *rehearsed) Wait(a ibft.Attempt) ibft.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t := r.term; a.Turn != r.turn {
		t.mu.Lock()
		id, has := t.agenda.Oldest()
		t.mu.Unlock()
		if !has || id != r.oldest {
			r.oldest, r.oldestSince = id, time.Now()
		}
		r.turn, r.age = a.Turn, time.Since(r.oldestSince)
	}
	if a.Lasted > rivalsLeast*5/6 {
		r.measure()
	}
	switch {
	case r.long(a):
		return r.usual(a) + min(r.age, 6*time.Second)
	case a.Turn < r.benched[a.Proposer] && !r.overdue(a):
		return 0
	}
	return r.usual(a)
}

func (r *rehearsed) measure() {
	t, n := r.term, r.term.node
	if !r.rehearsing && time.Since(r.rehearsedAt) > max(500*time.Millisecond, 10*r.compose) {
		r.rehearsing, r.rehearsedAt = true, time.Now()
		n.running.Go(func() {
			n.extending.Lock()
			if v := n.now(); v.Committee == t.committee {
				t.mu.Lock()
				p := t.agenda.Proposal(v.State, time.Now())
				t.mu.Unlock()
				_, _, _ = v.Compose(n.withCounted(p, v.Tip.Height+1), n.store) // a real block would meet the same error
			}
			n.extending.Unlock()
			r.mu.Lock()
			defer r.mu.Unlock()
			r.rehearsing, r.compose = false, time.Since(r.rehearsedAt)
		})
	}
	if since := time.Since(r.pingedAt); !r.pinging && since > 500*time.Millisecond || since > 3*time.Second {
		r.pinging, r.pingedAt, r.echoes = true, time.Now(), 1<<t.keys.Seat
		for seat := range (t.committee.Size().All() &^ r.echoes).Each() {
			r.send(seat, ping)
		}
	}
}

func (r *rehearsed) Ended(a ibft.Attempt, outcome ibft.Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.Syncing > 0 {
		r.sync = a.Syncing
	}
	benched := 0
	for _, until := range r.benched {
		if until > a.Turn {
			benched++
		}
	}
	switch need := min(2*a.Lasted, time.Second); {
	case outcome == ibft.Sealed && (need < r.kept || r.long(a)):
		r.kept = need
	case outcome == ibft.TimedOut && a.Turn >= r.benched[a.Proposer] && !r.overdue(a) && benched < r.term.committee.Size().Faulty():
		r.benched[a.Proposer] = a.Turn + 8*uint64(r.term.committee.Size())
	}
}

const ping, echo = 0xfe, 0xff

func (r *rehearsed) send(seat int, kind byte) {
	r.term.Send(seat, binary.BigEndian.AppendUint64([]byte{kind}, r.term.scope.Epoch))
}

// echoing answers and counts the pings of rehearsed.
type echoing struct {
	anyEngine
	r *rehearsed
}

func (e echoing) Receive(seat int, message []byte) {
	switch r := e.r; {
	case len(message) == 9 && message[0] == ping:
		r.send(seat, echo)
	case len(message) == 9 && message[0] == echo:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.echoes.Add(seat)
		if r.pinging && r.echoes.Len() >= r.term.committee.Size().Quorum() {
			r.pinging, r.trip = false, time.Since(r.pingedAt)
		}
	default:
		e.anyEngine.Receive(seat, message)
	}
}
