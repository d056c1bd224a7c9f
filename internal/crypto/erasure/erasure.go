// Package erasure is the Reed-Solomon code that spreads ciphertext over the
// seats, and a fingerprint that commutes with it.
//
// The code works byte by byte in GF(2⁸): byte k of seat i's row is the value at
// x = i of one polynomial of degree below the threshold, so the first rows are
// the data itself. Since bytes never mix, a row may be one trade's piece or many
// pieces end to end. The code fills gaps and does not detect lies.
package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"tidewater.example/sealed/internal/base/quorum"
)

// vector is the library's SIMD width. It multiplies what is left of a row past
// the last whole vector one byte at a time, so we hand it padded rows.
const vector = 64

// longRow is the width from which that last part costs less than copying the rows to pad them.
const longRow = 8 << 10

// coders holds the code for each committee size, built on first use. It starts no
// goroutines, and keeps no cache of inverses, which peers could grow without bound
// by varying who answers.
var coders = func() (all [quorum.MaxSeats + 1]func() reedsolomon.Encoder) {
	for i := range all {
		n := quorum.Size(i)
		all[n] = sync.OnceValue(func() reedsolomon.Encoder {
			coder, err := reedsolomon.New(n.Threshold(), int(n)-n.Threshold(),
				reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
			must(err)
			return coder
		})
	}
	return all
}()

// Encode cuts data, whose length is a positive multiple of the threshold, into
// the first rows, and returns a row for every seat.
func Encode(n quorum.Size, data []byte) [][]byte { return new(Room).Encode(n, data) }

// A Room is the memory of one set of rows, for a caller that encodes many times and keeps no row. The zero value is ready.
type Room struct {
	rows [][]byte
	buf  []byte
}

// Encode is like the function of that name, but its rows are overwritten by the next call. Given several
// pieces of data, it puts their rows end to end, which is much faster than encoding short ones singly.
func (r *Room) Encode(n quorum.Size, each ...[]byte) [][]byte {
	t, total := n.Threshold(), 0
	for _, data := range each {
		total += len(data) / t
	}
	rows, at := r.newRows(int(n), total), 0
	for _, data := range each {
		width := len(data) / t
		for seat := range t {
			copy(rows[seat][at:], data[seat*width:][:width])
		}
		at += width
	}
	must(coders[n]().Encode(rows))
	return trim(rows, total)
}

// Recover returns the rows of the wanted seats, by seat, from rows that are
// given by seat with nil for a gap. It reads only the first threshold of them.
func Recover(n quorum.Size, given [][]byte, wanted quorum.Seats) ([][]byte, error) {
	var have quorum.Seats
	width := 0
	for seat, row := range given[:min(len(given), int(n))] {
		if len(row) == 0 || have.Len() == n.Threshold() {
			continue
		}
		if have != 0 && len(row) != width {
			return nil, fmt.Errorf("rows of %d and of %d bytes", width, len(row))
		}
		have.Add(seat)
		width = len(row)
	}
	if have.Len() < n.Threshold() {
		return nil, fmt.Errorf("%d rows of the %d needed", have.Len(), n.Threshold())
	}

	rows := make([][]byte, n)
	if gaps := wanted & n.All() &^ have; gaps == 0 {
		copy(rows, given)
	} else {
		// The library derives missing parity from the data rows alone.
		if gaps>>n.Threshold() != 0 {
			gaps |= quorum.Size(n.Threshold()).All() &^ have
		}
		required := make([]bool, n)
		made, room := have|gaps, padded(width)
		if width >= longRow {
			made, room = gaps, width
		}
		spare := make([]byte, made.Len()*room)
		for seat := range (have | gaps).Each() {
			if required[seat] = gaps.Has(seat); !made.Has(seat) {
				rows[seat] = given[seat]
				continue
			}
			rows[seat], spare = spare[:room:room], spare[room:]
			if required[seat] {
				rows[seat] = rows[seat][:0]
			} else {
				copy(rows[seat], given[seat])
			}
		}
		must(coders[n]().ReconstructSome(rows, required))
	}
	for seat := range rows {
		if wanted.Has(seat) {
			rows[seat] = rows[seat][:width:width]
		} else {
			rows[seat] = nil
		}
	}
	return rows, nil
}

// Data returns the rows that hold the data itself; see Recover.
func Data(n quorum.Size, given [][]byte) ([][]byte, error) {
	rows, err := Recover(n, given, quorum.Size(n.Threshold()).All())
	if err != nil {
		return nil, err
	}
	return rows[:n.Threshold()], nil
}

func padded(width int) int { return (width + vector - 1) / vector * vector }

// newRows may leave earlier bytes in the padding. Bytes never mix, so those reach nothing but other padding.
func (r *Room) newRows(count, width int) [][]byte {
	width = padded(width)
	if len(r.rows) != count {
		r.rows = make([][]byte, count)
	}
	if len(r.buf) < count*width {
		r.buf = make([]byte, count*width)
	}
	for i := range r.rows {
		r.rows[i] = r.buf[i*width:][:width:width]
	}
	return r.rows
}

func trim(rows [][]byte, width int) [][]byte {
	for i := range rows {
		rows[i] = rows[i][:width:width]
	}
	return rows
}

// must stops on an error that only a shape of our own making can cause.
func must(err error) {
	if err != nil {
		panic("erasure: " + err.Error())
	}
}
