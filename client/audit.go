package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// An AuditSecret is the secret of one of the ledger's audit keys.
type AuditSecret = share.AuditSecret

// An auditKeyring holds the audit keys that a member has taken from the boxes of its grant.
type auditKeyring struct {
	secrets sync.Map // by public key
}

// open returns the secret of an audit key if the keyring has it, or r has a good box of it.
func (k *auditKeyring) open(keys *Keys, r *genesis.Registry, key group.Encoded) (*AuditSecret, bool) {
	if known, ok := k.secrets.Load(key); ok {
		return known.(*AuditSecret), true
	}
	secret, ok := r.OpenBox(keys, key)
	if ok {
		k.secrets.Store(key, secret)
	}
	return secret, ok
}

// AuditSecret returns the secret of an audit key from the member's box. A secret proves itself, so any registry
// that has a good box will do. Only the registry of a proven tip shows that there is none, since a gateway can hide a decree.
func (r *relay) AuditSecret(ctx context.Context, key group.Encoded) (*AuditSecret, error) {
	m := r.member
	if secret, ok := m.audit.open(m.keys, &m.ledger.genesis.Registry, key); ok {
		return secret, nil
	}
	record, _, err := m.registry(ctx, r.gateway, new(ledger.Header))
	if err != nil {
		return nil, err
	}
	if secret, ok := m.audit.open(m.keys, &record.Registry, key); ok {
		return secret, nil
	}
	seemsLost := slices.Contains(record.AuditKeys, key) && record.HasLost(key) && len(record.WrittenOff) > 0
	record, err = m.currentRegistry(ctx, r.gateway)
	if errors.Is(err, code.Unconfirmed) && seemsLost {
		// With no quorum, nothing shows that the key has not come back. So its trades count as unavailable, like those whose
		// columns are lost, and any that are written off become gaps once every gateway has failed.
		return nil, code.Unavailable.Errorf("no grant is known to carry audit key %s, and no quorum of dealers says whether that is still so", genesis.AuditKey.Format(key))
	}
	if err != nil {
		return nil, err
	}
	if secret, ok := m.audit.open(m.keys, &record.Registry, key); ok {
		return secret, nil
	}
	if !m.holdsGrant(&record.Registry) {
		return nil, code.Unconfirmed.After(m.ledger.options.Patience/4, "some dealers have yet to hear that the member's grants are revoked")
	}
	if record.HasLost(key) {
		return nil, &lostKeyError{writtenOff: record.WrittenOff, error: code.NoAuditKey.Errorf("no grant carries audit key %s, and without it no trade that was saved under that key opens; "+
			"have the authority issue the grant again with that key at hand or, if nobody has it, write those trades off", genesis.AuditKey.Format(key))}
	}
	return nil, code.NoAuditKey.Errorf("this member's grant carries no good copy of audit key %s, and without it no trade that was saved under that key opens; "+
		"have the authority issue the grant again with that key at hand", genesis.AuditKey.Format(key))
}

// A lostKeyError says that, at a proven tip, no grant carried an audit key. Trades under it that are written off are
// then gaps. Otherwise a few trades that nobody can settle would keep settlement from all later ones.
type lostKeyError struct {
	error
	writtenOff ledger.Spans
}

func (e *lostKeyError) Unwrap() error { return e.error }

func (m *Member) holdsGrant(r *genesis.Registry) bool {
	_, key := m.keys.GrantKey()
	return slices.ContainsFunc(r.Grants, func(g Grant) bool { return g.Key == key })
}

// AuditSecrets returns the audit keys that the member's grant carries, oldest first, and the public halves of
// those that it lacks. It is for giving the authority back a key that it has lost: reading does not need it.
//
// It goes by a tip that is proven during the call or, if the ledger has no quorum, by the last registry that a gateway proves.
// For a member with no grant the error is ErrNotAuthorized. Beside any error, held has the keys that genesis sealed to the member.
func (m *Member) AuditSecrets(ctx context.Context) (held []*AuditSecret, lacking [][32]byte, err error) {
	founding := &m.ledger.genesis.Registry
	r, err := m.latestRegistry(ctx)
	if err == nil && !m.holdsGrant(r) {
		err = code.NotAuthorized.Errorf("this member holds no grant, and only a grant carries the audit keys")
	}
	if err != nil {
		r = founding
	}
	for i, key := range r.AuditKeys {
		if slices.Contains(r.AuditKeys[:i], key) {
			continue
		}
		m.audit.open(m.keys, founding, key) // a grant that was issued again may lack a key that it once had
		if secret, ok := m.audit.open(m.keys, r, key); ok {
			held = append(held, secret)
		} else if err == nil {
			lacking = append(lacking, key)
		}
	}
	return held, lacking, err
}

// latestRegistry returns the registry of a proven tip if it can. Otherwise it returns the latest that a gateway has proven
// meanwhile, which may be from before the last decrees.
func (m *Member) latestRegistry(ctx context.Context) (*genesis.Registry, error) {
	var mu sync.Mutex
	var latest *ledger.RegistryRecord
	record, err := withQuorum(ctx, m, func(ctx context.Context, g *gateway) (*ledger.RegistryRecord, error) {
		sealed, _, err := m.registry(ctx, g, new(ledger.Header))
		mu.Lock()
		if err == nil && (latest == nil || sealed.Decrees > latest.Decrees) {
			latest = sealed
		}
		mu.Unlock()
		return m.currentRegistry(ctx, g)
	})
	if err == nil {
		return &record.Registry, nil
	}
	mu.Lock()
	defer mu.Unlock()
	if latest == nil {
		return nil, err
	}
	return &latest.Registry, nil
}

// sendIfGuarded sends a split that the caller made, at any earlier time, unless its audit key has been replaced. A gateway
// keeps a split even if it refuses it, and a thief of the old key could open that. A trade that is saved already gets its receipt.
func (m *Member) sendIfGuarded(ctx context.Context, g *gateway, s *Split) (*Receipt, error) {
	id := s.Commitment.ID()
	if !m.ledger.lease.holds() {
		if err := m.leaseAt(ctx, g); err != nil {
			return m.savedDespite(ctx, g, &id, err)
		}
	}
	if latest := m.ledger.verifier.Latest(); latest.AuditKeyAt(s.Epoch) == latest.AuditKey() {
		return m.send(ctx, g, id, encodeSplit(s), s.Commitment.Roster)
	}
	if receipt, _ := m.confirmedAt(ctx, g, id); receipt != nil {
		return receipt, nil
	}
	return nil, code.StaleEpoch.Errorf("the split is for epoch %d, whose audit key has been replaced; split the trade again", s.Epoch)
}
