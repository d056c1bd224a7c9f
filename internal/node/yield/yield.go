// Package yield decides when a node that is catching up makes way for its pool's dealer. Whatever others claim, it does so
// only for a bounded time, and columns never come more slowly than at a floor. It has no clock, socket or goroutine.
// See journal/a-site-returns.md.
package yield

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

const (
	// A standby that is heavyBacklog trades behind leaves its manifests to its pool for FeedFor, once in each feedEvery.
	// That backlog is 5 s of the peak, and the wait is within what docs/spec/fetching.md allows for it.
	heavyBacklog = 100_000
	FeedFor      = 8 * time.Second
	feedEvery    = 2 * time.Minute

	// Floor is the bytes of columns a second that a node fetches in any case. It is twice what the peak adds.
	Floor = 4 << 20
	// A node keeps to the floor for at most SlowFor in each slowEvery.
	SlowFor   = time.Minute
	slowEvery = 10 * time.Minute

	// A dealer is strained for strainLife after its mean time to sign for a column was over slowSigning.
	// A shorter life lets the whole pool loose after a few seconds, which strains the dealer again.
	slowSigning = 150 * time.Millisecond
	strainLife  = 30 * time.Second
)

// A lease is a spell that can begin once in so long.
type lease struct{ began time.Time }

// begin starts a spell if one is due, and reports whether it did.
func (l *lease) begin(now time.Time, every time.Duration) bool {
	if now.Sub(l.began) < every {
		return false
	}
	l.began = now
	return true
}

// Feeding decides when a standby takes its manifests from its pool. It is not safe for concurrent use.
type Feeding struct{ lease lease }

// Begins reports whether a spell of FeedFor begins now, for a standby that seems to be so many trades behind.
func (f *Feeding) Begins(now time.Time, backlog uint64) bool {
	return backlog >= heavyBacklog && f.lease.begin(now, feedEvery)
}

// Feeders returns the mates that a standby takes manifests from, nearest first. The pool is a binary tree with its
// dealer at the root, so that no node feeds more than two, and the last standby of ten is three steps away.
func Feeders(pool []committee.Node, dealer committee.Node, self sign.PublicKey) (feeders []committee.Node) {
	standbys := slices.DeleteFunc(slices.Clone(pool), func(n committee.Node) bool { return n.Key == dealer.Key })
	tree := slices.Insert(standbys, 0, dealer)
	for place := slices.IndexFunc(tree, func(n committee.Node) bool { return n.Key == self }); place > 0; {
		place = (place - 1) / 2
		feeders = append(feeders, tree[place])
	}
	return feeders
}

// Strain tells whether saving suffers at a dealer. It is not safe for concurrent use.
type Strain struct {
	mean  time.Duration
	until time.Time
}

// Signed notes how long the dealer took to sign for a live column, and whether it was catching up on blocks meanwhile.
func (s *Strain) Signed(now time.Time, took time.Duration, behind bool) {
	s.mean += (took - s.mean) / 8
	if behind || s.mean > slowSigning {
		s.until = now.Add(strainLife)
	}
}

// Holds reports whether the dealer is strained. On an idle ledger it never is.
func (s *Strain) Holds(now time.Time) bool { return now.Before(s.until) }

// A Budget rations the columns that a node fetches while its dealer is strained. It is not safe for concurrent use.
type Budget struct {
	floor *rate.Limiter
	lease lease
}

// NewBudget returns a budget that holds one second of the floor.
func NewBudget() *Budget { return &Budget{floor: rate.NewLimiter(Floor, Floor)} }

// Allows reports whether the node may ask for so many bytes now. It calls strained only if the floor does not cover them.
func (b *Budget) Allows(now time.Time, bytes int, strained func() bool) bool {
	if b.floor.AllowN(now, min(bytes, Floor)) || !strained() {
		return true
	}
	b.lease.begin(now, slowEvery)
	return now.Sub(b.lease.began) >= SlowFor
}
