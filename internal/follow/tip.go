package follow

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/attest"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
)

const (
	// standbyDelay is how long the known dealers have to answer before every other
	// node is asked whether they still sit.
	standbyDelay = time.Second
	learnHedge   = 300 * time.Millisecond
	pageTimeout  = 2 * askTimeout
	// shortPages is how many nodes must have sent less than a full page of successions
	// before it is worth asking the latest committee whether there are more.
	shortPages = 3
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

// FindTip finds the ledger's tip, and teaches v the committees up to it. It fails
// only if no block at all can be proven, or with code.TooOld.
func FindTip(ctx context.Context, network peer.Network, g *genesis.Genesis, v *ledger.Verifier) (*Tip, error) {
	for {
		if err := v.Supported(); err != nil {
			return nil, err
		}
		sitting := v.Latest()
		p := newTipPoll(v, sitting, attest.NewChallenge())
		p.run(ctx, remote.Dealers(network, sitting), standbys(network, g, sitting))
		if !p.proven() && v.Latest() != sitting && ctx.Err() == nil {
			learnAll(ctx, network, v, p.ahead)
			continue
		}
		if p.highest == nil {
			return nil, code.Unavailable.Errorf("no node has proven any block")
		}
		return &Tip{Header: p.highest.Header, Recent: p.proven(), Attested: len(p.claims)}, nil
	}
}

// ProveTip asks the dealers of a committee for a proof of the tip that a third
// party can check. The caller fills in its Inclusion.
func ProveTip(ctx context.Context, network peer.Network, v *ledger.Verifier, sitting *committee.Committee, challenge digest.Hash) (*attest.TipProof, error) {
	p := newTipPoll(v, sitting, challenge)
	p.run(ctx, remote.Dealers(network, sitting), nil)
	if !p.proven() {
		return nil, code.Unconfirmed.Errorf("%d dealers say where the ledger ends, and it takes %d to rule out a later block", len(p.claims), sitting.Size().Quorum())
	}
	return &attest.TipProof{Tip: *p.highest, Epoch: sitting.Epoch, Claims: p.claims}, nil
}

// standbys returns the nodes of genesis that are not dealers of c.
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

// A tipPoll puts one challenge to one committee.
type tipPoll struct {
	verifier  *ledger.Verifier
	sitting   *committee.Committee
	challenge digest.Hash

	highest *ledger.SealedHeader
	claims  []attest.TipClaim // valid, of distinct seats, and none above highest
	ahead   []remote.Node     // the node, if any, that proved the epoch closed
}

func newTipPoll(v *ledger.Verifier, sitting *committee.Committee, challenge digest.Hash) *tipPoll {
	p := &tipPoll{verifier: v, sitting: sitting, challenge: challenge}
	if sitting.Epoch > 0 {
		closing := v.Successions(sitting.Epoch - 1)[0]
		p.highest = &ledger.SealedHeader{Header: closing.Header, Seal: closing.Seal}
	}
	return p
}

func (p *tipPoll) proven() bool {
	return p.highest != nil && len(p.claims) >= p.sitting.Size().Quorum()
}

// run asks the dealers, and if they give no proof, the others. It ends when the tip
// is proven, the epoch is proven closed, or every node has answered or timed out.
func (p *tipPoll) run(ctx context.Context, dealers, others []remote.Node) {
	type answer struct {
		from  remote.Node
		reply *remote.TipReply // nil if it gave none
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, waiting := make(chan answer, len(dealers)+len(others)), 0
	ask := func(nodes []remote.Node) {
		waiting += len(nodes)
		for _, from := range nodes {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, askTimeout)
				defer cancel()
				reply, _ := from.Tip(ctx, remote.TipRequest{Epoch: p.sitting.Epoch, Challenge: p.challenge})
				answers <- answer{from, reply}
			}()
		}
	}
	ask(dealers)
	widen := time.After(standbyDelay)
	for waiting > 0 && !p.proven() && p.ahead == nil {
		late := false
		select {
		case a := <-answers:
			waiting--
			if a.reply != nil {
				p.take(a.from, a.reply)
			}
		case <-widen:
			late = true
		}
		if (late || waiting == 0) && !p.proven() && p.ahead == nil {
			ask(others)
			others = nil
		}
	}
}

// take keeps what a reply proves. A claim counts by its signature alone, and only
// beside a sealed header of its height, so that a liar cannot set the tip out of reach.
func (p *tipPoll) take(from remote.Node, reply *remote.TipReply) {
	if s := reply.Closed; s != nil {
		if s.Header.Epoch == p.sitting.Epoch && p.verifier.Extend(s) == nil {
			p.highest, p.claims, p.ahead = &ledger.SealedHeader{Header: s.Header, Seal: s.Seal}, nil, []remote.Node{from}
		}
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

// learnAll teaches v committees for as long as they come in full pages, fetching
// each page once. It stays with the node that sent the last one, and otherwise
// turns to the dealers of the latest committee at random.
func learnAll(ctx context.Context, network peer.Network, v *ledger.Verifier, preferred []remote.Node) {
	for full := true; full; {
		full = false
		known, short := v.Latest(), 0
		search := Search{Sources: append(preferred, Shuffled(remote.Dealers(network, known))...), Width: 1, Hedge: learnHedge, BackOff: true}
		// A failure leaves the rest to the caller's next poll.
		page, cancel := context.WithTimeout(ctx, pageTimeout)
		_ = Ask(page, search, func(ctx context.Context, from remote.Node) ([]ledger.Succession, error) {
			return from.Successions(ctx, v.Latest().Epoch)
		}, func(from remote.Node, page []ledger.Succession, err error) (useful, enough bool) {
			if err != nil || extend(v, page) != nil {
				return false, false
			}
			if v.Latest().Epoch >= known.Epoch+remote.MaxSuccessions {
				full, preferred = true, []remote.Node{from}
			}
			short++
			return false, full || short == shortPages
		})
		cancel()
	}
}

// extend teaches v the successions of a page that it does not know yet.
func extend(v *ledger.Verifier, page []ledger.Succession) error {
	for i := range page {
		if page[i].Header.Epoch < v.Latest().Epoch {
			continue
		}
		if err := v.Extend(&page[i]); err != nil {
			return err
		}
	}
	return nil
}

// Learn teaches v the committees up to an epoch's, from one node.
func Learn(ctx context.Context, from remote.Node, v *ledger.Verifier, epoch uint64) error {
	for known := v.Latest().Epoch; known < epoch; known = v.Latest().Epoch {
		wait, cancel := context.WithTimeout(ctx, askTimeout)
		page, err := from.Successions(wait, known)
		cancel()
		if err != nil {
			return err
		}
		if err := extend(v, page); err != nil {
			return err
		}
		if v.Latest().Epoch == known {
			return code.Unavailable.Errorf("%s cannot prove who followed epoch %d", from.Name, known)
		}
	}
	return nil
}
