package client

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// ID returns the digest of genesis, by which signatures name the ledger.
func (l *Ledger) ID() digest.Hash { return l.verifier.Ledger() }

// Keys returns the member's secrets, for layers above the ledger that sign in its name.
func (m *Member) Keys() *Keys { return m.keys }

// AllKeys is Keys, followed by the former keys that the member holds.
func (m *Member) AllKeys() []*Keys { return m.allKeys() }

// Addresses returns the member's address, and then those of the former keys that it holds.
func (m *Member) Addresses() (addresses []Address) {
	for _, keys := range m.allKeys() {
		addresses = append(addresses, keys.Address())
	}
	return addresses
}

// Name returns the name under which the member's keys were admitted, which never
// changes. It needs the network only if the roster at hand is too old to have them.
func (m *Member) Name(ctx context.Context) (string, error) {
	if card, ok := m.ledger.Roster().ByKey(m.Address().Sign); ok {
		return card.Name, nil
	}
	r, _, err := m.RosterInForce(ctx)
	if err != nil {
		return "", err
	}
	if card, ok := r.ByKey(m.Address().Sign); ok {
		return card.Name, nil
	}
	return "", code.UnknownMember.Errorf("this member's key is not on the roster in force; have its card admitted")
}

// A Grant lets the holder of a grant key read a range of positions.
type Grant = genesis.Grant

// Grants returns everybody's grants, as of a tip that a quorum of dealers signs during the call.
func (m *Member) Grants(ctx context.Context) ([]Grant, error) {
	record, err := withQuorum(ctx, m, m.currentRegistry)
	if err != nil {
		return nil, err
	}
	return record.Grants, nil
}
