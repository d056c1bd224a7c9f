package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
	"tidewater.example/sealed/internal/storage/volume"
)

// A store may begin after genesis. Of the blocks up to its base it keeps only what voting needs,
// and keeps that in its index: the trades' IDs, the batches' first heights, and the closing blocks.
// The rest is in an archive, which the store does not read. drop.go moves the base.

// ErrArchived means that what was asked for is at or below the base. It says nothing about whether that exists.
var ErrArchived = errors.New("it has moved to the archive")

// ErrBaseDecayed means that no copy is left of what says which volumes were dropped. Such a store cannot be opened.
var ErrBaseDecayed = fmt.Errorf("%w in every copy", ErrCorrupt)

// BaseFiles have the same contents, so that damage to one costs nothing.
var BaseFiles = [2]string{"base", "base.copy"}

// A Base is the end of the history that a store has dropped. The zero value is genesis.
type Base struct {
	Volumes uint64        // how many it has dropped
	Last    *ledger.Block // the last block of those
	State   []byte        // the snapshot after that block
}

func (b *Base) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&b.Volumes)
	wire.Optional(c, &b.Last)
	c.Bytes(&b.State, segment.MaxPayload)
}

// Height returns that of the last block that was dropped, or 0.
func (b *Base) Height() uint64 {
	if b.Last == nil {
		return 0
	}
	return b.Last.Header.Height
}

// Archived reports whether the block at a height was dropped.
func (b *Base) Archived(height uint64) bool { return height > 0 && height <= b.Height() }

// Gave reports whether a block that was dropped gave out a position.
func (b *Base) Gave(position uint64) bool {
	return b.Last != nil && position > 0 && position < b.Last.Header.End()
}

// Base returns where the store begins.
func (s *Store) Base() *Base { return s.base.Load() }

// ArchivedAt returns the height of the first block that lists a batch, if that block was dropped.
func (s *Store) ArchivedAt(id batch.ID) (height uint64, archived bool) {
	if s.Base().Volumes == 0 {
		return 0, false
	}
	height = s.FirstOrdered(id)
	return height, s.Base().Archived(height)
}

// keptBlock returns a block at or below the base, if the store still has it.
func (s *Store) keptBlock(height uint64) (*ledger.Block, error) {
	value, err := s.index.get(kept.at(height))
	if errors.Is(err, ErrNotFound) {
		return nil, ErrArchived
	} else if err != nil {
		return nil, err
	}
	b := new(ledger.Block)
	return b, wire.Unmarshal(value, b)
}

// keep puts a closing block in the index. Proofs of committees and checks of anchors need those, and must not wait for an archive.
func (s *Store) keep(closing *ledger.Block) error {
	h := &closing.Header
	return errors.Join(s.index.set(kept.at(h.Height), wire.Marshal(closing)), s.index.set(closings.at(h.Epoch), number(h.Height)))
}

// writeSmall is disk.Replace for a file that holds no secret, and so need not be overwritten.
func writeSmall(fsys disk.FS, path string, data []byte) error {
	return disk.WriteAnew(fsys, path, append(binary.BigEndian.AppendUint32(nil, disk.Checksum(1, data)), data...))
}

// WriteBase durably makes the store in dir begin at a base. A crash leaves the old base or the new.
func WriteBase(fsys disk.FS, dir string, b *Base) error {
	for _, name := range BaseFiles {
		if err := writeSmall(fsys, fsys.PathJoin(dir, name), wire.Marshal(b)); err != nil {
			return err
		}
	}
	return nil
}

