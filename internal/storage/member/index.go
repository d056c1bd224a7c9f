package member

import (
	"fmt"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// maxUnindexed is how many of a roster's last cards may be searched one by one.
const maxUnindexed = 64

// An index finds a roster's first cards. It never changes, so later rosters share it until they have many more.
type index struct {
	byName map[string]int // each name's last card
	byKey  map[sign.PublicKey]int
}

// newIndex checks all of a roster's cards, and indexes them.
func newIndex(r *Roster) (*index, error) {
	x := &index{make(map[string]int, len(r.Cards)), make(map[sign.PublicKey]int, len(r.Cards))}
	readKeys := make(map[group.Encoded]bool, len(r.Cards))
	for i, c := range r.Cards {
		var namesake *Card
		if before, named := x.byName[c.Name]; named {
			namesake = &r.Cards[before]
		}
		_, listed := x.byKey[c.Sign]
		if err := r.checkCard(i, namesake, listed || readKeys[c.Read]); err != nil {
			return nil, err
		}
		x.byName[c.Name], x.byKey[c.Sign], readKeys[c.Read] = i, i, true
	}
	return x, nil
}

// extended checks the cards of r from first on, and returns an index for r. That of the earlier cards is x, which may be nil.
func (x *index) extended(r *Roster, first int) (*index, error) {
	if x == nil || len(r.Cards) > len(x.byKey)+maxUnindexed {
		return newIndex(r)
	}
	for i := first; i < len(r.Cards); i++ {
		var namesake *Card
		c, keyTaken := &r.Cards[i], false
		if before := x.lastNamed(r.Cards[:i], c.Name); before >= 0 {
			namesake = &r.Cards[before]
		}
		for k := range i {
			keyTaken = keyTaken || r.Cards[k].Sign == c.Sign || r.Cards[k].Read == c.Read
		}
		if err := r.checkCard(i, namesake, keyTaken); err != nil {
			return nil, err
		}
	}
	return x, nil
}

// checkCard applies the rules to one card, given the last one before it of that name, if any.
func (r *Roster) checkCard(i int, namesake *Card, keyTaken bool) error {
	c := &r.Cards[i]
	if err := committee.CheckName(c.Name); err != nil {
		return fmt.Errorf("name: that of cards[%d] %w", i, err)
	}
	switch {
	case c.Since > r.Number || c.Retired() && (c.Until <= c.Since || c.Until > r.Number):
		return fmt.Errorf("period: a card of %s cannot hold from roster %d until roster %d", c.Name, c.Since, c.Until)
	case namesake != nil && (!namesake.Retired() || namesake.Until > c.Since):
		return fmt.Errorf("name: %s would have two cards at once; remove that member first, or replace its key", c.Name)
	case keyTaken:
		return fmt.Errorf("key: a key of %s is on an earlier card, and no key is admitted twice; ask for a card from a new profile", c.Name)
	}
	return nil
}

// lastNamed returns the place of the last of the cards with a name, or -1.
func (x *index) lastNamed(cards []Card, name string) int {
	return lookUp(cards, len(x.byKey), x.byName, name, func(c *Card) string { return c.Name })
}

// withKey returns the place of the card with a signing key, or -1.
func (x *index) withKey(cards []Card, key sign.PublicKey) int {
	return lookUp(cards, len(x.byKey), x.byKey, key, func(c *Card) sign.PublicKey { return c.Sign })
}

// lookUp returns the place of the last card with a key, or -1. The map has the first so many cards.
func lookUp[K comparable](cards []Card, indexed int, places map[K]int, key K, keyOf func(*Card) K) int {
	for i := len(cards) - 1; i >= indexed; i-- {
		if keyOf(&cards[i]) == key {
			return i
		}
	}
	if i, ok := places[key]; ok {
		return i
	}
	return -1
}
