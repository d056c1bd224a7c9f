package authority

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

// Bequeath has the proposal hand the surveyed ledger's authority to its heirs.
func (p *Proposal) Bequeath(ctx context.Context, o *status.Observer, s *status.Survey, heirs genesis.Authority) {
	p.Heirs, p.Legacy = heirs, ledger.LegacyOf(s.Header.Roster, o.NewestAnchor(ctx))
}

// authority returns the keys that are to sign the plan.
func (plan *Plan) authority() *genesis.Authority {
	return plan.proposal.Succession.Authority(plan.genesis.Authority)
}

// transfer returns what the outgoing keys sign beside the decree.
func (plan *Plan) transfer() digest.Hash {
	return plan.Decree.SuccessionAfter().Digest(plan.proposal.Ledger)
}

// acceptance returns what the heirs sign.
func (plan *Plan) acceptance() digest.Hash {
	transfer := plan.transfer()
	return digest.Sum(digest.Acceptance, transfer[:])
}

func (plan *Plan) checkHeirs() error {
	if err := plan.proposal.Heirs.Check(); err != nil {
		return err
	}
	after := plan.Decree.SuccessionAfter()
	after[len(after)-1].Endorsements = make([]genesis.Endorsement, len(plan.authority().Keys))
	if len(wire.Marshal(&after)) > genesis.MaxSuccessionBytes {
		return fmt.Errorf("heirs: the authority's succession would pass %d bytes", genesis.MaxSuccessionBytes)
	}
	return nil
}

// verifyTransfer also wants enough heirs to have signed. Keys that nobody holds would end the authority for ever.
func (plan *Plan) verifyTransfer() error {
	p := plan.proposal
	if err := plan.authority().Verify(plan.transfer(), p.TransferEndorsements); err != nil {
		return err
	}
	if err := p.Heirs.Verify(plan.acceptance(), p.Acceptances); err != nil {
		return fmt.Errorf("the new keys: %w", err)
	}
	return nil
}

// checkSigners keeps holders from building on a roster that retired keys have made up.
// Their last one is named by the transfer, and later ones are their heirs'.
func (p *Proposal) checkSigners(before *member.Roster) error {
	mandate := p.Succession.Mandate(p.Ledger)
	if !p.Succession.Under(p.Ledger, before.Mandate()) {
		return errors.New("succession: the roster is signed by later keys than the proposal is for; propose again")
	}
	inherited := before.Number == mandate.Rosters && (before.Number == 0 || before.Digest() == mandate.Roster)
	if before.Mandate() != mandate && !inherited {
		return fmt.Errorf("roster: number %d is signed by retired keys, and is not their last; get the roster in force", before.Number)
	}
	return nil
}
