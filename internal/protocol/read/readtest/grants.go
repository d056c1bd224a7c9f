package readtest

import (
	"context"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Grant lets a member read from a position on, from now on.
func (w *World) Grant(who *share.Keys, from uint64) { w.GrantSpan(who, from, 0) }

// GrantSpan is Grant for the positions up to another.
func (w *World) GrantSpan(who *share.Keys, from, to uint64) {
	_, key := who.GrantKey()
	w.Decree(&ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: from, To: to}})
}

// SetAuditKey decrees a new audit key, which the next Handover brings in.
func (w *World) SetAuditKey() {
	secret := share.NewAuditSecret()
	w.mu.Lock()
	w.AuditKeys = append(w.AuditKeys, secret)
	w.mu.Unlock()
	w.Decree(&ledger.Decree{Act: ledger.SetAuditKey, AuditKey: secret.Public()})
}

// AuditSecret implements read.Source, for a reader that has all of AuditKeys.
func (w *World) AuditSecret(_ context.Context, key group.Encoded) (*share.AuditSecret, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	for _, secret := range w.AuditKeys {
		if secret.Public() == key {
			return secret, nil
		}
	}
	return nil, code.NoAuditKey.Errorf("the world has lost that audit key")
}

// Decree orders a decree, which needs no endorsements here. Unless it has boxes, it gets those that are due.
func (w *World) Decree(d *ledger.Decree) {
	w.mu.Lock()
	defer w.mu.Unlock()
	record := *w.record.Load()
	record.Decrees++
	d.Number, record.Grants = record.Decrees, slices.Clone(record.Grants)
	if d.Boxes == nil {
		d.Boxes = genesis.FillBoxes(d.BoxesDue(&record.Registry), w.AuditKeys...)
	}
	switch d.Act {
	case ledger.SetAuditKey:
		record.AuditKeys = append(slices.Clip(record.AuditKeys), d.AuditKey)
	case ledger.IssueGrant:
		record.Grants = append(record.Grants, d.Grant)
	case ledger.WriteOff:
		record.WrittenOff = record.WrittenOff.With(d.Lost...)
	case ledger.RevokeGrant:
		record.Grants = slices.DeleteFunc(record.Grants, func(g genesis.Grant) bool { return g.Key == d.Grant.Key })
	}
	record.PutBoxes(d.Boxes)
	w.record.Store(&record)
	w.append(&Block{Block: &ledger.Block{Body: ledger.Body{Notes: []ledger.Note{{Decree: d}}}}})
}

func (w *World) granted(key group.Encoded, position uint64) bool {
	return w.record.Load().Granted(key, position)
}

// Registry returns the proof of the registry after a block.
func (w *World) Registry(height uint64) *ledger.RegistryProof {
	w.mu.RLock()
	defer w.mu.RUnlock()
	b := w.blocks[height-1]
	return &ledger.RegistryProof{Header: b.Header, Seal: b.Seal, Record: *w.records[height-1]}
}
