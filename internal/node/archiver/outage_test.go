package archiver

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/scrub"
	"tidewater.example/sealed/internal/storage/volume"
	"tidewater.example/sealed/internal/storage/watermark"
)

func TestAFullArchiveWithOneBadFileHoldsUpNoOffer(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		b.set(full)
		b.with(func() { delete(b.copies, m.catalogue.At(1).Name(m.Genesis.ID(), volume.Kind(m.seat))) })
		m = m.restart(b)
		time.Sleep(settle)
		m.wantVerdict("while the archive is full", false, true)
	})
}

func TestASmallArchiveCountsSoonAfterEachOfManyOutages(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		for range 2 * surveyBurst {
			b.set(down)
			time.Sleep(2 * maxProbePause)
			b.set("")
			time.Sleep(3 * maxProbePause)
			m.wantVerdict("after an outage", true, true)
		}
	})
}

func TestAWipedNodeOffersKeysWhileTheArchiveThatItHasReadIsDown(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		former := r.settled(b)
		wiped, newcomer := r.openMarked(former.adopted(), 0, former.Verified(), b), r.open(former.adopted(), 4, b)
		former.stop()
		b.set(down)
		wiped.run()
		newcomer.run()
		time.Sleep(time.Minute)
		wiped.wantVerdict("after a wipe", false, true)
		newcomer.wantVerdict("as a newcomer", false, false)
		if _, err := wiped.Scrub(t.Context(), wiped.catalogue.At(0).LastHeight, func(int) error { return nil }); !errors.Is(err, scrub.ErrPassedOver) {
			t.Errorf("the scrub of a volume ends with %v", err)
		}
	})
}

// A second bucket has another name.
type second struct{ *bucket }

func (second) String() string { return "second" }

func TestAnUpgradedNodeWithTwoArchivesIsSoonReady(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		archives := []archive.Archive{newBucket(), second{newBucket()}}
		m := r.start(0, archives...)
		time.Sleep(settle)
		m.stop()
		mark := m.Verified()
		mark.Archives = []watermark.ReadBack{{Volumes: mark.Archives[0].Volumes, Last: mark.Archives[0].Last}}
		ok(t, m.SetVerified(mark))
		m = m.restart(archives...)
		time.Sleep(2 * startGrace)
		m.wantVerdict("after the upgrade", true, true)
	})
}
