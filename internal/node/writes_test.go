package node

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

func TestGatewaysHearOfSlowWritesOnlyAsFarAsTheyLast(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		times                    int
		write, calm, least, most time.Duration
	}{
		"one stall":            {1, 5 * s, 0, 0, s * 2 / 3},
		"a stall now and then": {20, 5 * s, 10 * s, 0, s * 2 / 3},
		"slow all the time":    {8, 2 * s, 0, 2 * s, 2 * s},
		"slow half the time":   {20, 2 * s, 2 * s, 2 * s, 2 * s},
	} {
		bubble.Test(t, func(t *testing.T) {
			var w writes
			says := func() time.Duration {
				var took remote.Milliseconds
				reply, _ := w.serveSlowest(t.Context(), peer.Caller{}, nil)
				if err := wire.Unmarshal(reply, &took); err != nil {
					t.Fatal(err)
				}
				return time.Duration(took) * time.Millisecond
			}
			var during time.Duration
			for range c.times {
				time.Sleep(c.calm)
				first, second := w.begin(), w.begin()
				time.Sleep(c.write)
				during = says()
				first()
				second()
			}
			if after := says(); after < c.least || after > c.most || during != after {
				t.Errorf("%s: the dealer says %v during its last write, and %v after it", name, during, after)
			}
			time.Sleep(slowWriteMemory)
			if left := says(); left > 0 {
				t.Errorf("%s: it still says %v", name, left)
			}
		})
	}
}
