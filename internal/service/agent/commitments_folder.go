package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"

	"tidewater.example/sealed/deal"
)

// open takes a folder with a damaged file for one that is not complete.
func (s *commitments) open(dir string, log *slog.Logger) (err error) {
	s.own, s.standing = make(map[deal.ID]commitment), make(map[deal.ID]commitment)
	s.unsaved, s.placing, s.reviewing = make(map[deal.ID]bool), make(map[deal.ID]int), make(chan struct{}, 1)
	s.records, err = openRecords(dir)
	if err != nil {
		return err
	}
	names, err := s.names()
	if err != nil {
		return err
	}
	s.origin.dir = dir
	isOld := s.origin.hasOldMark()
	s.complete, s.listDirty = isOld || s.origin.open() && slices.Contains(names, listName), isOld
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
		if err := s.origin.clear(); err != nil {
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

// advance follows each write. If the folder was removed or restored under the agent, save writes all of it again. The caller holds mu.
func (s *commitments) advance() {
	if !errors.Is(s.origin.advance(), fs.ErrNotExist) {
		return
	}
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
	return s.origin.set()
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
