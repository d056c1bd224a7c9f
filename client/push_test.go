package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// proved returns every trade as an office reads it, each without its proof, and those proofs.
func (g *grid) proved() (trades []*client.Trade, proofs []*push.Proof) {
	for trade, err := range g.member(settlementSeed).SettleRange(within(g.t, ample), client.Range{Proofs: true}) {
		g.must(err)
		proofs = append(proofs, trade.Proof)
		trade.Proof = nil
		trades = append(trades, trade)
	}
	return trades, proofs
}

func (g *grid) handoverTo(epoch uint64) push.Handover {
	h, err := g.member(settlementSeed).Handover(within(g.t, ample), epoch)
	g.must(err)
	return h
}

// counted returns a member that has met the sitting committee, and the count of its later calls to gateways.
func (g *grid) counted(keys *client.Keys) (*client.Member, *atomic.Int64) {
	calls := new(atomic.Int64)
	m := g.connect(g.t, client.Options{Roster: g.inForce, Patience: ample, OnCall: func(context.Context) { calls.Add(1) }}).Member(keys)
	_, err := m.End(within(g.t, ample))
	g.must(err)
	calls.Store(0)
	return m, calls
}

func (g *grid) pushReader(m *client.Member, epoch uint64) *client.PushReader {
	r := m.NewPushReader(0, committee.Summary{})
	g.must(r.Committee(within(g.t, ample), g.handoverTo(epoch).Committee))
	return r
}

func TestAPushOpensForItsPartiesAloneWithNoCall(t *testing.T) {
	t.Parallel()
	for name, g := range map[string]*grid{"keyed": newMarket(t), "first": marketOn(newEarlierGrid(t))} {
		g.Trade(70, 100)
		g.Trade(2, 2000)
		want, proofs := g.proved()
		for who, keys := range map[string]*client.Keys{"author": readtest.Author, "counterparty": readtest.Counterparty, "stranger": readtest.Stranger, "office": readtest.Settlement} {
			m, calls := g.counted(keys)
			got, err := g.pushReader(m, g.Epoch()).Open(proofs)
			if err != nil || len(got) != len(want) || calls.Load() != 0 {
				t.Fatalf("%s form: the %s gets %d of %d trades with %d calls, and %v", name, who, len(got), len(want), calls.Load(), err)
			}
			for i, trade := range want {
				if opens := who == "counterparty" || who == "author" && name == "keyed"; !opens {
					trade = &client.Trade{Entry: trade.Entry, Roster: trade.Roster}
				}
				if !reflect.DeepEqual(got[i], trade) {
					t.Fatalf("%s form: the %s gets %+v, not %+v", name, who, got[i], trade)
				}
			}
		}
		if bytes.Contains(proofs[0].Trade, want[0].Body) {
			t.Errorf("%s form: a proof holds the body", name)
		}
	}
}

func TestNoChangeToAPushShowsAnotherTradeOrBlamesItsAuthor(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(3, 100)
	want, proofs := g.proved()
	m, _ := g.counted(readtest.Counterparty)
	r, refused := g.pushReader(m, g.Epoch()), 0
	for _, part := range []func(*push.Proof) *[]byte{
		func(p *push.Proof) *[]byte { return &p.Block },
		func(p *push.Proof) *[]byte { return &p.Batch },
		func(p *push.Proof) *[]byte { return &p.Trade },
	} {
		for i := 0; i < len(*part(proofs[1])); i += 3 {
			changed := *proofs[1]
			data := part(&changed)
			*data = bytes.Clone(*data)
			(*data)[i] ^= 1 << (i % 8)
			got, err := r.Open([]*push.Proof{proofs[0], &changed, proofs[2]})
			if errors.Is(err, code.BadInbox) && reflect.DeepEqual(got, want[:1]) {
				refused++
			} else if err != nil || !reflect.DeepEqual(got, want) { // only the author's mask is nothing to the counterparty
				t.Fatalf("a change to byte %d gives %d trades and %v", i, len(got), err)
			}
		}
	}
	if all := len(proofs[1].Block) + len(proofs[1].Batch) + len(proofs[1].Trade); refused < (all-64)/3 {
		t.Errorf("only %d changes to every third of %d bytes are refused", refused, all)
	}
}

