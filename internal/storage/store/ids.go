package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/crypto/share"
)

// ids maps the ID of each saved trade to its position.
//
// An ID starts with the time of its birth, and nearly all IDs that are saved or
// checked were born seconds ago. So each birth has a bucket in memory. If the
// index has few IDs of that birth, which one survey shows, the bucket alone can
// say that an ID is new. After one whole interval between checkpoints, a bucket
// is sorted and handed to the index, and dropped unless it is still growing.
//
// A birth is only the author's claim: an odd one costs a lookup in the index,
// never a wrong answer.
type ids struct {
	extraKept atomic.Int64 // what heavy traffic adds to leastKept

	index  *index
	seed   maphash.Seed // authors can grind their IDs, but cannot know this
	merger merger

	mu         sync.Mutex
	buckets    map[uint32]*bucket
	generation int // checkpoints begun so far
	ahead      lookAhead
}

const (
	// bucketWork is a bucket's own size, counted in trades. Charging it brings
	// checkpoints sooner when every trade claims a different birth.
	bucketWork = 8
	// Lookups make buckets too, to remember that a birth is new, up to this many.
	maxLookupBuckets = 1024
	// leastKept bounds the IDs that stay in memory although the index has them, until traffic is heavy.
	leastKept = 1 << 21
	// probeGroup is how many IDs have their slots loaded in one tight loop before they are probed.
	// A bucket's slots outgrow a core's cache, and the misses then overlap.
	probeGroup = 64
)

// A tail is what follows the birth in an ID.
type tail = [len(share.ID{}) - 4]byte

type idEntry struct {
	tail     tail
	position uint64
}

// A bucket is an open-addressed hash table with no pointers in it.
type bucket struct {
	entries []idEntry // only appended to
	// Zero, or an index into entries plus one in as many low bits as it takes to
	// number the slots. The bits above are the hash's, so that a probe for a new ID
	// seldom touches entries.
	slots      []uint32
	slotted    int     // how many of the entries the slots cover
	missed     int     // how many lookups it has failed to answer before its survey
	survey     *survey // nil until there has been one
	generation int     // that of ids when the bucket was made
	handed     int     // how many of the entries the index has
	seen       int     // how many there were at the last checkpoint
}

func newIDs(index *index) *ids {
	return &ids{index: index, seed: maphash.MakeSeed(), buckets: map[uint32]*bucket{}}
}

// probe returns the slot that holds t, or the free one where it belongs, and the
// high bits of a slot for t.
func (b *bucket) probe(hash uint64, t *tail) (slot *uint32, tag uint32) {
	mask := uint32(len(b.slots) - 1)
	tag = uint32(hash>>32) &^ mask
	for i := uint32(hash); ; i++ {
		slot = &b.slots[i&mask]
		if *slot == 0 || *slot&^mask == tag && b.entries[*slot&mask-1].tail == *t {
			return slot, tag
		}
	}
}

// home returns what the slot holds at which a probe begins.
func (b *bucket) home(hash uint64) uint32 { return b.slots[uint32(hash)&uint32(len(b.slots)-1)] }

// position returns 0 for an ID that is not in the bucket. The slots must be filled.
func (b *bucket) position(hash uint64, t *tail) uint64 {
	if slot, _ := b.probe(hash, t); *slot != 0 {
		return b.entries[*slot&uint32(len(b.slots)-1)-1].position
	}
	return 0
}

// fillSlots gives a slot to each entry that has none yet, with slots at most two thirds full. That waits for
// a lookup, which a standby never makes. Of two entries with one ID, the first is found.
func (b *bucket) fillSlots(seed maphash.Seed) {
	if n := len(b.entries); len(b.slots) <= n+n/2 {
		n = cap(b.entries)
		b.slots, b.slotted = make([]uint32, 1<<bits.Len(uint(n+n/2))), 0
	}
	for b.slotted < len(b.entries) {
		group := b.entries[b.slotted:min(b.slotted+probeGroup, len(b.entries))]
		var hashes [probeGroup]uint64
		for i := range group {
			hashes[i] = maphash.Bytes(seed, group[i].tail[:])
		}
		var loaded uint32
		for i := range group {
			loaded += b.home(hashes[i])
		}
		runtime.KeepAlive(loaded)
		for i := range group {
			b.slotted++
			if slot, tag := b.probe(hashes[i], &group[i].tail); *slot == 0 {
				*slot = tag | uint32(b.slotted)
			}
		}
	}
}

// newBucket makes the bucket of a birth that has none. x.mu is held.
func (x *ids) newBucket(birth uint32) *bucket {
	b := &bucket{entries: make([]idEntry, 0, 1), generation: x.generation}
	x.buckets[birth] = b
	return b
}

