package mend

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/store/segment"
)

const (
	maxDamage = 1 << 30 // bounds the damaged bytes of one history, which are kept in memory
	maxRecord = 4 << 20 // is more than any block or manifest takes
	maxCopies = 64

	// leastLikeness lets in a copy that is badly damaged. Two small blocks of one epoch can be more alike than that.
	leastLikeness = 1.0 / 3

	heightSize = 8 // of the key that begins a block's payload
	probeSize  = 8 // so many bytes of a hash or a signature occur nowhere else by chance
	probes     = 64
)

// A remnant is one copy of a block or manifest, from the first byte of its encoding on.
type remnant struct {
	data     []byte  // may end early, or go on into the next records
	length   int     // by the record's header, or 0 if that is unknown
	likeness float64 // 1 if it was found by its key or a hash, and otherwise less: see likeness
}

// remains are the parts of some logs in which lacking records may be found.
type remains struct {
	stretches [][]byte             // that fail their checksums
	intact    map[string][]remnant // by the key that begins the payload
}

// gather reads the logs of some histories.
func gather(ctx context.Context, fsys disk.FS, histories []string, sought []Record) (_ *remains, err error) {
	r, wanted := &remains{intact: make(map[string][]remnant)}, make(map[string]bool)
	for _, record := range sought {
		wanted[string(digest.U64(record.Height))], wanted[string(record.Batch[:])] = true, true
	}
	keySizes := map[segment.Kind]int{store.BlockKind: heightSize, store.ManifestKind: len(batch.ID{})}
	keepIfWanted := func(_ segment.Place, kind segment.Kind, payload []byte) error {
		size := min(keySizes[kind], len(payload))
		if key := string(payload[:size]); wanted[key] && len(r.intact[key]) < maxCopies {
			r.intact[key] = append(r.intact[key], remnant{slices.Clone(payload[size:]), len(payload) - size, 1})
		}
		return ctx.Err()
	}
	r.stretches, err = salvage(ctx, fsys, histories, keepIfWanted)
	return r, err
}

// ofBlockAfter returns the copies of a block, which it knows by the hash of the one before.
func (r *remains) ofBlockAfter(previous *ledger.Header) []remnant {
	hash := previous.Hash()
	at := bytes.Index(wire.Marshal(&ledger.Header{Previous: hash}), hash[:])
	return r.copies(store.BlockKind, digest.U64(previous.Height+1), hash[:], heightSize+at)
}

func (r *remains) ofManifest(id batch.ID) []remnant {
	return r.copies(store.ManifestKind, id[:], id[:], 0)
}

// A spot is where a record's payload begins in the damaged stretches.
type spot struct{ stretch, offset int }

// copies returns what is left of a record whose payload begins with key, and has a known hash at an offset.
// A copy that has lost its beginning is found by the bytes that it shares with another, and so may
// be of another record. The likeliest come first.
func (r *remains) copies(kind segment.Kind, key, hash []byte, hashAt int) []remnant {
	found, taken := slices.Clone(r.intact[string(key)]), make(map[spot]bool)
	search := func(probe []byte, at int, judge func(segment.Kind, remnant) (likeness float64)) {
		for s := range r.spots(probe, at) {
			stretch := r.stretches[s.stretch]
			claimed, length := segment.Claims(stretch[s.offset-segment.HeaderSize:])
			data := stretch[min(s.offset+len(key), len(stretch)):]
			c := remnant{data: data[:min(len(data), maxRecord)]}
			if length < maxRecord {
				c.length = max(0, int(length)-len(key))
			}
			if !taken[s] {
				c.likeness = judge(claimed, c)
			}
			if c.likeness >= leastLikeness {
				found, taken[s] = append(found, c), true
			}
		}
	}
	for at := 0; at < len(hash); at += probeSize {
		search(hash[at:at+probeSize], hashAt+at, func(claimed segment.Kind, _ remnant) float64 {
			if claimed != kind {
				return 0
			}
			return 1
		})
	}
	found = found[:min(len(found), maxCopies)]
	for _, known := range slices.Clone(found) {
		model := known.data
		if known.length > 0 {
			model = model[:min(known.length, len(model))]
		}
		for at := 0; at+probeSize <= len(model); at += max(probeSize, len(model)/probes) {
			if probe := model[at : at+probeSize]; bytes.IndexByte(probe, 0) < 0 && bytes.Count(probe, probe[:1]) == 1 {
				search(probe, len(key)+at, func(_ segment.Kind, c remnant) float64 { return likeness(model, c.data) })
			}
		}
	}
	slices.SortStableFunc(found, func(a, b remnant) int { return cmp.Compare(b.likeness, a.likeness) })
	return found[:min(len(found), maxCopies)]
}

// spots yields where a payload would begin that has probe at an offset.
func (r *remains) spots(probe []byte, offset int) iter.Seq[spot] {
	return func(yield func(spot) bool) {
		for i, stretch := range r.stretches {
			for at := segment.HeaderSize + offset; at < len(stretch); at++ {
				skip := bytes.Index(stretch[at:], probe)
				if skip < 0 {
					break
				}
				at += skip
				if !yield(spot{i, at - offset}) {
					return
				}
			}
		}
	}
}

// likeness returns the part of the bytes that are zero in neither on which two copies agree. It stays below 1.
func likeness(a, b []byte) float64 {
	compared, equal := 0, 0
	for i := range min(len(a), len(b)) {
		if a[i] == 0 || b[i] == 0 {
			continue
		}
		compared++
		if a[i] == b[i] {
			equal++
		}
	}
	return float64(equal) / float64(compared+1)
}

// cut returns what each copy has of the bytes from one offset up to another.
func cut(copies []remnant, from, to int) (parts [][]byte) {
	for _, c := range copies {
		if from < len(c.data) {
			part := make([]byte, to-from)
			copy(part, c.data[from:])
			parts = append(parts, part)
		}
	}
	return parts
}
