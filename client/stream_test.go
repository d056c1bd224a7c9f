package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// history saves trades over three epochs. The fifth is junk, and has no body.
func history(t *testing.T, s *site) (drafts []*share.Draft) {
	trade := func(count int) {
		more, _ := s.Trade(count, 300)
		drafts = append(drafts, more...)
	}
	trade(1)
	trade(3)
	junk := s.Draft(300)
	dealing := s.Splitter().Deal(junk)
	rand.Read(dealing.Ciphertext)
	junk.Body, drafts = nil, append(drafts, junk)
	if _, err := s.Save(0, s.Splitter().Split(drafts[0]), s.Splitter().Seal(dealing)); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Save(0, s.Splitter().Split(drafts[1])); err != nil { // an entry in which nothing counts
		t.Fatal(err)
	}
	for range 2 {
		s.Handover()
		trade(2)
		trade(9)
	}
	return drafts
}

// settles checks that a stream yields just these drafts, the first at position first.
func settles(t *testing.T, m *client.Member, from uint64, drafts []*share.Draft, first uint64) {
	t.Helper()
	settlesThen(t, m, from, drafts, first, "")
}

// settlesThen is settles for a stream that must end with an error, unless end is empty.
func settlesThen(t *testing.T, m *client.Member, from uint64, drafts []*share.Draft, first uint64, end client.Code) {
	t.Helper()
	i := 0
	var ended error
	for trade, err := range m.Settle(within(t, ample), from, false) {
		if ended != nil || err == nil && i == len(drafts) {
			t.Fatalf("after %d trades and the error %v: %+v, %v", i, ended, trade, err)
		}
		ended = err
		if err != nil {
			continue
		}
		d := drafts[i]
		if trade.Position != first+uint64(i) || trade.ID != d.ID() || !bytes.Equal(trade.Body, d.Body) || trade.Malformed != (d.Body == nil) {
			t.Fatalf("trade %d: %+v", i, trade)
		}
		i++
	}
	if i != len(drafts) || client.CodeOf(ended) != end {
		t.Fatalf("%d trades of %d, and then %v; want %q", i, len(drafts), ended, end)
	}
}

// With a quorum, a stream passes over what no grant covers, and ends. Without one it
// still yields every covered trade, but claims neither of those things.
func TestSettleEndsAndPassesOverOnlyOnProof(t *testing.T) {
	for name, c := range map[string]struct {
		faults       readtest.Faults
		end, refusal client.Code
	}{
		"no faults":                  {readtest.Faults{}, "", client.ErrNotAuthorized},
		"a bare quorum beside liars": {readtest.Faults{Liars: 0b11, Lie: readtest.Medley, Erased: 2}, "", client.ErrNotAuthorized},
		"three honest dealers of seven": {
			readtest.Faults{Liars: 0b11, Lie: readtest.Medley, Down: 0b1100, Erased: 2}, client.ErrUnconfirmed, client.ErrUnconfirmed,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 7)
			settles(t, s.as(readtest.Settlement), 0, nil, 0)
			drafts := history(t, s)
			s.Break(c.faults)
			for from := 0; from <= len(drafts)+1; from += 4 {
				first := max(from, 1)
				m := s.connect(t, client.Options{}).Member(readtest.Settlement)
				settlesThen(t, m, uint64(from), drafts[first-1:], uint64(first), c.end)
			}
			settlesThen(t, s.as(readtest.Settlement).By(client.VaultRoad), 1, drafts, 1, c.end)

			// The regulator's grant covers 3 to 5. To yield 3 would move a bookmark past 1 and 2.
			settlesThen(t, s.as(readtest.Regulator), 3, drafts[2:5], 3, c.end)
			if c.end == "" {
				settles(t, s.as(readtest.Regulator), 1, drafts[2:5], 3)
			} else {
				settlesThen(t, s.as(readtest.Regulator), 1, nil, 0, c.end)
			}

			if _, err := s.as(readtest.Counterparty).Read(within(t, ample), drafts[4].ID()); !errors.Is(err, client.ErrMalformedTrade) {
				t.Errorf("reading junk: %v", err)
			}
			if _, err := s.as(readtest.Stranger).Read(within(t, ample), drafts[0].ID()); !errors.Is(err, c.refusal) {
				t.Errorf("a stranger's read: %v", err)
			}
			var errs []error
			for _, err := range s.as(readtest.Stranger).Settle(within(t, ample), 0, true) {
				errs = append(errs, err)
			}
			if len(errs) != 1 || !errors.Is(errs[0], c.refusal) {
				t.Errorf("a stranger's stream: %v", errs)
			}
		})
	}
}

