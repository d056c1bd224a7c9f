package client

import (
	"context"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

// Pledge ties a key to some content for ever, for an act that saves no trade of its own, such as an offer. It returns the receipt
// of the key's one trade, with ErrReplayed if that pledges other content. Errors with no receipt are as for [Member.Place].
//
// The trade holds nothing and names no member, so it is in nobody's inbox. Its author is a key that follows from the
// content, which lets a repeat check it by its tag alone. A key that Withdraw has ended passes for a pledge of any content.
func (m *Member) Pledge(ctx context.Context, key string, content []byte) (*Receipt, error) {
	p := &placement{member: m, order: emptyOrder(key), intent: toEnd, author: pledger(m.keys, key, content)}
	receipt, err := p.run(ctx)
	if receipt == nil {
		return nil, err
	}
	saved := &receipt.verified.Commitment
	agrees := func(card *Keys) bool { return pledger(card, key, content).Authored(saved) || card.Authored(saved) }
	if !slices.ContainsFunc(m.allKeys(), agrees) {
		return receipt, code.Replayed.Errorf("the key has trade %v, which pledges it to something else", receipt.ID)
	}
	return receipt, nil
}

// pledger returns the author of a card's pledge. Nobody without that card's seed can test a guess of the content.
func pledger(card *Keys, key string, content []byte) *Keys {
	seed := share.SeedOf(card)
	return NewKeys(digest.Sum(digest.Pledger, seed[:], digest.U64(uint64(len(key))), []byte(key), content))
}
