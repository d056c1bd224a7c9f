package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/net/failover"
)

// maxLeaseTerm is how long a Ledger splits for a committee after it last had proof that this one sat, unless a round is shorter.
//
// A split holds the whole ciphertext, wrapped for its committee's audit key, and the gateway has it even if it refuses it.
// So this is also how long a replaced audit key can still get new trades. See journal/the-committees-lease.md.
const maxLeaseTerm = 5 * time.Minute

func leaseTerm(g *Genesis) time.Duration {
	return min(maxLeaseTerm, time.Duration(g.RoundSeconds)*time.Second)
}

// A lease records when the latest committee that a Ledger knows was last proven to sit. A proof of the tip shows that,
// and so does the receipt of a new trade. A member that trades within each term therefore makes no call for it.
type lease struct {
	term   time.Duration
	since  atomic.Pointer[time.Time] // nil until the first proof
	asking sync.Map                  // by gateway, a context that ends when the call that asks it for a proof is done, or overdue
}

// renew takes the time at which a call began whose answer was signed during it.
func (l *lease) renew(began time.Time) {
	for {
		held := l.since.Load()
		if held != nil && !began.After(*held) {
			return
		}
		if l.since.CompareAndSwap(held, &began) {
			return
		}
	}
}

// holds goes by both of the machine's clocks. The monotonic one stands still while the machine sleeps, and the other can be set.
func (l *lease) holds() bool {
	since := l.since.Load()
	return since != nil && time.Since(*since) < l.term && time.Since(since.Round(0)).Abs() < l.term
}

// await has a gateway asked for a proof, unless the lease holds. One call asks for all, and another joins it in each patience.
func (l *lease) await(ctx context.Context, g *gateway, patience time.Duration, ask func() error) error {
	for !l.holds() {
		turn, end := context.WithTimeout(context.Background(), patience)
		other, taken := l.asking.LoadOrStore(g, turn)
		if !taken {
			defer end()
			defer l.asking.CompareAndDelete(g, turn)
			if l.holds() { // the last turn ended just before this one
				return nil
			}
			return ask()
		}
		end()
		select {
		case <-other.(context.Context).Done():
			l.asking.CompareAndDelete(g, other)
		case <-ctx.Done():
			return failover.OutOfTime(ctx, "before the roster in force was known")
		}
	}
	return nil
}

// leaseAt has one gateway prove the tip, unless the lease holds. The Ledger then has a header too.
func (m *Member) leaseAt(ctx context.Context, g *gateway) error {
	l := m.ledger
	if err := l.meet(ctx, g, m.credential); err != nil {
		return err
	}
	return l.lease.await(ctx, g, l.options.Patience, func() error {
		_, err := m.awaitedTip(ctx, g)
		return err
	})
}

// takeLease proves the tip, unless the lease holds. That takes a quorum, and a trade that
// is saved needs none. So if there is no quorum, it returns the receipt of the ID, unless that is nil or unknown.
//
// The proof counts as an attempt to save, so that the split which follows avoids a gateway that was silent.
func (m *Member) takeLease(ctx context.Context, id *ID) (*Receipt, error) {
	if m.ledger.lease.holds() {
		return nil, nil
	}
	return anyGateway(ctx, m, saving, func(ctx context.Context, g *gateway) (*Receipt, error) {
		return m.savedDespite(ctx, g, id, m.leaseAt(ctx, g))
	})
}
