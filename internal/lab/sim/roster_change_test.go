//go:build !race

package sim

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

// changeRoster has the authority enact a proposal, and returns the roster that it makes. Only
// the first gateway is handed that, so the others and all members must fetch it.
func (r *handoverRig) changeRoster(before *member.Roster, p *authority.Proposal) *member.Roster {
	proof, err := r.Endorsed(ledger.Decree{}, r.furthest())
	must(r.t, err)
	p.Decree, p.Follows, p.Expires, p.Roster, p.InPieces = proof.Number, proof.Follows, time.Now().Add(time.Hour), before.Number+1, true
	plan, err := p.Plan(r.Genesis, before)
	must(r.t, err)
	holders, err := r.Holders()
	must(r.t, err)
	for _, key := range holders {
		must(r.t, plan.Sign(key))
	}
	first := r.Gateways[0]
	gateway := api.NewClientOver(r.members.Dial, api.Audience{Ledger: r.Genesis.ID(), Gateway: first.Key}, first.Address)
	defer gateway.Close()
	must(r.t, rosters.Upload(r.Context(), gateway, member.Serve(plan.Roster)))
	r.decree(*plan.Decree)
	must(r.t, plan.Roster.Verify(r.Genesis))
	return plan.Roster
}

// A racedOrder is one that two copies of a member have placed at once.
type racedOrder struct {
	from, to string
	body     []byte
	receipts [2]*client.Receipt
	errs     [2]error
	took     [2]time.Duration
}

// Two copies of each of six members place every order, through a gateway each. Meanwhile the authority admits
// a member, removes one that trades, and admits another, so each change meets some tens of trades in flight.
func TestChangesOfRosterUnderLoadSaveEachOrderOnceAndNoneForARetiredKey(t *testing.T) {
	t.Parallel()
	const (
		traders, orders, gap = 6, 600, 10 * time.Millisecond
		leaver               = "m5"
		// A change costs a refused split, a fetch of the change and a second split. A timeout or a penalty would cost more.
		longest = 2 * time.Second
	)
	latency := func(_, _ netip.Addr) time.Duration { return 10 * time.Millisecond }
	Run(t, Options{Seats: 4, Gateways: 2, Latency: latency}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		seed, err := c.Seed()
		must(t, err)
		roster, err := member.LoadRoster(c.RosterPath(), c.Genesis)
		must(t, err)
		r.decree(ledger.Decree{Act: ledger.ChangeMembers, Roster: roster.Ref()})
		var copies [traders][2]*client.Member
		for i := range copies {
			for k, through := range c.Gateways {
				copies[i][k] = c.Client(through).Member(seed.Keys(devnet.MemberName(i)))
			}
		}

		var placing sync.WaitGroup
		placed := make([]racedOrder, orders)
		for i := range placed {
			from, o := i%traders, &placed[i]
			o.from, o.to, o.body = devnet.MemberName(from), devnet.MemberName((from+1)%traders), fmt.Appendf(nil, "order %d", i)
			order := client.Order{Reference: client.NewKey(), To: o.to, Body: func(_, _ client.Address) ([]byte, error) { return o.body, nil }}
			for k, m := range copies[from] {
				placing.Go(func() {
					time.Sleep(time.Duration(i) * gap)
					began := time.Now()
					o.receipts[k], _, o.errs[k] = m.Place(t.Context(), order)
					o.took[k] = time.Since(began)
				})
			}
		}
		for _, name := range []string{"newcomer", leaver, "latecomer"} {
			time.Sleep(orders * gap / 5)
			p := authority.New(c.Genesis, authority.RemoveMembers)
			p.Names = []string{name}
			if name != leaver {
				p = authority.New(c.Genesis, authority.AdmitMembers)
				p.Cards = append(p.Cards, member.SignCard(c.Genesis.ID(), name, seed.Keys(name)))
			}
			roster = r.changeRoster(roster, p)
		}
		placing.Wait()

		settled := make(map[string]*client.Trade)
		for trade, err := range c.Client().Member(seed.Keys(devnet.Settlement)).Settle(t.Context(), 1, false) {
			must(t, err)
			if parties, err := trade.Parties(roster); err != nil || parties.Refusal != "" || settled[string(trade.Body)] != nil {
				t.Errorf("%q, at position %d, is a second trade for its order, or binds nobody: %+v, %v", trade.Body, trade.Position, parties, err)
			}
			settled[string(trade.Body)] = trade
		}
		refused := 0
		for _, o := range placed {
			trade := settled[string(o.body)]
			for k, err := range o.errs {
				switch receipt := o.receipts[k]; {
				case errors.Is(err, client.ErrUnknownMember) && receipt == nil && (o.from == leaver || o.to == leaver && trade == nil):
					refused++
				case err != nil:
					t.Errorf("%q, from %s to %s: %v", o.body, o.from, o.to, err)
				case trade == nil || trade.Position != receipt.Position:
					t.Errorf("%q has a receipt for position %d, and is settled as %v", o.body, receipt.Position, trade)
				case o.took[k] > longest:
					t.Errorf("%q took %v", o.body, o.took[k])
				}
			}
		}
		t.Logf("%d orders were saved, and %d calls were refused for the member that left", len(settled), refused)
		if refused == 0 || len(settled) < orders*(traders-2)/traders {
			t.Error("the removal met no order, or too few were saved")
		}
	})
}
