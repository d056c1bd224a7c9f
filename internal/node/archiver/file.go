package archiver

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// lookAt lists a file's copies, and then reads or puts as the planner says. It returns the last step that it took.
func (a *Archiver) lookAt(l *loop, f *trackedFile, aim aim) (fileStep, error) {
	r := a.catalogue.At(f.Volume)
	copies, err := f.Site.Copies(l.ctx, r, f.Kind)
	if err != nil {
		return endLook, err
	}
	if pinned, known := f.Site.Pinned(r, f.Kind); known && len(copies) > checksPerLook && !slices.Contains(copies, pinned) {
		copies = slices.Insert(copies, 0, pinned) // it may be buried
	}
	k := a.beginLook(time.Now(), f, aim, copies)
	step, c := k.next(a.facts())
	for ; step == readCopy; step, c = k.next(a.facts()) {
		if err := a.readBack(l, k, c); err != nil {
			return step, err
		}
	}
	if f.state == fileAbsent && f.Volume < a.Store.Base().Volumes {
		a.noteLoss(f.File, f.lack(time.Now()))
	}
	if step == putFile {
		c, err = a.put(l, f.File, &f.remake)
		k.wasPut(time.Now(), c, err)
	}
	return step, err
}

// readBack verifies a copy for a look. It fails only if it is still open whether that counts.
func (a *Archiver) readBack(l *loop, k *look, c archive.Copy) error {
	f := k.file
	err := a.verify(l, f.File, c, k.aim.depth, f.remake.root)
	settled := k.wasRead(time.Now(), err)
	switch {
	case !settled:
		return err
	case err == nil:
		a.pin(l, f.File, c)
	case !errors.Is(err, errReturned):
		if errors.Is(err, volume.ErrFalse) {
			f.Site.FalseCopies.Add(1)
		}
		a.warn(l.ctx, "an archive has a false or unreadable copy of a file", fmt.Errorf("%v: %s, version %s: %w", f.Site, c.Name, c.Version, err))
	}
	return nil
}

func (a *Archiver) put(l *loop, f cold.File, again *remake) (archive.Copy, error) {
	if err := f.Site.Check(l.ctx); err != nil {
		return archive.Copy{}, err
	}
	r := a.catalogue.At(f.Volume)
	write, err := a.prepare(l, r, f.Kind, again)
	if err != nil {
		return archive.Copy{}, sourceError{err}
	}
	return f.Site.Store(l.ctx, r, f.Kind, write)
}

// prepare returns a function that writes a file.
func (a *Archiver) prepare(l *loop, r *volume.Record, k volume.Kind, again *remake) (write func(io.Writer) error, err error) {
	previous := a.catalogue.Before(r)
	if r.Number < a.Store.Base().Volumes { // its parts come over the network, and so only once
		if again.made == nil {
			var file bytes.Buffer
			src := a.dropped(l, r, k, true)
			src.brief = again.combed
			root, err := volume.Write(&file, src, previous, r, k)
			again.combed = again.combed || err == nil
			if err := cmp.Or(src.gone, err); err != nil {
				return nil, err
			}
			again.root, again.made = root, file.Bytes()
		}
		return func(to io.Writer) error { _, err := to.Write(again.made); return err }, nil
	}
	return func(to io.Writer) error {
		src := a.local(l)
		defer src.Return()
		_, err := volume.Write(pacedWriter{to, l}, src, previous, r, k)
		return err
	}, nil
}
