package store

import (
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Loan reads the parts of one batch into memory that is used again. It is for a reader of a single trade, who needs
// a few hundred of those bytes. Reads spread over the history would otherwise make garbage of two
// whole records each, and push the recent ones out of the cache. It is not safe for concurrent use.
type Loan struct {
	store                    *Store
	manifest, columns, block []byte
}

var loans = sync.Pool{New: func() any { return new(Loan) }}

// Borrow begins a loan.
func (s *Store) Borrow() *Loan {
	l := loans.Get().(*Loan)
	l.store = s
	return l
}

// Return ends the loan. Nothing that it gave may be used afterwards.
func (l *Loan) Return() {
	l.store = nil
	loans.Put(l)
}

// Block is [Store.Block]. Its result lasts until the next call.
func (l *Loan) Block(height uint64) (*ledger.Block, error) {
	return l.store.blockInto(height, &l.block)
}

// Manifest is [Store.Manifest]. Its result lasts until the next call.
func (l *Loan) Manifest(id batch.ID) (*batch.Manifest, error) {
	return lend[batch.Manifest](l.store, pendingKey{manifests, id}, &l.manifest)
}

// Columns is [Store.Columns]. Its result lasts until the next call.
func (l *Loan) Columns(id batch.ID) ([]batch.Column, error) {
	list, err := lend[columnList](l.store, pendingKey{columns, id}, &l.columns)
	if err != nil {
		return nil, err
	}
	return *list, nil
}

func lend[T any, P wire.Pointer[T]](s *Store, k pendingKey, buffer *[]byte) (P, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	return readPart[T, P](s, k, buffer)
}
