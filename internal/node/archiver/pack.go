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
	pacer := newPacer(ctx)
	for ctx.Err() == nil {
		if err := a.packVolume(pacer); err != nil {
			a.warn(ctx, "could not pack a volume", err)
			pacer.sleep(a.poll())
		}
	}
}

func (a *Archiver) packVolume(pacer *pacer) error {
	src := a.local(pacer)
	defer src.Return()
	p := volume.NewPacker(a.catalogue.Last(), io.Discard)
	caughtUp := false
	for !p.Full(a.VolumeTrades) {
		if p.Next() <= a.Host.State().Tip.Height {
			if err := p.Add(src); err != nil {
				return err
			}
			continue
		}
		caughtUp = true
		if !pacer.sleep(min(time.Second, a.poll())) {
			return pacer.ctx.Err()
		}
	}
	// Sorting the IDs is the one burst, and every node comes to it at the same block.
	if caughtUp && !pacer.sleep(time.Duration(a.stagger*float64(a.poll()))) {
		return pacer.ctx.Err()
	}
	r, err := p.Finish()
	if err != nil {
		return err
	}
	return a.catalogue.Append(*r)
}
