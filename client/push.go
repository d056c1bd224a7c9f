package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/protocol/read"
)

// Handover returns what an office sends its watchers, so that they can check the trades of an epoch. It asks a
// gateway only if the Ledger lacks that committee. The epoch must have begun, and must not be the founders'.
func (m *Member) Handover(ctx context.Context, epoch uint64) (push.Handover, error) {
	l := m.ledger
	if epoch == 0 {
		return push.Handover{}, code.Malformed.Errorf("no handover leads to the founders")
	}
	c, err := l.verifier.Committee(epoch)
	if err != nil {
		c, err = anyGateway(ctx, m, listing, func(ctx context.Context, g *gateway) (c *ledger.ProvenCommittee, err error) {
			err = l.knowing(ctx, g, m.credential, func() (err error) {
				c, err = l.verifier.Committee(epoch)
				return err
			})
			return c, err
		})
	}
	if err != nil {
		return push.Handover{}, err
	}
	founders, _ := l.verifier.Committee(0) // they are always known
	return push.NewHandover(c, founders), nil
}

// ResolveAtEnd is Resolve and End, by one proof of the tip.
func (m *Member) ResolveAtEnd(ctx context.Context, name string) (_ Address, end uint64, _ error) {
	proves := m.ledger.followsRoster()
	address, err := m.Resolve(ctx, name)
	if err != nil {
		return Address{}, 0, err
	}
	if proves {
		return address, m.ledger.newest.Load().End(), nil
	}
	end, err = m.End(ctx)
	return address, end, err
}

// prove gives a proof to each trade of an entry that was read.
func (l *Ledger) prove(b *block, entry int, verdicts []verdict) {
	var prover *push.Prover
	for _, v := range verdicts {
		if v.trade == nil {
			continue
		}
		if prover == nil {
			prover = push.NewProver(l.verifier.Scope(b.Header.Epoch), b.Block, entry, &b.manifests[entry])
		}
		v.trade.Proof = prover.Prove(v.read)
	}
}

// A PushReader verifies and opens what offices push to one member. Most callers want package office, which
// uses it. Its methods fail with code.BadInbox if the office has sent something false. It is not safe for concurrent use.
//
// It keeps its own chain of committees, since trades that the member has missed are older than the Ledger's pin. That chain never
// moves the pin, so stolen keys of an old epoch cannot lead the member to save with a false committee.
type PushReader struct {
	member  *Member
	trusted committee.Summary // the latest to which the chain has led, or zero

	confirmed map[digest.Hash]bool // the committees that dealers have confirmed
	fruitless int                  // how many of the latest of those have yet to bring a trade of the member's
	owesTrade bool                 // the last committee is among them

	// These are for the committee that the office sent last, and are nil until then.
	verifier *push.Verifier
	opener   *share.Opener
	scope    share.Scope
}

// NewPushReader returns a reader of the trades after a position. Its chain begins with a summary that Trusted has returned
// there. If that is zero, it begins with the Ledger's latest committee, unless trades after the position may be older than that.
func (m *Member) NewPushReader(after uint64, trusted committee.Summary) *PushReader {
	m.own.expectPushes()
	latest := m.ledger.verifier.LatestProven().Proof
	if trusted.Epoch == 0 && latest != nil && latest.Last().Header.End()-1 <= after {
		trusted = latest.Last().Next
	}
	return &PushReader{member: m, trusted: trusted, confirmed: make(map[digest.Hash]bool)}
}

// Trusted returns the summary of the latest committee that the reader has checked. It is zero if there is none.
func (r *PushReader) Trusted() committee.Summary { return r.trusted }

// Step follows one handover from the trusted committee. If that fails, the reader trusts none, so that a chain
// which one office has forged does not shut out the others.
func (r *PushReader) Step(data []byte) error {
	v, from := r.member.ledger.verifier, r.trusted
	r.trusted = committee.Summary{}
	var step ledger.KeyedStep
	if err := wire.Unmarshal(data, &step); err != nil {
		return code.BadInbox.Errorf("the office's proof of a handover is not well formed (%v)", err)
	}
	pin := v.Pin()
	if step.Next.Epoch == pin.Epoch && step.Next != pin {
		return code.BadInbox.Errorf("the office names another committee of epoch %d than the ledger does", pin.Epoch)
	}
	if step.Next != pin || pin.Epoch <= from.Epoch {
		if _, err := v.CheckSteps(from, ledger.Steps{step}); err != nil {
			return fmt.Errorf("%w; if every office fails so, the cursor is damaged, so start from its bare position", blameOffice(err))
		}
	}
	r.trusted = step.Next
	return nil
}

// blameOffice turns the refusal of a committee into that of the office which sent it.
func blameOffice(err error) error {
	if errors.Is(err, code.TooOld) {
		return err
	}
	return code.BadInbox.Errorf("the office's proof of a committee is false (%v)", err)
}

// Committee takes the committee of the trades that come next. It makes no call if that is the trusted one, the one after it, or
// one that the Ledger has followed. For any other, the sitting dealers confirm the block that named it, which tells of no trade.
func (r *PushReader) Committee(ctx context.Context, data []byte) error {
	l := r.member.ledger
	r.verifier = nil
	c, err := l.learnPushed(data)
	if err != nil {
		return blameOffice(err)
	}
	r.owesTrade = false
	if !r.vouchesFor(c) {
		if err := r.confirm(ctx, &c.Proof.Last().Header); err != nil {
			return err
		}
	}
	r.opener, err = l.opener.under(c.Committee)
	if err != nil {
		return blameOffice(err)
	}
	if c.Epoch >= r.trusted.Epoch {
		r.trusted = c.Proof.Last().Next
	}
	r.scope = l.verifier.Scope(c.Epoch)
	r.verifier = push.NewVerifier(r.scope, func(s *ledger.SealedHeader) error { return l.checkSeal(c, s) })
	return nil
}

