package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A mender is the loop that makes lost files again.
type mender struct {
	*Archiver
	plan *mendPlan
	loop *loop
}

func (a *Archiver) mendVolumes(ctx context.Context) {
	m := &mender{Archiver: a, plan: a.planMending(), loop: a.newLoop(ctx)}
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
			m.plan.doubt(f)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.plan.gather(time.Now())
}

// round looks at the doubtful files that are due.
func (m *mender) round() (failure error) {
	m.loop.hurried = m.Store.OwesVolumes()
	failed, looks := m.awaySites(), 0
	for _, f := range m.plan.due(m.facts(), rand.Int) {
		// The other files are made and checked by way of the common one.
		premature := f.Kind != volume.Common && m.flawOf(cold.File{Site: f.Site, Volume: f.Volume, Kind: volume.Common}) > fresh
		if failed[f.Site] || premature {
			continue
		}
		if f.remake.probation != probationRunning {
			looks++
		}
		if looks > 3*maxInHand || m.loop.ctx.Err() != nil {
			break
		}
		if err := m.mend(f); err != nil {
			failure, failed[f.Site] = fmt.Errorf("the file %v of volume %d: %w", f.Kind, f.Volume, err), !f.Site.Up()
		}
	}
	return failure
}

// mend takes one file as far as it can go now.
func (m *mender) mend(f *trackedFile) error {
	aim := m.plan.takeUp(m.facts(), f)
	step, err := m.lookAt(m.loop, f, aim)
	switch {
	case step == putFile && err != nil:
		m.putFailed(f, err)
	case step == putFile:
		delete(m.plan.pauses, f.Site)
		_, err = m.lookAt(m.loop, f, aim)
		own := f.copies[f.own]
		m.change(f.Site, func(s *stock) { s.noteRefill(own != nil && own.state == copyForged) })
	}
	if err != nil || f.state != fileVerified {
		return err
	}
	left := m.plan.wasFound(time.Now(), f, m.flawOf(f.File))
	if left == fresh {
		m.Log.Info("an archive has a lost file again", "archive", f.Site.String(), "volume", f.Volume, "file", f.Kind.String(), "put", f.puts > 0)
	}
	m.noteFlaw(f.File, left)
	m.Reader.ClearDoubt(f.File)
	if f.Kind >= 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.rescues, f.Volume)
		maps.DeleteFunc(m.stuck, func(_ batch.ID, b stuckBatch) bool { return b.volume == f.Volume })
	}
	return nil
}

// putFailed takes in why a file was not made again. If the other seats have failed to supply it, it tells the operator
// which trades are at stake. It names no volume that has not been sought, since the operator may write off what it names.
func (m *mender) putFailed(f *trackedFile, err error) {
	tookTrial := false
	if m.plan.putFailed(f) {
		tookTrial = f.Site.TakesPuts(m.loop.ctx)
	}
	m.plan.pauseAfter(time.Now(), f, tookTrial)
	source, unsupplied := errors.AsType[sourceError](err)
	if errors.Is(source.cause, errUnread) {
		return
	}
	caughtUp, tell := m.Host.CaughtUp(), false
	m.change(f.Site, func(s *stock) {
		s.noteFailedRefill(f.Volume, unsupplied, caughtUp)
		tell = s.refill == refillStranded && s.unsafe == nil && !m.givenUp(s, f.Volume, m.Host.State().WrittenOff)
	})
	switch {
	case !tell || m.loop.ctx.Err() != nil:
	case m.flawOf(f.File) == unreadable:
		m.Log.Warn("an archive fails to read a volume that it lists, and the other nodes cannot supply it; see the runbook's section \"Archive\"",
			"archive", f.Site.String(), "volume", f.Volume, "file", f.Kind.String())
	default:
		m.Log.Warn("the other nodes cannot supply a volume that an archive has lost; see the runbook's section \"Archive\"",
			"archive", f.Site.String(), "volume", f.Volume, "file", f.Kind.String(), "positions_of_lost_volumes", m.positions(f.Volume).String())
	}
}
