package store

// A reader of one trade needs 200 bytes of a batch, but a record's checksum covers all its 100 KB. So the first such
// read from the disk leaves a guide in memory, with a checksum for each few trades, and later ones read only those.

import (
	"hash/crc32"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/store/segment"
)

const (
	// sectionTrades makes a section about a page of each record.
	sectionTrades = 32
	// guideBytes covers the last four to eight minutes at 20,000 trades a second. Twice as much may be held.
	guideBytes = 4 << 20
)

// A guide says where each section of a batch lies in the log, and what it should sum to.
type guide struct {
	excerpt             batch.Excerpt // without the trade's own parts
	commitments, pieces segment.Place // of their first bytes
	sections            []section
}

type section struct {
	piecesEnd                uint32
	commitmentsSum, pieceSum uint32
}

type guides struct {
	mu      sync.Mutex
	byBatch *recent.Map[batch.ID, *guide]
}

func newGuides() *guides { return &guides{byBatch: recent.NewMap[batch.ID, *guide](guideBytes)} }

func (gs *guides) get(id batch.ID) *guide {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g, _ := gs.byBatch.Get(id)
	return g
}

func (gs *guides) put(id batch.ID, g *guide) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	gs.byBatch.Put(id, g, 256+12*len(g.sections))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Excerpt returns what a reader needs of a batch's index-th trade. It returns nil unless the store can read
// the manifest and a single column, and the batch has that trade. Manifest and Columns then tell why.
func (l *Loan) Excerpt(id batch.ID, index int) *batch.Excerpt {
	if g := l.store.guides.get(id); g != nil {
		if e := l.readSection(g, index); e != nil {
			return e
		}
	}
	// Reading the whole records also reports any damage that the sections have shown.
	l.manifest, l.columns = l.manifest[:0], l.columns[:0]
	cols, err := l.Columns(id)
	if err != nil || len(cols) != 1 {
		return nil
	}
	m, err := l.Manifest(id)
	if err != nil || index < 0 || index >= m.Count || len(cols[0].Pieces) != m.ColumnSize() {
		return nil
	}
	if len(l.manifest) > 0 && len(l.columns) > 0 { // both came from the disk
		l.leaveGuide(id, m, &cols[0])
	}
	return m.Excerpt(&cols[0], index)
}

// leaveGuide makes the guide of the records that the loan holds. Each of them ends in its bulk.
func (l *Loan) leaveGuide(id batch.ID, m *batch.Manifest, col *batch.Column) {
	manifestAt, noManifest := l.store.entry(manifests.of(id))
	columnAt, noColumn := l.store.entry(columns.of(id))
	if noManifest != nil || noColumn != nil {
		return
	}
	g := &guide{
		excerpt:     batch.Excerpt{Epoch: m.Epoch, Size: m.Size(), Count: m.Count, Seat: col.Seat, Commitment: share.Commitment{Form: m.Form, Roster: m.Roster}},
		commitments: placeIn(manifestAt) + segment.Place(len(l.manifest)-len(m.Commitments)),
		pieces:      placeIn(columnAt) + segment.Place(len(l.columns)-len(col.Pieces)),
		sections:    make([]section, 0, (m.Count+sectionTrades-1)/sectionTrades),
	}
	offsets, size := m.Offsets(), m.Form.CommitmentSize()
	for from := 0; from < m.Count; from += sectionTrades {
		to := min(from+sectionTrades, m.Count)
		g.sections = append(g.sections, section{
			piecesEnd:      uint32(offsets[to]),
			commitmentsSum: crc32.Checksum(m.Commitments[from*size:to*size], castagnoli),
			pieceSum:       crc32.Checksum(col.Pieces[offsets[from]:offsets[to]], castagnoli),
		})
	}
	l.store.guides.put(id, g)
}

// readSection returns a trade's excerpt, or nil if its section cannot be read as the guide has it.
func (l *Loan) readSection(g *guide, index int) *batch.Excerpt {
	if index < 0 || index >= g.excerpt.Count || l.store.enter() != nil {
		return nil
	}
	defer l.store.leave()
	number, piecesStart := index/sectionTrades, uint32(0)
	if number > 0 {
		piecesStart = g.sections[number-1].piecesEnd
	}
	form, roster := g.excerpt.Commitment.Form, g.excerpt.Commitment.Roster
	s, from := &g.sections[number], number*sectionTrades
	commitmentBytes, pieceBytes := min(sectionTrades, g.excerpt.Count-from)*form.CommitmentSize(), int(s.piecesEnd-piecesStart)
	l.manifest = slices.Grow(l.manifest[:0], commitmentBytes)[:commitmentBytes]
	l.columns = slices.Grow(l.columns[:0], pieceBytes)[:pieceBytes]
	err := l.store.log.ReadUnchecked(
		segment.Range{At: g.commitments + segment.Place(from*form.CommitmentSize()), Into: l.manifest},
		segment.Range{At: g.pieces + segment.Place(piecesStart), Into: l.columns})
	if err != nil || crc32.Checksum(l.manifest, castagnoli) != s.commitmentsSum || crc32.Checksum(l.columns, castagnoli) != s.pieceSum {
		return nil
	}

	e, rest := g.excerpt, l.columns
	for commitment := range slices.Chunk(l.manifest[:(index-from+1)*form.CommitmentSize()], form.CommitmentSize()) {
		e.Commitment = form.Commitment(roster, commitment)
		size := e.Commitment.PieceSize(e.Size)
		e.Piece, rest = rest[:size], rest[size:]
	}
	e.Piece = slices.Clone(e.Piece)
	return &e
}
