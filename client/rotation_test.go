package client_test

import (
	"testing"
	"time"
)

// A stream yields in order, so it moves at the pace of its slowest entries. All six gateways are busy, and one is far slower than the rest.
func TestOneSlowGatewayDoesNotSetAStreamsPace(t *testing.T) {
	const usual, entries = 1200 * time.Millisecond, 768 // six times what a stream reads ahead, with a block for each
	onALink(t, 6, func(t *testing.T, s *narrowSite) {
		s.steps = 256
		s.trade(entries, 1, 10)
		secondHalf := func(slowest time.Duration) time.Duration {
			for _, f := range s.gateways {
				f.set(delaying(usual))
			}
			s.gateways[5].set(delaying(slowest))
			var half time.Time
			s.settle(t, func(settled int) {
				if settled == entries/2 {
					half = time.Now()
				}
			})
			return time.Since(half)
		}
		even := secondHalf(usual)
		for _, slowest := range []time.Duration{3 * time.Second, 6 * time.Second} {
			if took := secondHalf(slowest); took > even+slowest { // one page may come from it
				t.Errorf("beside a gateway that takes %v, settlement took %v in place of %v", slowest, took, even)
			}
		}
	})
}
