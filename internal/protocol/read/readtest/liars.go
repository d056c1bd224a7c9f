package readtest

import (
	"bytes"
	"crypto/rand"
	"maps"
	"slices"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/read"
)

// A Liar spoils what an honest dealer would disclose, before it is sealed.
type Liar func(*read.Query, *read.Holding, *read.Disclosure)

// Liars are the ways of lying, by name.
var Liars = map[string]Liar{
	"wrong shares": WrongShares,
	"wrong text":   WrongText,
	"wrong unless proven": func(q *read.Query, h *read.Holding, d *read.Disclosure) {
		if q.Secret != read.ProvenVaultShares {
			WrongShares(q, h, d)
		}
		if q.Text == read.Pieces {
			WrongText(q, h, d)
		}
	},
	"shares out of range": func(_ *read.Query, _ *read.Holding, d *read.Disclosure) {
		for i := range d.Parts {
			d.Parts[i].Share = [32]byte(bytes.Repeat([]byte{0xff}, 32))
		}
	},
	"pieces for every seat": func(q *read.Query, h *read.Holding, d *read.Disclosure) {
		for seat := 0; len(d.Pieces) > 0 && len(d.Pieces) < len(h.Manifest.ColumnRoots); seat++ {
			d.Pieces = append(d.Pieces, read.Piece{Seat: seat, Bare: d.Pieces[0].Bare, Run: d.Pieces[0].Run})
		}
	},
	"denies": func(_ *read.Query, _ *read.Holding, d *read.Disclosure) {
		*d = read.Disclosure{Parts: make([]read.Part, len(d.Parts))}
	},
	"holds nothing": func(_ *read.Query, _ *read.Holding, d *read.Disclosure) {
		*d = read.Disclosure{Parts: slices.Repeat([]read.Part{{Verdict: read.Allowed}}, len(d.Parts))}
	},
	"wrong shape":   func(_ *read.Query, _ *read.Holding, d *read.Disclosure) { d.Parts = d.Parts[1:] },
	"someone else":  func(_ *read.Query, h *read.Holding, _ *read.Disclosure) { h.Seat ^= 1 },
	"another query": func(q *read.Query, h *read.Holding, _ *read.Disclosure) { h.Ledger[0]++ },
}

// Medley gives each seat one of the Liars.
func Medley(q *read.Query, h *read.Holding, d *read.Disclosure) {
	names := slices.Sorted(maps.Keys(Liars))
	Liars[names[h.Seat%len(names)]](q, h, d)
}

// WrongShares gives well-formed shares of something else.
func WrongShares(q *read.Query, _ *read.Holding, d *read.Disclosure) {
	for i := range d.Parts {
		s := group.RandomScalar(rand.Reader)
		if d.Parts[i].Share = s.Bytes(); q.Secret != read.KeyShares {
			d.Parts[i].Share = new(group.Point).BaseMul(&s).Encode()
		}
	}
}

// WrongText flips a bit in every piece and column.
func WrongText(_ *read.Query, _ *read.Holding, d *read.Disclosure) {
	flip := func(b *[]byte) {
		*b = bytes.Clone(*b)
		(*b)[0] ^= 1
	}
	for i := range d.Pieces {
		if p := &d.Pieces[i]; p.Run != nil {
			flip(&p.Run.Pieces)
		} else {
			flip(&p.Bare)
		}
	}
	for i := range d.Columns {
		flip(&d.Columns[i].Pieces)
	}
}
