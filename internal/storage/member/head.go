package member

import (
	"errors"
	"slices"
	"sync"
	"weak"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Head is a roster with the size and the root of its log in place of its cards and earlier digests.
type Head struct {
	roster Roster // with its digest set
	size   int
	root   digest.Hash
	key    digest.Hash
}

// headOf returns the head of r, without its digest, given the sum of its log.
func headOf(r *Roster, sum logSum) *Head {
	return &Head{size: sum.size(), root: sum.tree().Root(), roster: Roster{
		Flat: r.Flat, Ledger: r.Ledger, Number: r.Number, Gateways: r.Gateways, Removed: r.Removed,
		Pin: r.Pin, PinTimeMs: r.PinTimeMs, Succession: r.Succession, Endorsements: r.Endorsements,
	}}
}

// codeContent codes what the digest of a roster covers, unless that is flat.
func (h *Head) codeContent(c *wire.Codec) {
	h.roster.Ledger.Code(c)
	c.U64(&h.roster.Number)
	c.Int(&h.size, maxLogBytes)
	h.root.Code(c)
	h.roster.codeGatewaysAndPin(c)
}

func (h *Head) contentDigest() digest.Hash {
	return digest.Of(digest.RosterHead, wire.Func(h.codeContent))
}

func (h *Head) code(c *wire.Codec) {
	h.codeContent(c)
	c.Bool(&h.roster.Flat)
	if h.roster.Flat {
		h.roster.digest.Code(c)
	}
	h.roster.Succession.CodeAsExtension(c)
	wire.List(c, &h.roster.Endorsements, genesis.MaxAuthorityKeys)
}

// ParseHead decodes a head, and checks that the ledger's authority endorsed its roster.
func ParseHead(data []byte, g *genesis.Genesis) (*Head, error) {
	h := new(Head)
	if err := wire.Unmarshal(data, wire.Func(h.code)); err != nil {
		return nil, err
	}
	content := h.contentDigest()
	if h.Proven() {
		h.roster.digest = content
	}
	signers := h.roster.Succession.Digest(h.roster.Ledger)
	h.key = digest.Sum(digest.RosterHead, content[:], h.roster.digest[:], signers[:])
	if h.roster.Ledger != g.ID() {
		return nil, errors.New("the roster is of another ledger")
	}
	return h, h.roster.Succession.Verify(h.roster.Ledger, g.Authority, h.roster.digest, h.roster.Endorsements)
}

// Ref returns how decrees and block headers name the roster.
func (h *Head) Ref() ledger.RosterRef {
	return ledger.RosterRef{Number: h.roster.Number, Digest: h.roster.digest}
}

// Key is equal for heads that differ only in their endorsements.
func (h *Head) Key() digest.Hash { return h.key }

// Proven reports whether the endorsements cover the whole head. Of a flat roster
// they cover only the digest, and the rest is its sender's word until the log is whole.
func (h *Head) Proven() bool { return !h.roster.Flat }

// LogSize returns the size of the roster's log, in bytes.
func (h *Head) LogSize() int { return h.size }

// LogSize returns the size of a verified roster's log, in bytes. That of a nil roster is 0.
func (r *Roster) LogSize() int { return r.orEmpty().sum.size() }

// orEmpty returns r if it is verified, and otherwise the empty roster from which all descend.
func (r *Roster) orEmpty() *Roster {
	if !r.verified() {
		return &Roster{next: new(successor)}
	}
	return r
}

// A successor remembers the roster that was last made from another, while anything
// uses it. So clients in one process that share a roster go on sharing one after a change.
type successor struct {
	mu     sync.Mutex
	roster weak.Pointer[Roster]
}

// ErrOtherLog says that some bytes are not the log that a head names.
var ErrOtherLog = errors.New("the log is not that of the roster's head")

// Extend returns the verified roster of a head, given what its log has beyond that of r, which may be nil.
// Unless the new roster is flat, only the new bytes are hashed, and only the new cards are checked.
func (r *Roster) Extend(h *Head, events []byte) (*Roster, error) {
	if h.size == 0 { // no piece will come to show that r is of another history
		r = nil
	}
	r = r.orEmpty()
	sum := r.sum.with(events)
	if sum.size() != h.size || sum.tree().Root() != h.root {
		return nil, ErrOtherLog
	}
	r.next.mu.Lock()
	defer r.next.mu.Unlock()
	if made := r.next.roster.Value(); made.Is(h.Ref()) && made.Mandate() == h.roster.Mandate() {
		return made, nil
	}
	next := new(h.roster)
	next.Earlier = slices.Clip(r.Earlier)
	next.Cards = append(make([]Card, 0, len(r.Cards)+len(events)/leastCardBytes), r.Cards...)
	if err := next.replay(events); err != nil {
		return nil, err
	}
	if err := next.checkSize(); err != nil {
		return nil, err
	}
	if next.Flat && next.Digest() != next.digest {
		return nil, errors.New("the roster is not the one that the authority endorsed")
	}
	index, err := r.index.extended(next, len(r.Cards))
	if err != nil {
		return nil, err
	}
	next.sum, next.index, next.next = sum, index, new(successor)
	r.next.roster = weak.Make(next)
	return next, nil
}
