package archiver

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A node that joined from a snapshot has never held the volumes before it. They count as missing until it has found
// them in its archive. Those that it verified before it was wiped need only be listed. It reads the others in full.

const (
	// owedAtOnce is how many volumes are looked for at once. The node's vote waits, so this work rests only for live trades.
	owedAtOnce = 16
	// owedPerMark is how many volumes lie between two notes of the progress.
	owedPerMark = 1024
)

// Marks keep how far the node has verified its archive, outside its data folder.
type Marks interface {
	Verified() watermark.Verified
	SetVerified(watermark.Verified) error
}

// verified returns how many volumes the node is known to have read back.
func (a *Archiver) verified(seat int) uint64 {
	v := a.Marks.Verified()
	if last := a.catalogue.At(v.Volumes - 1); last != nil && last.Hash() == v.Last && v.Seat == seat {
		return v.Volumes
	}
	return 0
}

// noteVerified records that the node has read back so many volumes.
func (a *Archiver) noteVerified(ctx context.Context, volumes uint64) {
	a.marking.Lock()
	defer a.marking.Unlock()
	seat, listed := a.seat()
	if listed && volumes > a.verified(seat) {
		err := a.Marks.SetVerified(watermark.Verified{Seat: seat, Volumes: volumes, Last: a.catalogue.At(volumes - 1).Hash()})
		a.warn(ctx, "could not note how far the archive is verified", err)
	}
}

// settleVolumes returns once the node owes no volume, or ctx ends.
func (a *Archiver) settleVolumes(ctx context.Context) {
	if !a.Store.OwesVolumes() {
		return
	}
	loop, began := a.newLoop(ctx), time.Now()
	seat, listed := a.seat()
	for !listed && loop.sleep(time.Second) { // the decree that adds this node may come after the snapshot
		seat, listed = a.seat()
	}
	owed, verified := a.Store.Base().Volumes, a.verified(seat)
	for from := uint64(0); from < owed; from += owedPerMark {
		var left []uint64
		for n := from; n < min(owed, from+owedPerMark); n++ {
			left = append(left, n)
		}
		left = a.findVolumes(ctx, left, verified)
		for len(left) > 0 && loop.sleep(a.poll()) {
			left = a.findVolumes(ctx, left, 0) // a copy that was not there at first is not the one that was verified
		}
		if ctx.Err() != nil {
			return
		}
		a.noteVerified(ctx, min(owed, from+owedPerMark))
		a.mu.Lock()
		clear(a.owed)
		a.mu.Unlock()
	}
	if a.Store.SettleVolumes() == nil { // an error stops the store
		a.noteVerified(ctx, a.Store.Base().Volumes) // with those that it has dropped meanwhile
		a.Log.Info("this node's archive has the volumes before its snapshot", "volumes", owed, "read_in_full", owed-min(owed, verified), "took_ms", time.Since(began).Milliseconds())
		a.Host.Stocked()
	}
}

// findVolumes returns those of some volumes that no archive has whole, and has their files made again.
func (a *Archiver) findVolumes(ctx context.Context, numbers []uint64, verified uint64) (left []uint64) {
	var mu sync.Mutex
	var work errgroup.Group
	work.SetLimit(owedAtOnce)
	for _, n := range numbers {
		work.Go(func() error {
			if !a.findVolume(ctx, n, n >= verified) {
				mu.Lock()
				defer mu.Unlock()
				left = append(left, n)
			}
			return nil
		})
	}
	_ = work.Wait() // none fails
	slices.Sort(left)
	return left
}

func (a *Archiver) findVolume(ctx context.Context, number uint64, read bool) bool {
	files, err := a.files(number)
	found := make(map[volume.Kind]bool)
	// An archive that is down is asked last, and only for what the other lacks.
	for _, up := range []bool{true, false} {
		for i, f := range files {
			if f.Site == nil || found[f.Kind] || up && !f.Site.Up() {
				continue
			}
			found[f.Kind], files[i].Site = a.findFile(ctx, f, read && f.Kind != volume.Seals), nil // a trade is rebuilt without its seal
		}
	}
	for _, ok := range found {
		if !ok {
			return false
		}
	}
	return err == nil
}

// findFile reports whether an archive has a file. Once the archive has answered, the file is not asked for again: it is there, or the mender reports it.
func (a *Archiver) findFile(ctx context.Context, f cold.File, read bool) bool {
	a.mu.Lock()
	found, known := a.owed[f]
	a.mu.Unlock()
	if known {
		return found
	}
	copies, err := f.Site.Copies(ctx, a.catalogue.At(f.Volume), f.Kind)
	if err != nil {
		return false
	}
	l := a.newLoop(ctx)
	l.hurried = true
	found = slices.ContainsFunc(copies, func(c archive.Copy) bool { return !read || a.verify(l, f, c) == nil })
	a.mu.Lock()
	defer a.mu.Unlock()
	a.owed[f] = found
	if !found {
		a.suspects = append(a.suspects, f)
	}
	return found
}

func (a *Archiver) noteMended(f cold.File) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, known := a.owed[f]; known {
		a.owed[f] = true
	}
}
