package settle

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/plain"
)

// maxLine is well over the line of the largest trade.
const maxLine = 2 * client.MaxBody

// A File is an output that a later run can go on with.
type File struct {
	*Writer
	Last client.Entry // the last trade that it held when opened; zero if none

	// Skipped is the positions before Last that it lacks, in order. Those of other shards may be among them.
	Skipped []client.Span

	text
	size int64 // what the file's length should be
	err  error // why nothing more may be added
}

// Open makes a file, or readies one that an earlier run left, by cutting off a
// last line that is not whole. It leaves a damaged file, or any other kind, as it is.
// It checks the lines' checksums and their order first, and reads about checkBytes at most to do so.
func Open(path string, format Format, shard client.Shard, checkBytes int64) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, code.BadConfig.Errorf("out: %v; choose a file that you may write to", err)
	}
	f := &File{text: text{file, format, shard}}
	f.Writer = &Writer{out: (*appender)(f), layout: format}
	if err := f.resume(checkBytes); err != nil {
		file.Close()
		return nil, code.BadConfig.Errorf("out: %s: %v", path, err)
	}
	return f, nil
}

func (f *File) resume(checkBytes int64) error {
	err := plain.TryLock(f.file)
	if errors.Is(err, plain.ErrLocked) {
		return errors.New("another run is writing to it; wait for that one, or stop it")
	}
	if err == nil {
		err = plain.SyncName(f.file.Name())
	}
	if err != nil {
		return err
	}
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	tail := make([]byte, min(info.Size(), 2*maxLine))
	offset := info.Size() - int64(len(tail))
	if _, err := f.file.ReadAt(tail, offset); err != nil {
		return err
	}
	whole := bytes.LastIndexByte(tail, '\n') + 1
	if whole == 0 && offset == 0 && f.format.begins(tail) {
		err = f.file.Truncate(0)
		if err == nil {
			f.Writer, err = NewWriter(f.out, f.format)
		}
		return err
	}
	end := offset + int64(whole)
	if err := f.check(end, checkBytes); err != nil {
		return err
	}
	line := tail[bytes.LastIndexByte(tail[:max(whole-1, 0)], '\n')+1 : whole]
	if f.format != CSV || string(line) != csvHeader {
		last, ok := f.format.parse(line, end-int64(len(line)))
		if !ok {
			return fmt.Errorf("it does not end in a settled trade as %s; check --format, or keep it and choose a new file", f.format)
		}
		if err := f.checkShard(last); err != nil {
			return err
		}
		if err := f.findSkipped(f.format.origin(), last); err != nil {
			return err
		}
		f.Last, f.count = client.Entry{Position: last.Position, ID: last.ID}, last.Count
	}
	f.size = end
	return f.file.Truncate(end)
}

// begins reports whether text could be a first line that was cut short.
func (f Format) begins(text []byte) bool {
	start := []byte(csvHeader)
	if f == JSON {
		start = []byte(`{"position":`)
	}
	return bytes.HasPrefix(start, text) || bytes.HasPrefix(text, start)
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

// A text is a file of settled trades.
type text struct {
	file   *os.File
	format Format
	shard  client.Shard // that all its trades should be of
}

// parse returns the mark of a whole line that starts at an offset.
func (t *text) parse(line []byte, start int64) (mark, error) {
	m, ok := t.format.parse(line, start)
	if !ok {
		return m, t.damaged(start)
	}
	return m, t.checkShard(m)
}

func (t *text) checkShard(m mark) error {
	if !t.shard.Has(m.Position) {
		return fmt.Errorf("it holds position %d, which is not of shard %v; give the --shard that it was begun with, or choose a new file", m.Position, t.shard)
	}
	return nil
}
