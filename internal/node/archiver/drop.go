package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node/recovery"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// maxInHand bounds the volumes whose files one round looks at. Each waits for its siblings and then for
	// the reading back, so a backlog clears at about this many volumes a wait, or ten times the grid's peak.
	maxInHand = 64
	// volumesPerDrop lets volumes share the syncs of a drop.
	volumesPerDrop = 8
	// readBackLasts is how long a volume that was read back may wait for those before it, and not be read again.
	readBackLasts = 10 * time.Minute
)

// A dropper is the state of the loop that stores and drops volumes.
type dropper struct {
	*Archiver
	loop   *loop
	shelf  *shelf
	states map[cold.File]*fileState // of the volumes that are packed and not dropped
	failed map[*cold.Site]bool      // in this round

	// epoch lags behind the sitting one by a time of this node's own, since
	// a handover would otherwise set all nodes reading back at the same block.
	epoch     uint64
	nextEpoch time.Time
}

func (a *Archiver) dropVolumes(ctx context.Context) {
	d := &dropper{Archiver: a, loop: a.newLoop(ctx), states: make(map[cold.File]*fileState)}
	d.shelf = a.openShelf(d.loop)
	d.nextEpoch = time.Now().Add(time.Duration(a.stagger * float64(a.Wait)))
	for d.loop.sleep(a.poll()) {
		if time.Now().After(d.nextEpoch) {
			d.epoch = a.Host.State().Committee.Epoch
			d.nextEpoch = d.nextEpoch.Add((time.Since(d.nextEpoch)/a.Wait + 1) * a.Wait)
		}
		d.shelf.tidy()
		if err := d.round(); !errors.Is(err, errReplaced) {
			a.warn(ctx, "could not drop a volume", err)
		}
	}
}

// due reports whether a volume is to leave the disk.
func (d *dropper) due(r *volume.Record) bool {
	return r.Number+uint64(d.HotVolumes) < d.catalogue.Len() && r.Droppable(d.epoch)
}

// round takes each volume on the disk one step further.
func (d *dropper) round() error {
	d.failed = make(map[*cold.Site]bool)
	tip := d.Host.State().Tip.Height
	var unstored, overdue, inHand int64
	ready := d.Store.Base().Volumes // those before it have been read back
	var failure error
	for n, end := ready, d.catalogue.Len(); n < end && d.loop.ctx.Err() == nil; n++ {
		r := d.catalogue.At(n)
		files, err := d.files(n)
		if err != nil {
			return err
		}
		due := d.due(r)
		if !d.settled(files, due) && inHand < maxInHand && r.LastHeight <= tip {
			inHand++
			d.tend(r, files, due)
		}
		if !d.settled(files, false) {
			unstored++
		}
		if due && ready == n && d.settled(files, true) {
			ready++
		} else if due {
			overdue++
		}
		if base := d.Store.Base().Volumes; failure == nil && ready > base && (ready <= n || ready-base >= volumesPerDrop || n+1 == end) {
			failure = d.drop(d.catalogue.At(ready - 1))
		}
	}
	d.unstored.Store(unstored)
	d.overdue.Store(overdue + int64(ready-d.Store.Base().Volumes))
	return failure
}

// settled reports whether all of some files are listed, or else have lately been read back.
func (d *dropper) settled(files []cold.File, readBack bool) bool {
	for _, f := range files {
		state := d.states[f]
		if state == nil || !state.listed || readBack && time.Since(state.verified) > readBackLasts {
			return false
		}
	}
	return true
}

func (d *dropper) tend(r *volume.Record, files []cold.File, due bool) {
	for _, f := range files {
		if d.states[f] == nil {
			d.states[f] = &fileState{File: f}
		}
		early := time.Now().Before(d.states[f].nextLook)
		if early || d.failed[f.Site] || d.settled([]cold.File{f}, due) || f.Kind >= 0 && d.Store.MissingUpTo(r.LastHeight) {
			continue
		}
		err := d.look(d.loop, d.states[f], due, d.Wait)
		d.failed[f.Site] = errors.Is(err, cold.ErrUnreachable)
		if err != nil {
			d.warn(d.loop.ctx, "could not store a volume", fmt.Errorf("the file %v of volume %d: %w", f.Kind, r.Number, err))
		}
	}
}

// checkContinuity fails unless some archive has the first and the last volume that were dropped. One that lacks them
// may be the wrong one, whose files are left behind when the mistake is mended. If it was only emptied, the
// mender makes those two again, which shows that the other seats could also replace what is dropped now.
func (d *dropper) checkContinuity() error {
	dropped := d.Store.Base().Volumes
	if dropped == 0 {
		return nil
	}
	broken := make(map[*cold.Site]bool)
	for _, n := range []uint64{0, dropped - 1} {
		files, err := d.files(n)
		if err != nil {
			return err
		}
		for _, f := range files {
			_, damage, err := d.check(d.loop, f, func(archive.Copy) depth { return table })
			if err != nil {
				return err
			}
			if d.noteDamage(f, damage); damage != nil {
				broken[f.Site] = true
			}
		}
	}
	if len(broken) == len(d.Reader.Sites) {
		return errors.New("the archive lacks volumes that were dropped, so nothing more is dropped until it has them again; is it mounted?")
	}
	return nil
}

// checkStillThere fails unless the copies that were read back, up to a volume, are listed even now.
func (d *dropper) checkStillThere(last uint64) (failure error) {
	for f, state := range d.states {
		if f.Volume > last {
			continue
		}
		copies, err := f.Site.Copies(d.loop.ctx, d.catalogue.At(f.Volume), f.Kind)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(copies, func(c archive.Copy) bool { return state.copies[c.Version] != nil && state.copies[c.Version].sound }) {
			delete(d.states, f)
			failure = fmt.Errorf("%v: the file %v of volume %d has gone since it was read back", f.Site, f.Kind, f.Volume)
		}
	}
	return failure
}

// drop moves the store's base to the end of a volume.
func (d *dropper) drop(r *volume.Record) error {
	for _, site := range d.Reader.Sites {
		if err := errors.Join(d.checkKeeps(d.loop.ctx, site), site.Check(d.loop.ctx)); err != nil {
			return err
		}
	}
	if len(d.Reader.Sites) > 1 && !d.twins.areApart() {
		return errors.New("the two archives have yet to be told apart")
	}
	if err := d.checkContinuity(); err != nil {
		return err
	}
	d.shelf.keep(r.Number + 1)
	if err := d.checkStillThere(r.Number); err != nil {
		return err
	}
	// After this the catalogue is the only check on the archive, so a copy that has decayed is written again.
	if _, err := d.catalogue.Mend(); err != nil {
		return err
	}
	last, err := d.Store.Block(r.LastHeight)
	if err != nil {
		return err
	}
	state, err := recovery.StateAfter(d.Store, d.Genesis, last)
	if err != nil {
		return err
	}
	d.saveMark(d.loop.ctx, r.Number+1) // first, since a node that starts with its mark behind its base owes its volumes
	if err := d.Store.Drop(&store.Base{Volumes: r.Number + 1, Last: wire.Clone(last), State: wire.Marshal(state)}); err != nil {
		return err
	}
	maps.DeleteFunc(d.states, func(f cold.File, _ *fileState) bool { return f.Volume <= r.Number })
	d.Log.Info("dropped volumes that the archive has", "volumes", r.Number+1, "height", r.LastHeight)
	return nil
}
