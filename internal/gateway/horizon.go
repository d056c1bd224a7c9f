package gateway

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Dealers keep the sitting epoch and the one before on their disks. Anything older may be in an archive that is slow or
// away. Queries about that wait in queues of their own, and are left out of the dealers' timings, so that they slow no others.

// An age says whether a query is about history that a dealer may have archived.
type age bool

const (
	onDisk        age = false
	maybeArchived age = true
)

// horizon returns the last header that a dealer may have archived. A gateway that has
// just started knows only the sitting committee, and takes the last before that.
func (e *epoch) horizon() *ledger.Header {
	for epoch := max(e.scope.Epoch, 1) - 1; epoch > 0 && epoch <= e.scope.Epoch; epoch++ {
		if c, err := e.g.verifier.Committee(epoch); err == nil && c.Proof != nil {
			return &c.Proof.Last().Header
		}
	}
	return new(ledger.Header)
}

// ageOfBlock takes a block's height, or else one of its positions.
func (e *epoch) ageOfBlock(height, position uint64) age {
	if height == 0 {
		return position < e.horizon().End()
	}
	return height <= e.horizon().Height
}

// ageOfTrade goes by the trade's birth, or if it has none by one dealer's word for its position. A false
// one misleads only about that trade. A dealer that is slow, or of an earlier build, leaves it among the recent ones.
func (e *epoch) ageOfTrade(ctx context.Context, id share.ID) (age, error) {
	if !id.Undated() {
		return id.Birth() < share.BirthAt(time.UnixMilli(int64(e.horizon().TimeMs))), nil
	}
	dealers := e.witnesses()
	if len(dealers) == 0 || e.ageOfBlock(0, 1) == onDisk {
		return onDisk, nil
	}
	done, err := e.g.limiters.send(ctx, lookingUp, 1)
	if err != nil {
		return onDisk, err
	}
	asking, cancel := context.WithTimeout(ctx, e.hedge(lookupHedge))
	defer cancel()
	position, err := dealers[0].Position(asking, id)
	done(nil)
	if err != nil || position == 0 {
		return onDisk, nil
	}
	return e.ageOfBlock(0, position), nil
}

// of returns the queue for a kind of query about history of this age.
func (a age) of(kind queryKind) queryKind {
	if a == maybeArchived {
		return kind + queryKinds
	}
	return kind
}

// timedFor is timed, unless the answers may come from archives.
func timedFor[T any](a age, e *epoch, ask func(context.Context, remote.Node) (T, error)) func(context.Context, remote.Node) (T, error) {
	if a == maybeArchived {
		return ask
	}
	return timed(e, ask)
}
