package books

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/watchers"
)

const (
	// newsEvery is the longest time without news.
	newsEvery = time.Second
	// maxKeptNews bounds the news that is kept for a process that is slow to ask, in entries.
	// That is 13 s of 20,000 trades a second.
	maxKeptNews = 1 << 18
	// maxKeptCount bounds it on a quiet ledger.
	maxKeptCount = 1 << 12
)

// A feed is the watchers.Source of an office. It makes each commit's news once, for all watchers in all processes.
type feed struct {
	member *client.Member
	books  *Books
	tips   *tips
	keeper *keeper
	past   func(context.Context) (Past, error)
	log    *slog.Logger

	// paging keeps a crowd of watchers that catch up from slowing the intake and the calls: see Books.pagers.
	paging *semaphore.Weighted
	// judged is the roster of the latest trades. It is set before they are committed.
	judged atomic.Pointer[rosterInForce]

	mu      sync.Mutex
	kept    []*watchers.News // consecutive
	weight  int
	arrived wake.Signal // raised at each news
}

// A feedState is what the next news goes on from.
type feedState struct {
	watchers.Horizon
	comeback    int64     // the number of the last that was in the news
	lossesKnown bool      // or they are to be read again
	confirmedAt time.Time // when the books last held the whole ledger, by a tip that was asked for then
}

