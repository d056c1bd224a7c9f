package authority

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/member"
)

// amend returns the roster that follows before, which is nil for the first. Each
// holder works it out anew, so a proposal cannot slip in a member unseen.
func (p *Proposal) amend(g *genesis.Genesis, before *member.Roster) (*member.Roster, error) {
	if before == nil {
		before = new(member.Roster)
	}
	if p.Roster != before.Number+1 {
		return nil, fmt.Errorf("roster: it makes number %d, but the one given is number %d; give --roster the one before, or propose again", p.Roster, before.Number)
	}
	if err := p.checkSigners(before); err != nil {
		return nil, err
	}
	r := &member.Roster{
		Ledger: p.Ledger, Number: p.Roster, Cards: slices.Clone(before.Cards), Gateways: before.Gateways, Removed: before.Removed,
		Pin: before.Pin, PinTimeMs: before.PinTimeMs, Succession: p.Succession, Endorsements: p.RosterEndorsements, Flat: !p.InPieces,
	}
	if before.Number > 0 {
		r.Earlier = append(slices.Clone(before.Earlier), before.Digest())
	}
	gateways := slices.Clone(before.GatewaysOf(g))
	switch p.Act {
	case AdmitMembers:
		if len(p.OldRoster) > 0 {
			return r, p.inherit(g, r)
		}
		return r, admit(r, p.Cards)
	case RemoveMembers:
		return r, retire(r, p.Names)
	case ReplaceKeys:
		return r, replaceKeys(r, p.Cards)
	case AdmitGateway:
		if slices.ContainsFunc(gateways, func(g genesis.Gateway) bool { return g.Key == p.Gateway.Key || g.Name == p.Gateway.Name }) {
			return nil, errors.New("gateway: its name or key is listed already; make a new gateway")
		}
		r.SetGateways(g, append(gateways, p.Gateway))
	case RemoveGateway:
		r.SetGateways(g, slices.DeleteFunc(gateways, func(g genesis.Gateway) bool { return g.Key == p.Old }))
		if len(r.Gateways) == len(gateways) {
			return nil, errors.New("old: no gateway has this key; `sealed status` lists the gateways")
		}
		if len(r.Gateways) == 0 {
			return nil, errors.New("old: this is the last gateway, and no trade is saved or read without one; admit another first")
		}
	}
	return r, nil
}

// admit adds cards to r. This is the one place where their proofs are checked.
func admit(r *member.Roster, cards []member.SignedCard) error {
	if len(cards) == 0 || len(r.Cards)+len(cards) > member.MaxCards {
		return fmt.Errorf("cards: give at least one, and keep the roster within %d", member.MaxCards)
	}
	since := r.Number
	if since == 1 {
		since = 0
	}
	if err := verifyCards(r.Ledger, cards); err != nil {
		return err
	}
	for _, c := range cards {
		r.Cards = append(r.Cards, member.Card{Name: c.Name, Address: c.Address, Since: since})
	}
	if err := r.CheckCards(); err != nil {
		return fmt.Errorf("cards: %w", err)
	}
	return nil
}

// verifyCards checks cards on every core, and names the first that is false.
func verifyCards(ledger digest.Hash, cards []member.SignedCard) error {
	errs, workers := make([]error, len(cards)), runtime.GOMAXPROCS(0)
	var checking sync.WaitGroup
	for worker := range workers {
		checking.Go(func() {
			for i := worker; i < len(cards); i += workers {
				errs[i] = cards[i].Verify(ledger)
			}
		})
	}
	checking.Wait()
	for i, err := range errs {
		if err != nil {
			return fmt.Errorf("cards[%d].%w", i, err)
		}
	}
	return nil
}

// replaceKeys retires the present card of each new card's name, and admits the new one in the same roster.
func replaceKeys(r *member.Roster, cards []member.SignedCard) error {
	names := make([]string, len(cards))
	for i, c := range cards {
		names[i] = c.Name
	}
	if err := retire(r, names); err != nil {
		return err
	}
	return admit(r, cards)
}

// retire ends the present cards of these members. The cards stay on the roster.
func retire(r *member.Roster, names []string) error {
	leaving := make(map[string]bool)
	for _, name := range names {
		leaving[name] = true
	}
	for i := range r.Cards {
		if c := &r.Cards[i]; leaving[c.Name] && !c.Retired() {
			c.Until = r.Number
			delete(leaving, c.Name)
		}
	}
	for i, name := range names {
		if leaving[name] {
			return fmt.Errorf("names[%d]: %q is not on the roster; check its spelling", i, name)
		}
	}
	return nil
}
