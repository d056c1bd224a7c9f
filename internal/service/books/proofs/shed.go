package proofs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
)

// A held is a trade that has a record.
type held struct {
	position uint64
	at       extent
}

// heldIn returns a file's trades in the order of their positions.
func heldIn(f *os.File, segment Segment) (trades []held, _ error) {
	table := make([]byte, tableBytes)
	if _, err := f.ReadAt(table, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for position := segment.First(); position <= segment.Last(); position++ {
		if at := extent(binary.BigEndian.Uint64(table[slotOffset(position):])); at != 0 && at.offset() >= tableBytes && at.length() <= maxRecord {
			trades = append(trades, held{position, at})
		}
	}
	return trades, nil
}

// Middle returns the position up to which a segment has half of its bytes, or zero if it has no trade.
func (w *Writer) Middle(segment Segment) (uint64, error) {
	f, err := os.Open(segment.path(w.dir))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	trades, err := heldIn(f, segment)
	excess := 0 // of the later trades' bytes over the earlier ones'
	for _, t := range trades {
		excess += t.at.length()
	}
	for _, t := range trades {
		if excess -= 2 * t.at.length(); excess <= 0 {
			return t.position, nil
		}
	}
	return 0, err
}

// Shed frees the disk that a file's trades up to a position take, since one file can hold 4 GB. Later trades of that position's
// block may go missing with them. It fails with errors.ErrUnsupported, and changes nothing, where files cannot have holes.
func (w *Writer) Shed(through uint64) (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	segment := SegmentOf(through)
	f, err := os.OpenFile(segment.path(w.dir), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	trades, err := heldIn(f, segment)
	if err != nil {
		return err
	}
	slices.SortFunc(trades, func(a, b held) int { return cmp.Compare(a.at, b.at) })
	from := int64(tableBytes) // a hole also takes the shared records that lie before its trades
	for i, t := range trades {
		end := t.at.offset() + int64(t.at.length())
		if t.position > through {
			from = end
		} else if end > from && (i+1 == len(trades) || trades[i+1].position > through) {
			if err := punch(f, from, end-from); err != nil {
				return err
			}
		}
	}
	return punch(f, 0, slotOffset(through)+slotBytes)
}
