package store

import (
	"hash/maphash"
	"iter"
	"slices"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// hints says where a batch's records may be, in eight bytes a record. A hint is
// 32 bits of a keyed hash above an offset, so the reader must check what it finds.
type hints struct {
	seed maphash.Seed
	runs []hintRun // oldest first; all but the last are sorted
}

type hintRun struct {
	segment uint32
	hints   []uint64
}

const hintsPerRun = 4096

func (h *hints) hash(id batch.ID) uint64 { return maphash.Bytes(h.seed, id[:]) &^ (1<<32 - 1) }

func (h *hints) add(id batch.ID, place segment.Place) {
	n := len(h.runs)
	if n == 0 || h.runs[n-1].segment != place.Segment() || len(h.runs[n-1].hints) == hintsPerRun {
		if n > 0 {
			full := &h.runs[n-1]
			full.hints = slices.Clone(full.hints) // sheds spare capacity
			slices.Sort(full.hints)
		}
		h.runs = append(h.runs, hintRun{segment: place.Segment()})
	}
	last := &h.runs[len(h.runs)-1]
	last.hints = append(last.hints, h.hash(id)|uint64(place.Offset()))
}

func (h *hints) newestFirst(id batch.ID) iter.Seq[segment.Place] {
	return func(yield func(segment.Place) bool) {
		hash := h.hash(id)
		for i, run := range slices.Backward(h.runs) {
			candidates := run.hints
			if i < len(h.runs)-1 {
				from, _ := slices.BinarySearch(candidates, hash)
				to := from
				for to < len(candidates) && candidates[to]>>32 == hash>>32 {
					to++
				}
				candidates = candidates[from:to]
			}
			for _, hint := range slices.Backward(candidates) {
				if hint>>32 == hash>>32 && !yield(segment.At(run.segment, uint32(hint))) {
					return
				}
			}
		}
	}
}
