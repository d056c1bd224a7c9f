package follow

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// standbyDelay is how long the known dealers have to answer before every other
	// node is asked whether they still sit.
	standbyDelay = time.Second

	// A search challenges each later committee that it learns of. One honest answer brings the
	// sitting one, but quicker liars can serve the true proofs of old ones, an epoch at a time.
	// So each challenge waits retryPause longer than the last, and there are at most maxRepolls.
	maxRepolls = 8

	// A dealer that takes this long to answer with no claim has been waiting for a block that is undecided.
	undecidedAfter = 250 * time.Millisecond

	// A dealer that has yet to take its seat is asked again after seatingPause, and then after half
	// of the time that has passed, until that is seatingPatience.
	seatingPause    = 20 * time.Millisecond
	seatingPatience = time.Second
)

// A Tip is the highest block header that any node has proven.
type Tip struct {
	Header ledger.Header

	// Recent says that no later block was sealed when the search began: a quorum of
	// the sitting dealers said so, as package attest describes. Otherwise the
	// ledger may be any distance further on, and nothing follows from what it lacks.
	Recent bool
	// Attested is how many dealers said so. The search stops at a quorum.
	Attested int
}

// FindTip finds the ledger's tip, and teaches v the committee that sits after it. It asks the
// latest dealers that v knows and the seeds, which are addresses, and then the other nodes of
// genesis. It fails only if no block at all can be proven, or with code.TooOld.
// It goes on for as long as nodes lead v further by seals.
func FindTip(ctx context.Context, network peer.Network, g *genesis.Genesis, v *ledger.Verifier, seeds ...string) (*Tip, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newTipPoll(v, attest.NewChallenge())
	p.ask(ctx, append(remote.Dealers(network, p.sitting), remote.Seeds(network, seeds)...))
	others, widen := standbys(network, g, p.sitting), time.After(standbyDelay)
	var repoll <-chan time.Time // set while a later committee is yet to be asked
	for repolls := 0; !p.proven() && ctx.Err() == nil && v.Supported() == nil; {
		if p.waiting == 0 && repoll == nil {
			if others == nil {
				break
			}
			p.ask(ctx, others)
			others = nil
		}
		select {
		case reply := <-p.replies:
			p.take(reply)
		case <-repoll:
			repoll = nil
			p.ask(ctx, remote.Dealers(network, p.sitting))
		case <-widen:
			p.ask(ctx, others)
			others = nil
		case <-ctx.Done():
		}
		if v.Latest() == p.sitting {
			continue
		}
		p.seat(v.LatestProven())
		if repoll == nil && repolls < maxRepolls {
			repoll = time.After(time.Duration(repolls) * retryPause)
			repolls++
		}
	}
	if err := v.Supported(); err != nil {
		return nil, err
	}
	if p.highest == nil {
		return nil, code.Unavailable.Errorf("no node has proven any block")
	}
	return &Tip{Header: p.highest.Header, Recent: p.proven(), Attested: len(p.claims)}, nil
}

// ProveTip asks the latest dealers that v knows for a proof of the tip that a third
// party can check. The caller fills in its Inclusion.
//
// If the epoch closes meanwhile, it asks the next committee. A failure then would
// send the members of all gateways to try other gateways, at the worst moment.
func ProveTip(ctx context.Context, network peer.Network, v *ledger.Verifier, challenge digest.Hash) (*attest.TipProof, error) {
	asked := v.Latest()
	proof, err := proveTipOnce(ctx, network, v, challenge)
	if err != nil && v.Latest() != asked {
		return proveTipOnce(ctx, network, v, challenge)
	}
	return proof, err
}

// proveTipOnce asks one committee, and fails as soon as v learns of another.
func proveTipOnce(ctx context.Context, network peer.Network, v *ledger.Verifier, challenge digest.Hash) (*attest.TipProof, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newTipPoll(v, challenge)
	p.patient = true
	p.ask(ctx, remote.Dealers(network, p.sitting))
	for p.waiting > 0 && p.waiting+len(p.claims) >= p.sitting.Size().Quorum() && !p.proven() && v.Latest() == p.sitting && ctx.Err() == nil {
		select {
		case reply := <-p.replies:
			p.take(reply)
		case <-ctx.Done():
		}
	}
	if !p.proven() {
		return nil, code.Unconfirmed.Errorf("at most %d dealers say where the ledger ends, and it takes %d to rule out a later block", p.waiting+len(p.claims), p.sitting.Size().Quorum())
	}
	tip := *p.highest
	tip.Seal = tip.Seal.Shortest(p.sitting.Size()) // every controller downloads one before its first save
	return &attest.TipProof{Tip: tip, Epoch: p.sitting.Epoch, Claims: p.claims}, nil
}

