package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/internal/storage/plain"
)

// open takes a folder with a damaged file for one that is not complete.
func (s *commitments) open(dir string, log *slog.Logger) (err error) {
	s.own, s.standing = make(map[deal.ID]commitment), make(map[deal.ID]commitment)
	s.reserved = make(map[deal.ID]commitment)
	s.unsaved, s.placing, s.reviewing = make(map[deal.ID]bool), make(map[deal.ID]int), make(chan struct{}, 1)
	s.records, err = openRecords(dir)
	if err != nil {
		return err
	}
	names, err := s.names()
	if err != nil {
		return err
	}
	s.origin.dir, s.notesMark.dir = dir, filepath.Join(filepath.Dir(dir), notes.FolderName)
	if err := plain.MakeDir(s.notesMark.dir); err != nil {
		return err
	}
	isOld := s.origin.hasOldMark()
	s.complete, s.listDirty = isOld || s.origin.open() && s.notesMark.openShared() && slices.Contains(names, listName), isOld
	var damaged, oldListed []string
	for _, name := range names {
		listed, err := s.load(name)
		switch {
		case errors.Is(err, errDamaged):
			log.Warn("a record of deals is damaged, so an office must list them, and an open offer in it counts no longer", "file", s.path(name))
			s.complete, damaged = false, append(damaged, name)
		case err != nil:
			return err
		case listed:
			s.listDirty, oldListed = true, append(oldListed, name)
		}
	}
	if !s.complete {
		s.origin.removeOldMark()
		if err := s.unmark(); err != nil {
			return err
		}
	}
	s.remove(damaged)
	if s.save() == nil { // a full disk keeps no agent from starting
		s.origin.removeOldMark()
		s.remove(oldListed)
	}
	return nil
}

// unmark takes away the marks of a folder that an office must list again. The caller holds mu, if others may run.
func (s *commitments) unmark() error {
	s.complete = false
	return errors.Join(s.origin.clear(), s.notesMark.clear())
}

// checkNotes reports whether the notes' folder has just turned out to be removed or restored. It may then lack a deal that a command has made.
func (s *commitments) checkNotes() (lost bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.notesMark.mark == "" || s.notesMark.openShared() {
		return false
	}
	s.distrustFolder()
	_ = s.unmark() // the notes' mark does not fit, so the next run notices too
	return true
}

func (s *commitments) remove(names []string) {
	for _, name := range names {
		_ = os.Remove(s.path(name)) // one that stays is met again at the next start
	}
}

// load reads one record, and reports whether it is one of those in which 0.4.0 kept a listed deal.
func (s *commitments) load(name string) (oldListed bool, _ error) {
	if name == listName {
		var list []commitment
		err := s.read(name, &list)
		for _, c := range list {
			s.standing[c.Deal] = c
		}
		return false, err
	}
	var c commitment
	if err := s.read(name, &c); err != nil {
		return false, err
	}
	if c.Listed {
		s.standing[c.Deal] = c
	} else {
		s.own[c.Deal] = c
	}
	return c.Listed, nil
}

// store writes one of own. The caller holds its deal's lock.
func (s *commitments) store(c commitment) error {
	if err := s.replace(fingerprint(c.Deal), c); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unsaved, c.Deal)
	s.advance()
	return nil
}

// checkWritable finds a full disk before an offer's pledge uses up its key. It waits for no sync.
func (s *commitments) checkWritable(id deal.ID) error {
	path := s.path(fingerprint(id) + ".trial")
	defer os.Remove(path)                                                             // openRecords removes one that stays
	if err := os.WriteFile(path, []byte{0}, 0o600); !errors.Is(err, fs.ErrNotExist) { // a write makes a missing folder again
		return err
	}
	return nil
}

// advance follows each write. If the folder was removed or restored under the agent, save writes all of it again. The caller holds mu.
func (s *commitments) advance() {
	if errors.Is(s.origin.advance(), fs.ErrNotExist) {
		s.distrustFolder()
	}
}

// distrustFolder has save write everything again. The caller holds mu.
func (s *commitments) distrustFolder() {
	s.listDirty = true
	for id := range s.own {
		s.unsaved[id] = true
	}
}

// saveOne writes a commitment if the folder lacks it. The caller holds its deal's lock.
func (s *commitments) saveOne(id deal.ID) error {
	s.mu.Lock()
	c, unsaved := s.own[id], s.unsaved[id]
	s.mu.Unlock()
	if !unsaved {
		return nil
	}
	return s.unmarkAfter(s.store(c))
}

// unmarkAfter takes the folder's mark away if something that counts could not be written.
func (s *commitments) unmarkAfter(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(err, s.origin.clear())
}

// save writes all that the folder lacks, and then marks it if it is complete. It touches no file if there is nothing to do.
func (s *commitments) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.findMissing()
	if err := s.saveList(); err != nil {
		return err
	}
	s.mu.Lock()
	unsaved := slices.Collect(maps.Keys(s.unsaved))
	s.mu.Unlock()
	for _, id := range unsaved {
		unlock := s.writing.lock(id.String())
		err := s.saveOne(id)
		unlock()
		if err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.complete || s.listDirty || len(s.unsaved) > 0 {
		return nil
	}
	if err := s.notesMark.set(); err != nil {
		return err
	}
	return s.origin.set()
}

// findMissing has save write what a folder that is about to be marked has lost. While it had no mark, nothing else could notice its removal.
func (s *commitments) findMissing() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.complete || s.origin.mark != "" {
		return
	}
	names, _ := s.names() // a folder that cannot be read has nothing
	has := func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}
	s.listDirty = s.listDirty || !has(listName)
	for id := range s.own {
		if !has(fingerprint(id)) {
			s.unsaved[id] = true
		}
	}
}

func (s *commitments) saveList() error {
	s.mu.Lock()
	if !s.listDirty {
		s.mu.Unlock()
		return nil
	}
	deals := slices.Collect(maps.Values(s.standing))
	s.listDirty = false
	s.mu.Unlock()
	err := s.unmarkAfter(s.replace(listName, deals))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listDirty = s.listDirty || err != nil
	s.advance()
	return err
}
