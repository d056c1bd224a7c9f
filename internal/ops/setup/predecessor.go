package setup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/plain"
)

// endSlack is how long before a check the terms may put the old ledger's end, if the checker names no time of its own.
// The assembler dates the end by its own clock, and so always a little before any check.
const endSlack = time.Minute

// endLead is how long after a check the terms may put that end, unless the checker names a later time. It allows for the assembler's clock.
const endLead = 10 * time.Minute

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
// It also refuses an end that is still to come and that the party does not expect, since the new ledger refuses dated keys until then.
func CheckEnd(p *genesis.Predecessor, ended, now time.Time) error {
	said := p.Ended().Format(time.RFC3339)
	switch {
	case ended.IsZero() && p.Ended().Before(now.Add(-endSlack)):
		return code.BadConfig.Errorf("--old-ended: is missing, and genesis says that the old ledger had ended by %s; give the time by which you know it to have ended", said)
	case p.Ended().Before(ended.Truncate(time.Millisecond)):
		return code.BadConfig.Errorf("predecessor: genesis says that the old ledger had ended by %s, which is before --old-ended, so its last orders could be saved again; "+
			"have the terms assembled again with your --old-ended", said)
	case p.Ended().After(now.Add(endLead)) && p.Ended().After(ended.Add(endLead)):
		return code.BadConfig.Errorf("predecessor: genesis says that the old ledger runs until %s, so the new one would refuse keys that are dated before then; "+
			"have the terms assembled again, or give that time as --old-ended if it is true", said)
	}
	return nil
}

// checkedTermsFile lies beside a holder's keys, and names the terms whose predecessor that holder checked last.
const checkedTermsFile = "checked-terms"

// RecordChecked notes in a holder's folder that it has held these terms against its own files of the old ledger.
func RecordChecked(dir string, terms *genesis.Genesis) error {
	return plain.Replace(filepath.Join(dir, checkedTermsFile), fmt.Appendln(nil, terms.TermsID()))
}

// MatchChecked refuses a genesis that was drawn from other terms than a holder checked, so that nobody can swap them afterwards.
// A holder that has checked none rests on the operators, each of whom has checked and signed the terms.
func MatchChecked(dir string, g *genesis.Genesis) error {
	const advice = "give your own --old-genesis and --old-roster"
	path := filepath.Join(dir, checkedTermsFile)
	switch checked, err := os.ReadFile(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return code.BadConfig.Errorf("%v; make that file readable, or %s", err, advice)
	case string(bytes.TrimSpace(checked)) != g.TermsID().String():
		return code.BadConfig.Errorf("genesis: it was drawn from other terms than you checked (see %s), so its old roster may be false; %s", path, advice)
	}
	return nil
}
