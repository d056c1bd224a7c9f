package archiver

import (
	"context"
	"io"
	"time"

	"tidewater.example/sealed/internal/storage/volume"
)

// packVolumes computes each volume's record and adds it to the catalogue. It writes no file, since only one of an operator's
// nodes will have to. It takes blocks as they come, so its work is spread evenly, and they are still in the page cache.
func (a *Archiver) packVolumes(ctx context.Context) {
	loop := a.newLoop(ctx)
	for ctx.Err() == nil {
		if err := a.packVolume(loop); err != nil {
			a.warn(ctx, "could not pack a volume", err)
			loop.sleep(a.poll())
		}
	}
}

func (a *Archiver) packVolume(loop *loop) error {
	src := a.local(loop)
	defer src.Return()
	p := volume.NewPacker(a.catalogue.Last(), pacedWriter{io.Discard, loop})
	caughtUp := false
	for !p.Full(a.VolumeTrades) {
		if p.Next() <= a.Host.State().Tip.Height {
			if err := p.Add(src); err != nil {
				return err
			}
			continue
		}
		caughtUp = true
		if !loop.sleep(min(time.Second, a.poll())) {
			return loop.ctx.Err()
		}
	}
	// Sorting the IDs cannot begin before the last block, and a put can only follow it.
	if caughtUp && !loop.sleep(time.Duration(a.stagger*float64(Spread(uint64(a.VolumeTrades))))) {
		return loop.ctx.Err()
	}
	r, err := p.Finish()
	if err != nil {
		return err
	}
	return a.catalogue.Append(*r)
}
