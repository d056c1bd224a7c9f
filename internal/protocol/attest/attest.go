// Package attest proves that something has not happened yet: that no later block
// is sealed, or that a trade is not saved. It does no I/O.
//
// A seal proves that a block exists, but not that it is the last. Nor does its
// time, because an idle ledger makes no blocks. So the asker picks a random
// challenge, and dealers sign their answers to it with their voting keys.
//
// An honest dealer signs only while it votes in the sitting epoch, only after it has
// seen the challenge, and only once it holds every block that it had precommitted
// by then. A block that was sealed before the challenge has the precommits of 43
// dealers. Any 43 signers include 22 of those, so at least one honest one, who
// holds the block and answers accordingly. If the block closed the epoch, that dealer
// does not sign at all, so a committee that has left cannot vouch for anything.
// With 42 signers the 21 in common could all be liars, so no smaller number will do.
package attest

import (
	"crypto/rand"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// NewChallenge returns a value that nobody can have signed yet.
func NewChallenge() (challenge digest.Hash) {
	rand.Read(challenge[:])
	return challenge
}

// An Inclusion places a challenge in a Merkle tree of challenges. The root cannot
// be known before its leaves are, so one answer to the root is fresh for them all.
type Inclusion struct {
	Index, Count int
	Path         merkle.Path
}

const maxChallenges = 1 << 24

// Combine returns the tree whose root stands for all the challenges.
func Combine(challenges []digest.Hash) merkle.Tree {
	leaves := make([]digest.Hash, len(challenges))
	for i := range challenges {
		leaves[i] = digest.Sum(digest.ChallengeLeaf, challenges[i][:])
	}
	return merkle.New(leaves)
}

func (in *Inclusion) root(challenge digest.Hash) (digest.Hash, bool) {
	return in.Path.Root(digest.Sum(digest.ChallengeLeaf, challenge[:]), in.Index, in.Count)
}

// A TipClaim is one dealer's word that it had precommitted no block above Height
// when it saw a challenge, and that its epoch had not closed.
type TipClaim struct {
	Seat      int
	Height    uint64
	Inclusion Inclusion // of the asker's challenge under the root that the dealer signed
	Signature sign.Signature
}

// TipDigest is what a dealer signs for a TipClaim.
func TipDigest(ledger digest.Hash, epoch, height uint64, root digest.Hash) digest.Hash {
	return digest.Sum(digest.TipClaim, ledger[:], digest.U64(epoch), digest.U64(height), root[:])
}

// Valid reports whether the holder of key made the claim, in answer to the challenge.
func (c *TipClaim) Valid(ledger digest.Hash, epoch uint64, key sign.PublicKey, challenge digest.Hash) bool {
	root, ok := c.Inclusion.root(challenge)
	return ok && key.Verify(TipDigest(ledger, epoch, c.Height, root), c.Signature)
}

// sitting returns the committee of an epoch, unless v knows that it has left. Its honest
// dealers sign nothing more by then, but a verifier need not count on their keys being gone.
func sitting(v *ledger.Verifier, epoch uint64) (*ledger.ProvenCommittee, error) {
	if epoch < v.Pin().Epoch {
		return nil, code.Unavailable.Errorf("the proof is by the dealers of epoch %d, who have left", epoch)
	}
	return v.Committee(epoch)
}

// A TipProof shows that no block after Tip was sealed when a challenge was chosen.
type TipProof struct {
	Tip       ledger.SealedHeader
	Epoch     uint64 // of the dealers who made the claims
	Claims    []TipClaim
	Inclusion Inclusion // of the verifier's challenge under the root that the dealers were asked
}

// Verify checks the proof against the caller's own challenge. It returns a
// ledger.UnknownEpochError if v must first learn a committee.
func (p *TipProof) Verify(v *ledger.Verifier, challenge digest.Hash) error {
	dealers, err := sitting(v, p.Epoch)
	if err != nil {
		return err
	}
	if err := v.Header(&p.Tip.Header, &p.Tip.Seal); err != nil {
		return err
	}
	// Claims give only a height, and the stolen keys of any past epoch can seal a header just below the dealers' first.
	if h := &p.Tip.Header; h.Epoch < p.Epoch && !dealers.NamedBy(h) {
		return code.BadBlock.Errorf("block %d is neither of epoch %d nor the one that named its dealers", h.Height, p.Epoch)
	}
	asked, ok := p.Inclusion.root(challenge)
	if !ok {
		return code.BadBlock.Errorf("the proof of the tip does not include the challenge")
	}
	var signers quorum.Seats
	signatures := sign.NewBatch(len(p.Claims))
	for i := range p.Claims {
		c := &p.Claims[i]
		root, ok := c.Inclusion.root(asked)
		if !ok || c.Seat >= len(dealers.Seats) || c.Height > p.Tip.Header.Height {
			return p.falseClaim(i)
		}
		signed := TipDigest(v.Ledger(), p.Epoch, c.Height, root)
		signatures.Add(dealers.Seats[c.Seat].Signing, signed[:], c.Signature)
		signers.Add(c.Seat)
	}
	if all, each := signatures.Verify(); !all {
		return p.falseClaim(slices.Index(each, false))
	}
	if signers.Len() < dealers.Size().Quorum() {
		return code.BadBlock.Errorf("only %d dealers say that the ledger ends by block %d", signers.Len(), p.Tip.Header.Height)
	}
	return nil
}

func (p *TipProof) falseClaim(i int) error {
	return code.BadBlock.Errorf("seat %d did not say that the ledger ends by block %d", p.Claims[i].Seat, p.Tip.Header.Height)
}

// A Denial is one dealer's word that a trade was in no block that it had
// precommitted when it saw a challenge, and that its epoch had not closed.
type Denial struct {
	Seat      int
	Signature sign.Signature
}

// DenialDigest is what a dealer signs for a Denial.
func DenialDigest(ledger digest.Hash, epoch uint64, id share.ID, challenge digest.Hash) digest.Hash {
	return digest.Sum(digest.TradeDenial, ledger[:], digest.U64(epoch), id[:], challenge[:])
}

// An AbsenceProof shows that a trade was not saved when a challenge was chosen.
type AbsenceProof struct {
	Epoch   uint64
	Denials []Denial
}

// Verify checks the proof against the caller's own question. It returns a
// ledger.UnknownEpochError if v must first learn a committee.
func (p *AbsenceProof) Verify(v *ledger.Verifier, id share.ID, challenge digest.Hash) error {
	dealers, err := sitting(v, p.Epoch)
	if err != nil {
		return err
	}
	signed := DenialDigest(v.Ledger(), p.Epoch, id, challenge)
	var signers quorum.Seats
	signatures := sign.NewBatch(len(p.Denials))
	for i, d := range p.Denials {
		if d.Seat >= len(dealers.Seats) {
			return p.falseDenial(i)
		}
		signatures.Add(dealers.Seats[d.Seat].Signing, signed[:], d.Signature)
		signers.Add(d.Seat)
	}
	if all, each := signatures.Verify(); !all {
		return p.falseDenial(slices.Index(each, false))
	}
	if signers.Len() < dealers.Size().Quorum() {
		return code.BadReceipt.Errorf("only %d dealers deny the trade", signers.Len())
	}
	return nil
}

func (p *AbsenceProof) falseDenial(i int) error {
	return code.BadReceipt.Errorf("seat %d did not deny the trade", p.Denials[i].Seat)
}

func (in *Inclusion) Code(c *wire.Codec) {
	c.Int(&in.Index, maxChallenges)
	c.Int(&in.Count, maxChallenges)
	in.Path.Code(c)
}

func (t *TipClaim) Code(c *wire.Codec) {
	c.Int(&t.Seat, quorum.MaxSeats-1)
	c.U64(&t.Height)
	t.Inclusion.Code(c)
	t.Signature.Code(c)
}

func (p *TipProof) Code(c *wire.Codec) {
	c.Version(1)
	p.Tip.Code(c)
	c.U64(&p.Epoch)
	wire.List(c, &p.Claims, quorum.MaxSeats)
	p.Inclusion.Code(c)
}

func (d *Denial) Code(c *wire.Codec) {
	c.Int(&d.Seat, quorum.MaxSeats-1)
	d.Signature.Code(c)
}

func (p *AbsenceProof) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&p.Epoch)
	wire.List(c, &p.Denials, quorum.MaxSeats)
}
