package authority

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// confirmWithdrawal fails if a decree that allows a version was ordered too late to keep a higher one out.
// A handover fixes the next version when its notice begins, so that may be so before the version has risen.
func confirmWithdrawal(ctx context.Context, o *status.Observer, d *ledger.Decree, outcome *Outcome) error {
	if d.Act != ledger.AllowVersion || d.Protocol >= committee.Version {
		return nil
	}
	asked := outcome.Survey.Committee.Committee
	var coming []uint32
	if asked.Version <= d.Protocol {
		coming = o.ComingVersions(ctx, asked, outcome.Height)
	}
	// The survey comes second, because dealers also tell of no notice once it has ended.
	s, err := o.Survey(ctx)
	if err != nil {
		return undecidedError("it is in a block, but no node proves which version is in force")
	}
	return withdrawalVerdict(d, outcome.Height, coming, s)
}

// withdrawalVerdict decides confirmWithdrawal, given the next committee's version by each dealer that answered, and a later survey.
func withdrawalVerdict(d *ledger.Decree, height uint64, coming []uint32, s *status.Survey) error {
	rising := 0
	for _, version := range coming {
		if version > d.Protocol {
			rising++
		}
	}
	threshold, sitting := s.Committee.Size().Threshold(), s.Committee.Version
	closed := s.Header.Closes() && s.Header.Epoch == s.Committee.Epoch
	heard := sitting == committee.FirstVersion || len(coming)-rising >= threshold // version 1 gives no notice
	const tooLate = "decree %d was ordered in block %d, but too late to hold the ledger at version %d: %s, and the version never falls; upgrade every node, gateway and member"
	switch {
	case sitting > d.Protocol:
		return code.Replayed.Errorf(tooLate, d.Number, height, d.Protocol, "a higher one is in force")
	case rising >= threshold:
		return code.Replayed.Errorf(tooLate, d.Number, height, d.Protocol, "the handover that is about to close has fixed a higher one")
	case closed || !s.Recent || !heard:
		return undecidedError("it is in a block, but too few dealers say whether a handover had already fixed a higher version")
	}
	return nil
}
