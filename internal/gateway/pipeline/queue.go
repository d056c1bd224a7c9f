package pipeline

// Trades wait in the gateway's own queue, in order of arrival. An admission.Controller says how many of them leave, and when.

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// maxUnordered is how many batches may wait for a block before no further one is cut.
	maxUnordered = 48
	// Dealers may have lost all those unordered batches, and then order none. So one more goes this often, to find out.
	probeGap = 5 * time.Second
	// backlogsInRoom is how many members' backlogs fit in a window that has just closed. Rations allow one member about as much.
	backlogsInRoom = 4
)

// A cut is a batch from the moment at which its trades leave the queue.
type cut struct {
	at     time.Time
	beat   time.Time
	places int // none for a second batch, whose trades have been counted once
	stamp  admission.Stamp
}

// A Step is what the controller was told, and what it decided.
type Step struct {
	Facts    admission.Facts
	Decision admission.Decision
}

func (t *Trade[T]) places() int { return max(t.Places, 1) }

// Admission returns the latest decision on how many trades to take on.
func (p *Pipeline[T]) Admission() admission.Decision { return p.decision }

// serveQueue cuts the batches that are due, and refuses the trades that have waited too long.
func (p *Pipeline[T]) serveQueue(unordered int, now time.Time) {
	wasFull := p.decision.Full
	for {
		facts := p.facts(unordered, now)
		p.answers, p.listedAcks = nil, nil
		before := p.controller
		p.controller, p.decision = before.Step(facts)
		if p.Record != nil && (p.controller != before || p.decision.Cut > 0) {
			p.Record(Step{facts, p.decision})
		}
		if p.decision.Cut == 0 {
			break
		}
		p.cut(p.decision, now)
	}
	if p.decision.Full && !wasFull && p.waiting > p.decision.Room {
		p.trimBacklogs(p.decision.Room / backlogsInRoom)
	}
	if wake := p.decision.Wake; !wake.IsZero() {
		p.due(wake, now)
	}
	for wait := p.decision.LongestWait; len(p.queue) > 0 && p.due(p.queue[0].arrived.Add(wait), now); {
		p.fail(p.takeFirst(1)[0].Ticket, code.Overloaded.Errorf("it waited %v for a place in a batch", wait))
	}
}

// trimBacklogs refuses each member's newest trades beyond so many places. While the window is open one member can queue
// many times what a closed one holds, and everybody else would be refused until that backlog had gone.
func (p *Pipeline[T]) trimBacklogs(most int) {
	queued := make(map[sign.PublicKey]int)
	p.queue = slices.DeleteFunc(p.queue, func(t Trade[T]) bool {
		if queued[t.Member] < most {
			queued[t.Member] += t.places()
			return false
		}
		p.waiting -= t.places()
		p.fail(t.Ticket, code.Overloaded.Errorf("its member has more trades waiting than a full gateway takes"))
		return true
	})
}

func (p *Pipeline[T]) facts(unordered int, now time.Time) admission.Facts {
	f := admission.Facts{Now: now, Waiting: p.waiting, Trades: len(p.queue), Answers: p.answers}
	for _, acked := range p.listedAcks {
		f.BlockWaits = append(f.BlockWaits, now.Sub(acked))
	}
	count := func(c cut) {
		if c.places > 0 {
			f.InFlight, f.Batches, f.Flown = f.InFlight+c.places, f.Batches+1, max(f.Flown, now.Sub(c.at))
		}
	}
	for _, c := range p.building {
		count(c)
	}
	for _, flight := range p.flights {
		if flight.unanswered() {
			count(flight.cut)
		}
	}
	if len(p.queue) > 0 {
		_, f.Fit = fitting(p.queue, p.waiting)
		f.Waited, f.Due = now.Sub(p.queue[0].arrived), p.due(p.queue[0].beat, now)
		f.Blocked = unordered >= maxUnordered && !p.due(p.lastCut.Add(probeGap), now)
	}
	return f
}

