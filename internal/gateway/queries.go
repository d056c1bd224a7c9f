package gateway

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/gateway/admission"
)

// A queryKind is a class of call that waits for the dealers, or for a pacer. Each has a fair queue of its
// own, so that a crowd of readers holds up neither settlement nor a member who must learn what became of a trade.
type queryKind int

const (
	lookingUp queryKind = iota
	readingOne
	readingMany
	fetchingOne  // an old block, or the registry
	fetchingPage // of old blocks
	sendingBulk
	savingStray
	queryKinds

	// queues counts a second one of each kind, for old history: see age.
	queues = 2 * queryKinds
)

// queueBounds sizes each kind's window. A place is one call, except that a read of many trades takes one for each
// answerBytes too. A fetch keeps the gateway itself busy, with checking up to megabytes, so there may be only few.
var queueBounds = [queryKinds]admission.Bounds{
	lookingUp:    {Least: 8, Open: 1024, Most: 1024},
	readingOne:   {Least: 8, Open: 1024, Most: 1024},
	readingMany:  {Least: 8, Open: 32, Most: 4096},
	fetchingOne:  {Least: 8, Open: 128, Most: 128},
	fetchingPage: {Least: 8, Open: 16, Most: 16},
	sendingBulk:  {Least: 8, Open: 8, Most: 8},
	savingStray:  {Least: 8, Open: 8, Most: 8},
}

const (
	// tradesPerQuery is how many trades a second earn each queue one call, while queries yield to trades.
	// A read costs the dealers several trades' work, and passes through none of their queues. Left alone, reads
	// would take all of a busy dealer's time, and still look prompt.
	tradesPerQuery = 32
	// usualManyPlaces is the places of a usual read of many trades.
	usualManyPlaces = 8
)

// adjustQueues ends a tick, and lets each queue serve about so many calls at once at most.
func (l *limiters) adjustQueues(calls int, now time.Time) {
	for kind, q := range l.queues {
		if queryKind(kind)%queryKinds == readingMany {
			q.Adjust(calls*usualManyPlaces, now)
		} else {
			q.Adjust(calls, now)
		}
	}
}

// send waits for places for a query of the visit in ctx, which it holds until done is called.
func (l *limiters) send(ctx context.Context, kind queryKind, places int) (done func(error), err error) {
	member := ctx.Value(visitKey{}).(*visit).member
	release := l.queues[kind].Acquire(ctx, member.class, &member.queries[kind], places)
	if release == nil {
		return nil, l.dealersBusy(ctx, kind)
	}
	return func(err error) { release(code.Of(err) != code.Overloaded && ctx.Err() == nil) }, nil
}

// dealersBusy turns away a query of the visit in ctx.
func (l *limiters) dealersBusy(ctx context.Context, kind queryKind) error {
	member := ctx.Value(visitKey{}).(*visit).member
	return overloaded(l.queues[kind].Book(member.class, &member.queries[kind], time.Now()))
}

// pace waits until the visit in ctx may be sent so many bytes of bulk data. Members take turns.
func (l *limiters) pace(ctx context.Context, bytes int) error {
	done, err := l.send(ctx, sendingBulk, 1)
	if err != nil {
		return err
	}
	defer done(nil)
	if l.bulk.WaitN(ctx, min(bytes, admission.BulkBurst)) != nil { // the caller's deadline comes first
		return l.dealersBusy(ctx, sendingBulk)
	}
	return nil
}
