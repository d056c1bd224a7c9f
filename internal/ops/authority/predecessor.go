package authority

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/member"
)

// inherit gives a first roster the cards of the ledger's predecessor. Their proofs named that ledger, whose authority has checked them.
// Genesis names the old roster, so whoever writes the proposal can choose no other. That it names the true one is for setup.CheckPredecessor.
func (p *Proposal) inherit(g *genesis.Genesis, r *member.Roster) error {
	switch {
	case g.Predecessor == nil:
		return errors.New("old_roster: genesis names no earlier ledger, so members could not tell which orders that may have saved; " +
			"assemble genesis with --old-genesis and --old-roster")
	case r.Number != 1 || len(p.Cards) > 0:
		return errors.New("old_roster: only a ledger's first roster can take the old members, and it takes no others")
	}
	cards, err := member.InheritedCards(p.OldRoster, g.Predecessor.Roster)
	if err != nil {
		return fmt.Errorf("old_roster: %w", err)
	}
	r.Cards = cards
	if r.Members() == 0 {
		return errors.New("old_roster: it has no member left")
	}
	return r.CheckCards()
}
