package ibft

// This file has the loop that the grid showed: a late block is large, and a large block is slow.

// fullAfter is how long 20,000 trades a second take to fill a block.
const fullAfter = 3277 * ms

// backlog returns the span of arrivals that the node's ledger has not ordered, up to a time.
func (p *node) backlog(until Time) Time {
	for i := p.height - 1; i >= 0; i-- {
		if cut := stampOf(p.chain[i].Block.Header).cut; cut > 0 {
			return max(0, until-cut)
		}
	}
	return until
}

// nextCut returns the time before which the node's own block orders all batches.
func (p *node) nextCut() Time {
	if p.Full == 0 {
		return p.now
	}
	return p.now - max(0, p.backlog(p.now)-fullAfter)
}

// bulk returns what a block's trades add to each call to the ledger.
func (p *node) bulk(b *Block) Time {
	if p.Full == 0 || p.began == 0 {
		return 0
	}
	return Time(float64(p.Full) * p.slowness() * float64(p.backlog(stampOf(b.Header).cut)) / float64(fullAfter))
}

// withholds reports whether a faulty node that runs an honest machine keeps a message from a seat.
func (p *node) withholds(to int, m *Message) bool {
	if p.honest.Has(p.seat) || p.Faulty != clique && p.Faulty != framer {
		return false
	}
	switch v := m.Payload.(type) {
	case *Vote:
		if p.Faulty == framer {
			return (^p.honest & (only(p.seat) - 1)).Len() < p.Abstainers
		}
		return v.Own.Kind == Commit || p.honest.Has(to)
	case *Votes:
		return v.Kind == Commit || to != p.laggard || p.Faulty == framer
	case *Block:
		return true
	}
	return false
}
