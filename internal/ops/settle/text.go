package settle

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"

	"tidewater.example/sealed/client"
)

const (
	// maxLine is well over the line of the largest trade.
	maxLine = 2 * client.MaxBody
	// bufferBytes is what is read or merged at a time.
	bufferBytes = 1 << 20
)

// A text reads a file of settled trades, as it was when it was opened. It checks each line's checksum, and that it follows the one before.
type text struct {
	file   *os.File
	format Format
	size   int64
	header string // that it has, which in CSV may be none yet

	lines *bufio.Reader
	line  []byte // nil once there is no whole line left
	head  mark   // of that line, or else of the last
	tail  []byte // what follows the last whole line, once that has been passed
}

func newText(file *os.File, format Format) (*text, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	t := &text{file: file, format: format, size: info.Size(), lines: bufio.NewReaderSize(nil, bufferBytes)}
	start, err := t.read(0, int64(len(CSV.csvHeader(true))))
	if err != nil {
		return nil, err
	}
	if format == JSON {
		if !format.begins(start) {
			return nil, t.damaged(0)
		}
		return t, nil
	}
	sound := false
	for _, layout := range []Format{CSV, shortCSV} {
		for _, header := range []string{layout.csvHeader(false), layout.csvHeader(true)} {
			if bytes.HasPrefix(start, []byte(header)) {
				t.format, t.header = layout, header
			}
			sound = sound || t.header != "" || bytes.HasPrefix([]byte(header), start)
		}
	}
	if !sound {
		return nil, t.damaged(0)
	}
	return t, nil
}

// read returns the bytes between two offsets, as far as the file has them.
func (t *text) read(from, to int64) ([]byte, error) {
	data := make([]byte, max(min(to, t.size)-from, 0))
	_, err := t.file.ReadAt(data, from)
	return data, err
}

// seek moves to the first line from a position on. Lines are in order, so bisection passes over nearly all before it.
func (t *text) seek(position uint64) error {
	t.head = mark{end: int64(len(t.header))}
	for end := t.size - maxLine; position > 1 && end-t.head.end > 2*maxLine; {
		middle, err := t.lineMidway(t.head.end, end)
		if err != nil {
			return err
		}
		if middle.Position < position {
			t.head = middle
		} else {
			end = middle.start
		}
	}
	t.lines.Reset(io.NewSectionReader(t.file, t.head.end, t.size-t.head.end))
	for {
		if err := t.advance(); err != nil || t.line == nil || t.head.Position >= position {
			return err
		}
	}
}

// lineMidway returns the line in the middle of those that fill the file between two offsets.
func (t *text) lineMidway(from, to int64) (mark, error) {
	middle := from + (to-from)/2
	from = max(from, middle-maxLine)
	near, err := t.read(from, min(to, middle+maxLine))
	if err != nil {
		return mark{}, err
	}
	start := bytes.LastIndexByte(near[:middle-from], '\n') + 1
	m, ok := t.format.parse(near[start:][:bytes.IndexByte(near[start:], '\n')+1], from+int64(start))
	if !ok {
		return m, t.damaged(from + int64(start))
	}
	return m, nil
}

// advance moves to the next line. A last one that lacks only its line break counts as whole.
func (t *text) advance() error {
	line, err := t.lines.ReadSlice('\n')
	t.line = nil
	unended := err == io.EOF
	if unended {
		line = append(bytes.Clone(line), '\n')
	} else if err != nil && err != bufio.ErrBufferFull {
		return fmt.Errorf("%w; keep the file, and run again once its disk can be read", err)
	}
	m, ok := t.format.parse(line, t.head.end)
	switch {
	case !ok && unended && len(line) <= 2*maxLine && !bytes.ContainsRune(line, '\r'): // it is being written, or its writer was killed
		t.tail = line[:len(line)-1]
		return nil
	case !ok:
		return t.damaged(t.head.end)
	case m.Count != t.head.Count+1 || m.Position <= t.head.Position:
		return misplaced(t.head, m)
	case m.known() && t.head.known() && m.Ledger != t.head.Ledger:
		return fmt.Errorf("its lines are of two ledgers, which meet at byte %d", m.start)
	}
	t.line, t.head = line, m
	return nil
}

func misplaced(before, m mark) error {
	what := "repeated or out of order"
	if m.Count > before.Count+1 {
		what = "missing or out of order"
	}
	return fmt.Errorf("trades are %s at byte %d, where position %d with count %d follows position %d with count %d. %s",
		what, m.start, m.Position, m.Count, before.Position, before.Count, howToMend(m.start))
}

func (t *text) damaged(at int64) error {
	return fmt.Errorf("the line at byte %d is damaged, or is not a settled trade as %s; check --format, "+
		"and whether a spreadsheet or an editor has saved the file with its own line ends or byte order mark. %s", at, t.format, howToMend(at))
}

func howToMend(goodBytes int64) string {
	return fmt.Sprintf("To mend the file, keep it, copy its first %d bytes to a new file, and settle into that", goodBytes)
}