// maxFruitless bounds the confirmations that bring no trade, or an office could have all its watchers flood the gateways.
const maxFruitless = 3

// confirm has the sitting dealers confirm the block that named a committee, unless they have done so before.
func (r *PushReader) confirm(ctx context.Context, naming *ledger.Header) error {
	if r.confirmed[naming.Next] {
		return nil
	}
	if r.fruitless == maxFruitless {
		r.fruitless = 0 // the caller backs off before it connects again
		return code.Unavailable.Errorf("the office keeps sending old committees that bring the member no trade")
	}
	_, err := anyGateway(ctx, r.member, reading, func(ctx context.Context, g *gateway) (struct{}, error) {
		return struct{}{}, r.member.confirm(ctx, g, naming, math.MaxUint64)
	})
	if err == nil {
		r.confirmed[naming.Next], r.owesTrade = true, true
		r.fruitless++
	}
	return err
}

// learnPushed checks a committee's proof. The Ledger keeps the committee if its own rules allow that, which
// spares the member's next trade a refusal and a fetch.
func (l *Ledger) learnPushed(data []byte) (c *ledger.ProvenCommittee, _ error) {
	pinned := l.verifier.Pin().Epoch
	refusal := l.verifier.Doubting(func() (err error) {
		c, err = l.verifier.Learn(data)
		return err
	})
	if refusal == nil {
		l.checkpoint.update()
		return c, nil
	}
	c, err := ledger.NewVerifier(l.genesis).Resume(data)
	if err == nil && c.Epoch <= pinned+1 {
		return nil, refusal // it contradicts the pin
	}
	return c, err
}

// vouchesFor reports whether more than the chain key, whose old shares may have leaked, shows a proven committee to be true.
func (r *PushReader) vouchesFor(c *ledger.ProvenCommittee) bool {
	v, handover := r.member.ledger.verifier, c.Proof.Handover
	switch {
	case handover == nil: // the founders named it
		return true
	case c.Proof.Last().Next == r.trusted, handover.Outgoing.Summary == r.trusted:
		return true
	}
	known, _ := v.Committee(c.Epoch)
	return known == c && v.Followed(c.Epoch)
}

// checkSeal goes through the Ledger's verifier if that has the committee, since it may have checked a seal of the block for a receipt.
func (l *Ledger) checkSeal(c *ledger.ProvenCommittee, s *ledger.SealedHeader) error {
	if known, _ := l.verifier.Committee(c.Epoch); known == c {
		return l.verifier.HeaderByAnySeal(&s.Header, &s.Seal)
	}
	return s.Header.Verify(l.verifier.Ledger(), c.Committee, &s.Seal)
}

// A sharedOpener keeps one opener for a Ledger's watches and the checks of its splits, since its tables are large and its keys seldom change.
type sharedOpener struct {
	mu           sync.Mutex
	vault, audit group.Encoded
	opener       *share.Opener
}

func (s *sharedOpener) under(c *committee.Committee) (*share.Opener, error) {
	if len(c.Vault) == 0 {
		return nil, code.BadCommittee.Errorf("epoch %d has no vault key", c.Epoch)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.opener == nil || s.vault != c.Vault[0] || s.audit != c.AuditKey() {
		opener, err := share.NewOpener(c.Vault[0], c.AuditKey())
		if err != nil {
			return nil, err
		}
		s.vault, s.audit, s.opener = c.Vault[0], c.AuditKey(), opener
	}
	return s.opener, nil
}

// forget has the tables built anew.
func (s *sharedOpener) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opener = nil
}

// openedTogether is one core's share of the trades that Open is given.
const openedTogether = 64

// Open returns the trade of each proof, up to the first that is false. They must be of the last Committee's epoch.
// A trade that has no tag of the member's keys comes with only its Entry and Roster, which are proven all the same.
func (r *PushReader) Open(proofs []*push.Proof) (trades []*Trade, err error) {
	if r.verifier == nil {
		return nil, code.BadInbox.Errorf("the office has sent a trade before its committee")
	}
	var placed []*push.Placed
	for _, proof := range proofs {
		var p *push.Placed
		p, err = r.verifier.Place(proof)
		if err != nil {
			break
		}
		if own := r.member.own.take(r.scope.Epoch, &p.Commitment); own != nil && r.member.keysOf(own.Author) != nil {
			p.Trade = own
		}
		placed = append(placed, p)
	}
	sound, unopened := r.openAll(placed)
	if unopened != nil {
		err = unopened
	}
	for _, p := range placed[:sound] {
		t := newTrade(&read.Result{Position: p.Position, Commitment: p.Commitment, Trade: p.Trade}, p.Header)
		t.Malformed = false
		trades = append(trades, t)
		if r.owesTrade && p.Trade != nil {
			r.fruitless, r.owesTrade = r.fruitless-1, false
		}
	}
	return trades, err
}

// openAll is push.Open on all cores.
func (r *PushReader) openAll(placed []*push.Placed) (int, error) {
	keys := r.member.allKeys()
	if len(placed) <= openedTogether {
		return push.Open(r.scope, r.opener, keys, placed)
	}
	parts := slices.Collect(slices.Chunk(placed, openedTogether))
	sound, errs := make([]int, len(parts)), make([]error, len(parts))
	var workers sync.WaitGroup
	for i, part := range parts {
		workers.Go(func() { sound[i], errs[i] = push.Open(r.scope, r.opener, keys, part) })
	}
	workers.Wait()
	for i, err := range errs {
		if err != nil {
			return i*openedTogether + sound[i], err
		}
	}
	return len(placed), nil
}
