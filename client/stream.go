package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/wire"
)

// Settle yields every trade that the member's grant covers, in order, from a
// position on. It ends at the last saved trade, or with follow waits for more.
//
// A trade is left out only if no grant up to the last block covers it. One whose
// author encrypted junk is yielded as Malformed. An error ends the sequence. If there
// were trades but the grant covered none, it is ErrNotAuthorized or ErrUnconfirmed.
func (m *Member) Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*Trade, error] {
	return func(yield func(*Trade, error) bool) {
		for next, again := from, true; again; {
			next, again = m.settle(ctx, next, follow, yield)
		}
	}
}

// A verdict is a trade, or else the way to ask for one that was denied.
type verdict struct {
	trade    *Trade
	refusal  code.Code
	position uint64
	block    *block
	entry    int
}

// settle streams until it is done, or finds that it must go back: a grant that is
// issued meanwhile may cover positions which it has already passed over.
func (m *Member) settle(ctx context.Context, from uint64, follow bool, yield func(*Trade, error) bool) (back uint64, again bool) {
	key, public := m.keys.GrantKey()
	ahead := newLookout(m, public)
	rebuild := func(ctx context.Context, b *block, entry int, from uint64) ([]verdict, error) {
		results, err := m.rebuildEntry(ctx, b, entry, from, &key, ahead)
		verdicts := make([]verdict, len(results))
		for i := range results {
			refusal := code.Of(results[i].Err)
			if verdicts[i] = (verdict{nil, refusal, results[i].Position, b, entry}); refusal != code.NotAuthorized && refusal != code.Unconfirmed {
				verdicts[i].trade = newTrade(&results[i], &b.Header)
			}
		}
		return verdicts, err
	}
	var covered bool
	var denied verdict // the last of a run of denials, which began at back
	refusal := code.NotAuthorized
	for step := range stream(ctx, m, from, follow, func(ctx context.Context, b *block, entry int) ([]verdict, error) { return rebuild(ctx, b, entry, from) }) {
		if step.tip && back > 0 && !covered {
			step.err = refusal.Errorf("no grant of this member covers a trade from position %d on", max(from, 1))
		}
		if step.err != nil {
			yield(nil, step.err)
			return 0, false
		}
		for _, v := range step.items {
			if v.trade == nil {
				if denied, back = v, cmp.Or(back, v.position); v.refusal == code.Unconfirmed {
					refusal = v.refusal
				}
				continue
			}
			if back > 0 {
				now, err := rebuild(ctx, denied.block, denied.entry, denied.position)
				if err != nil {
					yield(nil, err)
					return 0, false
				} else if now[0].trade != nil {
					return back, true
				}
			}
			if covered, back = true, 0; !yield(v.trade, nil) {
				return 0, false
			}
		}
	}
	return 0, false
}

// Find yields the trades of which the member is the author or the counterparty,
// in order, from a position on. It ends as Settle does. It tries every commitment
// itself, so nobody learns which were found.
func (m *Member) Find(ctx context.Context, from uint64, follow bool) iter.Seq2[Entry, error] {
	work := func(_ context.Context, b *block, entry int) (found []Entry, _ error) {
		for index, position := range b.Body.Entries[entry].Positions(b.FirstOf(entry)) {
			commitment := b.manifests[entry].At(index)
			if _, ours := m.keys.ReaderKey(&commitment); ours && position >= from {
				found = append(found, Entry{position, commitment.ID(), blockTime(&b.Header)})
			}
		}
		return found, nil
	}
	return func(yield func(Entry, error) bool) {
		for step := range stream(ctx, m, from, follow, work) {
			if step.err != nil {
				yield(Entry{}, step.err)
				return
			}
			for _, e := range step.items {
				if !yield(e, nil) {
					return
				}
			}
		}
	}
}

// How much a stream works on at once. It has to cover the round trips to the
// dealers, of which an entry with a cheater's trade in it takes several, and
// bounds the stream's memory.
const (
	windowEntries = 256
	windowBytes   = 192 << 20 // of ciphertext
)

// A step is the result of one entry, or else word that the stream is at the tip.
type step[T any] struct {
	items []T
	tip   bool
	err   error
	bytes int64 // of the window, held until it is yielded
}