// standbys returns the nodes of genesis that are not dealers of c, or nil if there are none.
func standbys(network peer.Network, g *genesis.Genesis, c *committee.Committee) (nodes []remote.Node) {
	for _, pool := range g.Pools {
		for _, node := range pool {
			if _, dealer := c.SeatOf(node.Key); !dealer {
				nodes = append(nodes, remote.At(network, node))
			}
		}
	}
	return nodes
}

// A tipPoll puts one challenge to nodes, and gathers the claims of the latest committee.
type tipPoll struct {
	verifier  *ledger.Verifier
	pages     *pager
	challenge digest.Hash
	replies   chan *remote.TipReply // nil for a node that gave none
	waiting   int                   // replies that are yet to be taken
	patient   bool                  // it needs claims, and asks a dealer again until its block is decided

	sitting *committee.Committee
	highest *ledger.SealedHeader
	claims  []attest.TipClaim // valid, of distinct seats, and none above highest
}

func newTipPoll(v *ledger.Verifier, challenge digest.Hash) *tipPoll {
	p := &tipPoll{verifier: v, pages: newPager(v), challenge: challenge, replies: make(chan *remote.TipReply)}
	p.seat(v.LatestProven())
	return p
}

// seat starts the count again for a later committee. Questions that were put earlier stay
// open, because a slow and honest node may yet prove a committee that is later still.
func (p *tipPoll) seat(c *ledger.ProvenCommittee) {
	p.sitting, p.claims = c.Committee, nil
	if c.Proof != nil {
		closing := c.Proof.Last()
		p.highest = &ledger.SealedHeader{Header: closing.Header, Seal: closing.Seal}
	}
}

func (p *tipPoll) proven() bool {
	// The founders are asked until the pinned committee has been fetched, but their word proves nothing.
	superseded := p.sitting.Epoch == 0 && p.verifier.Pin().Epoch > 0
	return !superseded && p.highest != nil && len(p.claims) >= p.sitting.Size().Quorum()
}

// ask sends the challenge to nodes, and teaches the verifier any later committee that they prove.
func (p *tipPoll) ask(ctx context.Context, nodes []remote.Node) {
	request := remote.TipRequest{Epoch: p.sitting.Epoch, Challenge: p.challenge}
	p.waiting += len(nodes)
	for _, from := range nodes {
		go func() {
			reply, err := p.call(ctx, from, request)
			if err == nil && len(reply.Later) > 0 && ctx.Err() == nil {
				_, _ = p.verifier.AdvanceFrom(p.pages.walk(ctx, from), reply.Later) // a false or stale proof changes nothing
			}
			select {
			case p.replies <- reply:
			case <-ctx.Done():
			}
		}()
	}
}

// call asks one node. A patient poll outlasts a slow block and a new committee's start, which would
// otherwise fail the proofs of all gateways together, and send all their members to try other gateways.
func (p *tipPoll) call(ctx context.Context, from remote.Node, request remote.TipRequest) (*remote.TipReply, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for first := time.Now(); ; {
		began := time.Now()
		reply, err := from.Tip(ctx, request)
		if err != nil || !p.patient || reply.Claim != nil || len(reply.Later) > 0 || ctx.Err() != nil {
			return reply, err
		}
		if time.Since(began) >= undecidedAfter {
			continue
		}
		waited := time.Since(first)
		seating := reply.Tip != nil && reply.Tip.Header.Epoch+1 == request.Epoch && waited < seatingPatience
		if !seating || !retry.Sleep(ctx, max(seatingPause, waited/2)) {
			return reply, nil
		}
	}
}

// take keeps what a reply proves. A claim counts by its signature alone, and only
// beside a sealed header of its height, so that a liar cannot set the tip out of reach.
func (p *tipPoll) take(reply *remote.TipReply) {
	p.waiting--
	if reply == nil {
		return
	}
	if tip := reply.Tip; tip != nil && tip.Header.Height > p.height() && p.verifier.Header(&tip.Header, &tip.Seal) == nil {
		p.highest = tip
	}
	c := reply.Claim
	if c == nil || c.Seat >= len(p.sitting.Seats) || c.Height > p.height() {
		return
	}
	counted := slices.ContainsFunc(p.claims, func(other attest.TipClaim) bool { return other.Seat == c.Seat })
	if !counted && c.Valid(p.verifier.Ledger(), p.sitting.Epoch, p.sitting.Seats[c.Seat].Signing, p.challenge) {
		p.claims = append(p.claims, *c)
	}
}

func (p *tipPoll) height() uint64 {
	if p.highest == nil {
		return 0
	}
	return p.highest.Header.Height
}
