package agent

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/internal/storage/plain"
)

// An origin tells a folder of commitments that lacks none from one that is new, copied or restored.
//
// Its mark is an empty file in that folder. The mark's name holds the identities of the file and of the folder, which no copy has, and
// which a change of owner keeps. The name also changes with each commitment. So a restore in place must make the file anew, under a
// name that does not fit it. The caller runs one method at a time.
type origin struct {
	dir  string
	mark string // the path, or empty if there is none
}

// open reports whether the folder has its own mark and no other.
func (o *origin) open() bool {
	marks := o.marks()
	if len(marks) != 1 {
		return false
	}
	stem, err := o.stemOf(marks[0])
	if err != nil || !strings.HasPrefix(marks[0], stem) {
		return false
	}
	o.mark = marks[0]
	return true
}

// openShared is open for a mark that a command may rename during the look at it. To miss the mark every time would only cost a census.
func (o *origin) openShared() bool {
	for range 10 {
		if o.open() {
			return true
		}
	}
	return false
}

func (o *origin) marks() (paths []string) {
	files, _ := os.ReadDir(o.dir) // a folder that cannot be read has no mark
	for _, f := range files {
		if strings.HasPrefix(f.Name(), notes.MarkPrefix) {
			paths = append(paths, filepath.Join(o.dir, f.Name()))
		}
	}
	return paths
}

// stemOf returns how the path of a true mark begins.
func (o *origin) stemOf(path string) (string, error) {
	folder, folderErr := identityOf(o.dir)
	file, fileErr := identityOf(path)
	return filepath.Join(o.dir, notes.MarkPrefix+fingerprint([]string{folder, file})+"-"), errors.Join(folderErr, fileErr)
}

// set marks the folder, unless it has its mark.
func (o *origin) set() error {
	if o.mark != "" {
		return nil
	}
	if err := o.clear(); err != nil {
		return err
	}
	if err := plain.MakeDir(o.dir); err != nil {
		return err
	}
	blank := filepath.Join(o.dir, notes.MarkPrefix)
	if err := os.WriteFile(blank, nil, 0o600); err != nil {
		return err
	}
	o.mark = blank
	if err := o.advance(); err != nil {
		return err
	}
	return plain.SyncDir(o.dir)
}

// advance renames the mark, if there is one. It fails with fs.ErrNotExist if somebody has removed or restored the folder.
func (o *origin) advance() error {
	if o.mark == "" {
		return nil
	}
	stem, err := o.stemOf(o.mark)
	next := stem + rand.Text()
	if err == nil {
		err = os.Rename(o.mark, next)
	}
	if err != nil {
		return errors.Join(err, o.clear())
	}
	o.mark = next
	return nil
}

// clear removes every mark, which needs no room on the disk.
func (o *origin) clear() error {
	o.mark = ""
	marks := o.marks()
	for _, path := range marks {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(marks) == 0 {
		return nil
	}
	return plain.SyncDir(o.dir)
}

// oldMark returns the two files by which 0.4.0 marked the agent's folder. The second has the stamp of the first.
func (o *origin) oldMark() (subject, note string) {
	subject = filepath.Join(filepath.Dir(o.dir), "origin")
	return subject, subject + ".seen"
}

// hasOldMark reports whether 0.4.0 would have taken the folder for its own.
func (o *origin) hasOldMark() bool {
	subject, note := o.oldMark()
	noted, readErr := os.ReadFile(note)
	stamp, statErr := changeStampOf(subject)
	return readErr == nil && statErr == nil && stamp == string(noted)
}

func (o *origin) removeOldMark() {
	subject, note := o.oldMark()
	_, _ = os.Remove(note), os.Remove(subject) // most folders have neither
}
