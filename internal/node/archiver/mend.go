package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A mender is the state of the loop that makes lost files again.
type mender struct {
	*Archiver
	loop   *loop
	doubts map[cold.File]*fileState // dropped files that have a flaw, or that a read has missed
	pauses map[*cold.Site]pause
}

// A pause follows a failure to make a file again, and doubles with each. A search that
// fails has asked every node, and one for any other file would most likely fail too.
type pause struct {
	length time.Duration
	until  time.Time

	// A file that the archive has refused is kept, and offered before any other is fetched at the other seats' cost.
	// Only its name may be at fault. So whenever the refusals have doubled, another has a turn if the archive takes one byte.
	refused  *fileState
	refusals uint
}

// maxOffers bounds the refusals between two such trials.
const maxOffers = 16

func (a *Archiver) mendVolumes(ctx context.Context) {
	m := &mender{Archiver: a, loop: a.newLoop(ctx), doubts: make(map[cold.File]*fileState), pauses: make(map[*cold.Site]pause)}
	for _, s := range a.stocks {
		for _, f := range s.recalled {
			m.doubt(f).young = true
		}
	}
	for m.loop.sleep(a.poll()) {
		if _, listed := a.seat(); listed { // a node that was replaced answers for no file
			m.gather()
			a.warn(ctx, "could not make a lost file again", m.round())
		}
	}
}

// gather takes up the files that have come under doubt.
func (m *mender) gather() {
	for f := range m.Reader.TakeDoubts() {
		if f.Volume < m.Store.Base().Volumes {
			m.doubt(f)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.stocks {
		for f, found := range s.flaws {
			if found == fresh && m.doubts[f] == nil {
				m.doubts[f] = &fileState{File: f, mended: true, nextLook: time.Now().Add(m.Wait)}
			}
			state := m.doubt(f)
			if found > fresh && state.mended {
				state.mended, state.nextLook = false, time.Time{}
			}
			if found >= unreadable && state.lacking.IsZero() { // the siblings' turns count from now
				state.lacking = time.Now()
			}
		}
	}
}

func (m *mender) doubt(f cold.File) *fileState {
	if m.doubts[f] == nil {
		m.doubts[f] = &fileState{File: f}
	}
	return m.doubts[f]
}

// round looks at the doubtful files that are due.
func (m *mender) round() (failure error) {
	m.loop.hurried = m.Store.OwesVolumes()
	failed, looks := m.awaySites(), 0
	for _, state := range m.due() {
		f := state.File
		// The other files are made and checked by way of the common one.
		premature := f.Kind != volume.Common && m.flawOf(cold.File{Site: f.Site, Volume: f.Volume, Kind: volume.Common}) > fresh
		if failed[f.Site] || premature {
			continue
		}
		if !state.mended {
			looks++
		}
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
	puts, failures := f.puts, f.failures
	p := m.pauses[f.Site]
	until := p.until
	if p.refused != nil && p.refused != f {
		until = until.Add(2 * m.poll())
	}
	if f.nextPut.Before(until) {
		f.nextPut = until
	}
	// A seal costs more to check than all the rest of a small block, and no trade needs it. So few siblings check a new file of them.
	f.skim = f.Kind == volume.Seals && (!f.lacking.IsZero() || f.mended) && !f.metFalse && m.rank(f.File, 0) >= scrubbers
	err := m.look(m.loop, f, true, 0)
	switch {
	case f.failures > failures:
		m.pauseAfter(f)
		source, unsupplied := errors.AsType[sourceError](err)
		if errors.Is(source.cause, errUnread) {
			break
		}
		m.change(f.Site, func(s *stock) { s.refusing = !unsupplied })
		m.noteSearch(f.File, unsupplied && m.Host.CaughtUp())
	case f.puts > puts:
		delete(m.pauses, f.Site)
		err = m.look(m.loop, f, true, 0)
		own := f.copies[f.own]
		m.change(f.Site, func(s *stock) { s.stranded, s.refusing, s.lying = false, false, own != nil && own.forged })
	}
	switch {
	case err != nil || f.verified.IsZero():
		return err
	case m.flawOf(f.File) >= unreadable || f.young: // as before a drop, it is read once more after the wait
		m.Log.Info("an archive has a lost file again", "archive", f.Site.String(), "volume", f.Volume, "file", f.Kind.String(), "put", f.puts > 0)
		f.mended, f.young, f.nextLook = true, false, time.Now().Add(m.Wait)
		m.noteFlaw(f.File, fresh)
	default:
		delete(m.doubts, f.File)
		m.noteFlaw(f.File, 0)
	}
	f.made = nil
	m.Reader.ClearDoubt(f.File)
	if f.Kind >= 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.rescues, f.Volume)
		maps.DeleteFunc(m.stuck, func(_ batch.ID, b stuckBatch) bool { return b.volume == f.Volume })
	}
	return nil
}

func (m *mender) pauseAfter(f *fileState) {
	p := m.pauses[f.Site]
	if p.refused != nil && p.refused != f {
		p.refused.made = nil
	}
	if f.made != nil {
		p.refusals++
		if (bits.OnesCount(p.refusals) == 1 || p.refusals%maxOffers == 0) && f.Site.TakesPuts(m.loop.ctx) {
			f.made = nil
		}
	}
	p.length = min(max(2*p.length, m.poll()), m.Wait)
	if p.until, p.refused = time.Now().Add(p.length), nil; f.made != nil {
		p.refused = f
	}
	m.pauses[f.Site] = p
}

// noteSearch records whether the other seats have failed to supply a file, and if so tells the operator which trades
// are at stake. It names no volume that has not been sought, since the operator may write off what it names.
func (m *mender) noteSearch(f cold.File, failed bool) {
	var tell bool
	m.change(f.Site, func(s *stock) {
		if s.stranded = failed; failed {
			s.sought[f.Volume] = true
			tell = s.unsafe == nil && !m.givenUp(s, f.Volume, m.Host.State().WrittenOff)
		}
	})
	switch {
	case !tell || m.loop.ctx.Err() != nil:
	case m.flawOf(f) == unreadable:
		m.Log.Warn("an archive fails to read a volume that it lists, and the other nodes cannot supply it; see the runbook's section \"Archive\"",
			"archive", f.Site.String(), "volume", f.Volume, "file", f.Kind.String())
	default:
		m.Log.Warn("the other nodes cannot supply a volume that an archive has lost; see the runbook's section \"Archive\"",
			"archive", f.Site.String(), "volume", f.Volume, "file", f.Kind.String(), "positions_of_lost_volumes", m.positions(f.Volume).String())
	}
}
