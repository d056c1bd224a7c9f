package books

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/storage/disk"
)

const (
	// pruneEvery is how often the files of expired proofs are removed.
	pruneEvery = 10 * time.Second
	// mendPause is the wait after a failure to mend, such as a full disk, so that the ledger is not read in vain again and again.
	mendPause = 10 * time.Second
	// mendSilence is how long a mending may get no trade, as from an archive that is down, before other files have their turn.
	mendSilence = 30 * time.Second
	// unsyncedSegments is how many of the last files are checked at a start. They hold 50 s of 20,000 trades a second,
	// and a kernel writes within 35 s. Whatever else a crash has cost is found by the first watcher that needs it.
	unsyncedSegments = 16
	// unprovableRest is how many times as long as it took the office rests after asking for unprovable trades, however many watchers miss them.
	unprovableRest = 10
	// maxPut bounds the trades that a mending holds before it writes them.
	maxPut = 512
)

// A keeper sees to it that the files have the proof of each trade in the books that names a member, for so long after its block.
//
// Proofs are written before their trades are committed. Any that the files lack are read from the ledger again: after a crash,
// a full disk or a lost folder, and when the books are an earlier build's. That is done for a whole file at a time, and never
// for one member, or the dealers would see which trades are that member's.
type keeper struct {
	books      *Books
	files      *proofs.Writer
	disk       disk.FS // that says how much room dir has
	dir        string
	keep       time.Duration
	tips       *tips // whose time says what has expired, so that a wrong clock here removes nothing
	source     RangeSource
	log        *slog.Logger
	crowdedMs  atomic.Int64  // earlier proofs have expired early, for want of room
	crowdedOut atomic.Uint64 // the position that set crowdedMs
	starved    atomic.Bool   // the last proofs found no room
	storing    sync.Mutex    // held from a look at the room until it is used or made
	woken      chan struct{}

	// retryFrom is when the ledger may be asked again for the proofs of a file that it could not give. Only run uses it.
	retryFrom map[proofs.Segment]time.Time

	mu      sync.Mutex
	doubted map[proofs.Segment]time.Time // the files that may lack a proof, and when a watcher last found so
	failing bool                         // the last write did
}

// fromMs returns the time before which proofs have expired.
func (k *keeper) fromMs() uint64 {
	return uint64(max(k.tips.time().Add(-k.keep).UnixMilli(), k.crowdedMs.Load()))
}

// put stores the proofs of trades that are about to be committed. A failure does not hold up the books, which bill without them.
func (k *keeper) put(trades []*client.Trade) {
	var items []proofs.Item
	for from, i := k.fromMs(), 0; i < len(trades); i++ {
		if t := trades[i]; t.Proof != nil && uint64(t.Time.UnixMilli()) >= from {
			items = append(items, proofs.Item{Position: t.Position, ID: t.ID, Proof: t.Proof})
		}
	}
	err := k.store(context.Background(), items)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil && !k.failing {
		k.log.Error("failed to store proofs, so watchers wait for them; make room, or lower proof_days", "error", err)
	}
	k.failing = err != nil
}

// doubt has the file of a position checked, before those that no watcher waits for.
func (k *keeper) doubt(position uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.doubted[proofs.SegmentOf(position)] = time.Now()
	signal(k.woken)
}

// run mends and prunes the files until the context ends.
func (k *keeper) run(ctx context.Context) error {
	if err := k.books.Await(ctx, 0); err != nil {
		return err
	}
	if err := k.tips.awaitFirst(ctx); err != nil {
		return err
	}
	var pruning sync.WaitGroup
	defer pruning.Wait()
	pruning.Go(func() {
		for started := false; ctx.Err() == nil; retry.Sleep(ctx, pruneEvery) {
			err := k.prune(ctx, !started)
			if err != nil && ctx.Err() == nil {
				k.log.Warn("failed to prune the files of proofs", "error", err)
			}
			started = started || err == nil
		}
	})
	for ctx.Err() == nil {
		segment, found := k.takeDoubted()
		if !found {
			select {
			case <-k.woken:
			case <-ctx.Done():
			}
		} else if err := k.mend(ctx, segment); err != nil && ctx.Err() == nil {
			k.log.Warn("failed to read proofs from the ledger again", "error", err)
			retry.Sleep(ctx, mendPause)
		}
	}
	return ctx.Err()
}

