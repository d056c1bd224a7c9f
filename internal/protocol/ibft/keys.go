package ibft

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A Signer makes one seat's signatures and checks everyone's. It remembers nothing. Outside simulations it is [Keys].
type Signer interface {
	Sign(Statement) sign.Signature
	// Forged returns the seats whose signatures do not hold. All of v's seats are on the committee.
	Forged(height uint64, v *Votes) quorum.Seats
}

// Keys is the Signer of the seat that holds Key.
type Keys struct {
	Chain seal.Chain
	Key   *sign.PrivateKey
}

// bytes returns what is signed. It is what CometBFT signs wherever that has a like message, so that seals and
// proofs of double votes keep their formats.
func (k Keys) bytes(s Statement) []byte {
	label := digest.LockReport
	switch {
	case s.Kind == Propose:
		return k.Chain.ProposalBytes(s.Height, s.Round, s.Mark-1, s.Block)
	case s.Kind == Prepare && s.Mark != 0:
		label = digest.DoubtingPrepare
	case s.Kind == vouch:
		label = digest.RelayedMessage
	case s.Kind != Report:
		return k.Chain.VoteBytes(seal.Kind(s.Kind), s.Height, s.Round, s.Block)
	}
	h := digest.Sum(label, k.Chain.Ledger[:], digest.U64(k.Chain.Epoch), digest.U64(s.Height),
		digest.U64(uint64(s.Round)), digest.U64(uint64(s.Mark)), wire.Marshal(&s.Block))
	return h[:]
}

// Sign implements Signer.
func (k Keys) Sign(s Statement) sign.Signature { return k.Key.SignBytes(k.bytes(s)) }

// Forged implements Signer, with one batch.
func (k Keys) Forged(height uint64, v *Votes) (forged quorum.Seats) {
	batch := sign.NewBatch(len(v.Signed))
	var seats []int
	var signed []byte
	for seat := range v.Seats.Each() {
		i := len(seats)
		if i == 0 || v.Signed[i].Mark != v.Signed[i-1].Mark {
			signed = k.bytes(v.Statement(height, i))
		}
		batch.Add(k.Chain.Keys[seat], signed, v.Signed[i].Signature)
		seats = append(seats, seat)
	}
	all, each := batch.Verify()
	for i, seat := range seats {
		if !all && !each[i] {
			forged.Add(seat)
		}
	}
	return forged
}

// Proves reports whether p is a block with a quorum of genuine votes for it. It needs no private key.
func (k Keys) Proves(height uint64, p Proven) bool {
	return p.Votes != nil && p.Block != nil && p.Block.ID() == p.Votes.Block &&
		p.Votes.enough(k.Chain.Size()) && k.Forged(height, p.Votes) == 0
}
