package watchers

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/net/officeapi"
)

// A world is one member's trades at an office, and a watcher whose steps are performed at any later time.
type world struct {
	random  *rand.Rand
	horizon Horizon
	own     []uint64          // the positions of the member's trades that the books have
	lost    []uint64          // and of those that are written off
	backAt  map[uint64]uint64 // the horizon at which each of those returned

	request  officeapi.Watch
	progress progress
	taken    *step // and not yet performed
	page     *Page // that step's, once it is read

	cursor uint64 // the member's own
	heard  map[uint64]bool
	wish   *officeapi.Ping // that has had no Pong yet
}

func (w *world) commit() {
	count := w.random.IntN(4)
	if w.random.IntN(300) == 0 {
		count = 2 * maxAtHand
	}
	var news []uint64
	for range count {
		w.horizon.Through++
		switch draw := w.random.IntN(8); {
		case draw == 0 && count < 4:
			w.lost = append(w.lost, w.horizon.Through)
		case draw < 6:
			news = append(news, w.horizon.Through)
		}
	}
	w.own = append(w.own, news...)
	w.horizon.TimeMs++
	w.horizon.Roster.Number += uint64(w.random.IntN(10) / 9)
	for _, position := range news {
		w.progress.add(&Entry{Position: position}, &w.horizon)
	}
}

func (w *world) recover() {
	if len(w.lost) == 0 {
		return
	}
	position := w.lost[0]
	i, _ := slices.BinarySearch(w.own, position)
	w.lost, w.own, w.backAt[position] = w.lost[1:], slices.Insert(w.own, i, position), w.horizon.Through
	w.progress.addReturned(&Entry{Position: position}, &w.horizon)
}

// connect begins a new watch from the member's cursor, and drops what the last had in flight.
func (w *world) connect() {
	w.request = officeapi.Watch{After: w.cursor, Through: w.horizon.Through + uint64(w.random.IntN(3))}
	w.progress, w.taken, w.page, w.wish = newProgress(&w.request, &w.horizon), nil, nil, new(officeapi.Ping)
}

// advance takes a step, or reads its page, or sends it. It reports whether there was anything to do.
func (w *world) advance() (bool, error) {
	switch {
	case w.taken == nil && !w.progress.due(&w.horizon):
		return false, nil
	case w.taken == nil:
		w.taken = new(w.progress.next(&w.horizon))
	case w.taken.page != nil && w.page == nil:
		span := w.taken.page
		w.page = &Page{Through: min(span.Through, span.After+1+w.random.Uint64N(maxAtHand))}
		for _, position := range w.own {
			if position > span.After && position <= w.page.Through {
				w.page.Entries = append(w.page.Entries, &Entry{Position: position})
			}
		}
	default:
		return true, w.send()
	}
	return true, nil
}

func (w *world) send() error {
	s, entries := w.taken, w.taken.entries
	if s.before != nil {
		w.cursor = max(w.cursor, s.before.Position)
	}
	for position, at := range w.backAt {
		if s.recall != nil && position <= s.recall.After && at >= s.recall.After {
			w.heard[position] = true
		}
	}
	for _, e := range s.returned {
		w.heard[e.Position] = true
	}
	if w.page != nil {
		entries, w.progress.cursor = w.page.Entries, w.page.Through
	}
	for _, e := range entries {
		if e.Position <= w.cursor || w.horizon.Through < w.request.Through {
			return fmt.Errorf("position %d comes behind the cursor %d, or before the office has reached the member's tip", e.Position, w.cursor)
		}
		w.cursor, w.heard[e.Position] = e.Position, true
	}
	if s.after != nil {
		w.cursor = max(w.cursor, s.after.Position)
		if w.wish != nil && s.after.Position >= w.wish.Position && s.after.TimeMs >= w.wish.TimeMs {
			w.wish = nil
		}
	}
	w.taken, w.page = nil, nil
	return nil
}

func (w *world) run() error {
	w.connect()
	for range 200 {
		switch draw := w.random.IntN(40); {
		case draw < 10:
			w.commit()
		case draw < 13:
			w.recover()
		case draw < 14:
			w.connect()
		case draw < 16:
			w.wish = &officeapi.Ping{Position: w.horizon.Through + w.random.Uint64N(2), TimeMs: w.horizon.TimeMs + w.random.Uint64N(2)}
			w.progress.ping(w.wish)
		default:
			if _, err := w.advance(); err != nil {
				return err
			}
		}
		if len(w.progress.atHand) > maxAtHand {
			return fmt.Errorf("%d entries wait in memory", len(w.progress.atHand))
		}
	}
	for end := w.horizon.Through + 3; w.horizon.Through < end; {
		w.commit()
	}
	for busy := true; busy; {
		var err error
		if busy, err = w.advance(); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(w.own, func(position uint64) bool { return !w.heard[position] }); i >= 0 {
		return fmt.Errorf("position %d is never sent", w.own[i])
	}
	if w.wish != nil {
		return fmt.Errorf("%+v has no answer", w.wish)
	}
	return nil
}

func TestAWatcherGetsEveryTradeInOrderHoweverItLagsOrReconnects(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		w := &world{random: rand.New(rand.NewPCG(seed, 0)), backAt: make(map[uint64]uint64), heard: make(map[uint64]bool)}
		if err := w.run(); err != nil {
			t.Fatalf("with seed %d, %v", seed, err)
		}
	}
}
