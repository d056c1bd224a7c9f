package books

// A void or an adjustment takes effect by a trade that is sent to one party. The other party has had its own half before,
// or was off the roster and gets none. So it is given that half again, or else the deal's acceptance, in that trade's place.

import (
	"cmp"
	"slices"
	"sync"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/service/books/watchers"
)

// maxKnownAmendments is the size of one generation of knownAmendments. Each takes 16 bytes, and each member of a run some 80.
const maxKnownAmendments = 1 << 21

// An amendment says that a party is to get the trade at one position again, in the place of another.
type amendment struct{ place, again int64 }

// amendmentsBy returns, by party, those that the void or adjustment at an index of its deal's halves calls for.
// sold is nil if no trade has accepted the deal.
func amendmentsBy(changes []change, i int, sold *sale) map[string]amendment {
	c := &changes[i]
	standingAt := func(through int64) standing {
		return standingOf(new(sale), changes, func(position int64) bool { return position <= through })
	}
	if before := standingAt(c.position - 1); before.ended != 0 || before == standingAt(c.position) {
		return nil
	}
	due := make(map[string]amendment)
	if sold != nil && sold.position < c.position {
		due[sold.seller], due[sold.buyer] = amendment{c.position, sold.position}, amendment{c.position, sold.position}
	}
	for _, first := range slices.Backward(changes[:i]) {
		if c.completes(&first) {
			due[string(first.sentTo)] = amendment{c.position, first.position}
		}
	}
	delete(due, string(c.sentTo))
	return due
}

// amendmentsAt returns, by party and in order, those that the voids and adjustments at some rising positions call for.
func (v *view) amendmentsAt(positions []int64) (map[string][]amendment, error) {
	found := make(halves)
	if err := v.halvesOf("changes", positions, found); err != nil || len(positions) == 0 || v.trusting {
		return nil, err
	}
	type placed struct {
		changes []change
		i       int
	}
	at := make(map[int64]placed)
	var lone []change // only these can concern a party that has no half
	for _, changes := range found {
		for i, c := range changes {
			at[c.position] = placed{changes, i}
			if c.alone != 0 {
				lone = append(lone, c)
			}
		}
	}
	sales, err := v.dealsOf(lone)
	if err != nil {
		return nil, err
	}
	var end ending
	endedBy := make(map[string]int64) // a cancellation is none of the halves
	among, argument := v.dialect.among(positions)
	_, err = v.rows(&end, `deal IN (SELECT deal FROM changes WHERE `+among+`)`, []any{argument}, func() { endedBy[string(end.deal)] = end.position })
	if err != nil {
		return nil, err
	}
	all := make(map[string][]amendment)
	for _, position := range positions {
		p, known := at[position]
		if !known {
			return nil, v.damaged("changes lacks the row of trade %d", position)
		}
		id := p.changes[0].deal
		if ended := endedBy[string(id)]; ended != 0 && ended < position {
			continue
		}
		for party, a := range amendmentsBy(p.changes, p.i, sales[string(id)]) {
			all[party] = append(all[party], a)
		}
	}
	return all, nil
}

// knownAmendments keeps those of the runs of positions that were asked about lately, for all members that catch up.
// No member's list has the trades that call for them, so finding one member's takes as long as finding everybody's.
type knownAmendments struct {
	mu    sync.Mutex
	byRun *recent.Map[int64, *runAmendments]
}

// A runAmendments is all amendments of one run up to a position.
type runAmendments struct {
	mu       sync.Mutex
	asOf     int64
	returns  int64 // see endingsOf
	sum      int64 // of the run's changes up to asOf
	byMember map[string][]amendment
}

func (k *knownAmendments) of(run int64) *runAmendments {
	k.mu.Lock()
	defer k.mu.Unlock()
	r, known := k.byRun.Get(run)
	if !known {
		r = new(runAmendments)
		k.byRun.Put(run, r, 8)
	}
	return r
}

// within returns a member's amendments from one position to another of the same run.
func (k *knownAmendments) within(v *view, member string, first, last int64) ([]amendment, error) {
	run, returns := first>>runBits, v.sums.returns
	r := k.of(run)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byMember == nil || r.returns != returns {
		r.asOf, r.returns, r.sum, r.byMember = run<<runBits-1, returns, 0, make(map[string][]amendment)
	}
	if r.asOf < last {
		var c change
		var positions []int64
		through := min(v.head.position, (run+1)<<runBits-1)
		sum, err := v.rows(&c, `position > $1 AND position <= $2`, []any{r.asOf, through}, func() {
			if c.sentTo != "" {
				positions = append(positions, c.position)
			}
		})
		if err != nil {
			return nil, err
		}
		sum = plus(sum, r.sum)
		if err := v.checkSum(sum, byPosition(&c, first), run); err != nil {
			return nil, err
		}
		slices.Sort(positions)
		added, err := v.amendmentsAt(positions)
		if err != nil {
			return nil, err
		}
		for party, own := range added {
			r.byMember[party] = append(r.byMember[party], own...)
		}
		r.asOf, r.sum = through, sum
		k.mu.Lock()
		k.byRun.Put(run, r, 8+len(positions)+5*len(added))
		k.mu.Unlock()
	}
	return slices.DeleteFunc(slices.Clone(r.byMember[member]), func(a amendment) bool { return a.place < first || a.place > last }), nil
}

