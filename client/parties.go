package client

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/member"
)

// Resolve returns the address that a name has under the roster in force. A quorum of dealers
// signs during the call which roster that is, so no gateway can pass off keys that were
// retired, as stolen ones are. The roster is fetched if the one at hand is too old.
// Call it for each trade, and keep no address for later.
func (m *Member) Resolve(ctx context.Context, name string) (Address, error) {
	r, inForce, err := m.rosterInForce(ctx)
	if err != nil {
		return Address{}, err
	}
	if card, ok := r.Holder(name, inForce.Number); ok {
		return card.Address, nil
	}
	return Address{}, code.UnknownMember.Errorf("%q is not on the roster in force; check the name", name)
}

// rosterInForce returns what a tip that is proven during the call names, and a roster that covers it.
func (m *Member) rosterInForce(ctx context.Context) (*Roster, RosterRef, error) {
	tip, err := anyGateway(ctx, m, policy{duty: listing}, func(ctx context.Context, g *gateway) (*ledger.Header, error) {
		tip, err := m.proveTip(ctx, g)
		if errors.Is(err, code.Unconfirmed) {
			err = code.Unavailable.Errorf("no quorum of dealers says which roster is in force")
		}
		return tip, err
	})
	if err != nil {
		return nil, RosterRef{}, err
	}
	r := m.covering(ctx, tip.Roster)
	if r == nil {
		return nil, RosterRef{}, code.StaleRoster.Errorf("the ledger's roster %d is in force, and no gateway has served it; "+
			"copy it to the gateways or the profile, and run again", tip.Roster.Number)
	}
	return r, tip.Roster, nil
}

// Binds judges the member's saved trade with an address by the roster in force at its block,
// which it fetches if need be. ErrUnknownMember means that the trade binds nobody, so it may
// be made again. Submit and an Outbox call it themselves, and Save does not.
func (m *Member) Binds(ctx context.Context, receipt *Receipt, to Address) error {
	if receipt.verified == nil {
		return errUnverified
	}
	return m.binds(ctx, receipt, m.Address(), to)
}

func (m *Member) binds(ctx context.Context, receipt *Receipt, from, to Address) error {
	inForce := receipt.verified.Header.Roster
	if m.ledger.Roster() == nil || inForce.Number == 0 {
		return nil // the caller goes by addresses alone, or there is no roster to go by
	}
	r := m.covering(ctx, inForce)
	if r == nil {
		return code.StaleRoster.Errorf("trade %v is saved, so do not make it again; whether it binds is unknown until a gateway serves roster %d", receipt.ID, inForce.Number)
	}
	parties, err := r.Parties(from.Sign, to, inForce)
	if err == nil && parties.Refusal != "" {
		err = code.UnknownMember.Errorf("trade %v is saved, but binds nobody (%s); if it is still wanted, make it again as a new trade", receipt.ID, parties.Refusal)
	}
	return err
}

// errRetired marks the refusal of a trade that is not saved, and would bind nobody if it ever were.
var errRetired = errors.New("it was not sent")

// checkNotRetired refuses a trade if the Ledger has seen either party's keys retired. It makes no call.
func (l *Ledger) checkNotRetired(from, to Address) error {
	seen := l.named.Load()
	if seen == nil {
		return nil
	}
	parties, _ := seen.roster.Parties(from.Sign, to, seen.ref)
	if r := parties.Refusal; r == member.RetiredAuthor || r == member.RetiredCounterparty {
		return fmt.Errorf("%w, so %w", code.UnknownMember.Errorf("the trade would bind nobody (%s)", r), errRetired)
	}
	return nil
}
