package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/erasure"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
)

// tiny makes a short history span many segments and checkpoints.
var tiny = limits{segmentBytes: 8 << 10, cacheBytes: 16 << 10, pendingBytes: 1 << 20, tableBytes: defaultLimits.tableBytes, checkpointBytes: 12 << 10, checkpointWork: 300}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTiny(t testing.TB, fsys disk.FS) *Store {
	t.Helper()
	s, err := open(fsys, "/store", tiny)
	must(t, err)
	return s
}

type random struct {
	*rand.Rand
	source *rand.ChaCha8
}

func newRandom(seed uint64) random {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	return random{rand.New(source), source}
}

func (r random) bytes(n int) []byte {
	b := make([]byte, n)
	r.source.Read(b)
	return b
}

// manifest has the right shape and nothing more, which is all that the store sees.
func (r random) manifest(n quorum.Size, count int, class share.Class, birth func() uint32) *batch.Manifest {
	size := share.FirstForm.CommitmentSize()
	m := &batch.Manifest{
		Header: batch.Header{
			Count:       count,
			ColumnRoots: make([]digest.Hash, n),
			Fingerprint: r.bytes(n.Threshold() * erasure.FingerprintSize),
		},
		Commitments: r.bytes(count * size),
	}
	for c := range slices.Chunk(m.Commitments, size) {
		binary.BigEndian.PutUint32(c, birth())
		c[share.ClassOffset] = byte(class)
	}
	if count%2 == 0 { // so that every test meets both forms
		var keyed []byte
		for i := range count {
			c := m.At(i)
			c.Form, c.Serial = share.KeyedForm, share.Serial(c.R[:])
			keyed = c.Append(keyed)
		}
		m.Form, m.Roster, m.Commitments = share.KeyedForm, uint64(count), keyed
	}
	return m
}

// A step is one call that changes the store. It does no harm to repeat it.
type step struct {
	batch    batch.ID
	manifest *batch.Manifest
	columns  []batch.Column
	block    *ledger.Block
	snapshot uint64 // a height
	// With none of these, it is a Sync.
}

func stateAt(height uint64) []byte { return fmt.Append(nil, "state at ", height) }

func (st step) isSync() bool {
	return st.manifest == nil && st.columns == nil && st.block == nil && st.snapshot == 0
}

func (st step) do(s *Store) error {
	switch {
	case st.manifest != nil:
		return s.PutManifest(st.batch, st.manifest)
	case st.columns != nil:
		return s.PutColumns(st.batch, st.columns)
	case st.block != nil:
		return s.Append(st.block)
	case st.snapshot != 0:
		return s.PutSnapshot(st.snapshot, stateAt(st.snapshot))
	}
	return s.Sync()
}

// A history is what a node might be given, and in plain maps what it should answer.
type history struct {
	steps     []step
	blocks    []*ledger.Block
	ids       []share.ID // of all trades, saved or not
	positions map[share.ID]uint64
}

// newHistory has batches that are ordered twice or never, columns that come late
// or never, empty blocks, and births that are honest, late or absurd.
func newHistory(seed uint64, heights int) *history {
	r, h := newRandom(seed), &history{positions: map[share.ID]uint64{}}
	var batches, late []step
	header := ledger.Header{First: 1}
	for header.Height < uint64(heights) {
		header = ledger.Header{Epoch: header.Epoch, Height: header.Height + 1, First: header.End()}
		birth := func() uint32 {
			now := 1000 + uint32(header.Height/3)
			return []uint32{now, now, now, now, now, now - 1, now - r.Uint32N(20), 0, math.MaxUint32, r.Uint32()}[r.IntN(10)]
		}
		b := new(ledger.Block)
		for range r.IntN(4) {
			put := step{batch: batch.ID(r.bytes(32)), manifest: r.manifest(4, 1+r.IntN(20), 0, birth)}
			if len(batches) > 0 && r.IntN(6) == 0 {
				put = batches[r.IntN(len(batches))]
			} else {
				batches = append(batches, put)
				for i := range put.manifest.Len() {
					h.ids = append(h.ids, put.manifest.ID(i))
				}
				late = append(late, step{batch: put.batch, columns: []batch.Column{{Seat: r.IntN(64), Pieces: r.bytes(r.IntN(900))}}})
			}
			h.steps = append(h.steps, put)
			for len(late) > 0 && r.IntN(2) == 0 {
				i := r.IntN(len(late))
				h.steps, late = append(h.steps, late[i]), slices.Delete(late, i, i+1)
			}
			if r.IntN(8) == 0 {
				continue
			}
			entry := ledger.Entry{Certificate: batch.Certificate{Batch: put.batch, Count: put.manifest.Len()}}
			for i := range put.manifest.Len() {
				if id := put.manifest.ID(i); h.positions[id] == 0 && r.IntN(5) > 0 {
					entry.Counted.Set(i)
					h.positions[id] = header.End()
					header.Trades++
				}
			}
			b.Body.Entries = append(b.Body.Entries, entry)
		}
		if r.IntN(4) == 0 {
			b.Body.Notes = []ledger.Note{{Handover: r.bytes(10)}}
		}
		if r.IntN(6) == 0 {
			header.Next[0] = 1
		}
		b.Header = header
		h.blocks, h.steps = append(h.blocks, b), append(h.steps, step{block: b})
		if header.Closes() {
			header.Epoch++
			h.steps = append(h.steps, step{snapshot: header.Height})
		}
		if r.IntN(3) == 0 {
			h.steps = append(h.steps, step{})
		}
	}
	h.steps = append(h.steps, step{})
	return h
}

