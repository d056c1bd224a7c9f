package settle

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
)

// maxLine is well over the line of the largest trade.
const maxLine = 2 * client.MaxBody

// A File is an output that a later run can go on with.
type File struct {
	*Writer
	Last client.Entry // the last trade that it held when opened; zero if none

	// Skipped is the positions before Last that it lacks, in order.
	Skipped []client.Span

	file *os.File
}

// Open makes a file, or readies one that an earlier run left, by cutting off a
// last line that is not whole. It leaves a damaged file, or any other kind, as it is.
// It checks the lines' checksums first, and reads about checkBytes at most to do so.
func Open(path string, format Format, checkBytes int64) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, code.BadConfig.Errorf("out: %v; choose a file that you may write to", err)
	}
	f := &File{Writer: &Writer{out: file, format: format}, file: file}
	if err := f.resume(checkBytes); err != nil {
		file.Close()
		return nil, code.BadConfig.Errorf("out: %s: %v", path, err)
	}
	return f, nil
}

func (f *File) resume(checkBytes int64) error {
	if err := syscall.Flock(int(f.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return errors.New("another run is writing to it; wait for that one, or stop it")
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
		if err = f.file.Truncate(0); err == nil {
			f.Writer, err = NewWriter(f.file, f.format)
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
		if err := f.findSkipped(f.format.origin(), last); err != nil {
			return err
		}
		f.Last, f.count = client.Entry{Position: last.Position, ID: last.ID}, last.Count
	}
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

// Close makes the file durable.
func (f *File) Close() error { return errors.Join(f.file.Sync(), f.file.Close()) }