// prune removes the files whose proofs have all expired. At the start it also doubts those that a stop may have left short.
func (k *keeper) prune(ctx context.Context, atStart bool) error {
	position := k.books.Position()
	held, err := k.files.Segments()
	if err != nil {
		return err
	}
	var expired uint64
	err = k.books.read(ctx, func(v *view) (err error) {
		expired, err = v.savedBefore(time.UnixMilli(int64(k.fromMs())), position)
		return err
	})
	if err != nil {
		return err
	}
	first, last := proofs.SegmentOf(expired+1), proofs.SegmentOf(position)
	for _, segment := range held {
		if segment < first {
			err = k.drop(segment)
		} else if segment < last && k.crowded() {
			k.storing.Lock()
			err = k.dropEarly(ctx, segment)
			k.storing.Unlock()
		} else {
			break
		}
		if err != nil {
			return err
		}
	}
	if atStart && expired < position {
		for _, segment := range suspects(held, first, last) {
			k.doubtLater(segment)
		}
	}
	return nil
}

// suspects returns the segments from first to last that a start checks: the last few, those with no file, and
// the one after each of those, since mending goes from the latest to the earliest and may have been stopped there.
func suspects(held []proofs.Segment, first, last proofs.Segment) (doubted []proofs.Segment) {
	afterGap := false
	for segment := first; segment <= last; segment++ {
		_, hasFile := slices.BinarySearch(held, segment)
		if !hasFile || afterGap || last-segment < unsyncedSegments {
			doubted = append(doubted, segment)
		}
		afterGap = !hasFile
	}
	return doubted
}

func (k *keeper) doubtLater(segment proofs.Segment) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, doubted := k.doubted[segment]; !doubted {
		k.doubted[segment] = time.Time{}
	}
	signal(k.woken)
}

// takeDoubted returns the segment that a watcher has missed last, or else the latest.
func (k *keeper) takeDoubted() (_ proofs.Segment, found bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.doubted) == 0 {
		return 0, false
	}
	segment := slices.MaxFunc(slices.Collect(maps.Keys(k.doubted)), func(a, b proofs.Segment) int {
		return cmp.Or(k.doubted[a].Compare(k.doubted[b]), cmp.Compare(a, b))
	})
	delete(k.doubted, segment)
	return segment, true
}

// mend reads from the ledger all that lies between the first and the last proof that a file lacks.
// If that fails, the next watcher that needs one of them has the file doubted again.
func (k *keeper) mend(ctx context.Context, segment proofs.Segment) error {
	missing, unprovable, err := k.missing(ctx, segment)
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		return k.fetch(ctx, missing, true)
	}
	began := time.Now()
	if len(unprovable) == 0 || began.Before(k.retryFrom[segment]) {
		return nil
	}
	err = k.fetch(ctx, unprovable, false) // they were written off, and may have returned
	k.retryFrom[segment] = time.Now().Add(max(retryGap, unprovableRest*time.Since(began)))
	return err
}

// fetch stores the proofs at some positions, which are in order. If marking, it records those that the ledger cannot give as unprovable.
func (k *keeper) fetch(ctx context.Context, missing []uint64, marking bool) error {
	first, last := missing[0], missing[len(missing)-1]
	k.log.Info("reading proofs from the ledger", "from", first, "to", last, "missing", len(missing))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(mendSilence, cancel)
	defer watchdog.Stop()
	var items []proofs.Item
	for t, err := range k.source.SettleRange(ctx, client.Range{From: first, To: last, Proofs: true}) {
		if err != nil {
			return errors.Join(err, k.store(context.WithoutCancel(ctx), items))
		}
		watchdog.Reset(mendSilence)
		if _, lacked := slices.BinarySearch(missing, t.Position); lacked && (marking || t.Proof != nil) {
			items = append(items, proofs.Item{Position: t.Position, ID: t.ID, Proof: t.Proof})
		}
		if len(items) == maxPut {
			if err := k.store(ctx, items); err != nil || last <= k.crowdedOut.Load() {
				return err
			}
			items = items[:0]
		}
	}
	return k.store(ctx, items)
}

// missing returns, in order, the positions of a segment whose proofs should be in its file and are not, and those that it has as unprovable.
func (k *keeper) missing(ctx context.Context, segment proofs.Segment) (positions, unprovable []uint64, _ error) {
	files := proofs.Reader{Dir: k.dir}
	defer files.Close()
	from, last := k.fromMs(), min(segment.Last(), k.books.Position())
	for after := segment.First() - 1; after < last; after += maxNews {
		var trades []trade
		err := k.books.read(ctx, func(v *view) (err error) {
			trades, err = v.tradesBetween(after, min(after+maxNews, last))
			return err
		})
		if err != nil {
			return nil, nil, err
		}
		for _, t := range trades {
			if !t.named() || uint64(t.timeMs) < from {
				continue
			}
			_, err := files.Read(uint64(t.position), client.ID(t.id))
			switch {
			case errors.Is(err, proofs.ErrMissing):
				positions = append(positions, uint64(t.position))
			case errors.Is(err, proofs.ErrUnprovable):
				unprovable = append(unprovable, uint64(t.position))
			case err != nil:
				return nil, nil, err
			}
		}
	}
	return positions, unprovable, nil
}
