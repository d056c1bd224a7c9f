package settle

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"

	"tidewater.example/sealed/internal/base/code"
)

// mergeBuffer is what Merge reads and writes at a time.
const mergeBuffer = 1 << 20

// Merge adds the lines of several files to f in the order of their positions, from the given one on, and stops
// before the first position that none of them holds. It returns that position. The files may still be growing.
//
// It never leaves a position out, since it cannot tell one that no grant covers from one whose file it was not given.
// So it fails if every file has gone past the position at which it stops.
func (f *File) Merge(ctx context.Context, from uint64, paths []string) (next uint64, err error) {
	next = max(from, f.Last.Position+1)
	var inputs []*input
	for _, path := range paths {
		in, err := f.openInput(path, next)
		if err != nil {
			return next, code.BadConfig.Errorf("%s: %v", path, err)
		}
		defer in.file.Close()
		inputs = append(inputs, in)
	}
	out := bufio.NewWriterSize(f.out, mergeBuffer)
	defer func() { err = errors.Join(err, out.Flush()) }()
	var line []byte
	for ; ctx.Err() == nil; next++ {
		var first *input
		for _, in := range inputs {
			if in.line == nil || in.head.Position != next {
				continue
			}
			if first == nil {
				first, line = in, f.format.recount(line[:0], in.line, f.count+1)
			} else if in.head.ID != first.before.ID {
				return next, code.BadConfig.Errorf("%s and %s have different trades at position %d, so they are not of one ledger", first.file.Name(), in.file.Name(), next)
			}
			if err := in.advance(); err != nil {
				return next, code.BadConfig.Errorf("%s: %v", in.file.Name(), err)
			}
		}
		if first == nil {
			return next, gapError(inputs, next)
		}
		if _, err := out.Write(line); err != nil {
			return next, err
		}
		f.count++
	}
	return next, ctx.Err()
}

// gapError returns nil if some file has ended, since that one may yet get the position.
func gapError(inputs []*input, position uint64) error {
	if slices.ContainsFunc(inputs, func(in *input) bool { return in.line == nil }) {
		return nil
	}
	resume := inputs[0].head.Position
	for _, in := range inputs {
		resume = min(resume, in.head.Position)
	}
	return code.BadConfig.Errorf("no file holds positions %d to %d; name the file of every shard, or if no grant covers them, go on with --from %d", position, resume-1, resume)
}

// recount appends a line with another count.
func (f Format) recount(out, line []byte, count uint64) []byte {
	fields := line[:len(line)-len(f.ending(nil))]
	out = append(out, bytes.TrimRight(fields, "0123456789")...)
	out = strconv.AppendUint(out, count, 10)
	return append(out, f.ending(out)...)
}

// An input is a file that is being merged, as it was when it was opened.
type input struct {
	text
	lines        *bufio.Reader
	line         []byte // nil once there is no whole line left
	head, before mark
}

// openInput finds a file's first line from a position on.
func (f *File) openInput(path string, from uint64) (_ *input, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if own, err := f.file.Stat(); err != nil || os.SameFile(info, own) || !info.Mode().IsRegular() {
		return nil, errors.Join(err, errors.New("it is the file to be written, or no plain file"))
	}
	in := &input{text: text{file: file, format: f.format}, head: f.format.origin()}
	// Lines are in order, so bisection passes over nearly all that an earlier run has merged.
	for end := info.Size() - maxLine; end-in.head.end > 2*maxLine; {
		middle, err := in.lineMidway(in.head.end, end)
		if err != nil {
			return nil, err
		}
		if middle.Position < from {
			in.head = middle
		} else {
			end = middle.start
		}
	}
	if err := in.checkHeader(); err != nil {
		return nil, err
	}
	in.lines = bufio.NewReaderSize(io.NewSectionReader(file, in.head.end, max(info.Size()-in.head.end, 0)), mergeBuffer)
	for err = in.advance(); err == nil && in.line != nil && in.head.Position < from; {
		err = in.advance()
	}
	return in, err
}

func (in *input) checkHeader() error {
	start := make([]byte, len(csvHeader))
	n, err := in.file.ReadAt(start, 0)
	if err != nil && err != io.EOF {
		return err
	}
	if !in.format.begins(start[:n]) {
		return in.damaged(0)
	}
	return nil
}

// advance moves to the next line. A last one that is not whole is still being written.
func (in *input) advance() error {
	line, err := in.lines.ReadSlice('\n')
	in.line, in.before = nil, in.head
	if err == io.EOF {
		return nil
	}
	if err != nil && err != bufio.ErrBufferFull {
		return err
	}
	m, err := in.parse(line, in.before.end)
	if err != nil {
		return err
	}
	if !m.follows(in.before) {
		return misplaced(in.before, m)
	}
	in.line, in.head = line, m
	return nil
}