// add gives IDs the positions from first on, and returns the work that took.
func (x *ids) add(ids []share.ID, first uint64) (work int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := range ids {
		id := &ids[i]
		b := x.buckets[id.Birth()]
		if b == nil {
			b = x.newBucket(id.Birth())
			work += bucketWork
		}
		if len(b.entries) == cap(b.entries) {
			b.entries = append(make([]idEntry, 0, max(2*len(b.entries), x.expected(id.Birth()))), b.entries...)
		}
		b.entries = append(b.entries, idEntry{tail(id[4:]), first + uint64(i)})
	}
	return work + len(ids)
}

// expected guesses the size of a birth's bucket from the one before, which saves
// growing it step by step. x.mu is held.
func (x *ids) expected(birth uint32) int {
	if before := x.buckets[birth-1]; before != nil {
		return len(before.entries) * 9 / 8
	}
	return 0
}

// find calls found with the number and position of each ID that has one.
func (x *ids) find(ids []share.ID, found func(i int, position uint64)) error {
	// Memory comes first: a bucket leaves it only once the index has its IDs.
	unsure, err := x.findInMemory(ids, found)
	if err != nil || len(unsure) == 0 {
		return err
	}
	positions, err := x.index.positionsOf(pick(ids, unsure))
	if err != nil {
		return err
	}
	for n, position := range positions {
		if position != 0 {
			found(unsure[n], position)
		}
	}
	return nil
}

func pick(ids []share.ID, numbers []int) []share.ID {
	picked := make([]share.ID, len(numbers))
	for n, i := range numbers {
		picked[n] = ids[i]
	}
	return picked
}

// findInMemory is find, but returns the numbers of the IDs that only a search for each can settle.
func (x *ids) findInMemory(ids []share.ID, found func(int, uint64)) (unsure []int, err error) {
	unsure, due := x.probeBuckets(ids, found)
	if len(due) == 0 {
		return unsure, nil
	}
	if err := x.surveyAll(due); err != nil {
		return nil, err
	}
	still, _ := x.probeBuckets(pick(ids, unsure), func(n int, position uint64) { found(unsure[n], position) })
	for k, n := range still {
		still[k] = unsure[n]
	}
	return still, nil
}

// probeBuckets is findInMemory with no disk. It also returns the buckets whose births are worth a survey.
func (x *ids) probeBuckets(ids []share.ID, found func(int, uint64)) (unsure []int, due map[uint32]*bucket) {
	x.mu.Lock()
	defer x.mu.Unlock()
	due = make(map[uint32]*bucket)
	var places [probeGroup]idPlace
	for i := range ids {
		if i%probeGroup == 0 {
			x.locate(ids[i:min(i+probeGroup, len(ids))], &places)
		}
		id, at := &ids[i], places[i%probeGroup]
		position, sure := at.answer((*tail)(id[4:]))
		if !sure {
			position, sure = x.ahead.positions[*id]
		}
		if position != 0 {
			found(i, position)
		}
		if sure {
			continue
		}
		unsure = append(unsure, i)
		if b := at.bucket; b != nil && b.survey == nil {
			b.missed++
			if b.missed >= missesBeforeSurvey {
				due[id.Birth()] = b
			}
		}
	}
	return unsure, due
}

// An idPlace is where to probe for an ID. It has no bucket if there is no room for one.
type idPlace struct {
	bucket *bucket
	hash   uint64
}

// answer returns an ID's position, or 0, and whether the bucket can be sure of that.
func (at idPlace) answer(t *tail) (position uint64, sure bool) {
	b := at.bucket
	if b == nil {
		return 0, false
	}
	if position := b.position(at.hash, t); position != 0 {
		return position, true
	}
	if b.survey == nil || !b.survey.whole {
		return 0, false
	}
	return b.survey.positions[*t], true
}

// locate readies the buckets of a group of IDs for probing. x.mu is held.
func (x *ids) locate(group []share.ID, places *[probeGroup]idPlace) {
	for i := range group {
		id := &group[i]
		b := x.buckets[id.Birth()]
		if b == nil && len(x.buckets) < maxLookupBuckets {
			b = x.newBucket(id.Birth())
		}
		if b != nil {
			b.fillSlots(x.seed)
		}
		places[i] = idPlace{b, maphash.Bytes(x.seed, id[4:])}
	}
	var loaded uint32
	for _, at := range places[:len(group)] {
		if at.bucket != nil {
			loaded += at.bucket.home(at.hash)
		}
	}
	runtime.KeepAlive(loaded)
}

// A coldBucket is what a bucket held, and the index lacked, when a checkpoint began.
type coldBucket struct {
	birth   uint32
	entries []idEntry
	growing bool
}

