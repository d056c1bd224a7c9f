package abridge

import (
	"bytes"
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// LeastBytes is the smallest message that is worth the risk of a further round trip.
	LeastBytes = 8 << 10
	// perOwner is as many certificates as a gateway may have on the agenda, or a block may hold.
	perOwner = ledger.MaxEntries
)

// marker begins an abridged body. A whole one begins with its count of entries, which is never so large.
var marker = []byte{0xff, 0xff, 0xff, 0xff}

// A Cache keeps the latest certificates of each gateway, and those of the dealer's own proposals.
// Each owner has its own room, so none can push out another's. The zero value is empty, and it is safe for concurrent use.
type Cache struct {
	mu     sync.Mutex
	owners map[sign.PublicKey]*ring
}

type ring struct {
	places       map[digest.Hash]int
	digests      [perOwner]digest.Hash
	certificates [perOwner]batch.Certificate
	next         int
}

// Add keeps a certificate, which need not be valid and must not change, and returns its digest.
func (c *Cache) Add(owner sign.PublicKey, certificate *batch.Certificate) digest.Hash {
	d := certificate.Digest()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owners == nil {
		c.owners = make(map[sign.PublicKey]*ring)
	}
	r := c.owners[owner]
	if r == nil {
		r = &ring{places: make(map[digest.Hash]int)}
		c.owners[owner] = r
	}
	if oldest := r.digests[r.next]; r.places[oldest] == r.next { // or else it has been added again since
		delete(r.places, oldest)
	}
	r.places[d], r.digests[r.next], r.certificates[r.next] = r.next, d, *certificate
	r.next = (r.next + 1) % perOwner
	return d
}

// Get returns the certificate with a digest.
func (c *Cache) Get(d digest.Hash) (_ batch.Certificate, held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.owners {
		if place, held := r.places[d]; held {
			return r.certificates[place], true
		}
	}
	return batch.Certificate{}, false
}

// Abridge returns an encoded message of the ordering engine as it is to be sent. Only a large proposal
// changes. Its certificates are kept under self, for the dealers that will ask for them.
func (c *Cache) Abridge(self sign.PublicKey, message []byte) []byte {
	if len(message) < LeastBytes {
		return message
	}
	a := Abridged{message: ibft.Parse(message)}
	p, isProposal := a.message.Payload.(*ibft.Proposal)
	if !isProposal || wire.Unmarshal(p.Block.Body, &a.body) != nil || len(a.body.Entries) == 0 {
		return message
	}
	for i := range a.body.Entries {
		certificate := &a.body.Entries[i].Certificate
		a.digests = append(a.digests, c.Add(self, certificate))
		certificate.Acks = nil
	}
	return a.withBody(wire.Append(bytes.Clone(marker), wire.Func(a.code)))
}

// An Abridged is a proposal that waits for its certificates. An entry with no acks still lacks its own.
type Abridged struct {
	message *ibft.Message
	digests []digest.Hash
	body    ledger.Body
}

func (a *Abridged) code(c *wire.Codec) {
	wire.List(c, &a.digests, ledger.MaxEntries)
	a.body.Code(c)
	if len(a.digests) != len(a.body.Entries) {
		c.Fail("%d digests for %d entries", len(a.digests), len(a.body.Entries))
	}
}

// Parse returns nil unless a message is an abridged proposal. The engine refuses one that is malformed.
func Parse(message []byte) *Abridged {
	a := &Abridged{message: ibft.Parse(message)}
	p, isProposal := a.message.Payload.(*ibft.Proposal)
	if !isProposal {
		return nil
	}
	body, marked := bytes.CutPrefix(p.Block.Body, marker)
	if !marked || wire.Unmarshal(body, wire.Func(a.code)) != nil {
		return nil
	}
	return a
}

// Fill takes what it can from a cache, and returns the digests of the certificates that are still missing.
func (a *Abridged) Fill(c *Cache) (missing []digest.Hash) {
	for i, d := range a.digests {
		entry := &a.body.Entries[i]
		if len(entry.Certificate.Acks) > 0 {
			continue
		}
		if certificate, held := c.Get(d); held {
			entry.Certificate = certificate
		} else {
			missing = append(missing, d)
		}
	}
	return missing
}

// AckBytes returns the size of the acks that have been filled in.
func (a *Abridged) AckBytes() (size int) {
	for i := range a.body.Entries {
		size += a.body.Entries[i].Certificate.AckBytes()
	}
	return size
}

// Whole returns the message that the proposer's engine gave, once nothing is missing.
func (a *Abridged) Whole() []byte {
	return a.withBody(wire.Append(make([]byte, 0, a.AckBytes()+256*len(a.digests)), &a.body))
}

func (a *Abridged) withBody(body []byte) []byte {
	a.message.Payload.(*ibft.Proposal).Block.Body = body
	return wire.Append(make([]byte, 0, len(body)+1<<10), a.message)
}
