package office

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/protocol/push"
)

// verify turns the records that wait into items, up to the first that fails.
func (s *session) verify(ctx context.Context) error {
	records := s.unverified
	s.unverified = nil
	for len(records) > 0 {
		proved := len(records[0].Proof) > 0
		alike := slices.IndexFunc(records, func(r pushed) bool { return len(r.Proof) > 0 != proved })
		if alike < 0 {
			alike = len(records)
		}
		check := s.open
		if !proved {
			check, alike = s.rebuild, min(alike, mostWave)
		}
		items, err := check(ctx, records[:alike])
		for i, item := range items {
			item.Amended, item.AmendedAt = records[i].amended, records[i].amendedAt()
			item.Recovered = records[i].standing.Recovered
			item.Returned = records[i].Returned && !item.Amended
			if item.Amended && item.Place() <= max(s.watch.progress.position, item.Position) {
				continue // the member has had the trade that changed the deal
			}
			if !item.Returned && item.Place() <= s.watch.progress.position {
				return ErrBadInbox.Errorf("the office sends position %d out of order", item.Place())
			}
			if s.watch.progress.admit(item) {
				s.watch.accepted.mark(item)
				s.items = append(s.items, item)
			}
		}
		if err != nil {
			return err
		}
		records = records[alike:]
	}
	return nil
}

// amendedAt returns the place of an amended record, which an office of the first protocol gives only as a void's ending.
func (r pushed) amendedAt() uint64 {
	if !r.amended {
		return 0
	}
	return cmp.Or(r.standing.AmendedAt, r.EndedBy)
}

func (r pushed) entry() Entry {
	adjusted := deal.Adjustment{Revision: r.standing.Revision, AmountWh: r.standing.AmountWh}
	links := Links{Repeats: r.Repeats, EndedBy: r.EndedBy, Adjusted: adjusted, Pending: r.standing.Pending}
	return Entry{Position: r.Position, ID: r.ID, Time: time.UnixMilli(int64(r.TimeMs)).UTC(), Links: links}
}

// open returns the items of records that have proofs, up to the first that fails.
func (s *session) open(ctx context.Context, records []pushed) (items []*Item, _ error) {
	c, proofs := s.watch.client, make([]*push.Proof, len(records))
	for i := range records {
		proofs[i] = &records[i].proof
	}
	trades, unproven := s.watch.progress.reader.Open(proofs)
	verdicts, err := s.judge(ctx, trades)
	if err != nil {
		return nil, err
	}
	for i, saved := range trades {
		e, verdict := records[i].entry(), verdicts[i]
		switch {
		case saved.Position != e.Position || saved.ID != e.ID || !saved.Time.Equal(e.Time):
			err = ErrBadInbox.Errorf("the office's proof for position %d is of another trade", e.Position)
		case saved.Body == nil:
			saved, verdict, err = s.unopened(ctx, saved)
		case !c.isParty(saved):
			err = errNotOwn(e, client.ErrNotAuthorized)
		}
		if err != nil {
			return items, err
		}
		items = append(items, c.newItem(saved, verdict, e.Links))
	}
	return items, unproven
}

// judge returns the verdict of each trade that has a body. It fetches their roster if no pong has brought that in time.
func (s *session) judge(ctx context.Context, trades []*client.Trade) ([]deal.Verdict, error) {
	verdicts := make([]deal.Verdict, len(trades))
	opened := slices.DeleteFunc(slices.Clone(trades), func(t *client.Trade) bool { return t.Body == nil })
	if len(opened) == 0 {
		return verdicts, nil
	}
	latest := slices.MaxFunc(opened, func(a, b *client.Trade) int { return cmp.Compare(a.Roster.Number, b.Roster.Number) })
	roster, err := s.watch.client.member.WithTimeout(maxSilence).RosterFor(ctx, latest) // it covers the others too
	if err != nil {
		return nil, err
	}
	judged, err := s.watch.judge.Judge(opened, roster)
	if err != nil {
		return nil, err
	}
	for i, t := range trades {
		if t.Body != nil {
			verdicts[i], judged = judged[0], judged[1:]
		}
	}
	return verdicts, nil
}

// unopened accounts for a proven trade that none of the member's keys opens. It may be for a key that the member has lost.
// Or the member's key has signed it, either before version 4 or in a thief's hands, and the office's disclosure shows that,
// unless the trade has been lost since.
func (s *session) unopened(ctx context.Context, placed *client.Trade) (*client.Trade, deal.Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, maxSilence)
	defer cancel()
	c := s.watch.client.at(s.office)
	saved, _, err := c.authored(ctx, placed.Entry)
	var verdict deal.Verdict
	switch refusal := client.CodeOf(err); {
	case err == nil:
		return c.judged(ctx, saved)
	case refusal == client.ErrWrittenOff:
		verdict.Kind = energy.KindWrittenOff
		return placed, verdict, c.checkWrittenOff(ctx, placed.Position)
	case refusal != client.ErrNotAuthorized:
		return nil, verdict, err
	case !c.hasLostKeys():
		return nil, verdict, errNotOwn(Entry{Position: placed.Position, ID: placed.ID}, err)
	}
	verdict.Kind = KindUnreadable
	return placed, verdict, nil
}

// checkWrittenOff holds an office's word against the ledger's whole list of write-offs, so that a gateway is told no position.
func (c *Client) checkWrittenOff(ctx context.Context, position uint64) error {
	spans, err := c.member.WrittenOff(ctx)
	if err == nil && !slices.ContainsFunc(spans, func(s client.Span) bool { return s.First <= position && position <= s.Last }) {
		return ErrBadInbox.Errorf("the office calls the trade at position %d written off, and the ledger does not", position)
	}
	return err
}

// rebuild is open for records whose proofs the office no longer has.
func (s *session) rebuild(ctx context.Context, records []pushed) ([]*Item, error) {
	if !s.watch.ReadExpired {
		return nil, ErrBadInbox.Errorf("the office sends position %d with no proof", records[0].Position)
	}
	ctx, cancel := context.WithTimeout(ctx, maxSilence)
	defer cancel()
	entries := make([]Amendment, len(records))
	for i, r := range records {
		entries[i].Entry = r.entry()
	}
	items, errs := s.watch.client.at(s.office).checkAll(ctx, entries)
	for i, err := range errs {
		if err != nil {
			return items[:i], err
		}
	}
	return items, nil
}

// link brings each of the items up to date with the later ones of its deal.
func link(items []*Item) {
	earlier := make(map[deal.ID][]int)
	for i, item := range items {
		if item.Deal == nil {
			continue
		}
		for _, j := range earlier[item.Deal.ID] {
			items[j] = items[j].After(item)
		}
		earlier[item.Deal.ID] = append(earlier[item.Deal.ID], i)
	}
}
