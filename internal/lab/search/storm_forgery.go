package search

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/order"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A ballot is a message of package order, if it holds votes, a proposal or a status.
type ballot struct {
	epoch, height uint64
	tag           uint8
	round         int

	kind       seal.Kind
	block      seal.BlockID
	seats      quorum.Seats
	signatures []sign.Signature

	cited        int // a round, plus one
	signature    sign.Signature
	header, body []byte

	active, wantProposal bool
	have                 [2]quorum.Seats
	agreed               [2]bool
}

const (
	votesTag uint8 = iota + 1
	proposalTag
	statusTag
)

func (b *ballot) Code(c *wire.Codec) {
	block := func() {
		present := !b.block.IsZero()
		c.Bool(&present)
		if present {
			b.block.Code(c)
		}
	}
	c.Version(1)
	c.U64(&b.epoch)
	c.U64(&b.height)
	c.U8(&b.tag)
	switch b.tag {
	case votesTag:
		c.U8((*uint8)(&b.kind))
		c.Int(&b.round, seal.MaxRound)
		block()
		b.seats.Code(c)
		wire.List(c, &b.signatures, quorum.MaxSeats)
	case proposalTag:
		c.Int(&b.round, seal.MaxRound)
		c.Int(&b.cited, seal.MaxRound)
		b.signature.Code(c)
		c.Bytes(&b.header, order.MaxHeader)
		c.Bytes(&b.body, order.MaxBody)
	case statusTag:
		c.Bool(&b.active)
		c.Int(&b.round, seal.MaxRound)
		for i := range b.have {
			b.have[i].Code(c)
			c.Bool(&b.agreed[i])
		}
		c.Int(&b.cited, seal.MaxRound)
		c.Bool(&b.wantProposal)
		block()
	default:
		c.Fail("another kind")
	}
}

// A position is a place at which a seat may vote once.
type position struct {
	epoch, height uint64
	round, seat   int
	kind          seal.Kind
}

// A hearsay is what has been said at the latest height.
type hearsay struct {
	epoch, height uint64
	round         int
	blocks        []seal.BlockID
	proposals     []ballot
}

// overhear checks that an honest dealer never votes two ways, even if it has lost its data folder.
// It also tells the liars what is being voted on.
func (t *stormTrial) overhear(from *host, message []byte) {
	var b ballot
	if err := wire.Unmarshal(message, &b); err != nil {
		// A ballot copies the format of package order, and must not fall behind it unnoticed.
		if kind := order.KindOf(message); !slices.Contains([]string{"content", "verdict", "doubt", "junk"}, kind) {
			t.fail("harness", "a %s is no ballot: %v", kind, err)
		}
		return
	}
	t.mu.Lock()
	if b.height > t.heard.height {
		t.heard = hearsay{epoch: b.epoch, height: b.height}
	}
	if h := &t.heard; b.height == h.height {
		h.round = max(h.round, b.round)
		if b.tag == votesTag && !b.block.IsZero() && !slices.Contains(h.blocks, b.block) {
			h.blocks = append(h.blocks, b.block)
		} else if b.tag == proposalTag && len(h.proposals) < 64 {
			h.proposals = append(h.proposals, b)
		}
	}
	at, twice := position{b.epoch, b.height, b.round, from.Seat, b.kind}, false
	if b.tag == votesTag && b.seats == 1<<from.Seat && !(from.everLied.Load() && t.faultyIn(b.epoch, from)) {
		before, voted := t.votes[at]
		t.votes[at], twice = b.block, voted && before != b.block
	}
	t.mu.Unlock()
	if twice {
		t.fail("signed twice", "%s at %+v", from.Name, at)
	}
}

func (t *stormTrial) faultyIn(epoch uint64, h *host) bool {
	if epoch < uint64(len(t.epochs)) {
		return t.epochs[epoch].faulty[h]
	}
	return h.role() != honest || t.winners != nil && t.winners.faulty[h]
}

// signer returns the key with which the node signs in an epoch, or nil.
func (f stormFilter) signer(epoch uint64) (key *sign.PrivateKey) {
	var saved handover.Saved
	if files := f.self.Disk(); files != nil && wire.Unmarshal(keyring.New(files, f.t.DataDir(f.self.Process.Process)).Peek(), &saved) == nil {
		for _, k := range saved.Secrets {
			if k.Epoch == epoch {
				key = sign.KeyFromSeed(k.Signing)
			}
		}
	}
	return key
}

