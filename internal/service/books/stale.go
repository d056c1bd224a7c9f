package books

// A reading is shared among its seller's deals, so a later deal or ending leaves the amounts of the others out of date.
// Only the readings can give the new amounts. The office can tell that they are needed, from the order of the trades.

import (
	"cmp"
	"context"
	"database/sql"
	"iter"
	"math"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// A metered is an adjustment that follows from readings, or a run of a coverage.
type metered struct {
	accepted, adjusted int64              // the positions; a coverage has no acceptance, and is as of the second
	read               span               // of those readings
	covers             span               // the part of that for which every period that overlaps it has this metered
	step               int64              // the seconds of each reading of a coverage
	omitted            officeapi.Omission // by the run that saved it
	hasReturns         bool               // some of those trades may count in this closing
	isLowered, isStale bool
	isPast             bool // it has no deal, or that has ended or has another by now, so it shows only that there are such readings
}

// overlooked reports whether a trade that came before it may count now, and did not then.
func (m *metered) overlooked(position int64) bool {
	return m.hasReturns && uint64(position) >= m.omitted.Bounds.First && uint64(position) <= m.omitted.Bounds.Last
}

// missed reports whether its run may not have known of a trade.
func (m *metered) missed(position int64) bool { return position > m.adjusted || m.overlooked(position) }

// A rival is a deal that has come or gone.
type rival struct {
	seller          string
	delivery        span
	accepted, ended int64 // the positions; the second is zero if it stands
}

// outdates reports whether a rival for the same time would now give a deal another share than it had at its adjustment.
func (r rival) outdates(m *metered) bool {
	if m.isPast {
		return false
	}
	if r.ended == 0 {
		return m.missed(r.accepted)
	}
	return m.isLowered && r.accepted < m.adjusted && m.missed(r.ended)
}

// A sharing holds a period's metered deals against their rivals.
type sharing struct {
	ofSeller map[string][]metered // by the start of their readings, once all are there
	reach    span                 // of all their readings
	longest  int64                // of those
	earliest int64                // of their adjustments
	ended    []rival
	listed   []office.StaleShare // the deals that need an adjustment, though no metered of theirs is stale
	period   span
	without  officeapi.Set               // of the closing
	returned map[officeapi.Omission]bool // for each that any metered has, its hasReturns
	hasShare map[int64]bool              // by the positions of the deals that have any metered
}

func newSharing(period span) *sharing {
	return &sharing{
		ofSeller: make(map[string][]metered), reach: period, earliest: math.MaxInt64, period: period, hasShare: make(map[int64]bool),
		returned: make(map[officeapi.Omission]bool),
	}
}

// Stale gives each the deals of a period whose shares of a reading are out of date at its closing. The books must have reached through.
func (b *Books) Stale(ctx context.Context, p office.Period, through uint64, each func(*office.StaleShare) error) (*office.Summary, error) {
	return b.shares(ctx, p, through, func(t *tally, s *sharing) error {
		if err := t.meetRivals(ctx, s); err != nil {
			return err
		}
		return s.emit(s.listed, func(m metered) bool { return m.isStale }, each)
	})
}

// Metered is like Stale, but gives each all the deals whose amounts follow from readings.
func (b *Books) Metered(ctx context.Context, p office.Period, through uint64, each func(*office.StaleShare) error) (*office.Summary, error) {
	return b.shares(ctx, p, through, func(_ *tally, s *sharing) error {
		return s.emit(nil, func(m metered) bool { return !m.isPast }, each)
	})
}

func (b *Books) shares(ctx context.Context, p office.Period, through uint64, answer func(*tally, *sharing) error) (*office.Summary, error) {
	if p.Member != "" { // a buyer would learn of its seller's other deals
		return nil, client.ErrMalformed.Errorf("stale shares are listed for all members together")
	}
	return b.tally(ctx, p, through, func(t *tally) error {
		if doubted := b.doubts.get()[kindCoverage].UpTo(t.closed.asOf).Minus(t.closed.without); len(doubted) > 0 {
			return errDoubted(doubted[0].First)
		}
		s := newSharing(t.period)
		s.without = t.closed.without
		if err := t.scanChanged(ctx, t.period, s.note); err != nil {
			return err
		}
		if err := t.scanCoverages(ctx, s); err != nil {
			return err
		}
		return answer(t, s)
	})
}

// note takes in a deal with those of its changes that count, which are in order.
func (s *sharing) note(sold *sale, changes []change, counts func(int64) bool) {
	stood := standingOf(sold, changes, counts)
	s.noteEnded(sold, changes, counts)
	if stood.stands() && slices.ContainsFunc(changes, func(c change) bool { return c.kind == string(deal.KindAdjust) && c.revision > stood.revision }) {
		s.listed = append(s.listed, office.StaleShare{Position: uint64(stood.accepted), Seller: sold.seller, From: utc(sold.start), To: utc(sold.end), Begun: true})
	}
	isPast := !stood.stands()
	for i, c := range slices.Backward(changes) {
		isWhole := c.alone != 0 || slices.ContainsFunc(changes[:i], func(first change) bool { return c.completes(&first) })
		if c.kind != string(deal.KindAdjust) || !isWhole {
			continue
		}
		isInForce := !isPast && c.revision == stood.revision && c.wh == stood.wh
		isPast = isPast || isInForce
		read, isMetered := officeapi.MeteredSpan(string(c.reason), officeapi.Delivery{Start: sold.start, End: sold.end})
		if isMetered {
			s.hasShare[stood.accepted] = true
			s.add(sold.seller, metered{
				accepted: stood.accepted, adjusted: c.position, read: span{read.Start, read.End}, covers: span{sold.start, sold.end},
				isLowered: c.wh < sold.wh, isPast: !isInForce, omitted: officeapi.MeteredOmission(string(c.reason)),
			})
		}
	}
}

func (s *sharing) add(seller string, m metered) {
	if _, isKnown := s.returned[m.omitted]; !isKnown {
		s.returned[m.omitted] = !m.omitted.Holds(s.without)
	}
	m.hasReturns = s.returned[m.omitted]
	s.ofSeller[seller] = append(s.ofSeller[seller], m)
	s.reach = span{min(s.reach.from, m.read.from), max(s.reach.to, m.read.to)}
	s.longest, s.earliest = max(s.longest, m.read.to-m.read.from), min(s.earliest, m.adjusted)
}

// noteBeyond takes in a deal of another period, which matters only as a rival.
func (s *sharing) noteBeyond(sold *sale, changes []change, counts func(int64) bool) {
	s.noteEnded(sold, changes, counts)
	if stood := standingOf(sold, changes, counts); stood.revision > 0 && !sold.overlaps(s.period) {
		s.hasShare[stood.accepted] = true
	}
}

// noteEnded keeps a deal if it has ended. It does so once for each half of a void, since a run that missed either took the deal to stand.
func (s *sharing) noteEnded(sold *sale, changes []change, counts func(int64) bool) {
	stood := standingOf(sold, changes, counts)
	for _, c := range changes {
		if stood.accepted != 0 && (c.position == stood.ended || c.position < stood.ended && c.kind == string(deal.KindVoid)) {
			s.ended = append(s.ended, rival{sold.seller, span{sold.start, sold.end}, stood.accepted, c.position})
		}
	}
}

// overlapping yields those of a seller whose readings overlap a span.
func (s *sharing) overlapping(seller string, w span) iter.Seq[*metered] {
	return func(yield func(*metered) bool) {
		own := s.ofSeller[seller]
		first, _ := slices.BinarySearchFunc(own, w.from-s.longest, func(m metered, from int64) int { return cmp.Compare(m.read.from, from) })
		for i := first; i < len(own) && own[i].read.from < w.to; i++ {
			if own[i].read.overlaps(w) && !yield(&own[i]) {
				return
			}
		}
	}
}

// meetOverlooked marks the shares that a later run could not bring into line with its readings, since they or their deals were written off.
func (s *sharing) meetOverlooked(seller string, later *metered) {
	for m := range s.overlapping(seller, later.read) {
		if !m.isPast && m != later && m.adjusted <= later.adjusted && (later.overlooked(m.accepted) || later.overlooked(m.adjusted)) {
			m.isStale = true
		}
	}
}

// meet marks the deals that a rival outdates. It lists the rival itself if that came after some readings for its time, until it has a share
// of its own. Those that it outdates cannot stand in for it, since they may end, or be adjusted by readings for only a part of its delivery.
// One of another period is listed only by a coverage, whose deals in this period have no metered that it could mark.
func (s *sharing) meet(r rival) {
	needed, isLate := r.delivery, false
	for m := range s.overlapping(r.seller, r.delivery) {
		m.isStale = m.isStale || r.outdates(m)
		if m.missed(r.accepted) && (m.accepted == 0 || r.delivery.overlaps(s.period)) {
			needed, isLate = span{min(needed.from, m.read.from), max(needed.to, m.read.to)}, true
		}
	}
	if isLate && r.ended == 0 && !s.hasShare[r.accepted] {
		s.listed = append(s.listed, office.StaleShare{Position: uint64(r.accepted), Seller: r.seller, From: utc(needed.from), To: utc(needed.to)})
	}
}

// meetRivals also looks beyond the period, as far as any reading reaches.
func (t *tally) meetRivals(ctx context.Context, s *sharing) error {
	if len(s.ofSeller) == 0 {
		return nil
	}
	for _, beyond := range []span{{s.reach.from, t.period.from}, {t.period.to, s.reach.to}} {
		if err := t.scanChanged(ctx, beyond, s.noteBeyond); err != nil {
			return err
		}
	}
	for seller, own := range s.ofSeller {
		slices.SortFunc(own, func(a, b metered) int { return cmp.Compare(a.read.from, b.read.from) })
		for i := range own {
			if own[i].hasReturns {
				s.meetOverlooked(seller, &own[i])
			}
		}
	}
	for _, r := range s.ended {
		s.meet(r)
	}
	unseen := t.closed.without
	for omitted, hasReturns := range s.returned {
		if hasReturns {
			unseen = unseen.With(omitted.Bounds)
		}
	}
	then := closing{uint64(s.earliest), unseen.UpTo(uint64(s.earliest))}
	since := &comparison{books: t.books, from: then, to: t.closed, period: s.reach}
	since.clearOfSales, since.clearOfChanges = t.index.clearOf(s.reach)
	return since.walk(ctx, nil, func(steps []step) error {
		for _, late := range steps {
			if late.kind == deal.KindDeal {
				s.meet(rival{seller: late.sold.seller, delivery: span{late.sold.start, late.sold.end}, accepted: late.position})
			}
		}
		return nil
	})
}

// scanChanged gives each the deals that overlap a window and have changes in the closing. Its cost follows those, and not all deals.
func (t *tally) scanChanged(ctx context.Context, w span, each func(*sale, []change, func(int64) bool)) error {
	for _, class := range t.classes {
		for from := w.from - class.seconds + 1; !class.oneSided && w.from < w.to && from < w.to; {
			err := t.books.read(ctx, func(v *view) error {
				var next sql.NullInt64 // only saves time, since the sums prove each span
				if err := v.query(`SELECT min(start_s) FROM changes WHERE class_s = $1 AND start_s >= $2`, []any{class.seconds, from}, []any{&next}, func() {}); err != nil {
					return err
				}
				starts := span{from, w.to}
				if next.Valid {
					starts.to = min(max(next.Int64, from)+changesTogether, w.to)
				}
				from = starts.to
				return t.changedIn(v, class.seconds, starts, w, each)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *tally) changedIn(v *view, class int64, starts, w span, each func(*sale, []change, func(int64) bool)) error {
	var c change
	var firsts []change
	ofDeal := make(map[string][]change)
	err := v.delivered(&c, class, starts, func() {
		if !t.closed.has(c.position) {
			return
		}
		if ofDeal[string(c.deal)] == nil {
			firsts = append(firsts, c)
		}
		ofDeal[string(c.deal)] = append(ofDeal[string(c.deal)], c)
	})
	if err != nil {
		return err
	}
	sales, err := v.dealsOf(firsts)
	for id, sold := range sales {
		if sold.overlaps(w) {
			each(sold, decisive(ofDeal[id], t.closed), t.closed.has)
		}
	}
	return err
}

// emit adds the chosen shares to some others, and goes by position.
func (s *sharing) emit(stale []office.StaleShare, isChosen func(metered) bool, each func(*office.StaleShare) error) error {
	for seller, own := range s.ofSeller {
		for _, m := range own {
			if isChosen(m) {
				stale = append(stale, office.StaleShare{Position: uint64(m.accepted), Seller: seller, From: utc(m.read.from), To: utc(m.read.to)})
			}
		}
	}
	slices.SortStableFunc(stale, func(a, b office.StaleShare) int { return cmp.Compare(a.Position, b.Position) })
	for i := range stale {
		if err := each(&stale[i]); err != nil {
			return err
		}
	}
	return nil
}
