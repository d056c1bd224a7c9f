package search

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A position is a place at which a seat may sign once.
type position struct {
	epoch, height uint64
	round, seat   int
	kind          ibft.Kind
}

// A hearsay is what has been said at the latest height.
type hearsay struct {
	epoch, height uint64
	round         int
	blocks        []*ibft.Block
	prepares      []*ibft.Votes // quorums
}

// maxHeard bounds each list of a hearsay.
const maxHeard = 64

func (h *hearsay) note(payload ibft.Payload) {
	switch p := payload.(type) {
	case *ibft.Status:
		h.round = max(h.round, p.Round)
	case *ibft.Proposal:
		id := p.Block.ID()
		if len(h.blocks) < maxHeard && !slices.ContainsFunc(h.blocks, func(b *ibft.Block) bool { return b.ID() == id }) {
			h.blocks = append(h.blocks, p.Block)
		}
	case *ibft.Votes:
		known := slices.ContainsFunc(h.prepares, func(v *ibft.Votes) bool { return v.Round == p.Round })
		if p.Kind == ibft.Prepare && len(h.prepares) < maxHeard && !known {
			h.prepares = append(h.prepares, p)
		}
	}
}

// statementIn returns what the sender of a message has signed in it, if anything.
func statementIn(m *ibft.Message) (_ ibft.Statement, signed bool) {
	switch p := m.Payload.(type) {
	case *ibft.Proposal:
		return p.Statement(m.Height), true
	case *ibft.Vote:
		return p.Own.Statement(m.Height, 0), true
	}
	return ibft.Statement{}, false
}