// forge returns what a liar sends to one peer in place of a message.
func (f stormFilter) forge(m peer.Method, message []byte) [][]byte {
	var lie []byte
	switch t := f.t; {
	case !chance(t.boldness()):
	case m == remote.Vote && t.plan.has("false votes"):
		if b := new(ballot); wire.Unmarshal(message, b) == nil && (b.tag != votesTag || b.seats == 1<<f.self.Seat) {
			lie = f.falseBallot(*b)
		}
	case m == remote.Post && t.plan.has("false notes"):
		if n := noteIn(message); n != nil {
			lie = f.falseNote(n)
		}
	}
	if lie == nil {
		return [][]byte{message}
	}
	f.t.lies.Add(1)
	return oneOf(random.Shared, [][]byte{lie}, [][]byte{lie}, [][]byte{lie, message}, [][]byte{message, lie})
}

// falseBallot signs something else for the same height and round.
func (f stormFilter) falseBallot(b ballot) []byte {
	t, r, key := f.t, random.Shared, f.signer(b.epoch)
	t.mu.Lock()
	defer t.mu.Unlock()
	if key == nil || b.epoch >= uint64(len(t.epochs)) || !t.faultyIn(b.epoch, f.self) {
		return nil
	}
	chain, heard := ledger.SealChain(t.Genesis.ID(), t.epochs[b.epoch].keys), hearsay{}
	if t.heard.height == b.height {
		heard = t.heard
	}
	switch b.tag {
	case votesTag:
		b.block, b.seats = oneOf(r, append(slices.Clip(heard.blocks), seal.BlockID{})...), 1<<f.self.Seat
		b.signatures = []sign.Signature{chain.SignVote(key, b.kind, b.height, b.round, b.block)}
	case statusTag:
		b.active, b.wantProposal, b.round = true, chance(50), b.round+oneOf(r, 0, 0, 1, 5)
		b.height += oneOf[uint64](r, 0, 0, 0, 1, 2, 100)
		b.have[r.IntN(2)] = quorum.Seats(r.Uint64()) & chain.Size().All()
	case proposalTag:
		var h ledger.Header
		rules, err := machine.NewRules(chain)
		if err != nil || wire.Unmarshal(b.header, &h) != nil {
			return nil
		}
		// Unless the proposal is the liar's own, and not one that it relays, its signature would be a mere forgery.
		if chain.SignProposal(key, b.height, b.round, b.cited-1, rules.Block(b.height, b.header, b.body).ID) != b.signature {
			return nil
		}
		if len(heard.proposals) > 0 && chance(30) {
			old := oneOf(r, heard.proposals...)
			b.header, b.body, b.cited = old.header, old.body, r.IntN(b.round+1)
		} else {
			h.TimeMs += oneOf[uint64](r, 1, 1, 2, 9000)
			b.header = wire.Marshal(&h)
		}
		id := rules.Block(b.height, b.header, b.body).ID
		b.signature = chain.SignProposal(key, b.height, b.round, b.cited-1, id)
		if heard.height > 0 && !slices.Contains(heard.blocks, id) {
			t.heard.blocks = append(t.heard.blocks, id)
		}
	}
	return wire.Marshal(&b)
}

// falseNote spoils a re-sharing for some winners, or accepts re-sharings unseen.
func (f stormFilter) falseNote(n *handover.Note) []byte {
	r, epoch := random.Shared, n.Epoch
	switch body := n.Body.(type) {
	case *handover.Resharing:
		one := group.ScalarOf(1)
		for range 1 + r.IntN(3) {
			sealed := &body.Sealed[r.IntN(len(body.Sealed))]
			part := oneOf(r, &sealed.Vault, &sealed.Draw)
			part.Add(part, &one)
		}
	case *handover.Accept:
		body.Dealers, epoch = body.Dealers|f.t.status().Progress.Reshared, epoch+1
	case *handover.Complaint: // of a fellow liar
		n.Body, epoch = &handover.Accept{Dealers: f.t.status().Progress.Reshared}, epoch+1
	default:
		return nil
	}
	return f.signNote(handover.Scope{Ledger: f.t.Genesis.ID(), Epoch: n.Epoch, Attempt: n.Attempt}, f.signer(epoch), n.Body)
}

func (f stormFilter) signNote(scope handover.Scope, key *sign.PrivateKey, body handover.Body) []byte {
	if key == nil {
		return nil
	}
	return wire.Marshal(&ledger.Note{Handover: scope.Sign(f.self.Seat, key, body)})
}

