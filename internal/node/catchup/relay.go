package catchup

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// The standbys of a pool form a chain, in the registry's order. The first follows the dealer, and
// each of the others follows the mate before it, which is its feeder. So every node sends the
// ledger once. The first takes steps, and the others inherit them. See journal/standby-chain.md.

const (
	// relayPatience is how long a block may take from the node above a standby's feeder to the
	// standby. It allows for one step.
	relayPatience = 2 * maxStep

	// A standby passes over at most maxSlow mates for being slow, each for slowFor. When every node
	// is slow, every feeder seems to be at fault, and no node then feeds more than maxSlow+1 standbys.
	maxSlow = 2
	slowFor = 20 * time.Second

	// A standby that has a feeder turns to the dealers only if it is starved: in starvedAfter it has gained
	// less than one part in starvedShare of the blocks by which a dealer was ahead.
	starvedAfter = 2 * relayPatience
	starvedShare = 8
)

// The relay keeps track of the mates that a standby passes over. It asks the node above the feeder for its
// height, and not a dealer, so that only the standby just below a slow mate moves.
type relay struct {
	slow     grudges
	accusers map[sign.PublicKey]sign.PublicKey // by slow mate, on whose word it was passed over
	summoned time.Time                         // until when the node does without a feeder
	asking   bool
	until    time.Time      // when the claim falls due
	feeder   sign.PublicKey // who must have delivered it by then
	witness  sign.PublicKey
	claimed  uint64
}

// upstream returns the mates that a standby may follow, nearest first, and then its dealer.
// It returns nothing if the node has no feeder.
func (p *Planner) upstream(now time.Time, v View) []committee.Node {
	dealer := ownDealer(v)
	if dealer == nil || v.Seat >= len(v.Pools) || v.Drawn || now.Before(p.relay.summoned) {
		return nil
	}
	pool := v.Pools[v.Seat]
	place := slices.IndexFunc(pool, func(n committee.Node) bool { return n.Key == p.self })
	var mates []committee.Node
	for _, mate := range slices.Backward(pool[:max(place, 0)]) {
		if mate.Key != dealer.Key && !p.shunned.has(now, mate.Key) && !p.relay.slow.has(now, mate.Key) {
			mates = append(mates, mate)
		}
	}
	if len(mates) == 0 {
		return nil
	}
	return append(mates, *dealer)
}

// Summoned says that the node's own dealer has called it to its seat. The node then follows that dealer
// at once, for long enough to see whether it is drawn.
func (p *Planner) Summoned(now time.Time) { p.relay.summoned, p.watch.step = now.Add(shunFor), 0 }

func (p *Planner) stepRelay(now time.Time, v View) {
	r, w := &p.relay, &p.watch
	if w.open && w.relayed() && p.due(now, w.began.Add(relayPatience)) {
		r.passOver(now, w.feeder)
	}
	upstream := p.upstream(now, v)
	if len(upstream) == 0 || v.Full || p.ranges.active(v) { // no feeder is being waited for
		r.feeder = sign.PublicKey{}
		return
	}
	if r.asking || !p.due(now, r.until) {
		return
	}
	if r.feeder == upstream[0].Key && r.claimed > v.Fetched {
		r.passOver(now, r.feeder)
		r.accusers[r.feeder] = r.witness
		upstream = p.upstream(now, v)
	}
	r.claimed = 0
	if len(upstream) > 0 {
		r.asking, r.feeder, r.witness = true, upstream[0].Key, upstream[1].Key
		p.out.Questions = append(p.out.Questions, Question{To: upstream[1], kind: relaying})
	}
}

func (r *relay) answered(now time.Time, claimed uint64) {
	r.asking, r.until, r.claimed = false, now.Add(relayPatience), claimed
}

// passOver leaves a slow mate out of the chain, unless maxSlow are left out already.
func (r *relay) passOver(now time.Time, mate sign.PublicKey) {
	maps.DeleteFunc(r.slow, func(key sign.PublicKey, _ time.Time) bool { return !r.slow.has(now, key) })
	if len(r.slow) < maxSlow {
		r.slow[mate] = now.Add(slowFor)
		delete(r.accusers, mate)
		r.discredit(mate)
	}
}

// discredit takes back the mates that were passed over on the word of one that has done no better.
func (r *relay) discredit(witness sign.PublicKey) {
	for mate, accuser := range r.accusers {
		if accuser == witness {
			delete(r.slow, mate)
			delete(r.accusers, mate)
		}
	}
}