// cold begins a checkpoint. It returns the buckets that were made before the
// last one began, and so every ID added before then that the index lacks.
func (x *ids) cold() (cold []coldBucket) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for birth, b := range x.buckets {
		if len(b.entries) == 0 {
			delete(x.buckets, birth)
		} else if b.generation < x.generation {
			cold = append(cold, coldBucket{birth, b.entries[b.handed:], len(b.entries) > b.seen})
		}
		b.seen = len(b.entries)
	}
	x.generation++
	return cold
}

// retire moves what cold returned from memory to the index. IDs may be added
// and found meanwhile.
func (x *ids) retire(cold []coldBucket) error {
	slices.SortFunc(cold, func(a, b coldBucket) int { return cmp.Compare(a.birth, b.birth) })
	if err := x.hand(cold); err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	kept, maxKept := 0, leastKept+int(x.extraKept.Load())
	for _, c := range slices.Backward(cold) {
		b := x.buckets[c.birth]
		// Past 33,000 trades a second a birth outlasts a checkpoint. Without its
		// bucket, each of its remaining trades would be looked for on disk.
		if b.handed += len(c.entries); c.growing && kept+bucketWork+len(b.entries) <= maxKept {
			kept += bucketWork + len(b.entries)
			continue
		}
		delete(x.buckets, c.birth)
		if late := b.entries[b.handed:]; len(late) > 0 {
			x.buckets[c.birth] = &bucket{entries: slices.Clone(late), generation: x.generation}
		}
	}
	return nil
}

// hand gives the index the IDs of the buckets, which are in the order of birth.
func (x *ids) hand(cold []coldBucket) error {
	if countIDs(cold) == 0 {
		return nil
	}
	defer x.forgetAhead()
	// One undated ID in each large table would make them all overlap, and have every node rewrite everybody's IDs several times.
	if dated, undated := cold[:len(cold)-1], cold[len(cold)-1]; undated.birth == share.Undated && x.index.isLarge(countIDs(dated)) {
		if _, _, err := x.ingest([]coldBucket{x.merger.linkUndated(undated)}, tableEntry{}); err != nil {
			return err
		}
		cold = dated
	}
	large := x.index.isLarge(countIDs(cold))
	first, last, err := x.ingest(cold, x.merger.link(large))
	if err != nil {
		return err
	}
	return x.merger.added(x.index, first, last, large)
}

func countIDs(cold []coldBucket) (count int) {
	for _, c := range cold {
		count += len(c.entries)
	}
	return count
}

// ingest gives the index one table with the IDs of the buckets, if they have any, and returns its
// ends. The table begins with link, unless that is the zero value or does not come first.
func (x *ids) ingest(cold []coldBucket, link tableEntry) (first, last tableEntry, err error) {
	if countIDs(cold) == 0 {
		return first, last, nil
	}
	err = x.index.ingest(func(yield func(key, value []byte) bool) {
		key, value := trades.start(), make([]byte, 0, binary.MaxVarintLen64)
		var scratch []idEntry
		for _, c := range cold {
			prefix := binary.BigEndian.AppendUint32(key, c.birth)
			scratch = sorted(scratch, c.entries)
			for i := range scratch {
				e := &scratch[i]
				key, value := append(prefix, e.tail[:]...), binary.AppendUvarint(value, e.position)
				if first.key == nil {
					first = tableEntry{bytes.Clone(key), bytes.Clone(value)}
					if link.key != nil && bytes.Compare(link.key, key) < 0 && !yield(link.key, link.value) {
						return
					}
				}
				if !yield(key, value) {
					return
				}
				if i == len(scratch)-1 {
					last = tableEntry{bytes.Clone(key), bytes.Clone(value)}
				}
			}
		}
	})
	return first, last, err
}

// sorted copies the entries into dst in the order of their tails, each tail with its first position. Tails are
// hashes, so dealing them out by their first bits leaves runs of one or two to
// sort. Tails ground to collide make longer runs, at the usual n log n.
func sorted(dst, entries []idEntry) []idEntry {
	width := bits.Len(uint(len(entries) / 2))
	run := func(i int) uint64 { return binary.BigEndian.Uint64(entries[i].tail[:]) >> (64 - width) }
	next := make([]uint32, 1<<width+1)
	for i := range entries {
		next[run(i)+1]++
	}
	for r := range 1 << width {
		next[r+1] += next[r]
	}
	dst = slices.Grow(dst[:0], len(entries))[:len(entries)]
	for i := range entries {
		dst[next[run(i)]] = entries[i]
		next[run(i)]++
	}
	start := uint32(0)
	for _, end := range next {
		if end-start > 1 {
			slices.SortFunc(dst[start:end], func(a, b idEntry) int {
				return cmp.Or(bytes.Compare(a.tail[:], b.tail[:]), cmp.Compare(a.position, b.position))
			})
		}
		start = end
	}
	return slices.CompactFunc(dst, func(a, b idEntry) bool { return a.tail == b.tail })
}
