package archiver

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A node that was away needs every block since it left, and the archives may all be down when it returns. So while the
// ledger shows a node to be absent, the others keep what they drop in a folder of their own disk, as far as that has idle room.
// It is never evidence that a volume is held, and no failure here holds up a drop. See journal/absent-nodes.md.

const (
	// Kept volumes take at most maxKeptBytes, and one part in keptParts of the room that they would otherwise leave free.
	maxKeptBytes, keptParts = 64 << 30, 4
	// returnWaits is how long they stay for a node that is back, and may still be fetching its columns.
	returnWaits = 12
)

// A shelf holds the latest of the dropped volumes. Only the dropper uses it.
type shelf struct {
	*Archiver
	loop     *loop
	first    uint64
	sizes    []int64 // of that volume and the later ones
	absences map[sign.PublicKey]absence
}

type absence struct {
	needs uint64 // the first volume that was dropped during it
	seen  time.Time
}

// openShelf finds what an earlier run has kept.
func (a *Archiver) openShelf(l *loop) *shelf {
	s := &shelf{Archiver: a, loop: l, first: a.Store.Base().Volumes, absences: make(map[sign.PublicKey]absence)}
	if a.Reader.Kept == nil {
		return s
	}
	for s.first > 0 {
		size, whole := s.measure(s.first - 1)
		if !whole {
			break
		}
		s.first, s.sizes = s.first-1, append(s.sizes, size)
	}
	slices.Reverse(s.sizes)
	s.callRoll(s.first)
	s.removeBefore(s.first)
	return s
}

func (s *shelf) end() uint64 { return s.first + uint64(len(s.sizes)) }

func (s *shelf) keptFiles(number uint64) []cold.File {
	seat, _ := s.seat()
	return filesAt(&s.Reader.Kept.Site, number, max(seat, 0))
}

func (s *shelf) measure(number uint64) (size int64, whole bool) {
	for _, f := range s.keptFiles(number) {
		copies, _ := f.Site.Copies(s.loop.ctx, s.catalogue.At(number), f.Kind) // what cannot be listed is not kept
		if len(copies) == 0 {
			return 0, false
		}
		size += copies[0].Size
	}
	return size, true
}

// callRoll notes who is absent. One that was not before needs the volumes from this one on.
func (s *shelf) callRoll(needs uint64) {
	absent := s.Host.Absent()
	maps.DeleteFunc(s.absences, func(id sign.PublicKey, a absence) bool {
		return (a.needs >= s.end() || time.Since(a.seen) > returnWaits*s.Wait) && !slices.Contains(absent, id)
	})
	for _, id := range absent {
		a, known := s.absences[id]
		if !known {
			a.needs = needs
		}
		s.absences[id] = absence{a.needs, time.Now()}
	}
}

// needed returns the first volume that is of use to a node which needs none before a given one.
func (s *shelf) needed(from uint64) (first uint64, wanted bool) {
	first = s.end()
	for _, a := range s.absences {
		if a.needs >= from {
			first, wanted = min(first, a.needs), true
		}
	}
	return first, wanted
}

// tidy removes what nobody needs.
func (s *shelf) tidy() {
	if s.Reader.Kept == nil {
		return
	}
	dropped := s.Store.Base().Volumes
	if len(s.sizes) == 0 { // a drop may have failed
		s.first = dropped
	}
	s.callRoll(dropped)
	s.makeRoom(0)
}

// makeRoom also gives up the longest absences for want of room, so a dead node costs nothing for ever.
func (s *shelf) makeRoom(more int64) {
	for from := s.first; len(s.sizes) > 0; from = s.first + 1 {
		if first, _ := s.needed(from); first > s.first {
			s.removeBefore(first)
		}
		if s.fits(more) {
			return
		}
	}
}

func (s *shelf) fits(more int64) bool {
	var used int64
	for _, size := range s.sizes {
		used += size
	}
	return used+more <= min(maxKeptBytes, (s.Reader.Kept.Free()+used)/keptParts)
}

// keep is called before the volumes up to an end leave the history.
func (s *shelf) keep(end uint64) {
	s.tidy()
	for id, a := range s.absences { // after quick rounds, a node can be overdue and yet follow the ledger
		if a.needs < s.end() {
			continue
		}
		if !s.Host.HasReached(s.loop.ctx, id, s.catalogue.At(end-1).LastHeight) {
			break
		}
		delete(s.absences, id)
	}
	for s.Reader.Kept != nil && s.end() < end && s.loop.ctx.Err() == nil {
		s.makeRoom(int64(s.VolumeBytes()))
		if _, wanted := s.needed(s.first); !wanted || !s.fits(int64(s.VolumeBytes())) {
			s.removeBefore(end)
		} else if err := s.add(s.catalogue.At(s.end())); err != nil && s.loop.ctx.Err() == nil {
			s.warn(s.loop.ctx, "could not keep a volume for absent nodes", err)
			s.removeBefore(end)
		}
	}
}

func (s *shelf) add(r *volume.Record) error {
	for _, f := range s.keptFiles(r.Number) {
		if _, err := s.put(s.loop, f, new(remake)); err != nil {
			return err
		}
	}
	size, _ := s.measure(r.Number)
	s.sizes = append(s.sizes, size)
	s.Reader.Kept.Hold(s.first, s.end())
	return nil
}

func (s *shelf) removeBefore(first uint64) {
	kept, from := s.Reader.Kept, s.first
	s.sizes = s.sizes[min(first, s.end())-from:]
	s.first = first
	kept.Hold(first, s.end())
	var err error
	for n := from; n < first && len(s.sizes) > 0; n++ {
		for _, f := range s.keptFiles(n) {
			err = errors.Join(err, kept.Remove(s.catalogue.At(n).Name(s.Genesis.ID(), f.Kind)))
		}
	}
	if len(s.sizes) == 0 {
		err = kept.Remove("")
	}
	s.warn(s.loop.ctx, "could not remove volumes that were kept for absent nodes", err)
}
