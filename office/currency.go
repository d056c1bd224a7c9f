package office

import (
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
)

// A backlog says whether frames may be waiting at the office, or on the way, because the member or its link has been too slow.
type backlog int

const (
	// noBacklog holds while the member reads frames as they come. A full buffer leads to overrun, and so do
	// trades that keep coming back to back, and the office's word that the stream has fallen behind.
	noBacklog backlog = iota
	// overrun lasts until the buffer is empty, which proves nothing, since the office may still be sending. The member then pings.
	overrun
	// probing lasts until a pong says that the stream has caught up.
	probing
)

// Trades come back to back once so many bursts in a row have each come soon after the last. A member with a trade in five seconds has that once in a thousand.
const (
	backToBack = 4
	soonAfter  = time.Second
)

// A currency decides whether one connection is up to date. See News.Current.
type currency struct {
	through uint64 // the ledger's last position when the session began
	stale   bool   // by the last pong, since a trade says nothing of how many more the office lacks
	backlog backlog
	current bool

	live       bool      // the last pong was of a stream that had caught up
	lastTrades time.Time // when some last came
	run        int       // the bursts of trades in a row that came soon after another
}

// An intake is what a session knows once it has verified a burst of frames.
type intake struct {
	frames   int
	full     bool            // they had filled the queue by their bytes
	pong     *officeapi.Pong // the burst's last, or nil
	position uint64          // that the watch has reached
	waiting  bool            // further frames have come
	tradesAt time.Time       // when its trades came, or zero if it has none
}

// take reports whether to ping. It asks for no ping while one is unanswered, unless the buffer has been full again.
func (c *currency) take(in intake) (ping bool) {
	suspect := c.noteTrades(in.tradesAt)
	if in.pong != nil {
		c.stale = in.pong.StaleMs > uint64(maxStale.Milliseconds())
		suspect = suspect || c.live && in.pong.TimeMs == 0
		c.live = in.pong.TimeMs != 0
	}
	switch {
	case in.frames >= maxUnverified, in.full, c.backlog == noBacklog && suspect:
		c.backlog = overrun
	case c.backlog == probing && in.pong != nil && c.live:
		c.backlog = noBacklog
	}
	if c.backlog == overrun && !in.waiting {
		c.backlog, ping = probing, true
	}
	c.current = in.position >= c.through && !c.stale && c.backlog == noBacklog && !in.waiting
	return ping
}

// noteTrades reports whether trades are coming back to back. A narrow link gives them so, with nothing else to show that more are on it.
func (c *currency) noteTrades(at time.Time) bool {
	if at.IsZero() {
		return false
	}
	c.run++
	if at.Sub(c.lastTrades) >= soonAfter {
		c.run = 0
	}
	c.lastTrades = at
	return c.run >= backToBack
}