// run makes news until the context ends. It waits for a migration, whose rows are not to be believed.
func (f *feed) run(ctx context.Context) error {
	if err := f.books.Await(ctx, 0); err != nil {
		return err
	}
	if err := f.tips.awaitFirst(ctx); err != nil { // so that the first news is true about how far the books are behind
		return err
	}
	state := feedState{Horizon: watchers.Horizon{Through: f.books.Position()}, comeback: f.books.returns.posted.Load(), confirmedAt: time.UnixMilli(0)}
	for number := uint64(1); ; {
		position, advanced := f.books.watch()
		news, err := f.read(ctx, &state, min(position, state.Through+maxNews))
		if err == nil {
			news.Number = number
			number++
			f.publish(news)
		} else if ctx.Err() == nil { // Books.Watch ends the office if this lasts
			f.log.Warn("failed to read the latest trades for the watchers", "error", err)
		}
		if err == nil && state.Through < position {
			continue
		}
		select {
		case <-advanced:
		case <-f.tips.proven:
		case <-time.After(newsEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// read returns the news up to a position. It moves the state unless it fails.
func (f *feed) read(ctx context.Context, state *feedState, through uint64) (*watchers.News, error) {
	b, next, news := f.books, *state, new(watchers.News)
	next.Through = through
	returned := b.returns.posted.Load() // it counts every comeback from before the commit of that position
	if through > state.Through || returned > state.comeback || !state.lossesKnown {
		err := b.readOn(ctx, b.readers, maxSilence, func(v *view) error { // not in line behind the calls
			trades, err := b.latestTrades(v, state.Through, through)
			if err != nil {
				return err
			}
			if len(trades) > 0 {
				next.TimeMs = max(next.TimeMs, uint64(trades[len(trades)-1].timeMs))
			}
			writesOff := slices.ContainsFunc(trades, func(t trade) bool { return t.kind == string(energy.KindWrittenOff) })
			if writesOff || returned > state.comeback || !state.lossesKnown {
				if err := f.readLosses(v, &next, returned); err != nil {
					return err
				}
			}
			if news.Entries, err = b.news(v, trades, state.Through); err != nil || returned == state.comeback {
				return err
			}
			next.comeback = returned
			news.Returned, err = f.returnedSince(v, state.comeback, returned, through)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if tip := f.tips.reached(through); tip != nil {
		next.TimeMs, next.Epoch = max(next.TimeMs, uint64(tip.Time.UnixMilli())), max(next.Epoch, tip.Epoch)
		next.confirmedAt = tip.askedAt
	}
	for _, r := range []*rosterInForce{f.judged.Load(), f.tips.roster()} {
		if r != nil && r.ref.Number > next.Roster.Number {
			news.Retired = append(news.Retired, retiredBetween(r.roster, next.Roster.Number, r.ref.Number)...)
			next.Roster = r.ref
		}
	}
	next.Stale, next.ProofsFromMs = time.Since(next.confirmedAt), f.keeper.fromMs()
	*state, news.Horizon = next, next.Horizon
	return news, nil
}

// readLosses renews a state's. If the view may have a comeback that is not in the news yet, the earlier losses stay until the next news.
func (f *feed) readLosses(v *view, state *feedState, announced int64) error {
	losses, err := f.books.losses(v, state.Through)
	if err != nil {
		return err
	}
	returned, err := v.returnedTrades()
	if err != nil {
		return err
	}
	state.lossesKnown = returned.latest <= announced
	if !state.lossesKnown {
		losses = officeapi.JoinLosses(state.Losses, losses)
	}
	state.Losses = losses
	return nil
}

// noteRoster is told that of some trades before they are committed. A trade that returns has an old one.
func (f *feed) noteRoster(r *client.Roster, ref client.RosterRef) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if known := f.judged.Load(); known == nil || known.ref.Number < ref.Number {
		f.judged.Store(&rosterInForce{r, ref})
	}
}

// returnedSince returns the entries of the comebacks after one number, and up to another.
func (f *feed) returnedSince(v *view, after, last int64, through uint64) ([]*watchers.Entry, error) {
	comebacks, _, err := v.comebacksAfter(after) // readLosses has proven that none is missing
	if err != nil {
		return nil, err
	}
	var positions []int64
	for _, c := range comebacks {
		if c.number <= last && uint64(c.position) <= through {
			positions = append(positions, c.position)
		}
	}
	fellows, err := v.fellows(positions, "", through)
	if err != nil {
		return nil, err
	}
	positions = append(positions, fellows...)
	slices.Sort(positions)
	return f.books.entriesAt(v, slices.Compact(positions), through)
}

// retiredBetween returns the keys that the rosters after one number, and up to another, have retired.
func retiredBetween(r *client.Roster, after, last uint64) (keys []client.PublicKey) {
	for i := range r.Cards {
		if c := &r.Cards[i]; c.Retired() && c.Until > after && c.Until <= last {
			keys = append(keys, c.Sign)
		}
	}
	return keys
}

func (f *feed) publish(news *watchers.News) {
	f.books.ages.published.noteSome([]*watchers.News{news})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.kept, f.weight = append(f.kept, news), f.weight+len(news.Entries)
	for f.weight > maxKeptNews || len(f.kept) > maxKeptCount {
		f.weight -= len(f.kept[0].Entries)
		f.kept[0], f.kept = nil, f.kept[1:]
	}
	f.arrived.Raise()
}

// Next implements watchers.Source.
func (f *feed) Next(ctx context.Context, after uint64) ([]*watchers.News, error) {
	for {
		news, arrived := f.keptAfter(after)
		if news != nil {
			f.books.ages.handed.noteSome(news)
			return news, nil
		}
		select {
		case <-arrived:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (f *feed) keptAfter(number uint64) (_ []*watchers.News, arrived <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.kept) == 0 {
		return nil, f.arrived.Next()
	}
	switch first, latest := f.kept[0], f.kept[len(f.kept)-1]; {
	case number >= latest.Number:
		return nil, f.arrived.Next()
	case number == 0 || number+1 < first.Number:
		return []*watchers.News{latest}, nil
	default:
		return slices.Clone(f.kept[number+1-first.Number:]), nil
	}
}

// Admit implements watchers.Source.
func (f *feed) Admit(ctx context.Context, key client.PublicKey) (watchers.Admission, error) {
	caller, err := f.tips.admit(ctx, key)
	if err != nil {
		return watchers.Admission{}, err
	}
	return watchers.Admission{Member: caller.card.Name, Roster: caller.tip.Roster.Number}, nil
}

// Page implements watchers.Source.
func (f *feed) Page(ctx context.Context, span watchers.Span) (watchers.Page, error) {
	writtenOff, err := f.tips.writtenOff(ctx)
	if err != nil {
		return watchers.Page{}, err
	}
	if err := f.paging.Acquire(ctx, 1); err != nil {
		return watchers.Page{}, err
	}
	defer f.paging.Release(1)
	page, err := f.books.page(ctx, span)
	markRecovered(page.Entries, writtenOff)
	return page, err
}

// markRecovered takes entries that nobody else has yet.
func markRecovered(entries []*watchers.Entry, writtenOff officeapi.Set) {
	for _, e := range entries {
		cmp.Or(e.Amends, e).Recovered = writtenOff.Has(e.Position)
	}
}

// Returned implements watchers.Source.
func (f *feed) Returned(ctx context.Context, span watchers.Span) ([]*watchers.Entry, error) {
	writtenOff, err := f.tips.writtenOff(ctx)
	if err != nil || len(writtenOff) == 0 && f.books.returns.posted.Load() == 0 { // a trade also returns if a migration has read it again
		return nil, err
	}
	past, err := f.past(ctx)
	if err != nil {
		return nil, code.Unavailable.Errorf("the office cannot learn which trades are written off (%s)", code.Of(err))
	}
	if err := f.paging.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.paging.Release(1)
	return f.books.returned(ctx, span, past, writtenOff, f.keeper.fromMs())
}

// Handover implements watchers.Source.
func (f *feed) Handover(ctx context.Context, epoch uint64) (push.Handover, error) {
	return f.member.Handover(ctx, epoch)
}

// WantTime implements watchers.Source.
func (f *feed) WantTime(timeMs uint64) { f.tips.want(time.UnixMilli(int64(timeMs))) }

// Missed implements watchers.Source.
func (f *feed) Missed(position uint64) { f.keeper.doubt(position) }