func TestSettleThroughALyingGateway(t *testing.T) {
	s := newSite(t, 4)
	drafts := history(t, s)
	last := func(r *api.BlocksResponse) *api.Block { return r.Blocks[len(r.Blocks)-1] }
	for name, v := range map[string]vice{
		"hangs":             hung,
		"denies the grant":  refusingOnly(api.GatewayServiceReadProcedure, 1<<30, code.NotAuthorized.Errorf("no")),
		"hides the rest":    {blocks: func(r *api.BlocksResponse) { r.Blocks = nil }},
		"skips a block":     {blocks: func(r *api.BlocksResponse) { r.Blocks = r.Blocks[1:] }},
		"leaves a hole":     {blocks: func(r *api.BlocksResponse) { r.Blocks = slices.Delete(r.Blocks, len(r.Blocks)/2, len(r.Blocks)/2+1) }},
		"repeats a block":   {blocks: func(r *api.BlocksResponse) { r.Blocks = append(r.Blocks, last(r)) }},
		"changes a block":   {blocks: func(r *api.BlocksResponse) { last(r).Block[20] ^= 1 }},
		"drops a manifest":  {blocks: func(r *api.BlocksResponse) { last(r).Manifests = nil }},
		"swaps a manifest":  {blocks: func(r *api.BlocksResponse) { last(r).Manifests = [][]byte{wire.Marshal(s.Blocks()[2].Manifest)} }},
		"withholds answers": {answers: func(r *api.ReadResponse) { r.Answers = nil }},
		"changes a commitment": {blocks: func(r *api.BlocksResponse) {
			for _, m := range last(r).Manifests {
				m[len(m)-80] ^= 1
			}
		}},
		"garbles answers": {answers: func(r *api.ReadResponse) {
			for _, a := range r.Answers {
				a.Answer[len(a.Answer)-1] ^= 1
			}
			r.Answers = append(r.Answers, &api.Answer{Seat: 1 << 31})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s.bad.set(v)
			settles(t, s.connect(t, client.Options{}).Member(readtest.Settlement).Via("bad"), 1, drafts, 1)
		})
	}
}

func TestEntriesThatFailedComeBackFewAtATime(t *testing.T) {
	s := newSite(t, 4)
	var drafts []*share.Draft
	for range 30 {
		more, _ := s.Trade(1, 100)
		drafts = append(drafts, more...)
	}

	// Both gateways hold every read until each entry has been tried, and then fail them all.
	var first, again, most atomic.Int32
	tried := make(chan struct{})
	swamped := vice{gate: func(_ context.Context, procedure string) error {
		if procedure != api.GatewayServiceReadProcedure {
			return nil
		}
		if n := first.Add(1); n <= 30 {
			if n == 30 {
				close(tried)
			}
			<-tried
			return code.Unavailable.Errorf("swamped")
		}
		defer again.Add(-1)
		if n := again.Add(1); n > 8 {
			most.Store(n)
		}
		time.Sleep(10 * time.Millisecond)
		return nil
	}}
	s.bad.set(swamped)
	s.good.set(swamped)
	l, err := client.Connect(s.Genesis, client.Options{Gateways: s.ledger.Gateways(), Patience: ample})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	settles(t, l.Member(readtest.Settlement), 1, drafts, 1)
	if most.Load() > 0 {
		t.Errorf("%d entries were tried again at once", most.Load())
	}
}

