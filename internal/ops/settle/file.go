package settle

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/plain"
)

// A File is an output that a later run can go on with.
type File struct {
	*Writer
	Last client.Entry // the last trade that it held when opened; zero if none

	// Skipped is the positions before Last that it lacks, in order. Those of other shards may be among them.
	Skipped []client.Span
	// Lost is the positions that it has as written off, from the one that it was opened for. Merge adds to it.
	Lost []client.Span

	file   *os.File
	stored *text  // what it held when opened
	from   uint64 // the first position that this run answers for
	size   int64  // what the file's length should be
	err    error  // why nothing more may be added
}

// Open makes a file for the trades from a position on, or readies one that an earlier run left, by cutting off a last line
// that is not whole. It checks every line first, and leaves a damaged file, or any other kind, as it is.
func Open(path string, format Format, origin Origin, from uint64) (*File, error) {
	if path == "-" {
		return nil, code.BadConfig.Errorf(`out: must be a file, and not standard output; write "./-" if that is its name`)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, code.BadConfig.Errorf("out: %v; choose a file that you may write to", err)
	}
	f := &File{file: file, from: max(from, 1)}
	f.Writer = &Writer{out: (*appender)(f), format: format, origin: origin}
	if err := f.resume(); err != nil {
		file.Close()
		return nil, code.BadConfig.Errorf("out: %s: %v", path, err)
	}
	return f, nil
}

func (f *File) resume() error {
	err := plain.TryLock(f.file)
	if errors.Is(err, plain.ErrLocked) {
		return errors.New("another run is writing to it; wait for that one, or stop it")
	}
	if err == nil {
		err = plain.SyncName(f.file.Name())
	}
	if err == nil {
		err = f.check()
	}
	if err != nil {
		return err
	}
	t := f.stored
	f.Last, f.count = client.Entry{Position: t.head.Position, ID: t.head.ID, Time: t.head.Time}, t.head.Count
	f.format = t.format
	if t.header == t.format.csvHeader(false) {
		f.origin = Origin{} // it has no columns for that
	}
	f.size = min(t.head.end, t.size)
	err = f.file.Truncate(f.size)
	switch {
	case err == nil && f.size == 0:
		f.Writer, err = NewWriter(f.out, f.format, f.origin)
	case err == nil && f.size < t.head.end:
		_, err = io.WriteString(f.out, "\n")
	}
	return err
}

// LacksDeals reports whether the file was begun in CSV before deals had columns. It goes on without them.
func (f *File) LacksDeals() bool { return f.format == shortCSV }

// check reads the whole file, and notes the positions that it lacks.
func (f *File) check() error {
	t, err := newText(f.file, f.format)
	if err != nil {
		return err
	}
	f.stored = t
	shard, before := f.origin.Shard, uint64(0)
	for err = t.seek(1); err == nil && t.line != nil; err = t.advance() {
		switch m := &t.head; {
		case !shard.Has(m.Position):
			return fmt.Errorf("it holds position %d, which is not of shard %v; give the --shard that it was begun with, or choose a new file", m.Position, shard)
		case shard.Rank(m.Position) > shard.Rank(before)+1:
			f.Skipped = append(f.Skipped, client.Span{First: before + 1, Last: m.Position - 1})
		}
		before = t.head.Position
		if t.head.Lost && before >= f.from {
			f.noteLost(before)
		}
	}
	if err != nil {
		return err
	}
	if !f.origin.known() && (t.header == t.format.csvHeader(true) || t.head.known()) {
		f.err = code.BadConfig.Errorf("out: %s is the file of a shard; give the --shard that it was begun with, or choose a new file", f.file.Name())
	}
	field, _, whole := bytes.Cut(t.tail, []byte(","))
	if position, err := strconv.ParseUint(string(f.format.valueOf(field)), 10, 64); whole && err == nil && position < f.from {
		return fmt.Errorf("its line for position %d is not whole, and a run from %d would not write it again; repeat the run that was cut short first", position, f.from)
	}
	return nil
}

func (f *File) noteLost(position uint64) {
	if n := len(f.Lost); n == 0 || f.Lost[n-1].Last != position-1 {
		f.Lost = append(f.Lost, client.Span{First: position})
	}
	f.Lost[len(f.Lost)-1].Last = position
}

// An appender is a File as its Writer's output.
type appender File

func (a *appender) Write(line []byte) (n int, _ error) {
	if a.err == nil {
		a.err = (*File)(a).checkUntouched()
	}
	if a.err == nil {
		n, a.err = a.file.Write(line)
		a.size += int64(n)
	}
	return n, a.err
}

// checkUntouched fails if the file has lost its name or changed its length, as rotating or editing it does.
// Writes would still succeed, but would reach no file, or one that lacks the lines before them.
func (f *File) checkUntouched() error {
	info, err := f.file.Stat()
	if err == nil && info.Size() != f.size {
		err = fmt.Errorf("%s: another program changed its length from %d to %d bytes while it was in use", f.file.Name(), f.size, info.Size())
	}
	if err == nil {
		err = disk.Named(disk.OS, f.file.Name(), f.file)
	}
	if err != nil {
		return code.BadConfig.Errorf("out: %v. Put the file back and run again, or go on in a new file "+
			"with --from one above the last position that you have kept. Stop settle before you rotate or edit its file", err)
	}
	return nil
}

// Close makes the file durable, and fails if its path no longer holds all that was written.
func (f *File) Close() error {
	err := f.file.Sync()
	if err == nil && f.err == nil {
		err = f.checkUntouched()
	}
	return errors.Join(err, f.file.Close())
}
