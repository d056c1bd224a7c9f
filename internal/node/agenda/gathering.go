package agenda

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	arrivalLife = time.Second // longer than the longest beat and the acks that follow it
	maxArrivals = 64          // of one gateway

	// notesWait is how long after a block of trades the notes wait for the next, so as to need no block of their own.
	// It is the gap that any gateway can already ask for, by naming the longest beat.
	notesWait = batch.LongestBeat * 3 / 4
)

// A Gathering tells a dealer when it is time for a block. Gateways cut their batches on a
// common beat, so a batch that has been delivered will soon have a certificate, and a block
// that waits for it saves a second block. The dealer's clock need not agree with anyone's.
// Blocks keep about a beat apart, so they become fewer when gateways stretch it for want of CPU.
// The zero value is ready for use, by one goroutine at a time.
type Gathering struct {
	arrivals []arrival // in the order of delivery
	proposed time.Time // when the last block of trades was
}

type arrival struct {
	batch     batch.ID
	gateway   sign.PublicKey
	delivered time.Time
	certified time.Time     // zero until then
	beat      time.Duration // of its gateway, then
}

// Delivered notes that a batch which no block lists has arrived.
func (g *Gathering) Delivered(id batch.ID, gateway sign.PublicKey, now time.Time) {
	g.expire(now)
	// Each gateway has room of its own, or a liar could keep the honest ones' beat from being heard.
	own := count(g.arrivals, func(a arrival) bool { return a.gateway == gateway })
	if g.find(id) == nil && own < maxArrivals {
		g.arrivals = append(g.arrivals, arrival{batch: id, gateway: gateway, delivered: now})
	}
}

// Certified notes that a batch's certificate is on the agenda, and the beat that its gateway claims.
func (g *Gathering) Certified(id batch.ID, gateway sign.PublicKey, beat time.Duration, now time.Time) {
	g.Delivered(id, gateway, now) // in case that was missed, or an earlier block listed the batch
	if a := g.find(id); a != nil && a.certified.IsZero() {
		a.certified, a.beat = now, max(beat, batch.ShortestBeat)
	}
}

// Proposed notes that this dealer has made a block that lists a batch, or has been shown one.
// A block of notes alone does not count, or the trades that follow it would wait for most of a beat.
func (g *Gathering) Proposed(now time.Time) { g.proposed = now }

// Ordered forgets a batch that a block lists.
func (g *Gathering) Ordered(id batch.ID) {
	g.arrivals = slices.DeleteFunc(g.arrivals, func(a arrival) bool { return a.batch == id })
}

// Wait returns how much longer the next block should wait. It goes by the shortest beat among the
// certificates at hand. So a lying gateway adds at most half a beat to the wait of an honest one.
func (g *Gathering) Wait(now time.Time) time.Duration {
	g.expire(now)
	var first time.Time
	beat, awaited := batch.LongestBeat, false
	// A gateway sends a beat's certificates together, the newest first. So what it has delivered
	// since its newest certified batch belongs to the next beat, and is not waited for.
	certified, uncertified := make(map[sign.PublicKey]bool), make(map[sign.PublicKey]bool)
	for _, a := range g.arrivals {
		if a.certified.IsZero() {
			uncertified[a.gateway] = true
			continue
		}
		certified[a.gateway] = true
		beat, awaited = min(beat, a.beat), awaited || uncertified[a.gateway]
		if first.IsZero() || a.certified.Before(first) {
			first = a.certified
		}
	}
	if first.IsZero() {
		return max(g.proposed.Add(notesWait).Sub(now), 0)
	}
	for gateway := range uncertified {
		awaited = awaited || !certified[gateway]
	}
	gathered := first
	if awaited {
		gathered = first.Add(beat / 2)
	}
	// The gap is less than a beat, so that blocks which have fallen behind it catch up. It runs
	// beside the gathering, since at a high rate some batch is always on its way.
	due := g.proposed.Add(beat * 3 / 4)
	if gathered.After(due) {
		due = gathered
	}
	return max(due.Sub(now), 0)
}

// expire forgets the batches that never got a certificate. Those that did are kept until they are
// ordered, or a lying gateway could renew the wait for ever.
func (g *Gathering) expire(now time.Time) {
	g.arrivals = slices.DeleteFunc(g.arrivals, func(a arrival) bool {
		return a.certified.IsZero() && now.Sub(a.delivered) > arrivalLife
	})
}

func (g *Gathering) find(id batch.ID) *arrival {
	if i := slices.IndexFunc(g.arrivals, func(a arrival) bool { return a.batch == id }); i >= 0 {
		return &g.arrivals[i]
	}
	return nil
}
