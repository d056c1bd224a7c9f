package client

import (
	"context"
	"errors"
	"iter"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/failover"
)

// Find yields the trades that bear the member's tag, in order, from a position on. It ends as Settle does.
// It tries every commitment itself and reads none, so nobody learns which were found.
//
// Every trade of version 4 that binds the member, as its author or its counterparty, is among them. But a tag only
// says where to look: another member can put it on a trade that binds nobody. Read a trade and judge it by
// [Trade.Parties] before relying on it, or call FindVerified.
func (m *Member) Find(ctx context.Context, from uint64, follow bool) iter.Seq2[Entry, error] {
	return m.find(ctx, from, follow, (*Keys).MarkReadable)
}

// FindVerified is Find, but reads each trade, and yields only those whose verdict names the member as a party.
// That includes one which binds nobody on account of the other party. One that is written off is yielded as
// WrittenOff, since it may be the member's. Unlike Find, it shows the gateways and dealers which trades were found.
func (m *Member) FindVerified(ctx context.Context, from uint64, follow bool) iter.Seq2[*Trade, error] {
	return func(yield func(*Trade, error) bool) {
		for e, err := range m.Find(ctx, from, follow) {
			var t *Trade
			if err == nil {
				t, err = m.readIfParty(ctx, e)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if t != nil && !yield(t, nil) {
				return
			}
		}
	}
}

// readIfParty returns nil for a trade whose verdict does not name the member.
func (m *Member) readIfParty(ctx context.Context, e Entry) (*Trade, error) {
	t, err := m.Read(ctx, e.ID)
	switch {
	case errors.Is(err, code.MalformedTrade):
		return nil, nil
	case errors.Is(err, code.WrittenOff):
		return &Trade{Entry: e, WrittenOff: true}, nil
	case err != nil:
		return nil, err
	}
	r, err := m.RosterFor(ctx, t)
	if err != nil {
		return nil, err
	}
	parties, err := t.Parties(r)
	isAuthor := parties.Author != "" && m.keysOf(t.Author) != nil
	isCounterparty := parties.To != "" && m.keysOf(t.To.Sign) != nil
	if !isAuthor && !isCounterparty {
		return nil, err
	}
	return t, nil
}

// A marker marks the trades that are wanted under one of the member's keys.
type marker func(k *Keys, trades []share.Commitment, marks []bool)

// A match is a trade that bears a tag.
type match struct {
	Entry
	point group.Encoded // R, which follows from the trade's secret
}

// find is Find for the trades that are wanted.
//
// A reader of a trade of the first form can save another with the same secret, and so the same
// tags. Only a trade whose R has been seen before is therefore read, to see whose it is.
func (m *Member) find(ctx context.Context, from uint64, follow bool, wanted marker) iter.Seq2[Entry, error] {
	work := func(ctx context.Context, _ *failover.Congestion, b *block, entry int) ([]match, error) {
		return m.findIn(ctx, b, entry, from, wanted)
	}
	return func(yield func(Entry, error) bool) {
		seen := make(map[group.Encoded]bool)
		for step := range stream(ctx, m, from, follow, nil, work) {
			if step.err != nil {
				yield(Entry{}, step.err)
				return
			}
			for _, found := range step.items {
				copied, err := m.isCopy(ctx, found, seen)
				if err != nil {
					yield(Entry{}, err)
					return
				}
				if !copied && !yield(found.Entry, nil) {
					return
				}
			}
		}
	}
}

// isCopy reports whether a trade only bears a copy of the member's tag, and adds its R to those that were seen.
func (m *Member) isCopy(ctx context.Context, found match, seen map[group.Encoded]bool) (bool, error) {
	if !seen[found.point] {
		seen[found.point] = true
		return false, nil
	}
	t, err := m.Read(ctx, found.ID)
	switch {
	case errors.Is(err, code.MalformedTrade) || errors.Is(err, code.WrittenOff):
		return true, nil
	case err != nil:
		return false, err
	}
	return m.keysOf(t.Author) == nil && m.keysOf(t.To.Sign) == nil, nil
}

// scanTogether is how many trades are tried at once. It bounds the work that a search does after its deadline.
const scanTogether = 128

// findIn returns the wanted trades in one entry, from a position on.
func (m *Member) findIn(ctx context.Context, b *block, entry int, from uint64, wanted marker) (found []match, _ error) {
	var trades []share.Commitment
	for index, position := range b.Body.Entries[entry].Positions(b.FirstOf(entry)) {
		if position >= from {
			trades = append(trades, b.manifests[entry].At(index))
		}
	}
	position := max(from, b.FirstOf(entry))
	for some := range slices.Chunk(trades, scanTogether) {
		if err := failover.OutOfTime(ctx, "before every trade was tried"); err != nil {
			return nil, err
		}
		marks := make([]bool, len(some))
		for _, keys := range m.allKeys() {
			wanted(keys, some, marks)
		}
		for i, marked := range marks {
			if marked {
				found = append(found, match{Entry{position, some[i].ID(), blockTime(&b.Header)}, some[i].R})
			}
			position++
		}
	}
	return found, nil
}
