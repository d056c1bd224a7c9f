package gateway

import (
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

func TestAGatewayObeysNoRetiredKey(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		g, id, heir := r.gateway.Load(), r.genesis.ID(), sign.NewKey()
		last := g.members.roster.Load().Roster
		s := genesis.Succession{{To: genesis.Authority{Threshold: 1, Keys: []sign.PublicKey{heir.Public()}}, Legacy: ledger.LegacyOf(last.Ref(), nil)}}
		s[0].Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, s.Digest(id))}
		strangerGets := func(want code.Code) {
			t.Helper()
			time.Sleep(2 * time.Second)
			_, err := r.client.Roster(r.ctx, r.as(rigMembers), new(api.RosterRequest))
			r.want(want, err)
		}

		// A gateway takes the file before it knows that its signer was retired, and then drops it.
		r.writeRoster(7, r.members, r.authority)
		strangerGets("")
		g.verifier.Heed(s)
		strangerGets(code.UnknownMember)
		r.writeRoster(8, r.members, r.authority)
		strangerGets(code.UnknownMember)
		forged, err := member.LoadRoster(r.roster, r.genesis)
		r.must(err)
		r.want(code.Unauthenticated, rosters.Upload(r.ctx, r.client, member.Serve(forged)))

		next := &member.Roster{Ledger: id, Number: 2, Cards: forged.Cards, Succession: s}
		next.Endorsements = []genesis.Endorsement{genesis.Endorse(heir, next.Digest())}
		r.must(next.Save(r.roster))
		strangerGets("")

		d := &ledger.Decree{Number: 9, Act: ledger.CallRound, ExpiresMs: uint64(time.Now().Add(time.Hour).UnixMilli())}
		d.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, d.Digest(id))}
		r.want(code.Unauthenticated, r.client.Post(r.ctx, wire.Marshal(&ledger.Note{Decree: d})))
		d.Succession, d.Endorsements = s, []genesis.Endorsement{genesis.Endorse(heir, d.Digest(id))}
		r.must(r.client.Post(r.ctx, wire.Marshal(&ledger.Note{Decree: d})))
	})
}
