package authority

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/member"
	"tidewater.example/sealed/internal/sign"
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
	r := &member.Roster{
		Ledger: p.Ledger, Number: p.Roster, Cards: slices.Clone(before.Cards), Gateways: before.Gateways,
		Endorsements: p.RosterEndorsements,
	}
	gateways := slices.Clone(before.GatewaysOf(g))
	switch p.Act {
	case AdmitMembers:
		return r, admit(r, p.Cards)
	case RemoveMembers:
		return r, remove(r, p.Names)
	case AdmitGateway:
		if slices.ContainsFunc(gateways, func(g genesis.Gateway) bool { return g.Key == p.Gateway.Key || g.Name == p.Gateway.Name }) {
			return nil, errors.New("gateway: its name or key is listed already; make a new gateway")
		}
		r.Gateways = append(gateways, p.Gateway)
	case RemoveGateway:
		r.Gateways = slices.DeleteFunc(gateways, func(g genesis.Gateway) bool { return g.Key == p.Old })
		if len(r.Gateways) == len(gateways) {
			return nil, errors.New("old: no gateway has this key; `sealed status` lists the gateways")
		}
		if len(r.Gateways) == 0 {
			return nil, errors.New("old: this is the last gateway, and decrees pass through gateways; admit another first")
		}
	}
	return r, nil
}

func admit(r *member.Roster, cards []member.Card) error {
	if len(cards) == 0 || len(r.Cards)+len(cards) > member.MaxCards {
		return fmt.Errorf("cards: give at least one, and keep the roster within %d", member.MaxCards)
	}
	names, keys := make(map[string]bool), make(map[sign.PublicKey]bool)
	for _, c := range r.Cards {
		names[c.Name], keys[c.Sign] = true, true
	}
	for i, c := range cards {
		if err := committee.CheckName(c.Name); err != nil {
			return fmt.Errorf("cards[%d].name: %w", i, err)
		}
		if c.Check() != nil {
			return fmt.Errorf("cards[%d]: %s has an unusable key; ask for a new card", i, c.Name)
		}
		if names[c.Name] || keys[c.Sign] {
			return fmt.Errorf("cards[%d]: the name or key of %s is on the roster already; remove that member first", i, c.Name)
		}
		names[c.Name], keys[c.Sign], r.Cards = true, true, append(r.Cards, c)
	}
	return nil
}

func remove(r *member.Roster, names []string) error {
	leaving := make(map[string]bool)
	for _, name := range names {
		leaving[name] = true
	}
	r.Cards = slices.DeleteFunc(r.Cards, func(c member.Card) bool {
		defer delete(leaving, c.Name)
		return leaving[c.Name]
	})
	for i, name := range names {
		if leaving[name] {
			return fmt.Errorf("names[%d]: %q is not on the roster; check its spelling", i, name)
		}
	}
	return nil
}
