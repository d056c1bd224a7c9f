package books

// A member that hears that its offer has lapsed sells that energy again, so an index that merely finds nothing is not believed.
// A deal's ID begins with its expiry, which makes the deals of one expiry a range of that index, and a list with a sum.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/recent"
)

const (
	// expiryBytes is the length of the expiry in a deal's ID.
	expiryBytes = 4
	// maxKnownExpiring is the size of one generation of knownExpiries. Each deal takes 32 bytes.
	maxKnownExpiring = 1 << 20
)

func byExpiry(id []byte) list {
	return list{name: "expiring", minor: int64(binary.BigEndian.Uint32(id))}
}

// knownExpiries keeps the lists that were proven lately. A market's offers may all expire together, and each that lapses is asked about.
type knownExpiries struct {
	mu     sync.Mutex
	byList *recent.Map[list, *expiring]
}

// An expiring is all deals of one expiry, for as long as their list has this sum.
type expiring struct {
	sum   int64
	deals []deal.ID // in order
}

func compareIDs(a, b deal.ID) int { return bytes.Compare(a[:], b[:]) }

// proveAbsent fails unless the books have no acceptance of a deal.
func (k *knownExpiries) proveAbsent(v *view, id deal.ID) error {
	if v.trusting { // unchecked deals are in no list
		return nil
	}
	known, err := k.of(v, id)
	if err != nil {
		return err
	}
	if _, has := slices.BinarySearchFunc(known.deals, id, compareIDs); has {
		return v.damaged("an index of deals lacks a row")
	}
	return nil
}

// of returns the deals that expire with one.
func (k *knownExpiries) of(v *view, id deal.ID) (*expiring, error) {
	whole, written := byExpiry(id[:]), int64(0)
	const query = `SELECT sum FROM sums WHERE list = $1 AND major = 0 AND member = '' AND minor = $2`
	if err := v.query(query, []any{whole.name, whole.minor}, []any{&written}, func() {}); err != nil {
		return nil, err
	}
	k.mu.Lock()
	known, found := k.byList.Get(whole)
	k.mu.Unlock()
	if found && known.sum == written {
		return known, nil
	}
	known, err := v.expiringWith(id)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.byList.Put(whole, known, 4+len(known.deals))
	return known, nil
}

func (v *view) expiringWith(id deal.ID) (_ *expiring, err error) {
	first := id[:expiryBytes]
	last := slices.Concat(first, bytes.Repeat([]byte{0xff}, len(id)-expiryBytes))
	var sold sale
	read, whole := new(expiring), byExpiry(first)
	read.sum, err = v.rows(&sold, `deal BETWEEN $1 AND $2`, []any{first, last}, func() { read.deals = append(read.deals, deal.ID(sold.deal)) })
	if err != nil {
		return nil, err
	}
	slices.SortFunc(read.deals, compareIDs)
	return read, v.checkSum(read.sum, whole, whole.minor)
}
