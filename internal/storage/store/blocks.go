package store

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// recordWork is the cost of reading and indexing a record at start-up, counted
// in trades.
const recordWork = 16

// epochsPerCheckpoint bounds the epochs between two checkpoints. On a quiet ledger, bytes and
// trades alone would let thousands of epochs go by, and a start would read them all again.
const epochsPerCheckpoint = 8

// Tip returns the last block, or nil if there is none.
func (s *Store) Tip() *ledger.Block { return s.tip.Load() }

func (s *Store) height() uint64 {
	if tip := s.tip.Load(); tip != nil {
		return tip.Header.Height
	}
	return 0
}

// nextPosition is the first position that no block has given out.
func (s *Store) nextPosition() uint64 {
	if tip := s.tip.Load(); tip != nil {
		return tip.Header.End()
	}
	return 1
}

// Append adds the next block, whose manifests must have been put, and whose
// trades must not be saved already. It does nothing for a height that the store
// has reached. The store keeps b, which must not change afterwards.
func (s *Store) Append(b *ledger.Block) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	height := b.Header.Height
	if height <= s.height() {
		return nil
	}
	saved, err := s.tradesOf(b)
	if err != nil {
		return err
	}
	record := encode(blocks.at(height), b, (1+len(b.Body.Entries))*4<<10)

	s.mu.Lock()
	defer s.mu.Unlock()
	if height <= s.height() {
		return nil
	}
	if height != s.height()+1 || b.Header.First != s.nextPosition() {
		return fmt.Errorf("block %d, from position %d, does not follow block %d, whose next position is %d",
			height, b.Header.First, s.height(), s.nextPosition())
	}
	if err := s.write(blocks, record); err != nil {
		return err
	}
	return s.apply(b, saved)
}

// tradesOf returns the IDs that a block saves, in the order of their positions.
func (s *Store) tradesOf(b *ledger.Block) ([]share.ID, error) {
	saved := make([]share.ID, 0, b.Header.Trades)
	for _, entry := range b.Body.Entries {
		id := entry.Certificate.Batch
		m, err := s.manifest(id)
		if err != nil {
			return nil, fmt.Errorf("block %d needs the manifest of batch %v: %w", b.Header.Height, id, err)
		}
		ids, _ := s.listed.get(id, m)
		for i, trade := range ids {
			if entry.Counted.Has(i) {
				saved = append(saved, trade)
			}
		}
	}
	if len(saved) != b.Header.Trades {
		return nil, fmt.Errorf("block %d claims %d trades and lists %d", b.Header.Height, b.Header.Trades, len(saved))
	}
	return saved, nil
}

// apply indexes the next block and makes it the tip. The index may have seen
// some or all of it before. s.mu is held.
func (s *Store) apply(b *ledger.Block, saved []share.ID) error {
	height := b.Header.Height
	work := s.ids.add(saved, b.Header.First)
	var err error
	if len(saved) > 0 {
		err = s.index.set(positions.at(b.Header.End()-1), number(height))
	}
	if len(b.Body.Notes) > 0 {
		err = errors.Join(err, s.index.set(notes.at(height), nil))
	}
	if b.Header.Closes() {
		err = errors.Join(err, s.index.set(closings.at(b.Header.Epoch), number(height)))
	}
	for entry, a := range b.Allotments() {
		id := a.Batch
		s.pending.credit.repay(id)
		err = errors.Join(err, s.promote(pendingKey{manifests, id}), s.promote(pendingKey{columns, id}))
		err = errors.Join(err, s.index.set(entryKey(height, entry), wire.Marshal(&a)))
		if !s.index.has(ordered.of(id)) {
			err = errors.Join(err, s.index.set(ordered.of(id), append(number(height), a.Counted...)))
		} else {
			err = errors.Join(err, s.index.set(append(repeated.of(id), number(height)...), nil))
		}
		err = errors.Join(err, s.reviewGap(id))
	}
	if err != nil {
		return s.fault.set(err)
	}
	s.tip.Store(b)
	s.checkpoints.work += work + recordWork*(1+len(b.Body.Entries))
	if b.Header.Closes() {
		s.pending.credit.endEpoch()
		s.checkpoints.work += s.limits.checkpointWork / epochsPerCheckpoint
	}
	s.followTraffic(len(saved))
	s.checkpointIfDue()
	return nil
}

