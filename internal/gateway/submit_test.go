package gateway

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// In real time, a machine that stalls the dealers would rightly have the gateway refuse some of so many trades.
func TestTradesTakeDistinctPositionsAndNameNoMember(t *testing.T) {
	t.Run("all at once", func(t *testing.T) { raceForPositions(t, 300) })
	t.Run("over several batches", func(t *testing.T) { raceForPositions(t, 50) })
}

func raceForPositions(t *testing.T, atOnce int) {
	simulate(t, 7, func(t *testing.T, r *rig) {
		var splits []*share.Split
		for i := range 300 {
			splits = append(splits, r.split(r.draft(i%rigMembers)))
		}
		var outcomes []outcome
		for i, split := range splits {
			outcomes = append(outcomes, r.submit(r.client, i%rigMembers, split))
			if (i+1)%atOnce == 0 {
				time.Sleep(50 * time.Millisecond)
			}
		}
		positions := map[uint64]bool{}
		for _, o := range outcomes {
			positions[r.saved(o)] = true
		}
		if len(positions) != 300 || !positions[1] || !positions[300] {
			t.Errorf("300 trades took %d positions", len(positions))
		}
		r.until(r.client, "every place is free again", func(s *api.StatusResponse) bool { return s.Unsaved == 0 && s.Position == 300 && s.Ready })
		r.with(func() {
			for _, keys := range r.members {
				if a := keys.Address(); bytes.Contains(r.heard, a.Sign[:]) || bytes.Contains(r.heard, a.Read[:]) || bytes.Contains(r.heard, []byte("member-")) {
					t.Error("a dealer was told who a member is")
				}
			}
		})
	})
}

func TestAThirdOfTheDealersCannotStopATrade(t *testing.T) {
	for name, m := range map[string]mood{"dead": dead, "paused": paused, "refusing": refusing, "forging": forging} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 64)
			r.set(m, seats(0, 21)...)
			for range 6 { // more than a member may offend
				r.trade(0)
			}
		})
	}
}

func TestASlowDealerStillGetsItsBatches(t *testing.T) {
	r := newRig(t, 4)
	r.set(paused, 0)
	for range 5 {
		r.trade(0)
	}
	r.set(honest, 0)
	r.delivery(0, 5)
}

func TestBatchesResumeByThemselves(t *testing.T) {
	for name, m := range map[string]mood{"no quorum": dead, "certificates lost": forgetful} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 7)
			r.set(m, seats(1, 7)...)
			r.set(forgetful, 0)
			o := r.submit(r.client, 0, r.split(r.draft(0)))
			r.delivery(0, 1)
			r.until(r.client, "a second has passed with the trade unsaved", func(s *api.StatusResponse) bool { return len(s.Seconds) > 1 && s.Unsaved == 1 })
			r.set(honest, seats(0, 7)...)
			r.saved(o)
		})
	}
}

func TestAResentTradeKeepsItsPosition(t *testing.T) {
	r := newRig(t, 4)
	d := r.draft(0)
	first, twin := r.submit(r.client, 0, r.split(d)), r.submit(r.client, 0, r.split(d))
	position := r.saved(first)
	r.trade(1)
	r.handOver()
	// A gateway that starts now has never seen the trade.
	for i, o := range []outcome{twin, r.submit(r.client, 0, r.split(d)), r.submit(r.startGateway(), 0, r.split(d))} {
		if got := r.saved(o); got != position {
			t.Errorf("resend %d got position %d, not %d", i, got, position)
		}
	}
}

// Whichever comes first and whoever sends it, the good split is saved.
func TestASpoiltTwinDoesNotHurt(t *testing.T) {
	r := newRig(t, 4)
	for round, c := range []struct {
		spoiler   int
		goodFirst bool
	}{{0, true}, {0, false}, {1, true}, {1, false}} {
		d := r.draft(0)
		var good, bad outcome
		sends := []func(){
			func() { bad = r.submit(r.client, c.spoiler, r.split(d, 0, 1, 2, 3)) },
			func() { good = r.submit(r.client, 0, r.split(d)) },
		}
		if c.goodFirst {
			sends[0], sends[1] = sends[1], sends[0]
		}
		r.until(r.client, "nothing is in flight", func(s *api.StatusResponse) bool { return s.Unsaved == 0 })
		r.set(paused, 0, 1, 2, 3)
		for i, send := range sends {
			send()
			r.until(r.client, "it is let in", func(s *api.StatusResponse) bool { return int(s.Unsaved) == i+1 })
		}
		r.set(honest, 0, 1, 2, 3)
		if got := r.saved(good); got != uint64(round+1) {
			t.Errorf("%+v: position %d", c, got)
		}
		if position, err := bad(); code.Of(err) != code.BadShare && position != uint64(round+1) {
			t.Errorf("%+v: the spoilt twin got position %d: %v", c, position, err)
		}
	}
}