// fitting returns how many trades at the head of a list fit in a batch of so many places, and their places. The first always fits.
func fitting[T any](trades []Trade[T], most int) (n, places int) {
	size := 0
	for i := range trades {
		t := &trades[i]
		size += t.Prepared.Size()
		if i > 0 && (i == batch.MaxTrades || size > batch.MaxBytes || places+t.places() > most) {
			return i, places
		}
		places += t.places()
	}
	return len(trades), places
}

// cut makes a batch as decided, unless none of its trades is still wanted.
func (p *Pipeline[T]) cut(d admission.Decision, now time.Time) {
	var chosen []Trade[T]
	if d.Stamp.Limited {
		p.dropAbandoned()
		if len(p.queue) == 0 {
			return
		}
		chosen = p.takeInTurns(d.Cut)
	} else {
		n, _ := fitting(p.queue, d.Cut)
		chosen = p.takeFirst(n)
	}
	c := cut{at: now, beat: chosen[0].beat, stamp: d.Stamp}
	trades := chosen[:0]
	for _, t := range chosen {
		if err := t.unwanted(now); err != nil {
			p.fail(t.Ticket, err)
			continue
		}
		trades, c.places = append(trades, t), c.places+t.places()
	}
	if len(trades) == 0 {
		return
	}
	clear(chosen[len(trades):])
	c.stamp.Places, c.stamp.InFlight = c.places, c.stamp.InFlight-d.Cut+c.places
	// The order of arrival would tell dealers which trades came together.
	p.random.Shuffle(len(trades), func(i, j int) { trades[i], trades[j] = trades[j], trades[i] })
	p.build(trades, c)
	p.lastCut = now
}

// build asks the driver to make a batch.
func (p *Pipeline[T]) build(trades []Trade[T], c cut) {
	p.out.Build = append(p.out.Build, trades)
	p.building[&trades[0]] = c
}

// unwanted returns why a trade that has reached its turn is not to be dealt after all, or nil.
func (t *Trade[T]) unwanted(now time.Time) error {
	if t.Barred != nil {
		if err := t.Barred(now); err != nil {
			return err
		}
	}
	if t.abandoned() {
		return errAbandoned
	}
	return nil
}

var errAbandoned = code.Unavailable.Errorf("its sender stopped waiting")

func (t *Trade[T]) abandoned() bool {
	select {
	case <-t.Gone:
		return true
	default:
		return false
	}
}

// dropAbandoned fails the waiting trades whose senders have left. They are the oldest, so they would otherwise leave each batch short.
func (p *Pipeline[T]) dropAbandoned() {
	p.queue = slices.DeleteFunc(p.queue, func(t Trade[T]) bool {
		gone := t.abandoned()
		if gone {
			p.fail(t.Ticket, errAbandoned)
			p.waiting -= t.places()
		}
		return gone
	})
}

// takeFirst takes the n oldest trades out of the queue.
func (p *Pipeline[T]) takeFirst(n int) []Trade[T] {
	taken := append([]Trade[T](nil), p.queue[:n]...)
	for i := range taken {
		p.waiting -= taken[i].places()
	}
	clear(p.queue[:n])
	p.queue = p.queue[n:]
	return taken
}

// takeInTurns takes a batch of so many places out of the queue. Every member's oldest trade goes before
// anybody's second, so a quiet member does not wait for a busy one's backlog.
func (p *Pipeline[T]) takeInTurns(places int) []Trade[T] {
	var turns [][]int // the indices of the members' first trades, those of their second ones, and so on
	seen := make(map[sign.PublicKey]int)
	for i := range p.queue {
		turn := seen[p.queue[i].Member]
		seen[p.queue[i].Member]++
		if turn == len(turns) {
			turns = append(turns, nil)
		}
		turns[turn] = append(turns[turn], i)
		if len(turns[0]) == places {
			break
		}
	}
	order := slices.Concat(turns...)
	taken := make([]Trade[T], min(len(order), places))
	for k := range taken {
		taken[k] = p.queue[order[k]]
	}
	n, took := fitting(taken, places)
	clear(taken[n:])
	for _, i := range order[:n] {
		p.queue[i].Prepared = nil
	}
	p.queue = slices.DeleteFunc(p.queue, func(t Trade[T]) bool { return t.Prepared == nil })
	p.waiting -= took
	return taken[:n]
}
