package authority

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

// maxPinSteps bounds the handovers by which a change of the roster moves its pin, to
// about 8 MB of proposal. So the removal of a member never waits for an anchor.
const maxPinSteps = 1024

// RenewPin has the proposal move the pin of a roster, which may be nil, toward the committee that o has surveyed.
// That committee's version decides the new roster's format.
func (p *Proposal) RenewPin(ctx context.Context, o *status.Observer, before *member.Roster) error {
	p.InPieces = o.Latest().Version > committee.FirstVersion
	var pin *committee.Summary
	if before != nil {
		pin = before.Pin
	}
	t, err := o.Trail(ctx, pin, maxPinSteps)
	if err != nil {
		return err
	}
	if len(t.Pages) > 0 {
		p.Pin = t.LatestProven().Encode()
	}
	p.carry(t)
	return nil
}

// CheckVersion reports whether a committee of this version may order the proposal's act.
func (p *Proposal) CheckVersion(inForce uint32) error {
	return (&ledger.Decree{Number: p.Decree, Act: p.Act.decrees()}).CheckVersion(inForce)
}

// AnchorSitting has the proposal anchor the committee that o has surveyed.
func (p *Proposal) AnchorSitting(ctx context.Context, o *status.Observer) error {
	t, err := o.AnchoredTrail(ctx)
	if err != nil {
		return err
	}
	if len(t.Since) == 0 {
		return code.Replayed.Errorf("the sitting committee, of epoch %d, needs no new anchor; propose one after a handover", t.Pin().Epoch)
	}
	p.carry(t)
	return o.Witness(ctx, t.Pin().Epoch, t.Since[len(t.Since)-1])
}

func (p *Proposal) carry(t *ledger.Trail) {
	for i := range t.Pages {
		p.Handovers = append(p.Handovers, wire.Marshal(&t.Pages[i]))
	}
}

// retrace checks the proposal's handovers from a pin, or from genesis if that is nil.
func (plan *Plan) retrace(pin *committee.Summary) error {
	plan.trail = &ledger.Trail{Verifier: ledger.NewVerifier(plan.genesis)}
	plan.trail.PinTo(pin)
	plan.trail.Heed(plan.proposal.Succession)
	for i, data := range plan.proposal.Handovers {
		page := new(ledger.Page)
		err := wire.Unmarshal(data, page)
		if err == nil {
			_, err = plan.trail.Cross(page)
		}
		if err != nil {
			return fmt.Errorf("handovers[%d]: %w; find out who wrote the proposal, and propose again", i, err)
		}
	}
	return nil
}

// setAnchor works the anchor out from the handovers, so that a holder signs only what it has checked.
func (plan *Plan) setAnchor() error {
	if err := plan.retrace(nil); err != nil {
		return err
	}
	if len(plan.trail.Since) == 0 {
		return errors.New("handovers: there are none since the last anchor; propose again")
	}
	plan.Decree.Anchor = plan.trail.End()
	return nil
}

// movePin pins the new roster to the proposal's committee. Each holder goes there as a member with the old
// roster would, because a false pin would give every member's trades to whoever forged it.
func (plan *Plan) movePin() (err error) {
	if plan.Roster == nil {
		return errors.New("pin: this act makes no roster; propose again")
	}
	if err := plan.retrace(plan.Roster.Pin); err != nil {
		return err
	}
	learn := plan.trail.Advance
	if plan.signed {
		learn = plan.trail.Resume // a proposal that a build of version 1 wrote has no handovers
	}
	plan.pinned, err = learn(plan.proposal.Pin)
	if err != nil {
		return fmt.Errorf("pin: %w; propose again", err)
	}
	// A pin that stays keeps its time, since the chain key alone can put any time into another proof of it.
	if r, pin := plan.Roster, plan.trail.Pin(); r.Pin == nil || *r.Pin != pin {
		r.Pin, r.PinTimeMs = &pin, plan.pinned.Proof.Last().Header.TimeMs
	}
	return nil
}
