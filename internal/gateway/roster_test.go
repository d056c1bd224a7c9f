package gateway

import (
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/member"
	"tidewater.example/sealed/internal/sign"
)

func TestARemovedGatewayIsNotReady(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		enact := func(number uint64, gateway sign.PublicKey, ready bool) {
			roster := &member.Roster{Ledger: r.genesis.ID(), Number: number, Gateways: []genesis.Gateway{{Name: "g", Address: "g:1", Key: gateway}}}
			roster.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, roster.Digest())}
			r.must(roster.Save(r.roster))
			var height uint64
			r.with(func() {
				r.inForce = roster.Ref()
				height = r.seal(ledger.Body{}).Header.Height
			})
			r.until(r.client, "the gateway is ready exactly if it is listed", func(s *api.StatusResponse) bool {
				return s.Height == height && s.Roster == number && s.Ready == ready
			})
		}
		self := r.gateway.Load().Key.Public()
		enact(2, self, true)
		enact(3, sign.NewKey().Public(), false)
		enact(4, self, true)
	})
}
