package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// listingsPerRound bounds a survey's requests to an archive between two rounds of mending.
	listingsPerRound = 3000
	// scrubbers is how many of an operator's nodes read a file in full in each pass. The others only list it.
	scrubbers = 2
)

// A mender is the state of the loop that makes lost files again.
type mender struct {
	*Archiver
	loop   *loop
	doubts map[cold.File]*fileState // dropped files of which no good copy is known

	probed time.Time // when a volume was last listed by chance
	pauses map[*cold.Site]pause

	// A survey lists every dropped file. One begins at any sign of a loss, since losses come together, and at a start with two archives.
	surveyed uint64 // the volumes from this one on are done
	survey   time.Time
}

// A pause follows a failure to make a file again, and doubles with each. A search that
// fails has asked every node, and one for any other file would most likely fail too.
type pause struct {
	length time.Duration
	until  time.Time
}

func (a *Archiver) mendVolumes(ctx context.Context) {
	m := &mender{Archiver: a, loop: a.newLoop(ctx), doubts: make(map[cold.File]*fileState), surveyed: uint64(a.unlisted.Load())}
	m.pauses = make(map[*cold.Site]pause)
	for m.loop.sleep(a.poll()) {
		a.warn(ctx, "could not look for lost volumes", m.search())
		a.warn(ctx, "could not make a lost file again", m.round())
	}
}

// search gathers the files that reads and the scrub have missed, tries one volume by chance, and goes on with a survey.
func (m *mender) search() error {
	m.mu.Lock()
	missed := slices.AppendSeq(m.suspects, maps.Keys(m.Reader.TakeDoubts()))
	m.suspects = nil
	m.mu.Unlock()
	for _, f := range missed {
		m.doubt(f)
	}
	dropped := m.Store.Base().Volumes
	if dropped == 0 {
		return nil
	}
	var err error
	if time.Since(m.probed) >= m.Wait/2 {
		m.probed, err = time.Now(), m.list(rand.Uint64N(dropped))
	}
	for i := 0; i < listingsPerRound/3 && m.surveyed > 0 && err == nil; i++ {
		if err = m.list(m.surveyed - 1); err == nil {
			m.surveyed--
		}
	}
	return err
}

func (m *mender) doubt(f cold.File) {
	dropped := m.Store.Base().Volumes
	if m.doubts[f] != nil || f.Volume >= dropped {
		return
	}
	m.doubts[f] = &fileState{File: f}
	if m.surveyed == 0 && time.Since(m.survey) > 2*m.Wait {
		m.surveyed, m.survey = dropped, time.Now()
	}
}

// list doubts those files of a volume that have no copy. An archive that fails does not keep the other from being asked.
func (m *mender) list(number uint64) (failure error) {
	files, _ := m.files(number) // a node that was replaced answers for none
	failed := make(map[*cold.Site]bool)
	for _, f := range files {
		if state := m.doubts[f]; failed[f.Site] || state != nil && !state.lacking.IsZero() {
			continue
		}
		copies, err := f.Site.Copies(m.loop.ctx, m.catalogue.At(number), f.Kind)
		if err != nil {
			failure, failed[f.Site] = err, true
		} else if len(copies) == 0 {
			m.doubt(f)
			m.doubts[f].lacking = time.Now()
		}
	}
	return errors.Join(failure, m.loop.pace())
}

// round looks at the doubtful files that are due.
func (m *mender) round() (failure error) {
	m.countLost()
	defer m.countLost()
	m.loop.hurried = m.Store.OwesVolumes()
	failed, looks := make(map[*cold.Site]bool), 0
	for _, state := range m.due() {
		f := state.File
		// The other files are made and checked by way of the common one.
		premature := f.Kind != volume.Common && m.doubts[cold.File{Site: f.Site, Volume: f.Volume, Kind: volume.Common}] != nil
		if failed[f.Site] || premature {
			continue
		}
		looks++
		if looks > 3*maxInHand || m.loop.ctx.Err() != nil {
			break
		}
		if err := m.mend(state); err != nil {
			failure, failed[f.Site] = fmt.Errorf("the file %v of volume %d: %w", f.Kind, f.Volume, err), !f.Site.Up()
		}
	}
	return failure
}

