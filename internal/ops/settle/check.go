package settle

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strconv"

	"tidewater.example/sealed/internal/storage/disk"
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
	return disk.ReplacePlain(cursor, strconv.AppendInt(nil, to, 10))
}

// checkLines verifies each line that begins from one offset up to another.
func (f *File) checkLines(from, to, end int64) error {
	// Reading from one byte earlier shows whether a line begins exactly at from.
	at := max(from-1, 0)
	lines := bufio.NewReaderSize(io.NewSectionReader(f.file, at, end-at), 2*maxLine)
	for at < to {
		line, err := lines.ReadSlice('\n')
		if err != nil && err != io.EOF && err != bufio.ErrBufferFull {
			return fmt.Errorf("%w; keep the file, and run again once its disk can be read", err)
		}
		intact := f.format.intact(line)
		if at == 0 && f.format == CSV {
			intact = string(line) == csvHeader
		}
		if err != nil || !intact && at >= from {
			return f.damaged(at)
		}
		at += int64(len(line))
	}
	return nil
}

func (f *File) damaged(at int64) error {
	return fmt.Errorf("the line at byte %d is damaged, or is not a settled trade as %s; check --format. "+
		"To mend the file, keep it, copy its first %d bytes to a new file, and settle into that with --check-all", at, f.format, at)
}
