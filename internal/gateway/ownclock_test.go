package gateway

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/api"
)

func TestAGatewayWhoseClockRefusesItsMembersIsNotReady(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.until(r.client, "the gateway is ready", (*api.StatusResponse).GetReady)
		g := r.gateway.Load()
		check := func(when string, caller int, callers, dealers time.Duration, ready bool) {
			r.with(func() { r.clocksAhead = dealers })
			token := api.NewCredential(r.members[caller].Signer()).Authorization(g.members.audience, time.Now().Add(callers))
			_, _ = g.members.authenticate(strings.TrimPrefix(token, "Bearer "), time.Now())
			time.Sleep(2 * clockAskGap)
			if g.serving() != ready {
				t.Errorf("%s, ready is not %v", when, ready)
			}
		}
		check("when the dealers and a stranger disagree", rigMembers, time.Hour, time.Hour, true)
		check("when the dealers of an idle ledger and a member disagree", 0, time.Hour, time.Hour, false)
		check("once another member agrees", 1, 0, time.Hour, true)
		check("when they disagree again", 0, time.Hour, time.Hour, false)
		check("once the dealers' clocks are mended", 0, time.Hour, 0, true)
	})
}