// stream works on many entries at once, and yields their results in order.
func stream[T any](ctx context.Context, m *Member, from uint64, follow bool,
	work func(ctx context.Context, b *block, entry int) ([]T, error)) iter.Seq[step[T]] {
	return func(yield func(step[T]) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()

		steps, stopped := make(chan chan step[T], windowEntries), make(chan struct{})
		window := semaphore.NewWeighted(windowBytes)
		defer close(stopped)
		start := func(do func() step[T]) bool {
			result := make(chan step[T], 1)
			select {
			case steps <- result:
				running.Go(func() { result <- do() })
				return true
			case <-stopped:
				return false
			}
		}
		running.Go(func() {
			defer close(steps)
			w := walk{member: m, from: max(from, 1), follow: follow}
			for {
				blocks, err := w.next(ctx)
				if len(blocks) == 0 {
					if !start(func() step[T] { return step[T]{tip: err == nil, err: err} }) || err != nil || !follow {
						return
					}
				}
				for _, b := range blocks {
					for entry := range b.manifests {
						manifest := &b.manifests[entry]
						s := step[T]{bytes: int64(manifest.ColumnSize() * manifest.Size().Threshold())}
						if err := window.Acquire(ctx, s.bytes); err != nil {
							start(func() step[T] { return step[T]{err: err} })
							return
						}
						if !start(func() step[T] { s.items, s.err = work(ctx, b, entry); return s }) {
							return
						}
					}
				}
			}
		})
		for result := range steps {
			s := <-result
			if window.Release(s.bytes); !yield(s) {
				return
			}
		}
	}
}

// A block has been verified, and so have its manifests.
type block struct {
	*ledger.Block
	manifests []batch.Manifest // by entry
}

// A walk fetches consecutive blocks, starting with the one that holds a position.
type walk struct {
	member *Member
	from   uint64
	follow bool
	last   *ledger.Header
}

// errTip is a gateway's claim that no block comes next. Like a claim that a trade
// is unknown, it is believed only from every gateway within reach.
var errTip = code.UnknownID.Errorf("there is no later block")

// next returns the next blocks, or none at the tip.
func (w *walk) next(ctx context.Context) ([]*block, error) {
	patience, from, last := w.member.ledger.options.Patience, w.from, w.last
	request := &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: from}}
	if last != nil {
		request.From = &api.BlocksRequest_Height{Height: last.Height + 1}
	}
	if w.follow {
		request.WaitMs = uint32(patience.Milliseconds() / 2)
	}
	began, p := time.Now(), policy{duty: listing, refusal: code.UnknownID, grace: 2 * patience}
	blocks, err := anyGateway(ctx, w.member, p, func(ctx context.Context, g *gateway) ([]*block, error) {
		blocks, err := w.member.blocksFrom(ctx, g, request)
		if err != nil {
			return nil, err
		}
		if len(blocks) == 0 {
			return nil, errTip
		}
		return blocks, consecutive(last, from, blocks)
	})
	switch {
	case err == nil:
		w.last = &blocks[len(blocks)-1].Header
		return blocks, nil
	case !errors.Is(err, code.UnknownID):
		return nil, err
	case w.follow: // in case the gateways did not wait
		select {
		case <-time.After(time.Until(began.Add(patience / 10))):
		case <-ctx.Done():
		}
	}
	return nil, nil
}

// consecutive checks that no block is left out after last, or if that is nil,
// that no position is from the given one on.
func consecutive(last *ledger.Header, from uint64, blocks []*block) error {
	for _, b := range blocks {
		h := &b.Header
		if last == nil && (h.First > from || h.End() < from) {
			return code.BadBlock.Errorf("block %d does not hold position %d", h.Height, from)
		}
		if last != nil && (h.Height != last.Height+1 || h.Previous != last.Hash() || h.First != last.End()) {
			return code.BadBlock.Errorf("block %d does not follow block %d", h.Height, last.Height)
		}
		last = h
	}
	return nil
}

// blocksFrom fetches blocks and verifies each, but not that they are the right ones.
func (m *Member) blocksFrom(ctx context.Context, g *gateway, request *api.BlocksRequest) ([]*block, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := g.api.Blocks(ctx, m.credential, request)
	if err != nil {
		return nil, err
	}
	l := m.ledger
	defer l.checkpoint()
	var blocks []*block
	for _, sent := range response.Blocks {
		b := &block{Block: new(ledger.Block)}
		if err := wire.Unmarshal(sent.GetBlock(), b.Block); err != nil {
			return nil, code.BadBlock.Errorf("%v", err)
		}
		if err := l.knowing(ctx, g, func() error { return l.verifier.Block(b.Block) }); err != nil {
			return nil, err
		}
		if len(sent.Manifests) != len(b.Body.Entries) {
			return nil, code.BadBlock.Errorf("block %d came without its manifests", b.Header.Height)
		}
		b.manifests = make([]batch.Manifest, len(sent.Manifests))
		for i, data := range sent.Manifests {
			manifest, scope := &b.manifests[i], l.verifier.Scope(b.Header.Epoch)
			if wire.Unmarshal(data, manifest) != nil || !b.Body.Entries[i].Certificate.Matches(scope.Ledger, &manifest.Header) || manifest.Check(scope) != nil {
				return nil, code.BadBlock.Errorf("block %d came with a wrong manifest", b.Header.Height)
			}
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}
