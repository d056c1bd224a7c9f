package join

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// Volumes are fetched ahead of the one that is being indexed, up to so many, and so many trades: about 250 MB.
	volumesAhead, tradesAhead = 32, 4 * volume.DefaultTrades
)

var errFalse = errors.New("the piece is false")

// A download fetches one snapshot.
type download struct {
	*sources
	ledger  digest.Hash
	records []volume.Record

	// The volumes are indexed in order, so each closing block's seal can be checked against the one before.
	sealers *committee.Committee
	room    *semaphore.Weighted
	ahead   chan *fetchedVolume
}

// A fetchedVolume is what the index needs of one. All of it is checked but the seals.
type fetchedVolume struct {
	done     chan struct{}
	index    *volume.Index
	closings []*ledger.Block
	err      error
}

// adopt fetches all that an offer stands for, and makes a store of it.
func (c *Config) adopt(ctx context.Context, offer *remote.Offer, dealers *committee.Committee) error {
	d := &download{
		sources: &sources{nodes: remote.Dealers(c.Network, dealers), served: make(map[string]bool)},
		ledger:  c.Genesis.ID(), sealers: c.Genesis.Founders(),
		room: semaphore.NewWeighted(tradesAhead), ahead: make(chan *fetchedVolume, volumesAhead),
	}
	base, err := d.fetchBase(ctx, offer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	defer cancel()
	fetching.Go(func() { d.fetchAhead(ctx, &fetching) })
	return store.Adopt(c.FS, c.Dir, base, d.records, func(number uint64) (*volume.Index, []*ledger.Block, error) { return d.recall(ctx, number) })
}

// fetchBase fetches the state, the catalogue and the last block.
func (d *download) fetchBase(ctx context.Context, offer *remote.Offer) (*store.Base, error) {
	data, err := d.fetchState(ctx, offer)
	if err != nil {
		return nil, err
	}
	var state ledger.State
	if err := wire.Unmarshal(data, &state); err != nil || state.Ledger != d.ledger {
		return nil, unobtainable("this build cannot read the dealers' state: %v", err)
	}
	if err := d.fetchRecords(ctx, offer); err != nil {
		return nil, err
	}
	sealers := state.Committee
	if state.Tip.Closes() {
		if sealers, err = d.fetchCommittee(ctx, state.Tip.Epoch); err != nil {
			return nil, err
		}
	}
	last, err := d.fetchSealed(ctx, &state.Tip, sealers)
	return &store.Base{Volumes: offer.Volume + 1, Last: last, State: data}, err
}

func (d *download) fetchState(ctx context.Context, offer *remote.Offer) ([]byte, error) {
	parts := make([][]byte, len(offer.State))
	var pieces []*piece
	for i, hash := range offer.State {
		pieces = append(pieces, snapshotPiece(remote.SnapshotRequest{Kind: remote.StatePiece, Volume: offer.Volume, Index: i}, func(data []byte) error {
			if digest.Sum(digest.SnapshotPiece, data) != hash {
				return errFalse
			}
			parts[i] = data
			return nil
		}))
	}
	err := d.pull(ctx, "the state", pieces...)
	return slices.Concat(parts...), err
}

// fetchRecords goes from the last record down, since each holds the hash of the one before.
func (d *download) fetchRecords(ctx context.Context, offer *remote.Offer) error {
	d.records = make([]volume.Record, offer.Volume+1)
	for end, hash := offer.Volume+1, offer.Record; end > 0; {
		count := min(end, recordsCount)
		err := d.pull(ctx, "the catalogue", snapshotPiece(remote.SnapshotRequest{Kind: remote.RecordsPiece, Volume: end - 1, Count: int(count)}, func(data []byte) error {
			var list records
			if wire.Unmarshal(data, &list) != nil || uint64(len(list)) != count {
				return errFalse
			}
			want := hash
			for _, r := range slices.Backward(list) {
				if r.Hash() != want {
					return errFalse
				}
				want = r.Previous
			}
			copy(d.records[end-count:], list)
			return nil
		}))
		if err != nil {
			return err
		}
		end -= count
		hash = d.records[end].Previous
	}
	return nil
}

// fetchSealed returns the block with a header that is known to be true. Its seal is checked unless sealers is nil.
func (d *download) fetchSealed(ctx context.Context, h *ledger.Header, sealers *committee.Committee) (found *ledger.Block, _ error) {
	err := d.pull(ctx, "a block", &piece{fetch: func(ctx context.Context, from remote.Node) (func() error, error) {
		b, err := from.Block(ctx, h.Height)
		return func() error {
			if b.Header != *h || digest.Of(digest.BlockBody, &b.Body) != h.Body || sealers != nil && h.Verify(d.ledger, sealers, &b.Seal) != nil {
				return errFalse
			}
			found = b
			return nil
		}, err
	}})
	return found, err
}

// fetchCommittee returns that of an epoch which began within the volumes.
func (d *download) fetchCommittee(ctx context.Context, epoch uint64) (*committee.Committee, error) {
	if epoch == 0 {
		return d.sealers, nil
	}
	at := len(d.records) - 1
	for d.records[at].FirstEpoch >= epoch {
		at--
	}
	_, closings, err := d.fetchVolume(ctx, &d.records[at])
	if err != nil {
		return nil, err
	}
	return closings[epoch-1-d.records[at].FirstEpoch].Body.Next, nil
}

func weightOf(r *volume.Record) int64 { return int64(min(r.Trades(), tradesAhead)) }

// fetchAhead begins on each volume, in order, as soon as there is room for it.
func (d *download) fetchAhead(ctx context.Context, fetching *sync.WaitGroup) {
	for i := range d.records {
		r, v := &d.records[i], &fetchedVolume{done: make(chan struct{})}
		if d.room.Acquire(ctx, weightOf(r)) != nil {
			return
		}
		select {
		case d.ahead <- v:
		case <-ctx.Done():
			return
		}
		fetching.Go(func() {
			defer close(v.done)
			v.index, v.closings, v.err = d.fetchVolume(ctx, r)
		})
	}
}

// recall is a [store.Recall] that must be called for each volume in turn.
func (d *download) recall(ctx context.Context, number uint64) (*volume.Index, []*ledger.Block, error) {
	var v *fetchedVolume
	select {
	case v = <-d.ahead:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	<-v.done
	defer d.room.Release(weightOf(&d.records[number]))
	for i := 0; v.err == nil && i < len(v.closings); i++ {
		b := v.closings[i]
		if b.Header.Verify(d.ledger, d.sealers, &b.Seal) != nil {
			v.closings[i], v.err = d.fetchSealed(ctx, &b.Header, d.sealers)
		}
		d.sealers = b.Body.Next
	}
	return v.index, v.closings, v.err
}

func (d *download) fetchVolume(ctx context.Context, r *volume.Record) (x *volume.Index, closings []*ledger.Block, _ error) {
	var file *volume.File
	err := d.pull(ctx, "a volume's table", snapshotPiece(remote.SnapshotRequest{Kind: remote.TablePiece, Volume: r.Number}, func(data []byte) (err error) {
		file, err = volume.FromTable(data, r.Root)
		return err
	}))
	if err != nil {
		return nil, nil, err
	}
	pages, err := d.fetchPages(ctx, r, file, file.FirstOfIndex(), file.Pages())
	if err != nil {
		return nil, nil, err
	}
	x = volume.NewIndex(r)
	for _, page := range pages {
		x.Add(r, page)
	}
	for _, height := range x.Closings {
		b, err := d.fetchClosing(ctx, r, file, height)
		if err != nil {
			return nil, nil, err
		}
		closings = append(closings, b)
	}
	return x, closings, nil
}

// fetchClosing takes a closing block's header from the volume, so that not even all the keys that sealed it could forge another.
func (d *download) fetchClosing(ctx context.Context, r *volume.Record, file *volume.File, height uint64) (*ledger.Block, error) {
	key := volume.BlockKey(height)
	pages, err := d.fetchPages(ctx, r, file, file.PageOf(key), file.PageOf(key)+1)
	if err != nil {
		return nil, err
	}
	b, err := volume.DecodeBlock(pages[0].Get(key))
	if err != nil {
		return nil, err
	}
	return d.fetchSealed(ctx, &b.Header, nil)
}

// fetchPages returns those from one up to another.
func (d *download) fetchPages(ctx context.Context, r *volume.Record, file *volume.File, from, to int) ([]volume.Page, error) {
	pages := make([]volume.Page, to-from)
	var pieces []*piece
	for next := from; next < to; {
		first, count := next, min(file.Span(next, pagesBytes), to-next)
		pieces = append(pieces, snapshotPiece(remote.SnapshotRequest{Kind: remote.PagesPiece, Volume: r.Number, Index: first, Count: count}, func(data []byte) error {
			checked, err := file.Check(first, count, data)
			copy(pages[first-from:], checked)
			return err
		}))
		next += count
	}
	return pages, d.pull(ctx, "a volume's pages", pieces...)
}