func TestARefusalCarriesOnlyTheNextCommitteeAndOnlyIfWanted(t *testing.T) {
	r := newRig(t, 4)
	stale := r.split(r.draft(0))
	wanting := &api.SubmitRequest{Split: wire.Marshal(stale), WantsCommittee: true}
	r.handOver()
	_, err := r.client.Committee(r.ctx, nil, &api.CommitteeRequest{Epoch: 2}) // waits for the gateway
	r.must(err)
	r.fails(code.StaleEpoch, r.submit(r.client, 0, stale))
	response, err := r.client.SubmitRequest(r.ctx, r.as(0), wanting)
	r.must(err)
	if c, err := ledger.NewVerifier(r.genesis).Resume(response.Committee); err != nil || c.Epoch != 2 {
		t.Fatalf("the committee in the refusal: %v", err)
	}
	r.handOver()
	_, err = r.client.Committee(r.ctx, nil, &api.CommitteeRequest{Epoch: 3})
	r.must(err)
	_, err = r.client.SubmitRequest(r.ctx, r.as(0), wanting)
	r.want(code.StaleEpoch, err)
}

func TestAClosingEpochFailsItsUnsavedTrades(t *testing.T) {
	r := newRig(t, 4)
	r.set(forgetful, 0, 1, 2, 3)
	d := r.draft(0)
	stale := r.split(d)
	o := r.submit(r.client, 0, stale)
	r.delivery(0, 1)
	r.handOver()
	r.fails(code.StaleEpoch, o)
	r.set(honest, 0, 1, 2, 3)
	for range 6 { // and that is no offence
		r.fails(code.StaleEpoch, r.submit(r.client, 0, stale))
	}
	proven, err := r.client.Committee(r.ctx, nil, &api.CommitteeRequest{KnownEpoch: 1})
	r.must(err)
	if c, err := ledger.NewVerifier(r.genesis).Resume(proven); err != nil || c.Epoch != 2 {
		t.Fatalf("the committee that sits: %v", err)
	}
	r.saved(r.submit(r.client, 0, r.split(d)))
}

func TestHangingUpFreesNoPlaceUntilTheTradeEnds(t *testing.T) {
	r := newRig(t, 4)
	r.set(forgetful, 0, 1, 2, 3)
	ctx, hangUp := context.WithCancel(r.ctx)
	go r.client.Submit(ctx, r.as(0), wire.Marshal(r.split(r.draft(0))))
	r.delivery(0, 1)
	hangUp()
	r.until(r.client, "the call has ended and its place is held", func(s *api.StatusResponse) bool {
		for _, second := range s.Seconds {
			if second.Refused == 1 {
				return s.Unsaved == 1
			}
		}
		return false
	})
	r.set(honest, 0, 1, 2, 3)
	r.until(r.client, "it is saved", func(s *api.StatusResponse) bool { return s.Unsaved == 0 && s.Position == 1 })
}

func TestCertainCheatsAreNamedAndThenThrottled(t *testing.T) {
	spoilt := func(spoil func(*share.Split)) func(*rig) []byte {
		return func(r *rig) []byte {
			s := r.split(r.draft(0))
			spoil(s)
			return wire.Marshal(s)
		}
	}
	for name, c := range map[string]struct {
		split func(*rig) []byte
		want  code.Code
	}{
		"garbage":    {func(r *rig) []byte { return r.Bytes(3000) }, code.Malformed},
		"oversized":  {func(r *rig) []byte { return make([]byte, api.MaxRequest+1) }, code.TooLarge},
		"ciphertext": {spoilt(func(s *share.Split) { s.Ciphertext[0]++ }), code.BadShare},
		"withheld":   {spoilt(func(s *share.Split) { s.Sealed = s.Sealed[1:] }), code.BadShare},
		"proof":      {spoilt(func(s *share.Split) { s.Proof[0] = group.ScalarOf(1) }), code.BadShare},
		"polynomial": {spoilt(func(s *share.Split) { s.Proof[1] = group.ScalarOf(1) }), code.BadShare},
		"f+1 shares": {func(r *rig) []byte { return wire.Marshal(r.split(r.draft(0), 0, 1, 2)) }, code.BadShare},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 7)
			for range 5 {
				beside := r.submit(r.client, 1, r.split(r.draft(1)))
				_, err := r.client.Submit(r.ctx, r.as(0), c.split(r))
				r.want(c.want, err)
				r.saved(beside)
			}
			r.fails(code.Throttled, r.submit(r.client, 0, r.split(r.draft(0))))
			id, _ := r.trade(1)
			_, err := r.lookup(r.client, id) // as the throttled member
			r.must(err)
		})
	}
}

// One share spoilt, so that each trade is saved, while a liar refuses them all.
func TestAQuietCheaterIsSuspectedAndNobodyElse(t *testing.T) {
	r := newRig(t, 7)
	r.set(refusing, 6)
	for round := range 200 {
		splits := []*share.Split{r.split(r.draft(0), round%6)}
		for member := 1; member < rigMembers; member++ {
			splits = append(splits, r.split(r.draft(member)))
		}
		outcomes := make([]outcome, rigMembers)
		for member := rigMembers - 1; member >= 0; member-- {
			outcomes[member] = r.submit(r.client, member, splits[member])
		}
		for _, o := range outcomes {
			r.saved(o)
		}
		suspected := func(member int) bool {
			return r.gateway.Load().members.account(r.members[member].Signer().Public()).suspected.Load() != 0
		}
		for member := 1; member < rigMembers; member++ {
			if suspected(member) {
				t.Fatalf("honest member %d is suspected", member)
			}
		}
		if suspected(0) {
			return
		}
	}
	t.Error("the cheater was never suspected")
}
