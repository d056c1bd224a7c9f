// Package power takes from a real directory what a loss of power would.
//
// A process writes through an [FS], which keeps a journal of how to undo each
// change and of each sync. After the process is killed, at any instant, [Cut]
// undoes all that no sync covered. It is as strict as POSIX allows: a file's sync
// keeps its bytes, and only its directory's sync keeps its name.
package power

import (
	"bufio"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Beside the directory, on the same file system, is a folder with the journal
// and with the files whose removal is not yet durable.
func folder(dir string) string      { return filepath.Clean(dir) + ".unsynced" }
func journalPath(dir string) string { return filepath.Join(folder(dir), "journal") }

// An entry is a line of the journal. A change is entered before it is made and a
// sync after it has returned, so a kill in between errs towards losing more.
type entry struct {
	Kind kind
	Path string `json:",omitempty"`
	To   string `json:",omitempty"`
	File uint64 `json:",omitempty"` // an inode, which renaming does not change
	At   int64  `json:",omitempty"` // a size or an offset
	Old  []byte `json:",omitempty"`
	Upto int64  `json:",omitempty"` // a sync covers the entries before this one

	number int64
}

type kind string

const (
	made       kind = "made"       // Path, which was not there
	moved      kind = "moved"      // Path became To
	dirSynced  kind = "dir synced" // Path
	created    kind = "created"    // File is new
	opened     kind = "opened"     // File had the size At
	overwrote  kind = "overwrote"  // File had Old at At
	fileSynced kind = "synced"     // File, up to the size At
)

// Track makes dir durable as it stands, and has [Open] follow it from now on.
// No process may be using it.
func Track(dir string) error {
	if err := errors.Join(os.RemoveAll(folder(dir)), os.MkdirAll(folder(dir), 0o700)); err != nil {
		return err
	}
	journal, err := os.Create(journalPath(dir))
	if err != nil {
		return err
	}
	return journal.Close()
}

// Tracked reports whether Track was called for dir.
func Tracked(dir string) bool { return exists(journalPath(dir)) }

// A Loss is what one cut took.
type Loss struct {
	Bytes int64 // appended or overwritten
	Names int   // creations, renames and removals
}

// Cut undoes every change to dir that is not durable. Its process must be dead.
func Cut(dir string) (Loss, error) {
	u, err := replay(dir)
	if err != nil {
		return Loss{}, err
	}
	for _, e := range slices.Backward(u.names) {
		if err := u.unname(e); err != nil {
			return u.loss, err
		}
	}
	if err := eachFile(dir, u.unwrite); err != nil {
		return u.loss, err
	}
	return u.loss, Track(dir)
}

// unsynced is what a journal leaves to be undone.
type unsynced struct {
	names   []entry
	files   map[uint64]*contents
	entries int64
	loss    Loss
}

type contents struct {
	durable    int64
	overwrites []entry
}

func replay(dir string) (*unsynced, error) {
	journal, err := os.Open(journalPath(dir))
	if err != nil {
		return nil, err
	}
	defer journal.Close()
	u := &unsynced{files: make(map[uint64]*contents)}
	lines := bufio.NewScanner(journal)
	for lines.Buffer(nil, 1<<30); lines.Scan(); {
		// A line that a kill cut short is of a change that was never made.
		if e := (entry{number: u.entries}); json.Unmarshal(lines.Bytes(), &e) == nil {
			u.take(e)
			u.entries++
		}
	}
	return u, lines.Err()
}

func (u *unsynced) take(e entry) {
	file := u.files[e.File]
	switch e.Kind {
	case made, moved:
		u.names = append(u.names, e)
	case dirSynced:
		u.names = slices.DeleteFunc(u.names, func(n entry) bool { return n.number < e.Upto && filepath.Dir(n.Path) == e.Path })
	case created, opened:
		if file == nil || e.Kind == created {
			u.files[e.File] = &contents{durable: e.At}
		}
	case overwrote:
		file.overwrites = append(file.overwrites, e)
	case fileSynced:
		if file != nil {
			file.durable = max(file.durable, e.At)
			file.overwrites = slices.DeleteFunc(file.overwrites, func(o entry) bool { return o.number < e.Upto })
		}
	}
}

func (u *unsynced) unname(e entry) error {
	switch {
	case e.Kind == made && exists(e.Path):
		u.loss.Names++
		return os.RemoveAll(e.Path)
	case e.Kind == moved && !exists(e.Path) && exists(e.To) && exists(filepath.Dir(e.Path)):
		u.loss.Names++
		return os.Rename(e.To, e.Path)
	}
	return nil
}

func (u *unsynced) unwrite(path string, info fs.FileInfo) error {
	c := u.files[inode(info)]
	if c == nil {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	for _, e := range slices.Backward(c.overwrites) {
		if _, err := f.WriteAt(e.Old, e.At); err != nil {
			return err
		}
		u.loss.Bytes += max(0, min(int64(len(e.Old)), c.durable-e.At))
	}
	u.loss.Bytes += max(0, info.Size()-c.durable)
	return f.Truncate(min(info.Size(), c.durable))
}

func eachFile(dir string, visit func(string, fs.FileInfo) error) error {
	if !exists(dir) {
		return nil
	}
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		return visit(path, info)
	})
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
