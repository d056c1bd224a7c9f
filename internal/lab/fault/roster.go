package fault

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/storage/member"
)

// changeMembers has the authority admit one member and remove another, neither of whom
// trades, and waits until blocks name both rosters. The first time, it also admits the one to remove.
func (d *Director) changeMembers(ctx context.Context) error {
	d.decreeing.Lock()
	defer d.decreeing.Unlock()
	before := d.ledger.sight().Tip.Roster.Number
	changes := uint64(1)                   // another machine may have looked just after the first
	if d.isLocal(d.cluster.Processes[0]) { // one machine speaks for the authority
		if err := d.admitAndRemove(ctx); err != nil {
			return err
		}
		changes = 2
	}
	return d.ledger.await(ctx, handoverPatience, "a block that names the new roster", func(s *sight) bool {
		return s.Tip.Roster.Number >= before+changes
	})
}

func (d *Director) admitAndRemove(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, handoverPatience)
	defer cancel()
	c := d.cluster
	roster, err := member.LoadRoster(c.RosterPath(), c.Genesis)
	seed, seedErr := c.Seed()
	if err := errors.Join(err, seedErr); err != nil {
		return err
	}
	o, err := status.Observe(c.GenesisPath())
	if err != nil {
		return err
	}
	defer o.Close()

	// Each roster has more cards than those before it, so their count makes a new name.
	visitor := func(cards int) string { return fmt.Sprint("visitor-", cards) }
	admission, removal := authority.New(c.Genesis, authority.AdmitMembers), authority.New(c.Genesis, authority.RemoveMembers)
	leaving := len(roster.Cards)
	if _, present := roster.ByName(visitor(leaving)); !present {
		leaving++
	}
	for cards := len(roster.Cards) + 1; cards <= leaving+1; cards++ {
		admission.Cards = append(admission.Cards, member.SignCard(c.Genesis.ID(), visitor(cards), seed.Keys(visitor(cards))))
	}
	removal.Names = []string{visitor(leaving)}
	for _, p := range []*authority.Proposal{admission, removal} {
		roster, err = d.enact(ctx, o, p, roster)
		if err != nil {
			return fmt.Errorf("%s: %w", p.Act, err)
		}
	}
	return nil
}

// enact takes a change of members through the steps of `sealed authority`, and returns the new roster.
func (d *Director) enact(ctx context.Context, o *status.Observer, p *authority.Proposal, roster *member.Roster) (*member.Roster, error) {
	s, err := o.SettledSurvey(ctx)
	if err != nil {
		return nil, err
	}
	p.Decree, p.Follows, p.Expires, p.Roster = s.Registry.Decrees+1, s.Registry.Link, time.Now().Add(time.Hour), roster.Number+1
	if err := p.RenewPin(ctx, o, roster); err != nil {
		return nil, err
	}
	plan, err := p.Plan(o.Genesis, roster)
	if err != nil {
		return nil, err
	}
	holders, err := d.cluster.Holders()
	for _, key := range holders {
		err = errors.Join(err, plan.Sign(key))
	}
	if err != nil {
		return nil, err
	}
	plan.Stage(ctx, o)
	if _, err := authority.Post(ctx, o, plan.Decree); err != nil {
		return nil, err
	}
	if err := plan.Roster.Save(d.cluster.RosterPath()); err != nil {
		return nil, err
	}
	missed := authority.Deliver(ctx, o, plan.Roster)
	d.log.Info("changed the members", "roster", plan.Roster.Number, "gateways_missed", len(missed))
	return plan.Roster, nil
}
