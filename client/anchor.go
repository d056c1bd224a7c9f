package client

import (
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// An Anchor lists a ledger's committees up to the time at which `sealed anchor` wrote it. It never expires.
// Like genesis it is trusted, so write it yourself, or take it from someone whom you trust.
type Anchor struct {
	file     *ledger.AnchorFile
	verifier *ledger.Verifier
}

// LoadAnchor reads and checks a file that `sealed anchor` wrote.
func LoadAnchor(path string, g *Genesis) (*Anchor, error) {
	data, err := text.ReadBytes(path, text.MaxDocument)
	if err != nil {
		return nil, code.BadConfig.Errorf("anchor: %v; give the path of a file from `sealed anchor`", err)
	}
	file, err := ledger.ParseAnchorFile(g, data)
	if err != nil {
		return nil, err
	}
	a := &Anchor{file, ledger.NewVerifier(g)}
	a.verifier.Heed(file.Succession)
	return a, nil
}

// CheckRoster refuses to have a trade judged by a roster that the authority's retired keys could have made up.
// Of their rosters it takes the last, and the very one that was in force at the trade's block.
func (a *Anchor) CheckRoster(r *Roster, t *Trade) error {
	if r.Disowned(a.verifier) {
		return errDisowned(r)
	}
	if !r.Covers(t.Roster) {
		return nil
	}
	// A roster of later keys than the anchor knows is the caller's own choice, as in a profile.
	if _, retired := a.verifier.Retirement(r.Succession); retired && !r.Speaks(a.verifier, t.Roster) {
		return code.StaleRoster.Errorf("roster %d is signed by keys that the authority has since retired, and the trade's block does not name it; give roster %d or a later one", r.Number, a.file.Succession.Mandate(a.file.Ledger).Rosters)
	}
	return nil
}

// VerifyReceipt is the function of that name, but takes only a receipt whose committee the anchor lists.
// It fails with ErrBadReceipt for another committee, and with ErrUnconfirmed for an epoch after the anchor's last.
func (a *Anchor) VerifyReceipt(data []byte) (*Receipt, error) {
	r, err := verifyReceipt(a.verifier, data)
	if err != nil {
		return nil, err
	}
	err = a.file.Lists(&r.voters.Voters().Proof.Last().Next)
	if errors.Is(err, code.BadCommittee) {
		return nil, code.BadReceipt.Errorf("%v", err)
	} else if err != nil {
		return nil, err
	}
	r.Unanchored = false
	return r, nil
}
