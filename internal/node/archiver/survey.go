package archiver

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A survey checks every dropped file in one archive: at each start, after an outage, and at any sign of a loss.
// It reads in full what the node has never read from that archive, and the latest files, which a store loses
// first. Of the rest it reads the table, which a file that was emptied or cut short lacks. Decay within those is the scrub's to find.

const (
	// surveyAtOnce is how many volumes are checked at once.
	surveyAtOnce = 16
	// surveyStep is how many volumes lie between two notes of the progress.
	surveyStep = 256
	// latestBytes is how much of what it has read before a survey reads again.
	latestBytes = 64 << 20
	// surveyBurst is how many surveys may follow each other at once. After that there is one in two waits, however often an archive
	// fails, or else one after surveyRest times as long as the last took. So a small archive is not kept waiting.
	surveyBurst, surveyRest = 3, 10

	// Between surveys one volume is tried by chance at least this often, and must answer within probeTimeout.
	maxProbePause, probeTimeout = 10 * time.Second, 10 * time.Second
)

// A surveyor is the state of the loop that watches one archive. Each has its own, so one that is dead holds up no other.
type surveyor struct {
	*Archiver
	ctx     context.Context
	site    *cold.Site
	surveys *rate.Limiter
	rested  time.Time

	left    []uint64         // the volumes that the survey has yet to check, in order
	checked [surveyStep]bool // those of the first of them that a failed step has finished
	unread  uint64           // those from this one up to droppedBefore are to be read in full
	spare   atomic.Int64     // what is left of latestBytes
}

func (a *Archiver) watchArchive(ctx context.Context, site *cold.Site) {
	w := &surveyor{Archiver: a, ctx: ctx, site: site, surveys: rate.NewLimiter(rate.Every(2*a.Wait), surveyBurst)}
	w.begin()
	for loop := a.newLoop(ctx); ctx.Err() == nil; {
		pause := min(a.Wait/2, maxProbePause)
		seat, listed := a.seat()
		if !listed { // the decree that adds this node may come after its snapshot
			pause = min(pause, time.Second)
		} else if a.Store.Base().Volumes > 0 && w.step(seat) {
			continue
		}
		loop.sleep(pause)
	}
}

// begin lays out a survey: back from the last volume that was read before, and then onward, as the mark must advance.
func (w *surveyor) begin() {
	dropped := w.Store.Base().Volumes
	w.spare.Store(latestBytes)
	w.rested = time.Now().Add(w.poll())
	w.change(w.site, func(s *stock) { w.unread = w.beginSurvey(s, dropped) })
	w.left = make([]uint64, dropped)
	for n := range dropped {
		w.left[n] = n
	}
	slices.Reverse(w.left[:w.unread])
	if dropped > 0 {
		w.Log.Info("checking the dropped volumes in an archive", "archive", w.site.String(), "volumes", dropped, "never_read", dropped-w.unread)
	}
}

// step goes on with the survey, or else probes the archive. It reports whether more is to be done at once.
func (w *surveyor) step(seat int) bool {
	numbers := w.left[:min(len(w.left), surveyStep)]
	before, err := w.setUp()
	if err == nil && len(numbers) > 0 {
		began := time.Now()
		if err = w.checkVolumes(numbers, seat); err == nil {
			w.rested = w.rested.Add(time.Since(began) * (1 + surveyRest))
		}
	} else if err == nil {
		err = w.probe(seat)
	}
	after := before
	if err == nil {
		after, err = w.setUp()
	}
	w.warn(w.ctx, "an archive gives no proof that it has the dropped volumes", errors.Join(err, after))
	if err == nil {
		w.left, w.checked = w.left[len(numbers):], [surveyStep]bool{}
	}
	var stale bool
	w.change(w.site, func(s *stock) {
		s.noteSurvey(surveyResult{volumes: numbers, left: uint64(len(w.left)), away: err, before: before, after: after})
		stale = s.stale
	})
	w.saveMark(w.ctx, w.Store.Base().Volumes)
	if err == nil && len(w.left) == 0 && stale && (w.surveys.Allow() || time.Now().After(w.rested)) {
		w.begin()
	}
	return err == nil && len(w.left) > 0
}

// setUp returns why an archive that answers cannot be relied on, or else why it does not answer.
func (w *surveyor) setUp() (unsafe, err error) {
	ctx, cancel := context.WithTimeout(w.ctx, probeTimeout)
	defer cancel()
	if err = w.checkKeeps(ctx, w.site); errors.Is(err, archive.ErrUnsafe) {
		return err, nil
	}
	return nil, err
}

// checkVolumes notes the flaws of some volumes. It stops once the archive has failed to answer.
func (w *surveyor) checkVolumes(numbers []uint64, seat int) error {
	work, going := errgroup.WithContext(w.ctx)
	work.SetLimit(surveyAtOnce)
	for i := 0; i < len(numbers) && going.Err() == nil; i++ {
		work.Go(func() (err error) {
			if !w.checked[i] {
				err = w.checkVolume(numbers[i], seat)
			}
			w.checked[i] = err == nil
			return err
		})
	}
	return cmp.Or(work.Wait(), w.ctx.Err())
}

func (w *surveyor) checkVolume(number uint64, seat int) error {
	l := w.newLoop(w.ctx)
	l.hurried = w.Store.OwesVolumes() // the node's vote waits
	unread := w.unread <= number && number < w.droppedBefore
	for _, f := range filesAt(w.site, number, seat) {
		if w.flawOf(f) >= unreadable {
			continue
		}
		_, damage, err := w.check(l, f, func(c archive.Copy) depth {
			switch {
			case !unread && w.spare.Add(-c.Size) <= -c.Size:
				return table
			case f.Kind == volume.Seals: // a trade is rebuilt without its seal
				return pages
			}
			return values
		})
		switch {
		case err != nil:
			return err
		case errors.Is(damage, volume.ErrFalse):
			w.noteFlaw(f, lost)
		case damage != nil:
			w.suspect(f)
		case unread && len(w.stocks) > 1: // it may have been put just now, and the other archive is to go on this one's word
			w.noteFlaw(f, fresh)
		}
	}
	return nil
}

// probe opens the files of one volume.
func (w *surveyor) probe(seat int) error {
	ctx, cancel := context.WithTimeout(w.ctx, probeTimeout)
	defer cancel()
	number := rand.Uint64N(w.Store.Base().Volumes)
	if w.Store.OwesVolumes() { // it has no proof to keep up, and need only know whether the archive answers
		_, err := w.site.Copies(ctx, w.catalogue.At(number), volume.Common)
		return err
	}
	for _, f := range filesAt(w.site, number, seat) {
		_, damage, err := w.check(w.newLoop(ctx), f, func(archive.Copy) depth { return table })
		if err != nil {
			return err
		}
		w.noteDamage(f, damage)
	}
	return nil
}