// due returns the files to look at, in order. After a large loss every sibling's turn has come long before the work is
// done. So each begins with the files that are its own, and takes the rest by chance, and two seldom make the same one.
func (m *mender) due() (states []*fileState) {
	last := m.Store.Base().Volumes - 1
	order := make(map[*fileState][]int)
	for f, state := range m.doubts {
		if time.Now().Before(state.nextLook) {
			continue
		}
		place := state.failures // so that a file which is lost for good holds up no other
		if (f.Volume == 0 || f.Volume == last) && time.Since(state.failed) > 4*m.Wait {
			place = -1 // drops wait for these two
		}
		order[state] = []int{place, min(int(f.Kind-volume.Common), 1), min(m.rank(f, 0), 1), rand.Int()}
		states = append(states, state)
	}
	slices.SortFunc(states, func(a, b *fileState) int { return slices.Compare(order[a], order[b]) })
	return states
}

// mend takes one file as far as it can go now.
func (m *mender) mend(f *fileState) error {
	wasLost, puts, failures := !f.lacking.IsZero() || f.puts > 0, f.puts, f.failures
	if until := m.pauses[f.Site].until; f.nextPut.Before(until) {
		f.nextPut = until
	}
	// A seal costs more to check than all the rest of a small block, and no trade needs it. So few siblings read a new file of them.
	read := f.Kind != volume.Seals || !wasLost || f.puts > 0 || f.metFalse || m.rank(f.File, 0) < scrubbers
	err := m.look(m.loop, f, read, 0)
	switch {
	case f.failures > failures:
		length := min(max(2*m.pauses[f.Site].length, m.poll()), m.Wait)
		m.pauses[f.Site] = pause{length, time.Now().Add(length)}
	case f.puts > puts:
		delete(m.pauses, f.Site)
		read = true
		err = m.look(m.loop, f, read, 0)
	}
	if err != nil || !f.listed || read && f.verified.IsZero() {
		return err
	}
	delete(m.doubts, f.File)
	m.Reader.ClearDoubt(f.File)
	m.noteMended(f.File)
	if wasLost || f.puts > 0 {
		m.Log.Info("an archive has a lost file again", "archive", f.Site.String(), "volume", f.Volume, "file", f.Kind.String(), "put", f.puts > 0)
	}
	return nil
}

func (m *mender) countLost() {
	volumes := make(map[uint64]bool)
	for f, state := range m.doubts {
		if !state.lacking.IsZero() || state.puts > 0 {
			volumes[f.Volume] = true
		}
	}
	m.lost.Store(int64(len(volumes)))
	m.unlisted.Store(int64(m.surveyed))
}

// Scrub checks the dropped volume that ends at a height, if one does. It returns the files of which it found no good copy,
// and has those made again. It calls pace with the bytes that it has read. An archive that is down is left to its alert.
func (a *Archiver) Scrub(ctx context.Context, height uint64, pace func(bytes int) error) (found []error, err error) {
	if !a.Store.Base().Archived(height) {
		return nil, nil
	}
	r := a.catalogue.Search(func(r *volume.Record) bool { return r.LastHeight >= height })
	if r.LastHeight != height {
		return nil, nil
	}
	files, _ := a.files(r.Number) // a node that was replaced answers for none
	for _, f := range files {
		bytes, damage := a.scrubFile(a.newLoop(ctx), f)
		if errors.Is(damage, volume.ErrFalse) {
			found = append(found, fmt.Errorf("%v: the file %v of volume %d: %w", f.Site, f.Kind, f.Volume, damage))
		}
		if damage != nil {
			a.suspect(f)
		}
		if err := pace(bytes); err != nil {
			return found, err
		}
	}
	return found, nil
}

// suspect has the mender look at a dropped file.
func (a *Archiver) suspect(f cold.File) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.suspects = append(a.suspects, f)
}

func (a *Archiver) scrubFile(l *loop, f cold.File) (bytes int, damage error) {
	copies, err := f.Site.Copies(l.ctx, a.catalogue.At(f.Volume), f.Kind)
	day := uint64(time.Now().Unix() / int64(24*time.Hour/time.Second)) // so that a node which is down leaves no file unread for good
	if err != nil || len(copies) > 0 && a.rank(f, day*scrubbers) >= scrubbers {
		return 0, nil
	}
	damage = fmt.Errorf("there is no copy: %w", volume.ErrFalse)
	for _, c := range copies[:min(len(copies), checksPerLook)] {
		bytes += int(c.Size)
		if damage = a.verify(l, f, c); damage == nil {
			break
		}
	}
	return bytes, damage
}
