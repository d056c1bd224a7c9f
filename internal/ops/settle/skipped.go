package settle

import (
	"bytes"
	"fmt"

	"tidewater.example/sealed/client"
)

// origin stands for a line before the first trade.
func (f Format) origin() mark {
	if f == CSV {
		return mark{end: int64(len(csvHeader))}
	}
	return mark{}
}

// findSkipped adds the positions that are missing between two lines to f.Skipped. None is
// if position and count have risen alike, so bisection finds each gap in a few dozen reads,
// however long the file has grown.
func (f *File) findSkipped(low, high mark) error {
	adjacent := low.end == high.start
	switch {
	case adjacent && !high.follows(low):
		return misplaced(low, high)
	case high.Position <= low.Position || high.Count <= low.Count:
		return fmt.Errorf("the lines before byte %d are not in the order in which they were written; --check-all finds the place", high.end)
	case high.Position-low.Position == high.Count-low.Count:
		return nil
	case adjacent:
		f.Skipped = append(f.Skipped, client.Span{First: low.Position + 1, Last: high.Position - 1})
		return nil
	}
	middle, err := f.lineMidway(low.end, high.start)
	if err != nil {
		return err
	}
	if err := f.findSkipped(low, middle); err != nil {
		return err
	}
	return f.findSkipped(middle, high)
}

// lineMidway returns the line in the middle of those that fill the file between two offsets.
func (f *File) lineMidway(from, to int64) (mark, error) {
	middle := from + (to-from)/2
	from, to = max(from, middle-maxLine), min(to, middle+maxLine)
	text := make([]byte, to-from)
	if _, err := f.file.ReadAt(text, from); err != nil {
		return mark{}, err
	}
	start := bytes.LastIndexByte(text[:middle-from], '\n') + 1
	line := text[start:][:bytes.IndexByte(text[start:], '\n')+1]
	m, ok := f.format.parse(line, from+int64(start))
	if !ok {
		return mark{}, f.damaged(from + int64(start))
	}
	return m, nil
}
