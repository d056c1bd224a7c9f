package gateway

import (
	"os"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// wantRefusal checks what a member is told by each kind of call that needs its token.
func (r *rig) wantRefusal(c *api.Client, member int, want code.Code) {
	r.t.Helper()
	r.fails(want, r.submit(c, member, r.split(r.draft(member))))
	_, err := c.Tip(r.ctx, r.as(member), make([]byte, 32))
	r.want(want, err)
	_, err = c.Roster(r.ctx, r.as(member), &api.RosterRequest{AtLeast: 1})
	r.want(want, err)
}

func TestAGatewayThatLacksTheRosterInForceCallsNobodyUnknown(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		first := r.gateway.Load().members.roster.Load().Ref()
		r.enact(r.client, first)
		r.wantRefusal(r.client, rigMembers, code.UnknownMember)

		r.enact(r.client, ledger.RosterRef{Number: 2, Digest: digest.Hash{2}})
		r.wantRefusal(r.client, rigMembers, code.Unavailable)
		r.trade(0)
	})
}

func TestAGatewayWithoutItsRostersFileCallsNobodyUnknown(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.enact(r.client, r.gateway.Load().members.roster.Load().Ref())
		r.must(os.Rename(r.roster, r.roster+".away"))
		restarted := r.startGateway()
		r.wantRefusal(restarted, 0, code.Unavailable)

		r.must(os.Rename(r.roster+".away", r.roster))
		r.saved(r.submit(restarted, 0, r.split(r.draft(0))))
		r.wantRefusal(restarted, rigMembers, code.UnknownMember)
	})
}

func TestAGatewayThatIsCutOffCallsNobodyUnknown(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.enact(r.client, r.gateway.Load().members.roster.Load().Ref())
		r.set(dead, seats(0, 4)...)
		r.until(r.client, "the gateway misses the dealers", func(s *api.StatusResponse) bool { return !s.Ready })
		r.wantRefusal(r.client, rigMembers, code.Unavailable)
	})
}

// enact seals a block that names a roster, and waits until a gateway has it.
func (r *rig) enact(c *api.Client, roster ledger.RosterRef) {
	var height uint64
	r.with(func() {
		r.inForce = roster
		height = r.seal(ledger.Body{}).Header.Height
	})
	r.until(c, "the gateway has the block", func(s *api.StatusResponse) bool { return s.Height >= height })
}
