// Package push is the proof with which an office shows a trade to its parties, who then need no other call.
//
// An office reads every trade under its grant. For each it keeps a [Proof], made by a [Prover]: the sealed header of
// the trade's block, the path from there to the trade's commitment, the ciphertext, and r·X masked for each party.
// That holds neither the body nor r, and takes a party's read key to open. A party gives proofs to a [Verifier],
// which opens them by the vault road and judges them as every reader does.
//
// A proof that fails blames the office, and never the author, since the office may have changed any byte of it.
// docs/spec/office.md has the bytes.
package push

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// Bounds on the parts of a Proof.
const (
	MaxBlock = ledger.MaxReceiptBytes
	MaxBatch = ledger.MaxReceiptBytes
	MaxTrade = share.MaxBody + 4<<10
)

// A Proof shows one trade to its parties. Its parts are shared with other proofs, so nobody may change them.
type Proof struct {
	// These say which proofs share a part, and which committee a party needs first. A Verifier ignores them.
	Epoch, Height uint64
	Entry         int

	// A stream may leave Block or Batch empty if it is that of the proof before.
	Block []byte // a ledger.SealedHeader, the same for all of a block's trades
	Batch []byte // a ledger.Inclusion in its shortest form, the same for all of an entry's trades
	Trade []byte
}

// A tradePart is the part of a Proof that is one trade's own.
type tradePart struct {
	index      int // in the batch
	commitment share.Commitment
	path       merkle.Path
	advice     share.Advice
	ciphertext []byte
}

// Code follows the form that the commitment has, which is that of its batch.
func (t *tradePart) Code(c *wire.Codec) {
	c.Version(1)
	c.Int(&t.index, batch.MaxTrades)
	t.commitment.Code(c)
	t.path.Code(c)
	t.advice.Code(c)
	c.Bytes(&t.ciphertext, MaxTrade)
}

// A Prover makes the proofs of one entry.
type Prover struct {
	shared Proof
	tree   merkle.Tree
}

// NewProver prepares proofs for an entry of b, whose batch has manifest m.
func NewProver(scope share.Scope, b *ledger.Block, entry int, m *batch.Manifest) *Prover {
	shared := Proof{
		Epoch: b.Header.Epoch, Height: b.Header.Height, Entry: entry,
		Block: wire.Marshal(&ledger.SealedHeader{Header: b.Header, Seal: b.Seal.Shortest(scope.Size)}),
		Batch: wire.Marshal(new(b.Inclusion(entry, m).Shortest())),
	}
	return &Prover{shared, m.Tree(scope)}
}

// Prove returns the proof of one of the entry's trades, which the caller has read. It is nil if the result has no trade.
func (p *Prover) Prove(r *read.Result) *Proof {
	if r.Trade == nil {
		return nil
	}
	const overhead = 576 // all but the ciphertext, in the largest batch
	own := tradePart{r.Index(), r.Commitment, p.tree.Path(r.Index()), r.Advice, r.Ciphertext}
	proof := p.shared
	proof.Trade = wire.Append(make([]byte, 0, overhead+len(r.Ciphertext)), &own)
	return &proof
}

// A Handover is what a party needs to go on to the trades of one epoch from those of the epoch before.
type Handover struct {
	Step      []byte // a ledger.KeyedStep, which is enough to pass over an epoch in which the party has no trade
	Committee []byte // a ledger.ProvenCommittee, which includes that step
}

// NewHandover returns the handover to a committee that is not the founders. Theirs are the voting keys of the first step.
func NewHandover(to *ledger.ProvenCommittee, founders *ledger.ProvenCommittee) Handover {
	step := ledger.KeyedStep{VotingKeys: founders.SigningKeys(), Step: *to.Proof.Last()}
	if to.Proof.Handover != nil {
		step.VotingKeys = to.Proof.Handover.VotingKeys
	}
	return Handover{wire.Marshal(&step), to.Encode()}
}
