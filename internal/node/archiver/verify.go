package archiver

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A sourceError is a failure to get the history from which a copy is made, or against which it is checked. It says nothing about the copy.
type sourceError struct{ cause error }

func (e sourceError) Error() string { return e.cause.Error() }

// A depth is how far a check of a copy goes. Each includes those before it.
type depth int

const (
	table   depth = iota // it is all there, by its table and its size
	pages                // each has its hash
	values               // every read of it would succeed
	waivers              // what it leaves out is still not to be had
)

var errNoCopy = fmt.Errorf("there is no copy: %w", volume.ErrFalse)

// check looks for a good copy of a file, and returns the size of those that it read. The damage is nil if it found
// one, and volume.ErrFalse if it has shown that there is none. An error means that the archive did not answer.
func (a *Archiver) check(l *loop, f cold.File, how func(archive.Copy) depth) (bytes int, damage, err error) {
	r := a.catalogue.At(f.Volume)
	try := func(c archive.Copy) error {
		depth := how(c)
		if depth > table {
			bytes += int(c.Size)
		}
		return a.verify(l, f, c, depth)
	}
	damage = errNoCopy
	pinned, known := f.Site.Pinned(r, f.Kind)
	if known {
		if damage = try(pinned); damage == nil || l.ctx.Err() != nil {
			return bytes, nil, damage
		}
	}
	copies, err := f.Site.Copies(l.ctx, r, f.Kind)
	if err != nil {
		return bytes, nil, err
	}
	if len(copies) <= checksPerLook && !slices.Contains(copies, pinned) {
		damage = errNoCopy
	}
	unpinned := errors.Is(damage, volume.ErrFalse) // a read that merely failed must not let junk take the pin
	for _, c := range copies[:min(len(copies), checksPerLook)] {
		if known && c == pinned {
			continue
		}
		err := try(c)
		if err == nil && unpinned {
			a.pin(l, f, c)
		}
		if err == nil || l.ctx.Err() != nil {
			return bytes, nil, err
		}
		if errors.Is(damage, volume.ErrFalse) {
			damage = err
		}
	}
	if len(copies) > checksPerLook {
		damage = errCrowded
	}
	return bytes, damage, nil
}

func (a *Archiver) pin(l *loop, f cold.File, c archive.Copy) {
	a.warn(l.ctx, "could not note which copy of a file is good", f.Site.Pin(a.catalogue.At(f.Volume), f.Kind, c))
}

// errCrowded leaves a file to the mender, which remembers the copies that it has tried.
var errCrowded = errors.New("it has more false copies than one check reads")

// verify checks a copy, and fails with volume.ErrFalse if it is not the file's. If it has a root that is known to be true, its hashes are enough.
func (a *Archiver) verify(l *loop, f cold.File, c archive.Copy, how depth, trueRoots ...digest.Hash) error {
	r := a.catalogue.At(f.Volume)
	a.seekOverlap(l.ctx, f.Site, c)
	file, err := f.Site.Open(l.ctx, r, f.Kind, c)
	if err != nil || how == table {
		return err
	}
	v := verifier{Archiver: a, loop: l, cursor: file.Cursor(), number: f.Volume, seat: int(f.Kind)}
	if how == pages || f.Kind == volume.Common || slices.Contains(trueRoots, file.Root) {
		for page := 0; page < file.Pages() && err == nil; page++ {
			_, err = v.cursor.Page(l.ctx, page)
			err = errors.Join(err, l.pace())
		}
		return err
	}
	v.src = a.dropped(l, r, f.Kind, false)
	if f.Volume >= a.Store.Base().Volumes {
		local := a.local(l)
		defer local.Return()
		v.src, v.local = local, true
	}
	check := v.checkColumns
	if f.Kind == volume.Seals {
		check = v.checkSeal
	}
	for height := r.FirstHeight; height <= r.LastHeight; height++ {
		b, err := v.src.Block(height)
		if err != nil {
			return sourceError{err}
		}
		if err := check(b); err != nil {
			return err
		}
	}
	if how == waivers {
		return v.seekOmissions()
	}
	return nil
}

// A verifier checks a file of seals or of columns. What equals the node's own copy needs no arithmetic.
type verifier struct {
	*Archiver
	loop   *loop
	cursor *volume.Cursor
	number uint64
	seat   int
	src    volume.Source
	local  bool // src has seals and columns

	omitted []omission
}

func (v *verifier) checkSeal(b *ledger.Block) error {
	value, err := v.cursor.Get(v.loop.ctx, volume.BlockKey(b.Header.Height))
	if err != nil || v.local && bytes.Equal(value, wire.Marshal(&b.Seal)) {
		return err
	}
	c, err := v.committee(v.loop.ctx, b.Header.Epoch)
	if err != nil {
		return sourceError{err}
	}
	_, err = volume.CheckSeal(v.Genesis.ID(), c, &b.Header, value)
	return err
}

func (v *verifier) checkColumns(b *ledger.Block) error {
	fresh, err := volume.NewBatches(v.src, b)
	if err != nil {
		return sourceError{err}
	}
	for i := 0; i < len(fresh) && err == nil; i++ {
		err = v.checkBatch(&fresh[i])
	}
	return err
}

func (v *verifier) checkBatch(entry *ledger.Allotment) error {
	value, err := v.cursor.Get(v.loop.ctx, volume.BatchKey(entry.Height, entry.Batch))
	if err != nil {
		return err
	}
	if v.local {
		own, err := v.src.Columns(entry.Height, entry.Batch)
		if value == nil && errors.Is(err, volume.ErrWaived) || err == nil && bytes.Equal(value, volume.EncodeColumns(own)) {
			return nil
		} else if value == nil {
			return errLacks(entry.Batch)
		}
	}
	m, err := v.src.Manifest(entry.Height, entry.Batch)
	if err != nil {
		return sourceError{err}
	}
	if value == nil {
		return v.checkOmission(entry, m)
	}
	_, err = volume.CheckColumns(v.Genesis.ID(), m, v.seat, value)
	return err
}

func errLacks(id batch.ID) error { return fmt.Errorf("it lacks batch %v: %w", id, volume.ErrFalse) }

// checkOmission fails unless a dropped file may leave a batch out.
func (v *verifier) checkOmission(entry *ledger.Allotment, m *batch.Manifest) error {
	switch saved, err := v.savedBy(v.loop.ctx, entry.Batch, m); {
	case err != nil:
		return sourceError{err}
	case !v.Host.State().WrittenOff.Covers(saved...):
		return errLacks(entry.Batch)
	case v.rescued(v.number, entry.Batch) != nil:
		return errReturned
	case len(saved) > 0:
		v.omitted = append(v.omitted, omission{entry.Height, entry.Batch})
	}
	return nil
}