// Block returns the block at a height. Of those up to the base, only closing blocks are left.
func (s *Store) Block(height uint64) (*ledger.Block, error) { return s.blockInto(height, nil) }

func (s *Store) blockInto(height uint64, buffer *[]byte) (*ledger.Block, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	switch tip := s.tip.Load(); {
	case tip == nil || height > tip.Header.Height:
		return nil, ErrNotFound
	case height == tip.Header.Height:
		return tip, nil
	}
	if !s.Base().Archived(height) {
		b, err := readInto[ledger.Block](s, blocks.at(height), buffer)
		if err == nil || !s.Base().Archived(height) { // or it was dropped meanwhile
			return b, err
		}
	}
	return s.keptBlock(height)
}

// HeldBlock is Block, but also returns a block past the tip. The log holds such
// blocks when an earlier one, or one of its manifests, could not be read at Open.
func (s *Store) HeldBlock(height uint64) (*ledger.Block, error) {
	if height <= s.height() {
		return s.Block(height)
	}
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	return read[ledger.Block](s, blocks.at(height))
}

// Reached returns the highest block that the log is known to have held. It is above
// the tip while damage hides blocks, even if the damage is to the last of them.
// If a start could not read the log's end, Reached is not certain until Retry has
// read it or Confirm is called, however often the store is opened meanwhile.
func (s *Store) Reached() (height uint64, certain bool) {
	label := s.log.Label()
	return label.Reached, !label.Unsure
}

// Confirm makes Reached certain. The caller has learned from other nodes that it
// lacks no block which the unreadable end of the log could hold.
func (s *Store) Confirm() { s.log.SetUnsure(false) }

// Resume moves the tip over blocks that the log already holds, at most limit of
// them, and stops before the first that it cannot read with all its manifests.
func (s *Store) Resume(limit int) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	for range limit {
		if err := s.reapply(s.height() + 1); Absent(err) {
			break
		} else if err != nil {
			return err
		}
	}
	return s.fault.Err()
}

func (s *Store) reapply(height uint64) error {
	b, err := read[ledger.Block](s, blocks.at(height))
	if err != nil {
		return err
	}
	saved, err := s.tradesOf(b)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if height != s.height()+1 {
		return nil // Append was quicker
	}
	return s.apply(b, saved)
}

// Allotment returns that of one entry, without reading its block.
func (s *Store) Allotment(height uint64, entry int) (*ledger.Allotment, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if height > s.height() || entry >= ledger.MaxEntries {
		return nil, ErrNotFound
	}
	value, err := s.index.get(entryKey(height, entry))
	if s.Base().Archived(height) {
		return nil, ErrArchived
	}
	if err != nil {
		return nil, err
	}
	a := new(ledger.Allotment)
	return a, wire.Unmarshal(value, a)
}

// FirstOrdered returns the height of the first block that lists a batch, or 0.
func (s *Store) FirstOrdered(id batch.ID) uint64 {
	height, _ := s.FirstCounted(id)
	return height
}

// FirstCounted is FirstOrdered, and also returns the trades that the batch's first entry counted.
func (s *Store) FirstCounted(id batch.ID) (height uint64, counted batch.Bitmap) {
	if s.enter() != nil {
		return 0, nil
	}
	defer s.leave()
	value, err := s.index.get(ordered.of(id))
	if err != nil {
		return 0, nil
	}
	return numberIn(value), value[8:]
}