// between returns a member's amendments after one position, and up to another.
func (k *knownAmendments) between(v *view, member string, after, through uint64) (own []amendment, _ error) {
	if after >= through || v.trusting {
		return nil, nil
	}
	runs, err := v.runsWithChanges(after, through)
	if err != nil {
		return nil, err
	}
	for _, run := range runs {
		found, err := k.within(v, member, max(run<<runBits, int64(after)+1), min((run+1)<<runBits-1, int64(through)))
		if err != nil {
			return nil, err
		}
		own = append(own, found...)
	}
	return own, nil
}

// runsWithChanges returns the runs that have any, among those of the positions after one and up to another.
func (v *view) runsWithChanges(after, through uint64) (runs []int64, _ error) {
	const query = `SELECT minor FROM sums WHERE list = $1 AND major = 0 AND member = $2 AND minor BETWEEN $3 AND $4 ORDER BY minor`
	var run int64
	first := byPosition(new(change), int64(after)+1)
	err := v.query(query, []any{first.name, first.member, first.minor, int64(through >> runBits)}, []any{&run}, func() { runs = append(runs, run) })
	return runs, err
}

// amended returns the entries of some members' amendments, as of a position.
func (b *Books) amended(v *view, byMember map[string][]amendment, through uint64) (entries []*watchers.Entry, _ error) {
	var positions []int64
	for member, own := range byMember {
		for _, a := range own {
			positions, entries = append(positions, a.again), append(entries, &watchers.Entry{Position: uint64(a.place), Counterparty: member})
		}
	}
	again, err := b.entriesAt(v, positions, through)
	if err == nil && len(again) != len(entries) {
		err = v.damaged("a trade about a deal names no member")
	}
	if err != nil {
		return nil, err
	}
	for i, e := range entries {
		e.Amends = again[i]
	}
	return entries, nil
}

// amend adds those to some entries, each after the entry of the trade that calls for it.
func (b *Books) amend(v *view, entries []*watchers.Entry, byMember map[string][]amendment, through uint64) ([]*watchers.Entry, error) {
	amended, err := b.amended(v, byMember, through)
	if err != nil || len(amended) == 0 {
		return entries, err
	}
	slices.SortFunc(amended, func(a, b *watchers.Entry) int { return cmp.Compare(a.Counterparty, b.Counterparty) })
	entries = append(entries, amended...)
	slices.SortStableFunc(entries, func(a, b *watchers.Entry) int { return cmp.Compare(a.Position, b.Position) })
	return entries, nil
}

// halvesAmong returns the positions of the voids and adjustments among some trades.
func halvesAmong(trades []trade) (positions []int64) {
	for _, t := range trades {
		if t.kind == string(deal.KindVoid) || t.kind == string(deal.KindAdjust) {
			positions = append(positions, t.position)
		}
	}
	return positions
}

// fellows returns the positions, up to one, of the trades that tell a party of what any of some voids or adjustments have changed.
// Those are the other halves, or the deal's acceptance. Unless member is empty, it returns only that member's.
// They go with a trade that returns, since it may have made them whole.
func (v *view) fellows(positions []int64, member string, through uint64) (fellows []int64, _ error) {
	found := make(halves)
	if err := v.halvesOf("changes", positions, found); err != nil {
		return nil, err
	}
	sought := make(map[int64]bool, len(positions))
	for _, position := range positions {
		sought[position] = true
	}
	var all []int64
	for _, changes := range found {
		for _, c := range changes {
			all = append(all, c.position)
			isFellow := slices.ContainsFunc(changes, func(other change) bool { return other.kind == c.kind && sought[other.position] })
			if isFellow && uint64(c.position) <= through && (member == "" || string(c.sentTo) == member) {
				fellows = append(fellows, c.position)
			}
		}
	}
	slices.Sort(all)
	due, err := v.amendmentsAt(all)
	for party, own := range due {
		for _, a := range own {
			if sought[a.place] && uint64(a.again) <= through && (member == "" || party == member) {
				fellows = append(fellows, a.again)
			}
		}
	}
	return fellows, err
}
