package archiver

import (
	"context"
	"fmt"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
)

// An overlap is a copy in one archive that would go with the other. A link, a second mount or a second address can cause
// that for any part of an archive, so a token cannot show it. Every copy that the node checks is therefore looked at.
type overlap struct {
	outer, inner *cold.Site
	copy         archive.Copy // as inner lists it
}

func (o *overlap) exists(ctx context.Context) (bool, error) {
	outer, can := o.outer.Archive.(archive.Encloser)
	if !can {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return outer.Encloses(ctx, o.inner.Archive, o.copy)
}

// seekOverlap notes whether a site's copy depends on the other archive. If that one is away it is not asked, so
// that a move from a dead archive ends. Its return begins a survey, before whose end it does not count as proven.
func (a *Archiver) seekOverlap(ctx context.Context, site *cold.Site, c archive.Copy) {
	for _, other := range a.Reader.Sites {
		if other == site || a.awaySites()[other] || a.overlap.Load() != nil {
			continue
		}
		suspect := &overlap{outer: other, inner: site, copy: c}
		if found, _ := suspect.exists(ctx); found { // the other's own loop reports its failures
			a.overlap.Store(suspect)
		}
	}
}

// checkOverlap fails with [archive.ErrUnsafe] for as long as the overlap that was found is there. Its end begins a survey, which finds the next.
func (a *Archiver) checkOverlap(ctx context.Context) error {
	o := a.overlap.Load()
	if o == nil {
		return nil
	}
	if found, err := o.exists(ctx); !found && err == nil {
		a.overlap.CompareAndSwap(o, nil)
		return nil
	}
	return fmt.Errorf("the file %s lies within both %v and %v, so clearing out the one would damage the other; "+
		"give each archive a place and files of its own, with no link or mount between them: %w", o.copy.Name, o.inner, o.outer, archive.ErrUnsafe)
}
