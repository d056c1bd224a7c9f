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
		g, inAnHour := r.gateway.Load(), time.Now().Add(time.Hour)
		check := func(when string, caller int, clock time.Time, ready bool) {
			token := api.NewCredential(r.members[caller].Signer()).Authorization(g.members.audience, clock)
			_, _ = g.members.authenticate(strings.TrimPrefix(token, "Bearer "), time.Now())
			if g.serving() != ready {
				t.Errorf("%s, ready is not %v", when, ready)
			}
		}
		check("when only a member disagrees", 0, inAnHour, true)
		g.members.clock.sawNewBlock(uint64(inAnHour.UnixMilli()))
		check("when the ledger and a stranger disagree", rigMembers, inAnHour, true)
		check("when the ledger and a member disagree", 0, inAnHour, false)
		check("once another member agrees", 1, time.Now(), true)
	})
}
