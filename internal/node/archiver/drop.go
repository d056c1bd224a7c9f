package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node/recovery"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// A dropper is the loop that stores and drops volumes.
type dropper struct {
	*Archiver
	plan  *dropPlan
	loop  *loop
	shelf *shelf
}

func (a *Archiver) dropVolumes(ctx context.Context) {
	d := &dropper{Archiver: a, loop: a.newLoop(ctx)}
	d.shelf = a.openShelf(d.loop)
	d.plan = a.planDrops(time.Now(), a.stagger)
	for d.loop.sleep(a.poll()) {
		d.shelf.tidy()
		if err := d.round(); !errors.Is(err, errReplaced) {
			a.warn(ctx, "could not drop a volume", err)
		}
	}
}

// round carries out one round of the plan.
func (d *dropper) round() (failure error) {
	r := d.plan.beginRound(d.facts(), d.Store.MissingUpTo)
	for d.loop.ctx.Err() == nil {
		step, err := r.next(d.facts())
		if err != nil {
			return err
		}
		if step == nil {
			break
		}
		if step.through != nil {
			failure = d.drop(step.through)
			r.dropFailed = failure != nil
			continue
		}
		f := step.file
		_, err = d.lookAt(d.loop, f, step.aim)
		r.unreachable[f.Site] = errors.Is(err, cold.ErrUnreachable)
		if err != nil {
			d.warn(d.loop.ctx, "could not store a volume", fmt.Errorf("the file %v of volume %d: %w", f.Kind, f.Volume, err))
		}
	}
	d.unstored.Store(r.unstored)
	d.overdue.Store(r.overdue + int64(r.ready-d.Store.Base().Volumes))
	return failure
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
		files := d.filesOf(d.Host.State(), n)
		if files == nil {
			return errReplaced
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
	for _, f := range d.plan.files {
		if f.Volume > last {
			continue
		}
		copies, err := f.Site.Copies(d.loop.ctx, d.catalogue.At(f.Volume), f.Kind)
		if err != nil {
			return err
		}
		if !f.listsASoundCopy(copies) {
			delete(d.plan.files, f.File)
			failure = fmt.Errorf("%v: the file %v of volume %d has gone since it was read back", f.Site, f.Kind, f.Volume)
		}
	}
	return failure
}

// drop moves the store's base to the end of a volume. A wrong drop loses data, so it first asks the archives for a second opinion.
func (d *dropper) drop(r *volume.Record) error {
	if d.strayed != nil {
		return d.strayed
	}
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
	for _, site := range d.Reader.Sites { // a folder remembers only the last copy that it has listed in memory
		if site.IsFolder() {
			if err := site.CheckLasts(d.loop.ctx); err != nil {
				return err
			}
		}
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
	d.plan.wasDropped(r.Number)
	d.Log.Info("dropped volumes that the archive has", "volumes", r.Number+1, "height", r.LastHeight)
	return nil
}