// overhear checks that an honest dealer never signs two ways, even if it has lost its data folder.
// It also tells the liars what is being voted on.
func (t *stormTrial) overhear(from *host, message []byte) {
	m := ibft.Parse(message)
	said, signed := statementIn(m)
	t.mu.Lock()
	if m.Height > t.heard.height {
		t.heard = hearsay{epoch: m.Epoch, height: m.Height}
	}
	if m.Height == t.heard.height {
		t.heard.note(m.Payload)
	}
	at, twice := position{m.Epoch, m.Height, said.Round, from.Seat, said.Kind}, false
	if signed && !(from.everLied.Load() && t.faultyIn(m.Epoch, from)) {
		before, voted := t.votes[at]
		t.votes[at], twice = said, voted && before != said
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

// secrets returns the newest that the node has for an epoch, or nil.
func (f stormFilter) secrets(epoch uint64) (newest *handover.Secrets) {
	var saved handover.Saved
	if files := f.self.Disk(); files != nil && wire.Unmarshal(f.t.Keyring(files, f.self.Process.Process).Peek(), &saved) == nil {
		for _, k := range saved.Secrets {
			if k.Epoch == epoch {
				newest = k
			}
		}
	}
	return newest
}

// signer returns the key with which the node signs in an epoch, or nil.
func (f stormFilter) signer(epoch uint64) *sign.PrivateKey {
	if k := f.secrets(epoch); k != nil {
		return sign.KeyFromSeed(k.Signing)
	}
	return nil
}

// forge returns what a liar sends to one peer in place of a message.
func (f stormFilter) forge(m peer.Method, message []byte) [][]byte {
	var lie []byte
	switch t := f.t; {
	case !chance(t.boldness()):
	case m == remote.Vote && t.plan.has("false votes"):
		lie = f.falseBallot(ibft.Parse(message))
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
func (f stormFilter) falseBallot(m *ibft.Message) []byte {
	t, r, key := f.t, random.Shared, f.signer(m.Epoch)
	t.mu.Lock()
	defer t.mu.Unlock()
	if key == nil || m.Epoch >= uint64(len(t.epochs)) || !t.faultyIn(m.Epoch, f.self) {
		return nil
	}
	keys, heard := ibft.Keys{Chain: ledger.SealChain(t.Genesis.ID(), t.epochs[m.Epoch].keys), Key: key}, new(hearsay)
	if t.heard.height == m.Height {
		heard = &t.heard
	}
	switch p := m.Payload.(type) {
	case *ibft.Vote:
		heard.falsifyVote(p)
		p.Own.Signed[0].Signature = keys.Sign(p.Own.Statement(m.Height, 0))
	case *ibft.Status:
		p.Active, p.Stage, p.Round = true, oneOf(r, ibft.Waiting, ibft.Proposed, ibft.Prepared, ibft.Passed), p.Round+oneOf(r, 0, 0, 1, 5)
		p.Wish = p.Round + oneOf(r, 0, 1, 1, 50)
		m.Height += oneOf[uint64](r, 0, 0, 0, 1, 2, 100)
	case *ibft.Proposal:
		heard.falsifyProposal(p)
		p.Signature = keys.Sign(p.Statement(m.Height))
		heard.note(p)
	default:
		return nil
	}
	return wire.Marshal(m)
}

// preparesBefore returns any quorum of prepares from before a round, or nil.
func (h *hearsay) preparesBefore(round int) *ibft.Votes {
	earlier := slices.DeleteFunc(slices.Clone(h.prepares), func(v *ibft.Votes) bool { return v.Round >= round })
	return oneOf(random.Shared, append(earlier, nil)...)
}

// falsifyVote has a vote name any block, or a report name any lock, which it may not prove.
func (h *hearsay) falsifyVote(v *ibft.Vote) {
	r := random.Shared
	if v.Own.Kind != ibft.Report {
		v.Own.Block = oneOf(r, append(slices.Clip(h.blocks), ibft.NewBlock(nil, nil))...).ID()
		return
	}
	v.Lock, v.Own.Signed[0].Mark = h.preparesBefore(v.Own.Round), oneOf(r, 0, r.IntN(v.Own.Round+1))
	if v.Lock != nil {
		v.Own.Signed[0].Mark = v.Lock.Round + 1
	}
}

// falsifyProposal puts in an earlier block under any prepares, or the same block with another date.
func (h *hearsay) falsifyProposal(p *ibft.Proposal) {
	r := random.Shared
	var header ledger.Header
	if len(h.blocks) > 0 && chance(30) {
		p.Block, p.Prepares = oneOf(r, h.blocks...), h.preparesBefore(p.Round)
	} else if wire.Unmarshal(p.Block.Header, &header) == nil {
		header.TimeMs += oneOf[uint64](r, 1, 1, 2, 9000)
		p.Block, p.Prepares = ibft.NewBlock(wire.Marshal(&header), p.Block.Body), nil
	}
}

// falseNote spoils a re-sharing for some winners, or accepts re-sharings unseen.
func (f stormFilter) falseNote(n *handover.Note) []byte {
	r, epoch := random.Shared, n.Epoch
	switch body := n.Body.(type) {
	case *handover.Resharing:
		tip := f.self.Status().Height
		f.self.redealer.Follow(f.t.Genesis, func(height uint64) *ledger.Block {
			if height > tip {
				return nil
			}
			b, err := f.self.Probe().Block(f.t.Context(), height)
			if err != nil {
				return nil
			}
			return b
		})
		spoilt := f.self.redealer.Spoil(n, f.secrets(epoch), func(pairs []handover.Pair) {
			for range 1 + r.IntN(3) {
				sealed := &pairs[r.IntN(len(pairs))]
				part := oneOf(r, &sealed.Vault, &sealed.Draw)
				part.Add(part, new(group.ScalarOf(1)))
			}
		})
		if spoilt == nil {
			return nil
		}
		n.Body = spoilt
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
	for pace := oneOf(r, 30, 30, 200, 1000); retry.Sleep(f.ctx, ms(1+r.IntN(pace))); {
		if !f.lies() {
			retry.Sleep(f.ctx, time.Second)
			continue
		}
		t.mu.Lock()
		heard, tip, dealers := t.heard, t.tip, t.sitting().keys.Seats
		t.mu.Unlock()
		scope := handover.Scope{Ledger: t.Genesis.ID(), Epoch: tip.Epoch, Attempt: tip.Progress.Attempt}
		method, message, reach := remote.Post, []byte(nil), oneOf(r, 30, 60, 100)
		switch choice := r.IntN(10); {
		case choice < 5 && t.plan.has("false votes"):
			method, message = remote.Vote, f.falseBallot(&ibft.Message{Epoch: heard.epoch, Height: heard.height, Payload: &ibft.Vote{Own: ibft.Votes{
				Kind: oneOf(r, ibft.Prepare, ibft.Commit, ibft.Report), Round: max(0, heard.round+oneOf(r, 0, 0, 0, 0, -1, -1, -2, 1, 2)),
				Seats: 1 << f.self.Seat, Signed: make([]ibft.Signed, 1),
			}}})
		case choice == 5 && t.plan.has("mischief"):
			method, message = remote.Vote, t.archive.pick("vote/"+oneOf(r, "status", "proposal", "prepare", "commit", "report", "prepares", "seal", "request", "block"))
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
			method, message = remote.Vote, wire.Marshal(&ibft.Message{Epoch: tip.Epoch + 1, Height: tip.Height + 5, Payload: new(ibft.Status)})
		}
		for _, seat := range dealers {
			if message != nil && seat.Key != f.self.Key && chance(reach) {
				t.lies.Add(1)
				f.Network.Send(remote.At(f.Network, seat.Node).Addr, method, message)
			}
		}
	}
}
