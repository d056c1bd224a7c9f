package agenda

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	quotaBytes = 64 << 20
	batchBytes = 16 << 10 // what a batch costs beyond its trades
	forgiveIn  = time.Minute
)

// A Quota bounds what each gateway may have a dealer store without getting it
// ordered. An honest gateway has a second's worth outstanding; a lying one can
// have each disk write about a megabyte a second, up to the store's bound on pending batches.
// The zero value is ready for use, by one goroutine at a time.
type Quota struct {
	charges map[batch.ID]charge
	owed    map[sign.PublicKey]int
	swept   time.Time
}

type charge struct {
	gateway sign.PublicKey
	bytes   int
	at      time.Time
}

// Charge counts a batch against its gateway, or refuses it. The size is the gateway's
// unchecked claim, so a repeat that claims more pays the difference.
func (q *Quota) Charge(gateway sign.PublicKey, id batch.ID, bytes int, now time.Time) error {
	if q.charges == nil {
		q.charges, q.owed = make(map[batch.ID]charge), make(map[sign.PublicKey]int)
	}
	if now.Sub(q.swept) > time.Second {
		q.swept = now
		for id, c := range q.charges {
			if now.Sub(c.at) > forgiveIn {
				q.Refund(id)
			}
		}
	}
	bytes += batchBytes
	due := bytes - q.charges[id].bytes
	if due <= 0 {
		return nil
	}
	if q.owed[gateway]+due > quotaBytes {
		return code.Overloaded.After(time.Second, "this gateway has too much that is not ordered")
	}
	q.charges[id] = charge{gateway, bytes, now}
	q.owed[gateway] += due
	return nil
}

// Refund takes back the charge for a batch that was ordered.
func (q *Quota) Refund(id batch.ID) {
	if c, ok := q.charges[id]; ok {
		q.owed[c.gateway] -= c.bytes
		delete(q.charges, id)
	}
}

// Debtors returns the gateways that have had a batch stored lately, and not yet ordered.
func (q *Quota) Debtors(now time.Time) (gateways []sign.PublicKey) {
	for _, c := range q.charges {
		if now.Sub(c.at) <= forgiveIn && !slices.Contains(gateways, c.gateway) {
			gateways = append(gateways, c.gateway)
		}
	}
	return gateways
}
