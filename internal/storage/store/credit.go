package store

import (
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// A gateway earns one byte of credit for every creditRatio bytes that blocks order.
	creditRatio = 16
	maxCredit   = 32 << 20
	// leastLoan is the smallest batch that goes on credit. A smaller one costs little to write twice.
	leastLoan = 8 << 10
)

// credit decides which batches skip the pending log, and so are written once. Nearly every batch of an
// honest gateway is ordered. One that is not stays in the history for good, and its gateway loses that much
// credit. So such batches come to at most a sixteenth of what the gateway has had ordered. Credit is
// not stored, and a restart leaves none. The zero value is ready for use.
type credit struct {
	balances map[sign.PublicKey]int
	loans    map[batch.ID]loan // of the batches that are in the history and in no block
}

type loan struct {
	gateway sign.PublicKey
	bytes   int
}

func (c *credit) add(gateway sign.PublicKey, bytes int) {
	if c.balances == nil {
		c.balances, c.loans = make(map[sign.PublicKey]int), make(map[batch.ID]loan)
	}
	c.balances[gateway] = min(c.balances[gateway]+bytes, maxCredit)
}

// earn is for so many bytes of a gateway's that a block has ordered.
func (c *credit) earn(gateway sign.PublicKey, bytes int) { c.add(gateway, bytes/creditRatio) }

// lend charges a batch to its gateway's credit, and reports whether there was enough.
func (c *credit) lend(gateway sign.PublicKey, id batch.ID, bytes int) bool {
	if bytes < leastLoan || bytes > c.balances[gateway] {
		return false
	}
	c.balances[gateway] -= bytes
	c.loans[id] = loan{gateway, c.loans[id].bytes + bytes}
	return true
}

// repay is for a batch that a block lists.
func (c *credit) repay(id batch.ID) {
	if l, ok := c.loans[id]; ok {
		delete(c.loans, id)
		c.add(l.gateway, l.bytes)
		c.earn(l.gateway, l.bytes)
	}
}

// endEpoch forgets the loans, which no block can repay any more.
func (c *credit) endEpoch() { clear(c.loans) }

// isAbandoned reports whether a record of the history is of a batch that no block lists, though an epoch has closed since it was written.
func (s *Store) isAbandoned(key []byte) bool {
	if t := table(key[0]); t != manifests && t != columns || s.index.has(ordered.of(batch.ID(key[1:]))) {
		return false
	}
	closing, err := s.index.get(closings.at(s.sitting() - 1))
	if err != nil {
		return false
	}
	block, noBlock := s.index.get(blocks.at(numberIn(closing)))
	record, noRecord := s.index.get(key)
	return noBlock == nil && noRecord == nil && placeIn(record) < placeIn(block)
}
