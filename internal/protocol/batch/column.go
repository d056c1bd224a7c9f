package batch

import (
	"bytes"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/erasure"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
)

// A Column is one seat's pieces of all the trades of a batch, end to end.
type Column struct {
	Seat   int
	Pieces []byte
}

func (col *Column) Code(c *wire.Codec) {
	c.Int(&col.Seat, quorum.MaxSeats-1)
	c.Bytes(&col.Pieces, maxPieces)
}

// ColumnSize is the length of each seat's pieces.
func (m *Manifest) ColumnSize() int { return m.span(0, m.Count) }

// span is the length of the pieces of trades from up to to.
func (m *Manifest) span(from, to int) (size int) {
	// A piece's size takes a division, and neighbours mostly share a class.
	var class share.Class
	piece := 0
	for i := from; i < to; i++ {
		if k := m.Class(i); k != class || piece == 0 {
			class, piece = k, m.Form.PieceSize(k, m.Size())
		}
		size += piece
	}
	return size
}

// Offsets returns where each trade's piece starts in a column, and then the end.
func (m *Manifest) Offsets() []int {
	offsets := make([]int, m.Count+1)
	for i := range m.Count {
		offsets[i+1] = offsets[i] + m.Form.PieceSize(m.Class(i), m.Size())
	}
	return offsets
}

// Piece returns the i-th piece of a checked column. For many, use Offsets.
func (m *Manifest) Piece(col *Column, i int) []byte {
	size := m.span(i, i+1)
	return col.Pieces[m.span(0, i):][:size:size]
}

// CheckColumn verifies a column against its root and the fingerprint. All the
// columns that pass belong to one codeword, whatever the gateway did.
func (m *Manifest) CheckColumn(ledger digest.Hash, col *Column) error {
	return m.CheckColumns(ledger, []Column{*col})
}

// CheckColumns is CheckColumn for any number of columns, at less cost for each.
func (m *Manifest) CheckColumns(ledger digest.Hash, cols []Column) error {
	if len(cols) == 0 {
		return nil
	}
	n, size, rows := m.Size(), m.ColumnSize(), make([][]byte, len(cols))
	for i := range cols {
		col := &cols[i]
		if col.Seat < 0 || col.Seat >= int(n) || len(col.Pieces) != size {
			return code.BadBatch.Errorf("the column of seat %d has the wrong shape", col.Seat)
		}
		if m.ColumnTree(col).Root() != m.ColumnRoots[col.Seat] {
			return code.BadBatch.Errorf("the column of seat %d does not match its root", col.Seat)
		}
		rows[i] = col.Pieces
	}
	want, prints := erasure.Encode(n, m.Fingerprint), erasure.Fingerprints(m.fingerprintSeed(ledger), rows...)
	for i, col := range cols {
		if !bytes.Equal(prints[i*erasure.FingerprintSize:][:erasure.FingerprintSize], want[col.Seat]) {
			return code.BadBatch.Errorf("the column of seat %d does not match the fingerprint", col.Seat)
		}
	}
	return nil
}

func (h *Header) fingerprintSeed(ledger digest.Hash) digest.Hash {
	roots := make([]byte, 0, quorum.MaxSeats*32)
	for i := range h.ColumnRoots {
		roots = append(roots, h.ColumnRoots[i][:]...)
	}
	return digest.Sum(digest.FingerprintSeed, ledger[:], h.ManifestRoot[:], roots)
}

// RunLength is how many trades share a leaf of a column's tree. A leaf for each
// would more than double the hashing of every column, for ever.
const RunLength = 8

// A Run is the stretch of a column around one trade, with its proof.
type Run struct {
	Classes []byte // of its trades, which tell where each piece starts
	Pieces  []byte
	Path    merkle.Path
}

func (r *Run) Code(c *wire.Codec) {
	c.Bytes(&r.Classes, RunLength)
	c.Bytes(&r.Pieces, maxPieces)
	r.Path.Code(c)
}

func appendRun(buf, classes, pieces []byte) []byte {
	return append(append(append(buf, byte(len(classes))), classes...), pieces...)
}

func (h *Header) runs() int { return (h.Count + RunLength - 1) / RunLength }

// runBounds returns the first trade of a run, and the first of the next.
func (h *Header) runBounds(run int) (from, to int) {
	return run * RunLength, min(h.Count, (run+1)*RunLength)
}

func (m *Manifest) appendClasses(b []byte, from, to int) []byte {
	for i := from; i < to; i++ {
		b = append(b, byte(m.Class(i)))
	}
	return b
}

