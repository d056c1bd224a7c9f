package settle

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strconv"

	"tidewater.example/sealed/internal/storage/plain"
)

// cursorSuffix names the file that says where the next check begins. It is only a
// hint: if it is lost or wrong, the check begins elsewhere and still comes round.
const cursorSuffix = ".checked"

// check verifies the lines before offset end, at a cost that is bounded by budget.
//
// A file within the budget is checked whole. Of a larger one, each run checks the
// last part, where a crash does its damage, and the next budget's worth of the rest.
// The cursor stays put on damage, so that running again cannot pass over it.
func (f *File) check(end, budget int64) error {
	if end <= budget {
		return f.checkLines(0, end, end)
	}
	recent := end - budget/4
	cursor := f.file.Name() + cursorSuffix
	text, _ := os.ReadFile(cursor)
	from, _ := strconv.ParseInt(string(text), 10, 64)
	if from < 0 || from >= recent {
		from = 0
	}
	to := min(from+budget, recent)
	if err := f.checkLines(from, to, end); err != nil {
		return err
	}
	if err := f.checkLines(recent, end, end); err != nil {
		return err
	}
	if to == recent {
		to = 0
	}
	return plain.Replace(cursor, strconv.AppendInt(nil, to, 10))
}

// checkLines verifies each line that begins from one offset up to another, and that it follows the one before.
// It goes one line further, so that no pair of lines falls between this check and the next.
func (f *File) checkLines(from, to, end int64) error {
	// Reading from one byte earlier shows whether a line begins exactly at from.
	at := max(from-1, 0)
	lines := bufio.NewReaderSize(io.NewSectionReader(f.file, at, end-at), 2*maxLine)
	for before := f.format.origin(); at < end && before.start < to; {
		line, err := lines.ReadSlice('\n')
		switch {
		case err == io.EOF || err == bufio.ErrBufferFull:
			return f.damaged(at)
		case err != nil:
			return fmt.Errorf("%w; keep the file, and run again once its disk can be read", err)
		case at < from: // This is the end of a line that the check before has covered.
		case at == 0 && f.format == CSV:
			if string(line) != csvHeader {
				return f.damaged(at)
			}
		default:
			m, err := f.parse(line, at)
			if err != nil {
				return err
			}
			if before.end == at && !m.follows(before) {
				return misplaced(before, m)
			}
			before = m
		}
		at += int64(len(line))
	}
	return nil
}

// follows reports whether a line could have been written next after another.
func (m mark) follows(before mark) bool {
	return m.Count == before.Count+1 && m.Position > before.Position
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
	return fmt.Sprintf("To mend the file, keep it, copy its first %d bytes to a new file, and settle into that with --check-all", goodBytes)
}
