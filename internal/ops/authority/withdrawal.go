package authority

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// confirmWithdrawal fails if a decree that allows a version was ordered too late to keep a higher one out.
// A handover fixes the next version when its notice begins, so the outcome is undecided while a notice runs.
func confirmWithdrawal(ctx context.Context, o *status.Observer, d *ledger.Decree, outcome *Outcome) error {
	if d.Act != ledger.AllowVersion || d.Protocol >= committee.Version {
		return nil
	}
	outOfNotice := o.DealersOutOfNotice(ctx, outcome.Survey.Committee.Committee, outcome.Height)
	// The survey comes second, so that it shows the version of any notice that ended before the dealers answered.
	s, err := o.Survey(ctx)
	if err != nil {
		return undecidedError("it is in a block, but no node proves which version is in force")
	}
	return withdrawalVerdict(d, outcome.Height, outOfNotice, s)
}

// withdrawalVerdict decides confirmWithdrawal, given how many dealers had the decree's block and no notice, and a later survey.
// A threshold of them includes an honest one, so any later notice goes by the decree.
func withdrawalVerdict(d *ledger.Decree, height uint64, outOfNotice int, s *status.Survey) error {
	closed := s.Header.Closes() && s.Header.Epoch == s.Committee.Epoch
	switch {
	case s.Committee.Version > d.Protocol && s.Committee.First > height: // a version that was in force before is not the decree's to withdraw
		return code.Replayed.Errorf("decree %d was ordered in block %d, but too late to hold the ledger at version %d: version %d is in force, "+
			"and the version never falls; upgrade every node, gateway and member", d.Number, height, d.Protocol, s.Committee.Version)
	case closed || !s.Recent || outOfNotice < s.Committee.Size().Threshold():
		return undecidedError("it is in a block, but a handover may already have fixed a higher version")
	}
	return nil
}
