package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

const (
	// oldReadsAtOnce bounds the trades that an upgrade reads at a time, since all members upgrade in the same hour.
	oldReadsAtOnce = 8
	// progressEvery is about how much of its search an upgrade loses if it is killed.
	progressEvery = 5 * time.Second
)

// An oldSearch finds the trades that a member saved before version 4, and keeps its progress in a file.
type oldSearch struct {
	member   *Member
	lostKeys bool   // the member has had a card whose secret keys it lacks
	path     string // or empty
	report   func(position uint64)

	mu       sync.Mutex
	progress oldrefs.Progress // whose Trades are as of the last time that it was kept
	trades   map[ID]oldrefs.Trade
	keptAt   time.Time
}

func (m *Member) newOldSearch(list *oldrefs.List, report func(position uint64)) *oldSearch {
	s := &oldSearch{member: m, lostKeys: len(list.Unsearched) > 0, report: report, trades: make(map[ID]oldrefs.Trade), keptAt: time.Now()}
	s.progress = oldrefs.Progress{Ledger: list.Ledger, From: list.From, Next: list.From}
	for _, keys := range m.allKeys() {
		s.progress.Keys = append(s.progress.Keys, keys.Address().Sign)
	}
	if m.old.path != "" {
		s.path = m.old.path + oldrefs.ProgressSuffix
		s.progress.Resume(s.path)
	}
	for _, t := range s.progress.Trades {
		s.trades[t.ID] = t
	}
	return s
}

// run finds the member's trades from the search's first position on, and holds them against its slips.
// It reads a trade only if no slip settles its reference, since otherwise the members together would read the whole ledger.
func (s *oldSearch) run(ctx context.Context, slips []oldrefs.Slip) (o oldrefs.Outcome, _ error) {
	defer s.keep()
	var writtenOff []ID // by an earlier run's finding, and they may have returned
	for _, t := range s.progress.Trades {
		if t.Standing == oldrefs.WrittenOff {
			writtenOff = append(writtenOff, t.ID)
		}
	}
	if err := s.scan(ctx, slips); err != nil {
		return o, fmt.Errorf("searching the ledger from position %d: %w", s.progress.Next, err)
	}
	for toJudge := append(writtenOff, s.takeSlips(slips)...); ; toJudge = o.ToJudge {
		if err := s.judge(ctx, toJudge); err != nil {
			return o, fmt.Errorf("looking up the trades of the outbox's slips: %w", err)
		}
		o = oldrefs.Decide(s.sorted(), slips)
		if len(o.ToJudge) == 0 {
			o.ToJudge = oldrefs.FirstUnread(o, s.sorted())
		}
		if len(o.ToJudge) == 0 {
			return o, nil
		}
	}
}

// oldEntry is what scan learns from one entry of a block.
type oldEntry struct {
	trades []oldrefs.Trade
	keyed  bool // it is of version 4, as all later ones are
}

// scan tries every commitment for the member's tag, up to the first of version 4.
func (s *oldSearch) scan(ctx context.Context, slips []oldrefs.Slip) error {
	m, from, reads := s.member, s.progress.Next, semaphore.NewWeighted(oldReadsAtOnce)
	lost, err := m.WrittenOff(ctx)
	if err != nil {
		return err
	}
	named := make(map[ID]bool, len(slips))
	for _, slip := range slips {
		if slip.Mark != nil {
			named[slip.ID] = true
		}
	}
	work := func(ctx context.Context, _ *failover.Congestion, b *block, entry int) ([]oldEntry, error) {
		if b.manifests[entry].Header.Form == share.KeyedForm {
			return []oldEntry{{keyed: true}}, nil
		}
		found, err := m.findIn(ctx, b, entry, from, (*Keys).MarkAuthored)
		if err != nil || len(found) == 0 {
			return nil, err
		}
		if reads.Acquire(ctx, 1) != nil {
			return nil, failover.OutOfTime(ctx, "before the member's trades were read")
		}
		defer reads.Release(1)
		trades := make([]oldrefs.Trade, len(found))
		for i, e := range found {
			mayBeLost := slices.ContainsFunc(lost, func(span Span) bool { return span.First <= e.Position && e.Position <= span.Last })
			if named[e.ID] && !mayBeLost {
				trades[i] = oldrefs.Trade{Position: e.Position, ID: e.ID, Standing: oldrefs.Unjudged}
			} else if trades[i], err = s.examine(ctx, e.ID); err != nil {
				return nil, err
			}
		}
		return []oldEntry{{trades: trades}}, nil
	}
	for step := range stream(ctx, m, from, false, nil, work) {
		switch {
		case step.err != nil:
			return step.err
		case step.header != nil:
			s.note(step.header.First)
		case len(step.items) == 0:
		case step.items[0].keyed:
			return nil
		default:
			s.note(0, step.items[0].trades...)
		}
	}
	return nil
}

