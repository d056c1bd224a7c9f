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
// if rank in the shard and count have risen alike, so bisection finds each gap in a few dozen reads,
// however long the file has grown.
func (f *File) findSkipped(low, high mark) error {
	adjacent := low.end == high.start
	switch {
	case adjacent && !high.follows(low):
		return misplaced(low, high)
	case high.Position <= low.Position || high.Count <= low.Count:
		return fmt.Errorf("the lines before byte %d are not in the order in which they were written; --check-all finds the place", high.end)
	case f.shard.Rank(high.Position)-f.shard.Rank(low.Position) == high.Count-low.Count:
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
func (t *text) lineMidway(from, to int64) (mark, error) {
	middle := from + (to-from)/2
	from, to = max(from, middle-maxLine), min(to, middle+maxLine)
	near := make([]byte, to-from)
	if _, err := t.file.ReadAt(near, from); err != nil {
		return mark{}, err
	}
	start := bytes.LastIndexByte(near[:middle-from], '\n') + 1
	line := near[start:][:bytes.IndexByte(near[start:], '\n')+1]
	return t.parse(line, from+int64(start))
}
