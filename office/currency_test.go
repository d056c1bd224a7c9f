package office

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
)

func TestAWatchIsCurrentOnlyWhileNothingIsKnownToBeMissing(t *testing.T) {
	live, catchingUp, stale := &officeapi.Pong{TimeMs: 1}, &officeapi.Pong{}, &officeapi.Pong{TimeMs: 1, StaleMs: 13_000}
	trade := func(ms int64) intake { return intake{frames: 3, position: 9, tradesAt: time.UnixMilli(ms)} }
	type step struct {
		intake
		current, ping bool
	}
	for name, steps := range map[string][]step{
		"it has yet to reach the tip at which it connected": {
			{intake{frames: 1, pong: catchingUp}, false, false},
			{intake{frames: 3, position: 9}, true, false},
		},
		"a late office goes on pushing old trades": {
			{intake{frames: 1, pong: stale, position: 9}, false, false},
			{intake{frames: 3, position: 10}, false, false},
			{intake{frames: 1, pong: live, position: 10}, true, false},
		},
		"frames have come while it verified": {
			{intake{frames: 3, position: 9, waiting: true}, false, false},
			{intake{frames: 3, position: 10}, true, false},
		},
		"a narrow link brings one trade after another": {
			{trade(1000), true, false}, {trade(1300), true, false}, {trade(1600), true, false}, {trade(1900), true, false},
			{trade(2200), false, true},
			{trade(2500), false, false},
			{intake{frames: 1, pong: live, position: 9}, true, false},
			{trade(4000), true, false},
		},
		"the office says that the stream has fallen behind": {
			{intake{frames: 1, pong: live, position: 9}, true, false},
			{intake{frames: 1, pong: catchingUp, position: 9}, false, true},
			{intake{frames: 1, pong: live, position: 9}, true, false},
		},
		"a slow caller has held the office up": {
			{intake{frames: maxUnverified, pong: live, position: 300, waiting: true}, false, false},
			{intake{frames: 9, position: 309}, false, true},
			{intake{frames: 9, pong: catchingUp, position: 318}, false, false},
			{intake{frames: 9, position: 327}, false, false},
			{intake{frames: 1, pong: live, position: 327}, true, false},
		},
	} {
		c := currency{through: 9}
		for i, s := range steps {
			if ping := c.take(s.intake); ping != s.ping || c.current != s.current {
				t.Errorf("%s: after step %d it is current: %t, and pings: %t", name, i, c.current, ping)
			}
		}
	}
}
