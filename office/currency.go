package office

import "tidewater.example/sealed/internal/net/officeapi"

// A backlog says whether frames may be waiting at the office, or on the way, because the member was not reading.
type backlog int

const (
	// noBacklog holds while the member reads frames as they come. A full buffer leads to overrun.
	noBacklog backlog = iota
	// overrun lasts until the buffer is empty, which proves nothing, since the office may still be sending. The member then pings.
	overrun
	// probing lasts until a pong says that the stream has caught up.
	probing
)

// A currency decides whether one connection is up to date. See News.Current.
type currency struct {
	through uint64 // the ledger's last position when the session began
	stale   bool   // by the last pong, since a trade says nothing of how many more the office lacks
	backlog backlog
	current bool
}

// An intake is what a session knows once it has verified a burst of frames.
type intake struct {
	frames   int
	pong     *officeapi.Pong // the burst's last, or nil
	position uint64          // that the watch has reached
	waiting  bool            // further frames have come
}

// take reports whether to ping. It asks for one ping for each time that the buffer has been full and has emptied.
func (c *currency) take(in intake) (ping bool) {
	if in.pong != nil {
		c.stale = in.pong.StaleMs > uint64(maxStale.Milliseconds())
	}
	switch {
	case in.frames >= maxUnverified:
		c.backlog = overrun
	case c.backlog == probing && in.pong != nil && in.pong.TimeMs != 0:
		c.backlog = noBacklog
	}
	if c.backlog == overrun && !in.waiting {
		c.backlog, ping = probing, true
	}
	c.current = in.position >= c.through && !c.stale && c.backlog == noBacklog && !in.waiting
	return ping
}