// loadBase takes the later of the two copies, and mends the other.
func (s *Store) loadBase(fsys disk.FS) error {
	if err := s.undoAdoption(fsys); err != nil {
		return err
	}
	owing, err := exists(fsys, s.dir, owingFile)
	if err != nil {
		return err
	}
	s.owing.Store(owing)
	base := new(Base)
	var copies [2][]byte
	var failure error
	for i, name := range BaseFiles {
		path := fsys.PathJoin(s.dir, name)
		data, err := disk.Load(fsys, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			if failure == nil || !errors.Is(err, ErrCorrupt) { // another failure may pass
				failure = err
			}
			s.damaged.Add(1)
			continue
		}
		b := new(Base)
		if err := wire.Unmarshal(data, b); err != nil {
			return fmt.Errorf("%s was written by another version of this program: %w", path, err)
		}
		if b.Volumes > base.Volumes {
			base = b
		}
		copies[i] = data
	}
	s.base.Store(base)
	if base.Volumes == 0 && failure != nil {
		return s.lostBase(failure)
	}
	for i, want := 0, wire.Marshal(base); i < len(copies) && base.Volumes > 0; i++ {
		if bytes.Equal(copies[i], want) {
			continue
		}
		if err := writeSmall(fsys, fsys.PathJoin(s.dir, BaseFiles[i]), want); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) lostBase(cause error) error {
	kind := ErrCorrupt
	if errors.Is(cause, ErrCorrupt) {
		kind = ErrBaseDecayed
	}
	return fmt.Errorf("this history has dropped volumes, and both files that say which are unusable (%v); remove %s, and the node fetches it again: %w", cause, s.dir, kind)
}

// A Recall returns what the index holds of a dropped volume, and the closing blocks that the volume has.
type Recall func(number uint64) (*volume.Index, []*ledger.Block, error)

// indexedVolumes returns how many volumes the index is known to cover.
func (s *Store) indexedVolumes() (uint64, error) {
	value, err := s.index.get(indexed.start())
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return numberIn(value), nil
}

// reindex gives a new index the keys of the dropped volumes. It goes on where an earlier start stopped.
// Without a Recall the store opens all the same, for tools, and will not say whether a trade is saved.
func (s *Store) reindex() error {
	done, err := s.indexedVolumes()
	if err != nil || done >= s.Base().Volumes {
		return err
	}
	if s.limits.recall == nil {
		s.unindexed = true
		return nil
	}
	// A later block may list a dropped batch again, and would have been taken for its first.
	if _, err := s.index.last(allotted.start(), allotted.end()); err == nil {
		return s.index.condemn(errors.New("it lacks volumes that were dropped"))
	}
	var trades []volume.Trade // of small volumes, which share a table and its syncs
	for ; done < s.Base().Volumes; done++ {
		x, closings, err := s.limits.recall(done)
		if err != nil {
			return fmt.Errorf("rebuilding the index from volume %d: %w", done, err)
		}
		if err := s.enterVolume(x, closings); err != nil {
			return err
		}
		trades = append(trades, x.Trades...)
		if len(trades) < s.limits.checkpointWork && done+1 < s.Base().Volumes {
			continue
		}
		if err := s.enterTrades(trades); err != nil {
			return err
		}
		if err := s.index.set(indexed.start(), number(done+1)); err != nil {
			return err
		}
		trades = trades[:0]
	}
	return s.index.flush()
}

func (s *Store) enterVolume(x *volume.Index, closings []*ledger.Block) (err error) {
	for _, b := range closings {
		err = errors.Join(err, s.keep(b))
	}
	for _, o := range x.Batches {
		err = errors.Join(err, s.index.set(ordered.of(o.Batch), append(number(o.Height), o.Counted...)))
	}
	return err
}

func (s *Store) enterTrades(trades []volume.Trade) error {
	slices.SortFunc(trades, func(a, b volume.Trade) int { return cmp.Compare(a.ID.Birth(), b.ID.Birth()) })
	var buckets []coldBucket
	for _, t := range trades {
		if len(buckets) == 0 || buckets[len(buckets)-1].birth != t.ID.Birth() {
			buckets = append(buckets, coldBucket{birth: t.ID.Birth()})
		}
		b := &buckets[len(buckets)-1]
		b.entries = append(b.entries, idEntry{tail(t.ID[4:]), t.Position})
	}
	return s.ids.hand(buckets)
}

// errUnindexed is the answer about any trade from a store that lacks the IDs of its dropped volumes.
var errUnindexed = fmt.Errorf("the index has yet to be rebuilt: %w", ErrArchived)
