package batch

import (
	"cmp"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
)

// smallCertificates is how many certificates a batch may spend on less than half
// of its unsettled trades while others are still in doubt. Without a limit,
// cheaters could earn a certificate for every ack. Without the exception for
// large ones, they could use up the limit and leave honest trades waiting.
const smallCertificates = 2

// MaxCertificates bounds what Certify issues: the small ones, one for each halving
// of MaxTrades, and the last.
const MaxCertificates = smallCertificates + 10 + 1

// A Tally gathers the acks of one batch. Each trade ends up either in exactly one
// result of Certify, in Lost, or withdrawn; until then it is in doubt.
//
// The caller reports each seat with Add or GiveUp, and then calls Certify. A Tally
// has no clock, and is not safe for concurrent use.
type Tally struct {
	scope share.Scope
	id    ID
	keys  []sign.PublicKey

	acks     []Ack          // by seat
	refusers []quorum.Seats // by trade
	waiting  quorum.Seats   // not heard from
	acked    quorum.Seats
	verified quorum.Seats // signatures are checked only when a certificate needs them
	forged   quorum.Seats

	certified Bitmap // or withdrawn
	small     int
}

// NewTally takes the batch's ID, its number of trades, and each seat's signing key.
func NewTally(scope share.Scope, id ID, count int, keys []sign.PublicKey) *Tally {
	return &Tally{
		scope: scope, id: id, keys: keys, waiting: scope.Size.All(),
		acks: make([]Ack, scope.Size), refusers: make([]quorum.Seats, count),
	}
}

// Add takes the answer that came over an authenticated link from a seat. A seat
// answers once: after an error it counts as given up.
func (t *Tally) Add(seat int, a Ack) error {
	if !t.waiting.Has(seat) {
		return code.Replayed.Errorf("no ack is awaited from seat %d", seat)
	}
	t.waiting.Remove(seat)
	if a.Seat != seat || !a.Refused.Fits(len(t.refusers)) {
		return code.BadBatch.Errorf("the ack of seat %d is not for its delivery", seat)
	}
	t.acks[seat] = a
	t.acked.Add(seat)
	for i := range a.Refused.Each() {
		t.refusers[i].Add(seat)
	}
	return nil
}

// GiveUp stops waiting for a seat.
func (t *Tally) GiveUp(seat int) { t.waiting.Remove(seat) }

// Withdraw gives up the i-th trade, which has no certificate. It is then neither in doubt nor lost.
func (t *Tally) Withdraw(i int) { t.certified.Set(i) }

// Waiting returns the seats that have neither answered nor been given up.
func (t *Tally) Waiting() quorum.Seats { return t.waiting }

// Acked returns the seats whose acks stand.
func (t *Tally) Acked() quorum.Seats { return t.acked }

// Forged returns the seats whose acks were found to have wrong signatures.
func (t *Tally) Forged() quorum.Seats { return t.forged }

// Refusers returns the seats whose acks refuse the i-th trade.
func (t *Tally) Refusers(i int) quorum.Seats { return t.refusers[i] & t.acked }

// Certify returns a certificate and the trades that it is the first to cover, or
// nil if it is not time for one. With linger it holds back while any trade is in
// doubt, so that one certificate may do for all.
func (t *Tally) Certify(linger bool) (*Certificate, Bitmap) {
	for t.acked.Len() >= t.scope.Size.Quorum() {
		ready, doubtful := t.sort()
		small := ready.Len() < doubtful
		if ready.Len() == 0 || doubtful > 0 && linger || small && t.small == smallCertificates {
			break
		}
		seats := t.needed(ready)
		if !t.verify(seats) {
			continue
		}
		if small {
			t.small++
		}
		for i := range ready.Each() {
			t.certified.Set(i)
		}
		return &Certificate{Epoch: t.scope.Epoch, Batch: t.id, Count: len(t.refusers), Acks: t.acksOf(seats)}, ready
	}
	return nil, nil
}

// Bare returns a certificate of any quorum of acks, which need accept no trade, or nil if there is no quorum.
func (t *Tally) Bare() *Certificate {
	var seats quorum.Seats
	for seat := range t.acked.Each() {
		if seats.Add(seat); seats.Len() < t.scope.Size.Quorum() {
			continue
		}
		if t.verify(seats) {
			return &Certificate{Epoch: t.scope.Epoch, Batch: t.id, Count: len(t.refusers), Acks: t.acksOf(seats)}
		}
		seats &= t.acked
	}
	return nil
}

// verify reports whether the acks of these seats are all signed, and drops those that are not.
func (t *Tally) verify(seats quorum.Seats) bool {
	bad := forged(t.scope, t.id, t.acksOf(seats&^t.verified), t.keys)
	t.acked &^= bad
	t.forged |= bad
	t.verified |= seats &^ bad
	return bad == 0
}

// Lost returns the trades that no longer can reach a quorum in this batch. The set
// only grows.
func (t *Tally) Lost() (lost Bitmap) {
	for i := range t.refusers {
		if !t.certified.Has(i) && !t.accept(t.acked|t.waiting, i) {
			lost.Set(i)
		}
	}
	return lost
}

// Accepted reports whether a quorum has accepted the i-th trade, though its certificate may be held back.
func (t *Tally) Accepted(i int) bool { return t.accept(t.acked, i) }

// Done reports whether every trade is certified, lost or withdrawn.
func (t *Tally) Done() bool { return t.certified.Len()+t.Lost().Len() == len(t.refusers) }

// accept reports whether a quorum of these seats do not refuse the i-th trade.
func (t *Tally) accept(seats quorum.Seats, i int) bool {
	return (seats &^ t.refusers[i]).Len() >= t.scope.Size.Quorum()
}

// sort returns the uncertified trades that have a quorum, and counts those that
// may yet get one.
func (t *Tally) sort() (ready Bitmap, doubtful int) {
	for i := range t.refusers {
		switch {
		case t.certified.Has(i):
		case t.accept(t.acked, i):
			ready.Set(i)
		case t.accept(t.acked|t.waiting, i):
			doubtful++
		}
	}
	return ready, doubtful
}

// needed returns acks that give each ready trade a quorum, with none to spare:
// every node pays for each signature. Those that refuse most are dropped first.
func (t *Tally) needed(ready Bitmap) quorum.Seats {
	order := slices.SortedStableFunc(t.acked.Each(), func(a, b int) int {
		return cmp.Compare(t.acks[b].Refused.Len(), t.acks[a].Refused.Len())
	})
	seats := t.acked
	for _, seat := range order {
		seats.Remove(seat)
		for i := range ready.Each() {
			if !t.accept(seats, i) {
				seats.Add(seat)
				break
			}
		}
	}
	return seats
}

func (t *Tally) acksOf(seats quorum.Seats) []Ack {
	acks := make([]Ack, 0, seats.Len())
	for seat := range seats.Each() {
		acks = append(acks, t.acks[seat])
	}
	return acks
}