func (h *history) play(t testing.TB, s *Store) {
	t.Helper()
	for _, st := range h.steps {
		must(t, st.do(s))
	}
}

func same(a, b wire.Value) bool { return bytes.Equal(wire.Marshal(a), wire.Marshal(b)) }

// check demands that s holds the first steps, whatever later ones it likes, and
// that all its answers agree with what it holds.
func (h *history) check(s *Store, steps int) error {
	var newest uint64
	for i, st := range h.steps {
		var held, listed, right bool
		var err error
		switch hasManifest, hasColumns := s.Has(st.batch); {
		case st.manifest != nil:
			var m *batch.Manifest
			m, err = s.Manifest(st.batch)
			listed, right = hasManifest, err == nil && same(m, st.manifest)
		case st.columns != nil:
			var cols []batch.Column
			cols, err = s.Columns(st.batch)
			listed, right = hasColumns, len(cols) == 1 && same(&cols[0], &st.columns[0])
		case st.block != nil:
			var b *ledger.Block
			b, err = s.Block(st.block.Header.Height)
			listed, right = st.block.Header.Height <= s.height(), err == nil && same(b, st.block)
		case st.snapshot != 0 && i < steps:
			newest = st.snapshot
			continue
		default:
			continue
		}
		if held = err == nil; held != listed || held && !right || !held && (i < steps || err != ErrNotFound) {
			return fmt.Errorf("step %d, with %d due: listed %v, right %v, error %v", i, steps, listed, right, err)
		}
	}
	height, state, err := s.Snapshot()
	if height < newest || height > s.height() || height > 0 && !bytes.Equal(state, stateAt(height)) || height == 0 && err != ErrNotFound {
		return fmt.Errorf("snapshot %d (%q, %v) with %d due and the tip at %d", height, state, err, newest, s.height())
	}
	return errors.Join(h.checkTrades(s), h.checkBlocks(s))
}

func (h *history) checkTrades(s *Store) error {
	next := uint64(1)
	if tip := s.Tip(); tip != nil {
		next = h.blocks[tip.Header.Height-1].Header.End()
	}
	saved := slices.Repeat([]bool{true}, len(h.ids))
	if err := s.Saved(h.ids, saved); err != nil {
		return err
	}
	for i, id := range h.ids {
		want := h.positions[id]
		if want >= next {
			want = 0
		}
		if got, ok, err := s.Position(id); got != want || ok != (want > 0) || saved[i] != ok || err != nil {
			return fmt.Errorf("trade %v is at %d (%v, %v, %v), want %d", id, got, ok, saved[i], err, want)
		}
	}
	return nil
}

func (h *history) checkBlocks(s *Store) error {
	var gaps []Gap
	var noted []uint64
	seen := map[batch.ID]bool{}
	for _, b := range h.blocks {
		height, want := b.Header.Height, b.Header.Height
		if height > s.height() {
			want = 0
		}
		for _, position := range []uint64{b.Header.First, b.Header.End() - 1} {
			if got, err := s.HeightOf(position); b.Header.Trades > 0 && (got != want || (err == nil) != (want > 0)) {
				return fmt.Errorf("position %d is in block %d (%v), want %d", position, got, err, want)
			}
		}
		if got, err := s.Closing(b.Header.Epoch); b.Header.Closes() && (got != want || (err == nil) != (want > 0)) {
			return fmt.Errorf("epoch %d closes at %d (%v), want %d", b.Header.Epoch, got, err, want)
		}
		if want == 0 {
			continue
		}
		if len(b.Body.Notes) > 0 && height >= 2 {
			noted = append(noted, height)
		}
		for _, e := range b.Body.Entries {
			id := e.Certificate.Batch
			if m, c := s.Has(id); !(m && c) && !seen[id] {
				gaps = append(gaps, Gap{height, id})
			}
			seen[id] = true
		}
		if got := s.MissingUpTo(height); got != (len(gaps) > 0) {
			return fmt.Errorf("MissingUpTo(%d) is %v with %d gaps", height, got, len(gaps))
		}
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return bytes.Compare(gapKey(a.Height, a.Batch), gapKey(b.Height, b.Batch)) })
	for _, limit := range []int{0, 2, 1000} {
		if got := s.Missing(limit); !slices.Equal(got, gaps[:min(limit, len(gaps))]) {
			return fmt.Errorf("Missing(%d) is %v, want %v", limit, got, gaps)
		}
	}
	if got, err := s.NoteHeights(2); !slices.Equal(got, noted) || err != nil {
		return fmt.Errorf("notes are at %v (%v), want %v", got, err, noted)
	}
	return nil
}