func TestFollowing(t *testing.T) {
	s := newSite(t, 4)
	ctx, stop := context.WithCancel(within(t, ample))
	s.Trade(1, 100)
	var seen uint64
	var end error
	for trade, err := range s.as(readtest.Settlement).Settle(ctx, 1, true) {
		if end = err; err != nil {
			continue // it must be the last
		}
		if seen++; trade.Position != seen {
			t.Fatalf("position %d after %d", trade.Position, seen-1)
		}
		if seen == 4 {
			stop()
			continue
		}
		s.Handover()
		s.Trade(1, 100)
	}
	if stop(); seen != 4 || !errors.Is(end, context.Canceled) {
		t.Fatalf("%d trades, then %v", seen, end)
	}
	for range s.as(readtest.Settlement).Settle(t.Context(), 1, true) {
		break // returns only once every goroutine of the stream has
	}
}

func TestANewGrantLeavesNoGapInARunningStream(t *testing.T) {
	s := newSite(t, 4)
	s.Trade(8, 300) // the regulator's first grant covers 3 to 5
	var got []uint64
	for trade, err := range s.as(readtest.Regulator).Settle(within(t, ample), 3, true) {
		if err != nil {
			t.Fatal(err)
		}
		if got = append(got, trade.Position); trade.Position == 5 { // 6 to 8 were denied along with it
			s.Grant(readtest.Regulator, 7)
			s.Trade(1, 300)
		} else if trade.Position == 9 {
			break
		}
	}
	if !slices.Equal(got, []uint64{3, 4, 5, 7, 8, 9}) {
		t.Fatalf("settled %v", got)
	}
}

// A liar and a dealer that missed a new grant are all that is up. The stream waits
// for the trades that the grant covers.
func TestSettleDoesNotPassOverAGrantThatDealersMissed(t *testing.T) {
	s := newSite(t, 4)
	s.Trade(2, 300)
	drafts, _ := s.Trade(2, 300)
	s.Grant(readtest.Stranger, 3)
	s.Break(readtest.Faults{Down: 0b1100, Liars: 0b01, Lie: readtest.Liars["denies"], Unaware: 0b10})
	s.bad.set(vice{blocks: func(r *api.BlocksResponse) { r.Blocks = nil }})
	holder := s.as(readtest.Stranger)
	if _, err := holder.Read(within(t, ample), drafts[0].ID()); !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("a read by ID: %v", err)
	}

	// The others come back only once the stream has asked for position 3 again and again.
	var asked atomic.Int32
	s.good.set(vice{answers: func(*api.ReadResponse) {
		if asked.Add(1) == 30 {
			s.Break(readtest.Faults{})
		}
	}})
	var got []uint64
	for trade, err := range holder.Settle(within(t, ample), 3, false) {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, trade.Position)
	}
	if !slices.Equal(got, []uint64{3, 4}) {
		t.Fatalf("settled %v", got)
	}
}

func TestFind(t *testing.T) {
	s := newSite(t, 4)
	var positions []uint64
	for _, author := range []*client.Keys{readtest.Author, readtest.Stranger, readtest.Author, readtest.Author} {
		if r := submit(t, s.as(author)); author == readtest.Author {
			positions = append(positions, r.Position)
		}
		s.Handover()
	}
	for _, test := range []struct {
		who  *client.Keys
		from uint64
		want []uint64
	}{
		{readtest.Author, 0, positions},
		{readtest.Author, 2, positions[1:]},
		{readtest.Counterparty, 0, []uint64{1, 2, 3, 4}},
		{readtest.Settlement, 0, nil},
	} {
		var got []uint64
		for e, err := range s.as(test.who).Find(within(t, ample), test.from, false) {
			if err != nil {
				t.Fatal(err)
			}
			if _, err := s.as(test.who).Read(within(t, ample), e.ID); err != nil {
				t.Fatal(err)
			}
			got = append(got, e.Position)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("found %v, want %v", got, test.want)
		}
	}
}