// takeSlips returns the trades that slips name, and that the scan has not met. If the scan began
// after the first position, it takes the word of a slip that says that its trade is saved.
func (s *oldSearch) takeSlips(slips []oldrefs.Slip) (toJudge []ID) {
	seen := make(map[ID]bool)
	for _, slip := range slips {
		if _, met := s.trades[slip.ID]; met || slip.Damaged || seen[slip.ID] {
			continue
		}
		seen[slip.ID] = true
		if s.progress.From > 1 && slip.Draft == nil && slip.Mark != nil {
			s.trades[slip.ID] = oldrefs.Trade{ID: slip.ID, Standing: oldrefs.Unjudged}
		} else {
			toJudge = append(toJudge, slip.ID)
		}
	}
	return toJudge
}

// judge examines trades. One that is absent never will be saved, since version 4 takes no draft of its form.
func (s *oldSearch) judge(ctx context.Context, ids []ID) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(oldReadsAtOnce)
	for _, id := range ids {
		group.Go(func() error {
			if err := failover.OutOfTime(ctx, "before every slip was looked up"); err != nil {
				return err
			}
			t, err := s.examine(ctx, id)
			if code.Of(err) == code.UnknownID {
				s.forget(id)
				return nil
			} else if err == nil {
				s.note(0, t)
			}
			return err
		})
	}
	return group.Wait()
}

// examine reads a trade from before version 4, and judges it by the roster of its block.
func (s *oldSearch) examine(ctx context.Context, id ID) (oldrefs.Trade, error) {
	m := s.member
	receipt, err := m.Lookup(ctx, id)
	if err != nil {
		return oldrefs.Trade{}, err
	}
	t := oldrefs.Trade{Position: receipt.Position, ID: id}
	tagged := []bool{false}
	for _, keys := range m.allKeys() {
		keys.MarkAuthored([]share.Commitment{receipt.verified.Commitment}, tagged)
	}
	if !tagged[0] {
		if s.lostKeys {
			t.Standing = oldrefs.KeyLost
		}
		return t, nil
	}

	result, err := m.readBy(ctx, receipt, true)
	switch {
	case err == errOvertaken:
		return s.examine(ctx, id)
	case errors.Is(err, code.WrittenOff):
		t.Standing = oldrefs.WrittenOff
		return t, nil
	case errors.Is(err, code.MalformedTrade):
		t.Standing = oldrefs.Void
		return t, nil
	case err != nil:
		return t, err
	}
	author := m.keysOf(result.Trade.Author)
	if author == nil { // a reader of one of the member's trades has copied its tag
		return t, nil
	}
	t.Mark, t.Marked = author.MarkOf(result.Trade)
	at, err := m.basisAt(ctx, &receipt.verified.Header)
	if err != nil {
		return t, err
	}
	to, _ := m.ledger.Roster().ByKey(result.Trade.To.Sign)
	t.Standing, t.Order = oldrefs.Binding, oldrefs.OrderMark(to.Name, result.Trade.Body)
	if at.number() == 0 { // earlier builds held a trade to no roster until one was ordered
		return t, nil
	}
	parties, err := newTrade(result, at.header).Parties(at.roster)
	if parties.Refusal != "" {
		t.Standing = oldrefs.Void
	}
	return t, err
}

// note adds trades, and that every position before next has been passed. It keeps the progress if that is due.
func (s *oldSearch) note(next uint64, trades ...oldrefs.Trade) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progress.Next = max(s.progress.Next, next)
	for _, t := range trades {
		s.trades[t.ID] = t
	}
	if time.Since(s.keptAt) >= progressEvery {
		s.keep()
		s.report(s.progress.Next)
	}
}

func (s *oldSearch) forget(id ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.trades, id)
}

// sorted returns the trades by position.
func (s *oldSearch) sorted() []oldrefs.Trade {
	return slices.SortedFunc(maps.Values(s.trades), func(a, b oldrefs.Trade) int { return cmp.Compare(a.Position, b.Position) })
}

func (s *oldSearch) keep() {
	if s.path != "" {
		s.progress.Trades = s.sorted()
		_ = s.progress.Write(s.path) // without it, the next run only searches more
	}
	s.keptAt = time.Now()
}

// discard removes the progress of a search whose list is written.
func (s *oldSearch) discard() {
	if s.path != "" {
		_ = os.Remove(s.path) // if it stays, it is still true
	}
}
