package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// MaxCommitteePiece bounds what CommitteePiece returns. A proof takes about 10 KB at 64 seats.
const MaxCommitteePiece = digest.PieceSize + 64

// CommitteePiece returns the piece of an encoded ProvenCommittee that a CommitteeAssembly needs when it holds so many.
// The first is the proof, and the others are each a digest.Piece of the committee that it names.
func CommitteePiece(data []byte, held int) ([]byte, error) {
	var e encodedCommittee
	if err := wire.Unmarshal(data, &e); err != nil {
		return nil, err
	}
	if held == 0 {
		return wire.Marshal(&e.proof), nil
	}
	p := digest.PieceOf(digest.CommitteeWhole, e.committee, held-1)
	if p == nil {
		return nil, code.Malformed.Errorf("the committee has no piece after the first %d", held)
	}
	return wire.Marshal(p), nil
}

// A CommitteeAssembly gathers a ProvenCommittee from pieces that each prove themselves.
type CommitteeAssembly struct {
	proof  CommitteeProof
	pieces digest.Assembly
}

// Assemble checks the first piece of a committee that is said to sit, and to be later than the pin.
// It fails with code.StaleCommittee if it is not later.
func (v *Verifier) Assemble(first []byte) (*CommitteeAssembly, error) {
	a := new(CommitteeAssembly)
	if err := wire.Unmarshal(first, &a.proof); err != nil {
		return nil, code.BadCommittee.Errorf("not in the form of a committee's proof: %v", err)
	}
	if pinned := v.Pin().Epoch; a.Epoch() <= pinned {
		return nil, code.StaleCommittee.Errorf("the committee of epoch %d is said to be later than that of epoch %d", a.Epoch(), pinned)
	}
	a.pieces = digest.Assembly{Label: digest.CommitteeWhole, Sum: a.proof.Last().Next.Whole}
	return a, v.verifyProof(&a.proof)
}

// Epoch returns that of the committee.
func (a *CommitteeAssembly) Epoch() uint64 { return a.proof.Last().Next.Epoch }

// Same reports whether b, which may be nil, is of the same committee.
func (a *CommitteeAssembly) Same(b *CommitteeAssembly) bool {
	return b != nil && a.pieces.Sum == b.pieces.Sum
}

// Held returns how many pieces have been verified.
func (a *CommitteeAssembly) Held() int { return 1 + a.pieces.Held() }

// Add verifies and keeps the next piece.
func (a *CommitteeAssembly) Add(piece []byte) error {
	p := new(digest.Piece)
	err := wire.Unmarshal(piece, p)
	if err == nil {
		err = a.pieces.Add(p)
	}
	if err != nil {
		return code.BadCommittee.Errorf("a piece of the committee of epoch %d: %v", a.Epoch(), err)
	}
	return nil
}

// Encoded returns what [Verifier.Advance] takes, or nil while a piece is missing.
func (a *CommitteeAssembly) Encoded() []byte {
	data := a.pieces.Data()
	if data == nil {
		return nil
	}
	return wire.Marshal(&encodedCommittee{a.proof, data})
}
