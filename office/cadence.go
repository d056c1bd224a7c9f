package office

import (
	"bufio"
	"errors"
	"net"
	"os"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
)

const (
	// cadenceTrades is how many trades a cadence goes by. Of trades that come at random, one in 2⁵ is then followed by an early ping.
	cadenceTrades = 5
	// leastLull is well over the time between two blocks, whose trades come together.
	leastLull = time.Second
	// earlyPongTimeout is how long an early ping may go unanswered. The stream has caught up, so no backlog lies ahead of the pong.
	earlyPongTimeout = 5 * time.Second
	// earlyLeaveGap is the least time between two connections that a watch ends early. When all
	// offices are short of CPU, their busy members would otherwise keep going from one to the next.
	earlyLeaveGap = 5 * time.Minute
)

// A cadence is how often a connection has lately brought trades. A busy member would miss thousands while it waited for its
// next routine ping to find a dead office, and would then have to verify them all at once. So a member pings
// early once it has heard nothing for as long as its last few trades took. See journal/a-lost-site.md.
type cadence struct {
	from     time.Time                // before which there is no early ping; it outlasts the connection
	routine  routine                  // of the connection's regular pings, or zero
	heardAt  time.Time                // of the last trade or pong
	live     bool                     // the stream has caught up, so trades come as they are saved
	arrivals [cadenceTrades]time.Time // the oldest first
	lull     time.Duration            // after which an early ping is due; zero if too few trades have come
}

// note takes a frame that has just come.
func (c *cadence) note(frame officeapi.Message, now time.Time) {
	switch f := frame.(type) {
	case *officeapi.Pong:
		c.live = f.TimeMs != 0
	case *officeapi.Record:
		if c.live {
			copy(c.arrivals[:], c.arrivals[1:])
			c.arrivals[cadenceTrades-1] = now
		}
	default:
		return
	}
	c.heardAt, c.lull = now, 0
	if c.live && !c.arrivals[0].IsZero() && !now.Before(c.from) {
		c.lull = max(now.Sub(c.arrivals[0]), leastLull)
	}
}

// silence returns how much of maxSilence has passed, counted from the regular ping before the last trade or pong.
func (c *cadence) silence() time.Duration {
	return maxSilence - time.Until(c.routine.givesUp(c.heardAt))
}

// await waits until bytes arrive, and pings if the lull passes first. It fails if that ping or a regular one has no
// answer in time. It returns at once while the stream is catching up, and leaves that to the caller's own deadline.
func (c *cadence) await(conn net.Conn, in *bufio.Reader, deadline time.Time, ping func()) error {
	if !c.live {
		return nil
	}
	now := time.Now()
	if givesUp := c.routine.givesUp(now); !c.routine.first.IsZero() && givesUp.Before(deadline) {
		deadline = givesUp
	}
	due := now.Add(c.lull)
	if c.lull == 0 || due.Add(earlyPongTimeout).After(deadline) {
		conn.SetReadDeadline(deadline)
		_, err := in.Peek(1)
		return err
	}
	conn.SetReadDeadline(due)
	_, err := in.Peek(1)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		ping()
		conn.SetReadDeadline(time.Now().Add(earlyPongTimeout))
		_, err = in.Peek(1)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.from = time.Now().Add(earlyLeaveGap)
	}
	return err
}
