package check

import (
	"slices"
	"sort"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// An ordering is a batch that the ledger lists, once or more.
type ordering struct {
	manifest     *batch.Manifest
	certificates []*batch.Certificate
}

func (o *Order) keep(b *ledger.Block, manifests []*batch.Manifest) {
	if o.Sealed = append(o.Sealed, b); b.Body.Next != nil {
		o.Committees = append(o.Committees, b.Body.Next)
	}
	for i, m := range manifests {
		c := &b.Body.Entries[i].Certificate
		if o.batches[c.Batch] == nil {
			o.batches[c.Batch] = &ordering{manifest: m}
		}
		o.batches[c.Batch].certificates = append(o.batches[c.Batch].certificates, c)
	}
}

// Scope returns what the shares of an epoch are bound to.
func (o *Order) Scope(epoch uint64) share.Scope {
	return share.Scope{Ledger: o.Ledger, Epoch: epoch, Size: o.Committees[0].Size()}
}

// Lists reports whether a block lists the batch.
func (o *Order) Lists(id batch.ID) bool { return o.batches[id] != nil }

// Commitment returns that of a trade in a block's entry, if there is one.
func (o *Order) Commitment(height uint64, entry, index int) (share.Commitment, bool) {
	if height == 0 || height > uint64(len(o.Sealed)) || entry >= len(o.Sealed[height-1].Body.Entries) {
		return share.Commitment{}, false
	}
	m := o.batches[o.Sealed[height-1].Body.Entries[entry].Certificate.Batch].manifest
	if index >= m.Count {
		return share.Commitment{}, false
	}
	return m.At(index), true
}

// Acked reports whether the ledger shows that a seat accepted a trade of a listed batch.
func (o *Order) Acked(id batch.ID, seat, index int) bool {
	return slices.ContainsFunc(o.batches[id].certificates, func(c *batch.Certificate) bool {
		return slices.ContainsFunc(c.Acks, func(a batch.Ack) bool { return a.Seat == seat && !has(a.Refused, index) })
	})
}

// at returns the trade at a position, with its certificate and its index in the batch.
func (o *Order) at(position uint64) (*batch.Certificate, share.Commitment, int) {
	b := o.Sealed[sort.Search(len(o.Sealed), func(i int) bool { return o.Sealed[i].Header.End() > position })]
	entry, index, _ := b.Place(position)
	c := &b.Body.Entries[entry].Certificate
	return c, o.batches[c.Batch].manifest.At(index), index
}
