package agenda

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/sign"
)

const (
	// A block waits for the other certificates of a beat about as long as its first one took,
	// within these bounds. The upper one is all that a lying gateway can add to a block's delay.
	leastPatience = 30 * time.Millisecond
	mostPatience  = 150 * time.Millisecond

	arrivalLife = time.Second // longer than the longest beat and the acks that follow it
	maxArrivals = 1024
)

// A Gathering tells a dealer when it is time for a block. Gateways cut their batches on a
// common beat, so a batch that has been delivered will soon have a certificate, and a block
// that waits for it saves a second block. The dealer's clock need not agree with anyone's.
// The zero value is ready for use, by one goroutine at a time.
type Gathering struct {
	arrivals []arrival // in the order of delivery
}

type arrival struct {
	batch     batch.ID
	gateway   sign.PublicKey
	delivered time.Time
	certified time.Time // zero until then
}

// Delivered notes that a batch which no block lists has arrived.
func (g *Gathering) Delivered(id batch.ID, gateway sign.PublicKey, now time.Time) {
	g.expire(now)
	if g.find(id) == nil && len(g.arrivals) < maxArrivals {
		g.arrivals = append(g.arrivals, arrival{batch: id, gateway: gateway, delivered: now})
	}
}

// Certified notes that a batch's certificate is on the agenda.
func (g *Gathering) Certified(id batch.ID, now time.Time) {
	if a := g.find(id); a != nil && a.certified.IsZero() {
		a.certified = now
	}
}

// Ordered forgets a batch that a block lists.
func (g *Gathering) Ordered(id batch.ID) {
	g.arrivals = slices.DeleteFunc(g.arrivals, func(a arrival) bool { return a.batch == id })
}

// Wait returns how much longer a block should wait for certificates that are on their way.
func (g *Gathering) Wait(now time.Time) time.Duration {
	g.expire(now)
	var first *arrival
	awaited := false
	// A gateway sends a beat's certificates together, the newest first. So what it has delivered
	// since its newest certified batch belongs to the next beat, and is not waited for.
	certified, uncertified := make(map[sign.PublicKey]bool), make(map[sign.PublicKey]bool)
	for i := range g.arrivals {
		a := &g.arrivals[i]
		if a.certified.IsZero() {
			uncertified[a.gateway] = true
			continue
		}
		certified[a.gateway] = true
		awaited = awaited || uncertified[a.gateway]
		if first == nil || a.certified.Before(first.certified) {
			first = a
		}
	}
	for gateway := range uncertified {
		awaited = awaited || !certified[gateway]
	}
	if first == nil || !awaited {
		return 0
	}
	patience := min(max(first.certified.Sub(first.delivered), leastPatience), mostPatience)
	return max(first.certified.Add(patience).Sub(now), 0)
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
