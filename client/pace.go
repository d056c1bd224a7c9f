package client

import (
	"sync"
	"time"
)

const (
	// callsPerHedge bounds what early hedges add to the load of a ledger that is
	// slow for everyone. Only a call that succeeds earns a part of one.
	callsPerHedge = 20
	// maxHedges can be saved up: enough for the calls that a busy process has at
	// one gateway when that stands still.
	maxHedges = 1024

	// medianStep is the part of itself by which the median moves with each call.
	// One batch's receipts, which come together, should hardly move it.
	medianStep = 256
)

// A pace is how long calls of one duty usually take, at any gateway, and the
// budget for hedging those that take much longer.
type pace struct {
	mu     sync.Mutex
	least  time.Duration // the lowest that the median goes
	median time.Duration
	earned int // calls, towards hedges
}

// newPace starts with one hedge in hand and expects prompt answers. A controller that trades
// twice a minute would take hours to learn that, and its gateway may fall silent sooner.
func newPace(patience time.Duration) *pace {
	return &pace{least: patience / 4, median: patience / 4, earned: callsPerHedge}
}

// succeeded notes how long a good answer took.
func (p *pace) succeeded(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	step := p.median / medianStep
	if took < p.median {
		step = -step
	}
	p.median = max(p.median+step, p.least)
	p.earned = min(p.earned+1, maxHedges*callsPerHedge)
}

// overdue is the wait past which another gateway is likely to do better.
func (p *pace) overdue() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return 2 * p.median
}

// spend takes one hedge from the budget, if there is one.
func (p *pace) spend() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.earned < callsPerHedge {
		return false
	}
	p.earned -= callsPerHedge
	return true
}