func TestAPushReaderFollowsOldCommitteesWithNoCall(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Handover()
	early, _ := g.counted(readtest.Counterparty)
	left := g.pushReader(early, g.Epoch()).Trusted()
	g.Handover()
	g.Handover()
	g.Trade(1, 100)
	g.Handover()
	g.Handover()
	want, proofs := g.proved()
	passed, needed := g.handoverTo(left.Epoch+1), g.handoverTo(left.Epoch+2)

	m, calls := g.counted(readtest.Counterparty)
	r := m.NewPushReader(0, left)
	g.must(r.Step(passed.Step), r.Committee(within(t, ample), needed.Committee))
	if got, err := r.Open(proofs); err != nil || !reflect.DeepEqual(got, want) || calls.Load() != 0 {
		t.Errorf("the reader gets %v and %v, with %d calls", got, err, calls.Load())
	}
	if r := m.NewPushReader(0, left); !errors.Is(r.Step(needed.Step), code.BadInbox) {
		t.Error("a step that leaves out an epoch is taken")
	}
	if r := g.pushReader(m, left.Epoch+1); calls.Load() == 0 {
		t.Error("an old committee is taken on the word of the chain key")
	} else if _, err := r.Open(proofs); !errors.Is(err, code.BadInbox) {
		t.Errorf("a trade of another epoch than the committee's gives %v", err)
	}
}

func TestAPushOpensUnderTheAuditKeyOfItsOwnEpoch(t *testing.T) {
	t.Parallel()
	g, first := newMarket(t), uint64(1)
	g.Trade(1, 100)
	g.SetAuditKey()
	g.Handover()
	g.Trade(1, 100)
	want, proofs := g.proved()
	m, _ := g.counted(readtest.Counterparty)
	for _, i := range []uint64{1, 0, 1} {
		if got, err := g.pushReader(m, first+i).Open(proofs[i : i+1]); err != nil || !reflect.DeepEqual(got[0], want[i]) {
			t.Errorf("the trade of epoch %d gives %v and %v", first+i, got, err)
		}
	}
}

// BenchmarkOpeningPushes is a member's work for trades of 2 KB at 64 seats, when so many of them share a block.
// It leaves out the check of the block's seal, which the Ledger remembers.
func BenchmarkOpeningPushes(b *testing.B) {
	for _, together := range []int{1, 64} {
		b.Run(fmt.Sprint(together), func(b *testing.B) {
			s := newSite(b, 64)
			s.Trade(together, 2048)
			s.Trade(together, 2048)
			var proofs []*push.Proof
			for trade, err := range s.as(readtest.Settlement).SettleRange(b.Context(), client.Range{Proofs: true}) {
				if err != nil {
					b.Fatal(err)
				}
				proofs = append(proofs, trade.Proof)
			}
			handover, _ := s.as(readtest.Settlement).Handover(b.Context(), 1)
			r := s.connect(b, client.Options{}).Member(readtest.Counterparty).NewPushReader(0, committee.Summary{})
			if err := r.Committee(b.Context(), handover.Committee); err != nil {
				b.Fatal(err)
			}
			for i := 0; b.Loop(); i++ {
				if _, err := r.Open(proofs[i%2*together:][:together]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*together), "µs/trade")
			b.Logf("bytes: block %d, batch %d, trade %d, step %d, committee %d",
				len(proofs[0].Block), len(proofs[0].Batch), len(proofs[0].Trade), len(handover.Step), len(handover.Committee))
		})
	}
}

func TestAnOfficeCannotHaveAPushReaderFloodTheGateways(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	for range 14 {
		g.Handover()
	}
	m, calls := g.counted(readtest.Counterparty)
	r := g.pushReader(m, 12)
	g.must(r.Committee(within(t, ample), g.handoverTo(10).Committee), r.Committee(within(t, ample), g.handoverTo(8).Committee))
	before := calls.Load()
	for _, epoch := range []uint64{10, 8, 10, 8} {
		g.must(r.Committee(within(t, ample), g.handoverTo(epoch).Committee))
	}
	if err := r.Committee(within(t, ample), g.handoverTo(6).Committee); !errors.Is(err, client.ErrUnavailable) || calls.Load() != before {
		t.Errorf("a fourth old committee with no trade gives %v, after %d more calls", err, calls.Load()-before)
	}
}