// ColumnTree returns the tree over the runs of a column of the right size.
func (m *Manifest) ColumnTree(col *Column) merkle.Tree {
	var classes [RunLength]byte
	leaves, rest := make([]digest.Hash, m.runs()), col.Pieces
	digest.SumEach(digest.ColumnRun, leaves, func(buf []byte, run int) []byte {
		from, to := m.runBounds(run)
		size := m.span(from, to)
		buf, rest = appendRun(buf, m.appendClasses(classes[:0], from, to), rest[:size]), rest[size:]
		return buf
	})
	return merkle.New(leaves)
}

// Run returns the run that holds the i-th piece of a column with this tree.
func (m *Manifest) Run(col *Column, tree merkle.Tree, i int) Run {
	from, to := m.runBounds(i / RunLength)
	return Run{
		Classes: m.appendClasses(nil, from, to),
		Pieces:  col.Pieces[m.span(0, from):][:m.span(from, to)],
		Path:    tree.Path(i / RunLength),
	}
}

// CheckRun returns the seat's i-th piece, if the run is under the seat's root.
//
// That exposes a lying dealer, but not one whose root a lying gateway forged: the
// fingerprint needs a whole column. Confirm the result with a share.Opener.
func (h *Header) CheckRun(seat, i int, r *Run) ([]byte, error) {
	n, run := h.Size(), i/RunLength
	from, to := h.runBounds(run)
	if seat < 0 || seat >= int(n) || i < 0 || i >= h.Count || len(r.Classes) != to-from ||
		!r.Path.Proves(h.ColumnRoots[seat], digest.Sum(digest.ColumnRun, appendRun(nil, r.Classes, r.Pieces)), run, h.runs()) {
		return nil, code.BadBatch.Errorf("the piece of seat %d does not match its root", seat)
	}
	var piece []byte
	rest := r.Pieces
	for _, b := range r.Classes[:i-from+1] {
		class := share.Class(b)
		if !class.Valid() || len(rest) < h.Form.PieceSize(class, n) {
			return nil, code.BadBatch.Errorf("the run of seat %d has the wrong shape", seat)
		}
		size := h.Form.PieceSize(class, n)
		piece, rest = rest[:size:size], rest[size:]
	}
	return piece, nil
}

// Repair returns what a seat should keep, given a threshold of checked columns.
// That is its own column, unless the gateway forged the root for it. Then no
// column of its own could ever pass, and it keeps the threshold instead.
func Repair(ledger digest.Hash, m *Manifest, seat int, verified []Column) ([]Column, error) {
	n, given := m.Size(), bySeat(m, verified)
	var wanted quorum.Seats
	wanted.Add(seat)
	rows, err := erasure.Recover(n, given, wanted)
	if err != nil {
		return nil, code.BadBatch.Errorf("repairing a column: %v", err)
	}
	if own := (Column{Seat: seat, Pieces: slices.Clone(rows[seat])}); m.CheckColumn(ledger, &own) == nil {
		return []Column{own}, nil
	}
	var kept []Column
	for other, pieces := range given {
		if pieces != nil && len(kept) < n.Threshold() {
			kept = append(kept, Column{Seat: other, Pieces: pieces})
		}
	}
	return kept, nil
}

// ProvesForgery reports whether some unchecked columns show that no column can match a seat's root.
func ProvesForgery(ledger digest.Hash, m *Manifest, seat int, columns []Column) bool {
	for i := range columns {
		if m.CheckColumn(ledger, &columns[i]) != nil {
			return false
		}
	}
	keep, err := Repair(ledger, m, seat, columns)
	return err == nil && len(keep) > 1
}

// Ciphertexts returns every trade's ciphertext, given a threshold of columns. If
// they were checked, any other such threshold gives the same.
func Ciphertexts(m *Manifest, verified []Column) ([][]byte, error) {
	data, err := erasure.Data(m.Size(), bySeat(m, verified))
	if err != nil {
		return nil, code.BadBatch.Errorf("decoding the columns: %v", err)
	}
	offsets := m.Offsets()
	all := make([]byte, 0, len(data)*offsets[m.Count])
	ciphertexts := make([][]byte, m.Count)
	for i := range ciphertexts {
		start := len(all)
		for _, pieces := range data {
			all = append(all, pieces[offsets[i]:offsets[i+1]]...)
		}
		ciphertexts[i] = slices.Clip(all[start:])
	}
	return ciphertexts, nil
}

// bySeat leaves out columns of the wrong shape.
func bySeat(m *Manifest, columns []Column) [][]byte {
	rows, size := make([][]byte, m.Size()), m.ColumnSize()
	for _, col := range columns {
		if 0 <= col.Seat && col.Seat < len(rows) && len(col.Pieces) == size {
			rows[col.Seat] = col.Pieces
		}
	}
	return rows
}
