package office

import (
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/officeapi"
)

// A routine is when a connection's regular pings go. Each connection draws its own, and nothing moves it. So the members of an office that
// falls silent find out at an even rate, whatever they last heard, and need no further wait. See journal/hearing-at-the-office.md.
type routine struct{ first time.Time }

func newRoutine(spread time.Duration) routine {
	return routine{time.Now().Add(officeapi.PingEvery - random.Duration(spread))}
}

// after returns the first ping's time that is later than t.
func (r routine) after(t time.Time) time.Time {
	if t.Before(r.first) {
		return r.first
	}
	return t.Add(officeapi.PingEvery - t.Sub(r.first)%officeapi.PingEvery)
}

// givesUp returns when an office that was last heard at t has left a regular ping unanswered.
func (r routine) givesUp(t time.Time) time.Time { return r.after(t).Add(officeapi.PongTimeout) }
