package read

import (
	"crypto/rand"
	"iter"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/erasure"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Holding is what a dealer has that bears on one query.
type Holding struct {
	Ledger   digest.Hash
	Seat     int
	Delivery *group.Multiplier // by the secret of the query's epoch
	Vault    *vault.Share      // of the query's epoch, or nil

	Allotment *ledger.Allotment // of the query's entry
	Manifest  *batch.Manifest   // of its batch
	Columns   []batch.Column    // nil if lacking; needed only if text is asked for

	// Excerpt, if it is not nil, stands in for both. The query must be Listable, and for that trade.
	Excerpt *batch.Excerpt

	// Listed says that the query is one of a list, and so Listable. Its vault share is then left for SealEach to make.
	Listed bool

	// KeyShares are the batch's, encoded, but for those in Refused. They are nil if
	// lacking, and needed only if asked for.
	KeyShares [][32]byte
	Refused   batch.Bitmap

	// Granted reports whether a grant in force covers a position.
	Granted func(key group.Encoded, position uint64) bool

	// Behind is set unless the dealer votes in the query's epoch, that epoch still
	// sits, and Granted reflects every block that the dealer had voted for when
	// the query came. Only then can it deny.
	Behind bool
}

// Epoch returns that of the batch.
func (h *Holding) Epoch() uint64 {
	if h.Excerpt != nil {
		return h.Excerpt.Epoch
	}
	return h.Manifest.Epoch
}

func (h *Holding) count() int {
	if h.Excerpt != nil {
		return h.Excerpt.Count
	}
	return h.Manifest.Count
}

func (h *Holding) commitment(index int) share.Commitment {
	if h.Excerpt != nil {
		return h.Excerpt.Commitment
	}
	return h.Manifest.At(index)
}

// Disclose decides what the reader of q may be told. One with no right is told
// so, and nothing else. If q is Listable, the result shares no memory with h.
func Disclose(q *Query, h *Holding) (*Disclosure, error) {
	if err := h.check(q); err != nil {
		return nil, err
	}
	d := &Disclosure{Parts: make([]Part, len(q.Trades))}
	allowed := false
	for k, index := range q.Trades {
		if h.Granted(q.Reader, h.Allotment.Position(index)) || h.commitment(index).Admits(q.Reader) {
			d.Parts[k].Verdict, allowed = Allowed, true
		} else if h.Behind {
			d.Parts[k].Verdict = Unsure
		}
	}
	if !allowed {
		return d, nil
	}

	switch {
	case q.Secret == KeyShares && q.Epoch == h.Epoch() && len(h.KeyShares) == h.count():
		for k, index := range q.Trades {
			if d.Parts[k].Verdict == Allowed && !h.Refused.Has(index) {
				d.Parts[k] = Part{Given, h.KeyShares[index]}
			}
		}
	case q.Secret >= VaultShares && h.Vault != nil:
		d.addVaultShares(q, h)
	}

	switch {
	case h.Excerpt != nil && q.Text == Pieces:
		d.Pieces = []Piece{{Seat: h.Excerpt.Seat, Bare: h.Excerpt.Piece}}
	case len(h.Columns) == 0:
	case q.Text == Pieces || q.Text == ProvenPieces:
		d.Pieces = q.fitting(h.Manifest.Size(), h.Manifest.Form, h.pieces(q))
		if q.Text == Pieces && len(d.Pieces) < len(h.Columns) {
			d.Pieces = h.ownPiece(q)
		}
	case q.Text == Columns:
		d.Columns = []batch.Column{h.columnsBeside(q.Held)[0]}
	}
	return d, nil
}

// pieces yields the trade's piece of each column that the reader lacks.
func (h *Holding) pieces(q *Query) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		columns := h.columnsBeside(q.Held)
		for i := range columns {
			column := &columns[i]
			p := Piece{Seat: column.Seat}
			if q.Text == Pieces {
				p.Bare = slices.Clone(h.Manifest.Piece(column, q.Trades[0]))
			} else {
				// Neighbouring pieces go along. They are ciphertext, which every node keeps.
				p.Run = new(h.Manifest.Run(column, h.Manifest.ColumnTree(column), q.Trades[0]))
			}
			if !yield(p) {
				return
			}
		}
	}
}

// ownPiece works out this seat's piece from those of the threshold of columns that it keeps instead of its own. It
// matches no root, but a bare piece need not. Unlike a few of the others', it is one that no other honest dealer gives.
func (h *Holding) ownPiece(q *Query) []Piece {
	n := h.Manifest.Size()
	others := make([][]byte, n)
	for p := range h.pieces(q) {
		others[p.Seat] = p.Bare
	}
	all, err := erasure.Recover(n, others, 1<<h.Seat)
	if err != nil {
		return nil
	}
	return []Piece{{Seat: h.Seat, Bare: all[h.Seat]}}
}

// columnsBeside returns the dealer's columns that the reader lacks, or else its first. The order is
// random, so that dealers who keep the same columns and have room for few give different ones.
func (h *Holding) columnsBeside(held quorum.Seats) []batch.Column {
	if len(h.Columns) == 1 {
		return h.Columns
	}
	lacking := slices.DeleteFunc(slices.Clone(h.Columns), func(c batch.Column) bool { return held.Has(c.Seat) })
	if len(lacking) == 0 {
		return h.Columns[:1]
	}
	random.Shared.Shuffle(len(lacking), func(i, j int) { lacking[i], lacking[j] = lacking[j], lacking[i] })
	return lacking
}

// check sees that every trade of q counts at its entry. That is what makes it
// safe to apply the vault share to R: a quorum checked that whoever named the
// readers knew r, so R is not another trade's in disguise.
func (h *Holding) check(q *Query) error {
	if q.Height != h.Allotment.Height || q.Entry != h.Allotment.Entry {
		return code.UnknownID.Errorf("block %d has no entry %d", q.Height, q.Entry)
	}
	if len(q.Trades) == 0 || len(q.Trades) > 1 && (q.Text == Pieces || q.Text == ProvenPieces) {
		return code.Malformed.Errorf("a query names at least one trade, and only one if it asks for pieces")
	}
	for k, index := range q.Trades {
		if k > 0 && index <= q.Trades[k-1] {
			return code.Malformed.Errorf("the trades of a query must rise")
		}
		if index >= h.count() || !h.Allotment.Counted.Has(index) {
			return code.UnknownID.Errorf("trade %d does not count at entry %d of block %d", index, q.Entry, q.Height)
		}
	}
	return nil
}

func (d *Disclosure) addVaultShares(q *Query, h *Holding) {
	var bases []group.Encoded
	for k, index := range q.Trades {
		if d.Parts[k].Verdict == Allowed {
			bases = append(bases, h.commitment(index).R)
		}
	}
	if h.Listed {
		d.vaultBase = &bases[0]
		return
	}
	points := decodeAll(bases)
	partials := h.Vault.Apply(points)
	if q.Secret == ProvenVaultShares {
		d.Proof = new(h.Vault.ProveHedged(q.Digest(h.Ledger), points, partials, rand.Reader))
	}
	for k := range d.Parts {
		if d.Parts[k].Verdict == Allowed {
			d.Parts[k], partials = Part{Given, partials[0]}, partials[1:]
		}
	}
}