// falsify returns a well-formed lie in place of an answer.
func (f stormFilter) falsify(m peer.Method, request, reply []byte, err error) ([]byte, error) {
	r := random.Shared
	f.t.lies.Add(1)
	height := func(h uint64) uint64 { return oneOf(r, 0, h/2, max(h, 1)-1, h+1, h+1000) }
	var (
		d batch.Delivery
		p batch.PublicPart
		b remote.BlocksReply
		s remote.StatusReply
	)
	switch {
	case m == remote.Deliver && wire.Unmarshal(request, &d) == nil:
		key, refused := f.signer(d.Manifest.Epoch), batch.Full(d.Manifest.Count)
		for i, kept := 0, oneOf(r, 0, 50, 100); i < d.Manifest.Count; i++ {
			if chance(kept) {
				refused.Clear(i)
			}
		}
		if id := f.t.Genesis.ID(); key != nil {
			ack := batch.NewAck(share.Scope{Ledger: id, Epoch: d.Manifest.Epoch, Size: f.t.Genesis.Size()}, d.Manifest.Header.ID(id), f.self.Seat, refused, key)
			return wire.Marshal(&ack), nil
		}
	case m == remote.Store && wire.Unmarshal(request, &p) == nil: // for a column that it may not have, or under another seat
		size := f.t.Genesis.Size()
		if id, key := f.t.Genesis.ID(), f.signer(p.Manifest.Epoch); key != nil {
			seat := oneOf(r, f.self.Seat, r.IntN(int(size)))
			stored := batch.NewStored(share.Scope{Ledger: id, Epoch: p.Manifest.Epoch, Size: size}, p.Manifest.Header.ID(id), seat, key)
			return wire.Marshal(&stored), nil
		}
	case err != nil:
	case m == remote.Blocks && wire.Unmarshal(reply, &b) == nil:
		switch r.IntN(5) {
		case 0:
			b.Blocks, b.Batches = b.Blocks[:r.IntN(len(b.Blocks)+1)], nil
		case 1:
			b.Batches = b.Batches[:r.IntN(len(b.Batches)+1)]
		case 2:
			r.Shuffle(len(b.Batches), func(i, j int) { b.Batches[i], b.Batches[j] = b.Batches[j], b.Batches[i] })
		case 3:
			b.Blocks, b.Batches, b.Tip = nil, nil, height(b.Tip)
		default:
			b.Tip, b.CaughtUp = height(b.Tip), chance(50)
		}
		return wire.Marshal(&b), nil
	case m == remote.Status && wire.Unmarshal(reply, &s) == nil:
		s.Height, s.Behind = height(s.Height), chance(10)
		return wire.Marshal(&s), nil
	}
	return reply, err
}

// plot has a lying node say things unprompted.
func (f stormFilter) plot() {
	t, r := f.t, random.Shared
	for pace := oneOf(r, 30, 30, 200, 1000); follow.Sleep(f.ctx, ms(1+r.IntN(pace))); {
		if !f.lies() {
			follow.Sleep(f.ctx, time.Second)
			continue
		}
		t.mu.Lock()
		heard, tip, dealers := t.heard, t.tip, t.sitting().keys.Seats
		t.mu.Unlock()
		scope := handover.Scope{Ledger: t.Genesis.ID(), Epoch: tip.Epoch, Attempt: tip.Progress.Attempt}
		method, message, reach := remote.Post, []byte(nil), oneOf(r, 30, 60, 100)
		switch choice := r.IntN(10); {
		case choice < 5 && t.plan.has("false votes"):
			method, message = remote.Vote, f.falseBallot(ballot{
				epoch: heard.epoch, height: heard.height, tag: votesTag, kind: oneOf(r, seal.Prevote, seal.Precommit),
				round: max(0, heard.round+oneOf(r, 0, 0, 0, 0, -1, -1, -2, 1, 2)),
			})
		case choice == 5 && t.plan.has("mischief"):
			method, message = remote.Vote, t.archive.pick("vote/"+oneOf(r, "prevote", "precommit", "proposal", "status", "content", "verdict", "doubt"))
		case choice == 6 && t.plan.has("mischief"):
			message = t.archive.pick("post/" + oneOf(r, "partial", "rekey", "enough", "unreachable", "resharing", "complaint", "accept", "ask", "decree"))
		case choice == 7 && t.plan.has("false notes") && tip.Progress.Phase == handover.Keying:
			message = f.signNote(scope, f.signer(tip.Epoch), oneOf[handover.Body](r, new(handover.Enough), new(handover.Unreachable)))
		case choice == 7 && t.plan.has("false notes") && tip.Progress.Phase == handover.Dealing:
			message = f.signNote(scope, f.signer(tip.Epoch+1), &handover.Accept{Dealers: tip.Progress.Reshared})
		case choice == 8 && t.plan.has("asks") && tip.Progress.Phase == handover.Idle && f.self.Disk() != nil:
			if file, _, err := keyring.ReadKeyFile(f.self.Disk(), t.KeyPath(f.self.Process.Process)); err == nil {
				message = f.signNote(scope, file.Key, new(handover.Ask))
			}
		case choice == 9 && t.plan.has("false replies"): // a hint that the liar is ahead
			method, message = remote.Vote, wire.Marshal(&ballot{epoch: tip.Epoch + 1, height: tip.Height + 5, tag: statusTag})
		}
		for _, seat := range dealers {
			if message != nil && seat.Key != f.self.Key && chance(reach) {
				t.lies.Add(1)
				f.Network.Send(remote.At(f.Network, seat.Node).Addr, method, message)
			}
		}
	}
}
