package archiver

import (
	"bytes"
	"context"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/watermark"
)

// Marks keep how far the node has read each archive back, outside its data folder.
type Marks interface {
	Verified() watermark.Verified
	SetVerified(watermark.Verified) error
}

// DoubtVolumes has a node owe its dropped volumes, unless it has read them all back from one of its present archives. Its
// history may be a copy of a pool mate's, or its config may name another archive. The seat is negative if the ledger gives it none.
func DoubtVolumes(s *store.Store, reader *cold.Reader, mark watermark.Verified, seat int) {
	volumes := readBack(mark, reader, "", seat).Volumes
	for _, site := range reader.Sites {
		volumes = max(volumes, readBack(mark, reader, site.String(), seat).Volumes)
	}
	if volumes < s.Base().Volumes {
		s.OweVolumes()
	}
}

// readBack returns what a mark says of an archive, if that is about this seat and these volumes.
func readBack(mark watermark.Verified, reader *cold.Reader, archive string, seat int) watermark.ReadBack {
	for _, r := range mark.Archives {
		if last := reader.Catalogue.Last(); last != nil && r.Volumes > last.Number+1 { // the data folder is older than the mark
			r.Volumes, r.Last = last.Number+1, last.Hash()
		}
		if last := reader.Catalogue.At(r.Volumes - 1); r.Archive == archive && last != nil && last.Hash() == r.Last && (seat < 0 || seat == mark.Seat) {
			return r
		}
	}
	return watermark.ReadBack{}
}

// recall returns what earlier runs found out about an archive.
func (a *Archiver) recall(site *cold.Site) *stock {
	seat, listed := a.seat()
	if !listed {
		seat = -1
	}
	r := readBack(a.mark, a.Reader, site.String(), seat)
	if r.Volumes == 0 && site == a.Reader.Sites[0] { // e4252846's mark is good for one archive, and the survey still opens every file
		r = readBack(a.mark, a.Reader, "", seat)
	}
	return a.newStock(site, r, a.mark.Seat)
}

// saveMark brings the mark up to date, for a node that has dropped so many volumes, or has read them back to do so.
func (a *Archiver) saveMark(ctx context.Context, dropped uint64) {
	a.marking.Lock()
	defer a.marking.Unlock()
	seat, listed := a.seat()
	if !listed || a.strayed != nil { // the next start would take an archive that the mark names for the right one
		return
	}
	mark := watermark.Verified{Seat: seat}
	var furthest uint64
	for _, s := range a.stocks {
		r := ask(a, func(p *planner, at facts) watermark.ReadBack { return p.advanceMark(s, dropped, at.ledger.WrittenOff) })
		if r.Volumes > 0 {
			mark.Archives, furthest = append(mark.Archives, r), max(furthest, r.Volumes)
		}
	}
	for _, old := range a.mark.Archives { // one that is no longer listed stays until another has taken its place
		superseded := slices.ContainsFunc(mark.Archives, func(r watermark.ReadBack) bool { return r.Archive == old.Archive }) ||
			old.Archive == "" && furthest >= old.Volumes
		if !superseded && a.mark.Seat == seat && len(mark.Archives) < watermark.MaxArchives {
			mark.Archives = append(mark.Archives, old)
		}
	}
	a.storeMark(ctx, mark)
}

// forgetLeftArchives notes the end of a move at the start, since a node that has dropped nothing saves no mark.
func (a *Archiver) forgetLeftArchives(ctx context.Context) {
	a.marking.Lock()
	defer a.marking.Unlock()
	a.storeMark(ctx, a.mark)
}

// storeMark makes a mark durable, without the archives that the node has left. The caller holds a.marking.
func (a *Archiver) storeMark(ctx context.Context, mark watermark.Verified) {
	mark = a.withoutLeft(mark)
	if len(mark.Archives) == 0 || bytes.Equal(wire.Marshal(&mark), wire.Marshal(&a.mark)) {
		return
	}
	if err := a.Marks.SetVerified(mark); err != nil {
		a.warn(ctx, "could not note how far the archive is verified", err)
		return
	}
	a.mark = mark
}
