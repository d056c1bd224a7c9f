package peer

import (
	"cmp"
	"slices"
)

// Hundreds of outsiders may lie, so what each may hold must not simply add up.
// Nor may they only share a pool, which would go to whoever is quickest. So of open
// calls and of unread replies each is sure of a little, and has more while a pool
// lasts. Each standing has pools of its own.

// An allowance bounds what one accepted link may have in hand.
type allowance struct {
	calls        int
	requestBytes int // in one request, and in all open calls
	replyBytes   int // waiting to be written
}

var (
	forInsiders  = allowance{calls: 512, requestBytes: 64 << 20, replyBytes: 64 << 20}
	forOutsiders = allowance{calls: 512, requestBytes: recordSize, replyBytes: 64 << 20}
	// There must be room for two replies: one that has arrived may still be counted.
	forStrangers = allowance{calls: 4, requestBytes: 64 << 10, replyBytes: 16 << 20}
)

const (
	sureCalls   = 4    // on each link of an outsider
	pooledCalls = 4096 // on all of them

	sureUnread   = 512<<10 + burstSize // for each key
	pooledUnread = 256 << 20           // for each standing
	reviewEvery  = 16 << 20            // bytes answered
)

func (l *Links) allowanceOf(s Standing) allowance {
	switch s {
	case Insider:
		return forInsiders
	case Outsider:
		allowed := forOutsiders
		if l.open[Outsider].Load() >= pooledCalls {
			allowed.calls = sureCalls
		}
		return allowed
	}
	return forStrangers
}

// account counts a frame that is about to be queued.
func (l *Links) account(to *guest, bytes int) {
	replied := l.replied.Add(int64(bytes))
	if to.backlog() == 0 {
		to.drained.Store(replied)
	}
	if replied/reviewEvery != (replied-int64(bytes))/reviewEvery {
		l.review()
	}
}

// review cuts the unread replies back to their pools. Of the keys that have more
// than they are sure of, it closes the links that have had a queue for longest.
func (l *Links) review() {
	type queue struct {
		*guest
		from  Caller
		bytes int
		since int64
	}
	var queues []queue
	ofKey := make(map[Caller]int)
	for _, g := range l.hosted() {
		if bytes, from := g.backlog(), g.caller.Load(); bytes > 0 && from != nil && g.ctx.Err() == nil {
			bytes += burstSize // a writer that is stuck holds its buffer
			queues = append(queues, queue{g, *from, bytes, g.drained.Load()})
			ofKey[*from] += bytes
		}
	}
	slices.SortFunc(queues, func(a, b queue) int { return cmp.Compare(b.since, a.since) })
	var pools [standings]int
	for _, q := range queues {
		if ofKey[q.from] <= sureUnread {
			continue
		}
		pool := &pools[q.from.Standing]
		if *pool += q.bytes; *pool > pooledUnread {
			q.drop(errUnread)
		}
	}
}
