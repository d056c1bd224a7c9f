package books

import (
	"context"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
)

var errNoMember = code.UnknownMember.Errorf("the office does not find this key on the roster in force")

// An admission says that a card was in force at a tip. It says nothing of later trades. It belongs to one goroutine.
type admission struct {
	tips *tips
	card client.Card
	tip  *provenTip
}

// admit asks for the roster in force, since the one at hand may not know yet that a stolen key was retired.
func (t *tips) admit(ctx context.Context, key client.PublicKey) (*admission, error) {
	tip, err := t.fresh.get(ctx)
	if err != nil {
		return nil, code.Unavailable.Errorf("the office cannot learn which roster is in force (%s)", code.Of(err))
	}
	card, holds := tip.holder(key)
	if !holds {
		return nil, errNoMember
	}
	return &admission{t, card, tip}, nil
}

// holder returns the card in force that has a key.
func (t *provenTip) holder(key client.PublicKey) (_ client.Card, found bool) {
	card, _ := t.roster.ByKey(key)
	card, holds := t.roster.Holder(card.Name, t.Roster.Number)
	return card, holds && card.Sign == key
}

// extendTo fails unless the key was still in force once the trade at a position had been saved.
func (a *admission) extendTo(ctx context.Context, position uint64) error {
	if position < a.tip.End {
		return a.check()
	}
	again, err := a.tips.admit(ctx, a.card.Sign)
	if err != nil {
		return err
	}
	if position >= again.tip.End {
		return code.Unavailable.Errorf("the office has no proof yet that the ledger has reached position %d; ask again", position)
	}
	*a = *again
	return nil
}

// check fails if the office has since seen a tip at which the key is retired. It asks nobody, and tips come every tipEvery.
func (a *admission) check() error {
	latest := a.tips.last()
	if latest.Roster.Number <= a.tip.Roster.Number {
		return nil
	}
	if _, holds := latest.holder(a.card.Sign); !holds {
		return errNoMember
	}
	a.tip = latest
	return nil
}
