package archiver

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A sourceError is a failure to read the history against which a copy is checked. It says nothing about the copy.
type sourceError struct{ cause error }

func (e sourceError) Error() string { return e.cause.Error() }

// verify reads a whole copy, and checks that every read of it would succeed. It fails with volume.ErrFalse if not.
// If the copy has a root that is known to be true, its hashes are enough.
func (a *Archiver) verify(l *loop, f cold.File, c archive.Copy, trueRoots ...digest.Hash) error {
	r := a.catalogue.At(f.Volume)
	file, err := f.Site.Open(l.ctx, r, f.Kind, c)
	if err != nil {
		return err
	}
	v := verifier{Archiver: a, loop: l, cursor: file.Cursor(), seat: int(f.Kind)}
	if f.Kind == volume.Common || slices.Contains(trueRoots, file.Root) {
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
	return nil
}

// A verifier checks a file of seals or of columns. What equals the node's own copy needs no arithmetic.
type verifier struct {
	*Archiver
	loop   *loop
	cursor *volume.Cursor
	seat   int
	src    volume.Source
	local  bool // src has seals and columns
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
	waived := !v.local && v.writtenOff(entry)
	if v.local {
		own, err := v.src.Columns(entry.Height, entry.Batch)
		waived = errors.Is(err, volume.ErrWaived)
		if err == nil && bytes.Equal(value, volume.EncodeColumns(own)) {
			return nil
		}
	}
	if value == nil && waived {
		return nil
	} else if value == nil {
		return fmt.Errorf("it lacks batch %v: %w", entry.Batch, volume.ErrFalse)
	}
	m, err := v.src.Manifest(entry.Height, entry.Batch)
	if err != nil {
		return sourceError{err}
	}
	_, err = volume.CheckColumns(v.Genesis.ID(), m, v.seat, value)
	return err
}
