package ledger

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// During the notice of a handover, a member may fetch the coming committee as a hint. Nothing vouches for a
// hint. It only spares bytes: with a completion it makes a ProvenCommittee, which is verified like any other.

// A completion is the part of a ProvenCommittee that is neither in its hint nor in the committee before.
type completion struct {
	outgoing   committee.Certificate
	step       Step
	votingKeys []sign.PublicKey
}

func (m *completion) Code(c *wire.Codec) {
	m.outgoing.Code(c)
	m.step.Code(c)
	wire.List(c, &m.votingKeys, quorum.MaxSeats)
}

// Completion returns what [ProvenCommittee.Complete] takes to arrive at p, which must be of an epoch after the first.
func (p *ProvenCommittee) Completion() []byte {
	return wire.Marshal(&completion{p.Proof.Handover.Outgoing, p.Proof.Handover.Step, p.SigningKeys()})
}

// Complete returns the encoding of the committee after p, from its hint and its completion. It verifies nothing.
func (p *ProvenCommittee) Complete(hint *committee.Committee, data []byte) ([]byte, error) {
	var m completion
	if wire.Unmarshal(data, &m) != nil || len(m.votingKeys) != len(hint.Seats) || p.Proof == nil {
		return nil, code.BadCommittee.Errorf("the completion does not fit the hint")
	}
	next := *hint
	next.First, next.Seats = m.step.Next.First, slices.Clone(hint.Seats)
	for seat, key := range m.votingKeys {
		next.Seats[seat].Signing = key
	}
	handover := &HandoverProof{Outgoing: m.outgoing, VotingKeys: p.SigningKeys(), Step: m.step}
	return (&ProvenCommittee{&next, &CommitteeProof{Founding: p.Proof.Founding, Handover: handover}}).Encode(), nil
}
