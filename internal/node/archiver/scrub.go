package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/scrub"
	"tidewater.example/sealed/internal/storage/volume"
)

// Scrub checks the dropped volume that ends at a height, if one does. It returns the files of which it found no good copy,
// and has those made again. It calls pace with the bytes that it has read. If an archive does not answer, it ends with [scrub.ErrPassedOver].
func (a *Archiver) Scrub(ctx context.Context, height uint64, pace func(bytes int) error) (found []error, err error) {
	if !a.Store.Base().Archived(height) {
		return nil, nil
	}
	r := a.catalogue.Search(func(r *volume.Record) bool { return r.LastHeight >= height })
	if r.LastHeight != height {
		return nil, nil
	}
	for _, f := range a.filesOf(a.Host.State(), r.Number) {
		bytes, damage, away := a.check(a.newLoop(ctx), f, func(archive.Copy) depth { return a.scrubDepth(a.facts(), f, a.ScrubEvery) })
		if errors.Is(damage, volume.ErrFalse) {
			found = append(found, fmt.Errorf("%v: the file %v of volume %d: %w", f.Site, f.Kind, f.Volume, damage))
		}
		if a.noteDamage(f, damage); away != nil {
			err = scrub.ErrPassedOver
		}
		if err := pace(bytes); err != nil {
			return found, err
		}
	}
	return found, cmp.Or(ctx.Err(), err)
}

// noteDamage records what a check outside a survey has found.
func (a *Archiver) noteDamage(f cold.File, damage error) {
	if errors.Is(damage, volume.ErrFalse) {
		a.noteLoss(f, lost)
	} else if damage != nil {
		a.suspect(f)
	}
}

// suspect has the mender look at a dropped file.
func (a *Archiver) suspect(f cold.File) {
	a.change(f.Site, func(s *stock) { s.note(f, max(s.flaws[f], doubtful)) })
}
