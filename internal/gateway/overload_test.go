package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// The dealers are all within reach, and save nothing.
func TestReadersAreToldToReturnWhileTradesWait(t *testing.T) {
	r := newRig(t, 4)
	r.set(paused, seats(0, 4)...)
	r.submit(r.client, 0, r.split(r.draft(0)))
	ask := func(member int, text read.Text) error {
		_, err := r.client.Read(r.ctx, r.as(member), &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1, Trades: []int{0}, Text: text}), Want: 2})
		return err
	}
	for refused := 0; refused == 0; {
		outcomes := make(chan error)
		for member := range rigMembers {
			go func() { outcomes <- ask(member, read.Pieces) }()
		}
		for range rigMembers {
			err := <-outcomes
			if e, ok := errors.AsType[*code.Error](err); !ok || e.Code != code.Overloaded || e.RetryAfter <= 0 {
				r.must(err)
			} else if refused++; refused == 1 {
				r.must(ask(0, read.Columns)) // settlement does not stand in that crowd, even for one trade
			}
		}
	}
}

func TestReadsDoNotYieldToALedgerWithoutAQuorum(t *testing.T) {
	t.Parallel() // the read that finds no place waits for its turn
	for quorate, want := range map[bool]int{true: admission.MinDesk, false: admission.MaxDesk} {
		d, member := newDoor(nil), new(account)
		d.trades.Enter(&member.trades, 1)
		for range 4 * admission.Patience / admission.Tick {
			d.adjust(quorate, 2*admission.Patience, time.Now())
		}
		taken := 0
		for ; ; taken++ {
			if _, err := d.send(context.WithValue(t.Context(), visitKey{}, &visit{member: new(account)}), readingOne, 1); err != nil {
				break
			}
		}
		if taken != want {
			t.Errorf("with a quorum %v, %d reads were let in, not %d", quorate, taken, want)
		}
	}
}

func TestHedgingWaitsLongerOnlyWhenMostDealersAreSlow(t *testing.T) {
	f := newFakeDealers(t, 64)
	g := &gateway{Config: Config{Network: f}, metrics: newMetrics(nil)}
	e := &epoch{g: g, committee: f.chain.Committee, scope: f.Scope}
	for seat, node := range remote.Dealers(f, e.committee) {
		e.dealers = append(e.dealers, newDealer(node, g.metrics.seat(seat)))
	}
	for seat, d := range e.dealers {
		d.answerDelay.Store(int64(2 * time.Second))
		e.survey()
		if waits := e.hedge(readHedge) > readHedge; waits != (seat >= 42) {
			t.Fatalf("with %d slow dealers, a read hedges after %v", seat+1, e.hedge(readHedge))
		}
	}
}

func TestAQuestionThatBusyDealersShedGoesNoFurther(t *testing.T) {
	r := newRig(t, 64)
	request := &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1}), Want: 22}
	r.set(busy, seats(0, 21)...)
	if answers, err := r.client.Read(r.ctx, r.as(0), request); err != nil || len(answers) != 22 {
		t.Fatalf("21 who claim to be busy left %d answers: %v", len(answers), err)
	}
	_, err := r.lookup(r.client, share.ID{1})
	r.want(code.UnknownID, err)

	r.set(busy, seats(0, 64)...)
	r.with(func() { r.shed = 0 })
	_, err = r.lookup(r.client, share.ID{1})
	r.want(code.Overloaded, err)
	r.with(func() {
		if r.shed >= 64 {
			t.Errorf("a look-up was put to dealers %d times", r.shed)
		}
	})
	_, err = r.client.Read(r.ctx, r.as(0), request)
	r.want(code.Overloaded, err)
}
