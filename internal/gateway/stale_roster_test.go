package gateway

import (
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// draftUnder returns a new draft of a member's order. All those of one key have one ID.
func (r *rig) draftUnder(member int, key string) *share.Draft {
	keys := r.members[member]
	d, err := share.NewDraftIn(keys.Slot(r.genesis.ID(), share.Undated, key), keys, r.genesis.ID(), r.Counterparty.Address(), r.Bytes(200), r.Rand)
	r.must(err)
	return d
}

// staleness returns code.StaleRoster if a gateway has proved that a split's roster is stale.
func (r *rig) staleness(s *share.Split, proof []byte) error {
	var sealed ledger.SealedHeader
	if err := wire.Unmarshal(proof, &sealed); err != nil {
		return err
	}
	r.learnCommittees()
	if err := r.verifier.Header(&sealed.Header, &sealed.Seal); err != nil {
		return err
	}
	if sealed.Header.Roster.Number <= s.Commitment.Roster {
		return code.BadBlock.Errorf("the header names roster %d", sealed.Header.Roster.Number)
	}
	return code.StaleRoster
}

func TestAChangeOfRosterAnswersTradesInFlightWithItsHeaderAndBlamesNobody(t *testing.T) {
	for name, m := range map[string]mood{"before the acks": paused, "before the block": forgetful} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 4, func(t *testing.T, r *rig) {
				r.enact(r.client, ledger.RosterRef{Number: 1})
				r.set(m, seats(0, 4)...)
				var drafts []*share.Draft
				var outcomes []outcome
				for range 20 { // far more than a member may offend, in several batches and the queue
					drafts = append(drafts, r.draft(0))
					outcomes = append(outcomes, r.submit(r.client, 0, r.split(drafts[len(drafts)-1])))
					time.Sleep(30 * time.Millisecond)
				}
				r.set(forgetful, 0)
				r.enact(r.client, ledger.RosterRef{Number: 2})
				changed := time.Now() // when the gateway has the block, for which it may first have asked a paused dealer
				for _, o := range outcomes {
					r.fails(code.StaleRoster, o)
				}
				if took := time.Since(changed); took > 0 {
					t.Errorf("the answers took %v", took)
				}

				r.set(honest, seats(0, 4)...)
				time.Sleep(5 * time.Second)
				r.with(func() {
					if r.lookups > 0 || len(r.receipts) > 0 || len(r.ordered) != len(r.manifests) || len(r.ordered) < 2 {
						t.Errorf("%d look-ups and %d saved trades; %d of %d batches were listed", r.lookups, len(r.receipts), len(r.ordered), len(r.manifests))
					}
				})
				if waste := r.gateway.Load().limiters.waste.Load(); waste != 0 {
					t.Errorf("%d places count as dealt in vain", waste)
				}
				status, err := r.client.Status(r.ctx)
				r.must(err)
				var saved, shed uint32
				for _, second := range status.Seconds {
					saved, shed = saved+second.Saved, shed+second.Shed
				}
				if saved != 0 || int(shed) != len(drafts) {
					t.Errorf("the status counts %d trades as saved, and %d as shed", saved, shed)
				}
				for i, d := range drafts {
					if position := r.saved(r.submit(r.client, 0, r.split(d))); position != uint64(i+1) {
						t.Errorf("trade %d, split again, took position %d", i, position)
					}
				}
			})
		})
	}
}

func TestASplitOfAnotherRosterIsNotDealt(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		under := func(number uint64, d *share.Draft) *share.Split { return r.splitter().Under(number).Split(d) }
		r.enact(r.client, ledger.RosterRef{Number: 1})
		saved := r.draft(0)
		first := r.saved(r.submit(r.client, 0, under(1, saved)))
		r.enact(r.client, ledger.RosterRef{Number: 2})

		for range 10 { // more than a member may offend
			r.fails(code.StaleRoster, r.submit(r.client, 0, under(1, r.draft(0))))
			r.fails(code.Unavailable, r.submit(r.client, 0, under(3, r.draft(0))))
		}
		if again := r.saved(r.submit(r.client, 0, under(1, saved))); again != first {
			t.Errorf("a repeat of the trade at %d got position %d", first, again)
		}
		r.with(func() {
			if len(r.manifests) != 1 {
				t.Errorf("%d batches were dealt", len(r.manifests))
			}
		})

		early := r.submit(r.client, 0, under(3, r.draft(0)))
		time.Sleep(rosterWait / 2)
		r.enact(r.client, ledger.RosterRef{Number: 3})
		r.saved(early)
	})
}

func TestRacingDraftsOfOneOrderGetOneReceipt(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		other := r.startGateway()
		var outcomes []outcome
		for _, through := range []*api.Client{r.client, r.client, other, other} {
			outcomes = append(outcomes, r.submit(through, 0, r.split(r.draftUnder(0, "order-17"))))
		}
		outcomes = append(outcomes, r.submit(r.client, 1, r.split(r.draftUnder(0, "order-17")))) // in one batch with the first
		for i, o := range outcomes {
			if position := r.saved(o); position != 1 {
				t.Errorf("draft %d got position %d", i, position)
			}
		}
		if _, next := r.trade(0); next != 2 {
			t.Errorf("the next trade took position %d", next)
		}
	})
}

func TestAFalseSplitUnderSomebodysIDHarmsOnlyItsSender(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		for i, key := range []string{"a", "b", "c", "d", "e", "f"} { // more than a member may offend
			own := r.draftUnder(0, key)
			forged := r.split(r.draftUnder(1, key))
			forged.Commitment.Serial = r.split(own).Commitment.Serial
			if forged.Commitment.ID() != own.ID() {
				t.Fatal("the false split has another ID")
			}
			cheat := r.submit(r.client, 1, forged)
			time.Sleep(time.Millisecond)
			if position := r.saved(r.submit(r.client, 0, r.split(own))); position != uint64(i+1) {
				t.Errorf("order %s took position %d", key, position)
			}
			if _, err := cheat(); code.Of(err) != code.BadShare && code.Of(err) != code.Throttled {
				t.Errorf("the cheat got %v", err)
			}
		}
		r.fails(code.Throttled, r.submit(r.client, 1, r.split(r.draft(1))))
	})
}

func TestASplitMustHaveTheFormOfItsEpoch(t *testing.T) {
	firstForm := func(r *rig) *share.Split {
		d := sharetest.FirstDraft(r.members[0], r.genesis.ID(), r.Counterparty.Address(), r.Bytes(200), r.Now)
		return r.split(d)
	}
	t.Run("version 4", func(t *testing.T) {
		simulate(t, 4, func(t *testing.T, r *rig) {
			old := firstForm(r)
			r.fails(code.Malformed, r.submit(r.client, 0, old))
			r.handOver()
			r.trade(1)
			r.fails(code.StaleEpoch, r.submit(r.client, 0, old))
		})
	})
	t.Run("version 2", func(t *testing.T) {
		simulateFrom(t, 4, secondVersionGenesis, func(t *testing.T, r *rig) {
			r.fails(code.Malformed, r.submit(r.client, 0, r.split(r.draft(0))))
			r.set(forgetful, seats(0, 4)...)
			inFlight := r.submit(r.client, 0, firstForm(r))
			r.delivery(0, 1)
			r.enact(r.client, ledger.RosterRef{Number: 2}) // which concerns no split of the first form
			r.set(honest, seats(0, 4)...)
			r.saved(inFlight)
			r.saved(r.submit(r.client, 0, firstForm(r)))
		})
	})
}

// secondVersionGenesis is the version of a genesis that founds version 2 of the protocol.
const secondVersionGenesis = 4