// Restore writes a block at or below the tip again, if its record is a suspect.
func (s *Store) Restore(b *ledger.Block) error {
	if b.Header.Height > s.height() {
		return fmt.Errorf("block %d cannot be restored: the tip is %d", b.Header.Height, s.height())
	}
	return s.PutSalvaged(b)
}

// HeightOf returns the height of the block that gave out a position.
func (s *Store) HeightOf(position uint64) (height uint64, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.leave()
	if position == 0 || position >= s.nextPosition() {
		return 0, ErrNotFound
	}
	err = s.index.each(positions.at(position), positions.end(), func(_, value []byte) bool {
		height = numberIn(value)
		return false
	})
	if s.Base().Gave(position) {
		return 0, ErrArchived
	}
	if err == nil && height == 0 {
		err = s.index.condemn(fmt.Errorf("it has no block for position %d", position))
	}
	return height, err
}

// Position returns the position of a trade, and whether it is saved.
func (s *Store) Position(id share.ID) (position uint64, saved bool, err error) {
	if err := s.enter(); err != nil {
		return 0, false, err
	}
	defer s.leave()
	if s.unindexed {
		return 0, false, errUnindexed
	}
	next := s.nextPosition()
	err = s.ids.find([]share.ID{id}, func(_ int, p uint64) {
		if p < next {
			position, saved = p, true
		}
	})
	return position, saved, err
}

// Saved sets out[i] to whether ids[i] is saved, as of one tip.
func (s *Store) Saved(ids []share.ID, out []bool) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if s.unindexed {
		return errUnindexed
	}
	clear(out[:len(ids)])
	next := s.nextPosition()
	return s.ids.find(ids, func(i int, p uint64) { out[i] = p < next })
}

// NoteHeights returns the heights, from the given one on, of the blocks that
// carry notes.
func (s *Store) NoteHeights(from uint64) (heights []uint64, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	err = s.index.each(notes.at(from), notes.at(s.height()+1), func(key, _ []byte) bool {
		heights = append(heights, numberIn(key[1:]))
		return true
	})
	if s.Base().Archived(max(from, 1)) {
		return nil, ErrArchived
	}
	return heights, err
}

// Closing returns the height of the block that closed an epoch.
func (s *Store) Closing(epoch uint64) (uint64, error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.leave()
	value, err := s.index.get(closings.at(epoch))
	if err != nil {
		return 0, err
	}
	if numberIn(value) > s.height() {
		return 0, ErrNotFound
	}
	return numberIn(value), nil
}

type snapshot []byte

func (v *snapshot) Code(c *wire.Codec) { c.Bytes((*[]byte)(v), segment.MaxPayload) }

// PutSnapshot keeps the caller's state as it stands after the block at a height.
func (s *Store) PutSnapshot(height uint64, state []byte) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	record := encode(snapshots.at(height), (*snapshot)(&state), len(state))
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.write(snapshots, record)
}

// Snapshot returns the latest readable snapshot that is not past the tip.
func (s *Store) Snapshot() (height uint64, state []byte, err error) {
	return s.SnapshotUpTo(s.height())
}

// SnapshotUpTo returns the latest readable snapshot that is not past a height. The base is the earliest.
func (s *Store) SnapshotUpTo(limit uint64) (height uint64, state []byte, err error) {
	if err := s.enter(); err != nil {
		return 0, nil, err
	}
	defer s.leave()
	base := s.Base()
	if limit < base.Height() {
		return 0, nil, ErrArchived
	}
	for below := snapshots.at(limit + 1); ; {
		key, err := s.index.last(snapshots.at(base.Height()+1), below)
		if errors.Is(err, ErrNotFound) && base.Volumes > 0 {
			return base.Height(), base.State, nil
		} else if err != nil {
			return 0, nil, err
		}
		if v, err := read[snapshot](s, key); err == nil {
			return numberIn(key[1:]), *v, nil
		} else if !Absent(err) {
			return 0, nil, err
		}
		below = key
	}
}
