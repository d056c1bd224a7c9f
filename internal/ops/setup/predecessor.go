package setup

import (
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// endSlack is how long before a check the terms may put the old ledger's end, if the checker names no time of its own.
// The assembler dates the end by its own clock, and so always a little before any check.
const endSlack = time.Minute

// CheckPredecessor holds what genesis says of the ledger before it against what a party knows from files of its own.
// Nothing else vouches for those fields: a false roster gives members' names to other keys.
func CheckPredecessor(g *genesis.Genesis, own *genesis.Predecessor) error {
	const advice = "agree to nothing until you know why"
	switch p := g.Predecessor; {
	case p == nil:
		return code.BadConfig.Errorf("predecessor: genesis names no earlier ledger, so orders that it saved could be saved again; %s", advice)
	case p.Ledger != own.Ledger:
		return code.BadConfig.Errorf("predecessor: genesis follows ledger %v, and --old-genesis is of ledger %v; %s", p.Ledger, own.Ledger, advice)
	case p.Roster != own.Roster:
		return code.BadConfig.Errorf("predecessor: genesis takes the members of roster %v, and --old-roster is roster %v, so one of them is false or stale; %s", p.Roster, own.Roster, advice)
	}
	return nil
}

// CheckEnd refuses an end of the old ledger that is earlier than a party knows it to be, since orders that it saved
// afterwards could be saved again. A party that gives the zero time knows only that the ledger has ended by now.
func CheckEnd(p *genesis.Predecessor, ended, now time.Time) error {
	said := p.Ended().Format(time.RFC3339)
	switch {
	case ended.IsZero() && p.Ended().Before(now.Add(-endSlack)):
		return code.BadConfig.Errorf("--old-ended: is missing, and genesis says that the old ledger had ended by %s; give the time by which you know it to have ended", said)
	case p.Ended().Before(ended.Truncate(time.Millisecond)):
		return code.BadConfig.Errorf("predecessor: genesis says that the old ledger had ended by %s, which is before --old-ended, so its last orders could be saved again; "+
			"have the terms assembled again with your --old-ended", said)
	}
	return nil
}
