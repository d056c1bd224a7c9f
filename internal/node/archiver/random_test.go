package archiver

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/volume"
)

var lives = flag.Int("archive-lives", 12, "how many seeds TestNothingIsDroppedWithoutATrueCopyThatWillLast plays")

// A fickle bucket has a name, and may have a rule that expires its files or spoil what it is given.
type fickle struct {
	expiring
	name   string
	spoils *atomic.Bool
}

func newFickle(name string) fickle {
	return fickle{expiring{newBucket(), new(atomic.Bool)}, name, new(atomic.Bool)}
}

func (f fickle) String() string { return f.name }

func (f fickle) Put(ctx context.Context, name string, from io.Reader, sum archive.Sum) (archive.Copy, error) {
	data, _ := io.ReadAll(from) // the bucket refuses a short one
	if f.spoils.Load() && len(data) > 0 {
		data[len(data)/2] ^= 1
	}
	return f.bucket.Put(ctx, name, bytes.NewReader(data), sum)
}

// strike changes one thing about the bucket.
func (f fickle) strike(random *rand.Rand) {
	switch random.IntN(6) {
	case 0:
		f.set([]string{down, slow, full, forgetful, lying}[random.IntN(5)])
	case 1:
		f.rule.Store(true)
	case 2:
		f.spoils.Store(true)
	case 3:
		f.with(func() { clear(f.copies) })
	default:
		f.heal()
	}
}

func (f fickle) heal() {
	f.set("")
	f.rule.Store(false)
	f.spoils.Store(false)
}

// onDrop is a log that calls a function at the line of each drop.
type onDrop func()

func (call onDrop) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "dropped volumes that the archive has") {
		call()
	}
	return len(line), nil
}

func TestNothingIsDroppedWithoutATrueCopyThatWillLast(t *testing.T) {
	for seed := range uint64(*lives) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) { live(t, r, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// live plays one node through faults of its archives and restarts, and holds each drop against the true files.
func live(t *testing.T, r *rig, random *rand.Rand) {
	truth := newBucket()
	r.settled(truth).stop()
	first, second := newFickle("first"), newFickle("second")
	alias := first
	alias.name = "alias"

	mem := disktest.NewMem()
	r.fill(mem, 0)
	m := r.open(mem, 0, first)
	restart := func(hot int, places ...fickle) {
		m.stop()
		var archives []archive.Archive
		for _, place := range places {
			archives = append(archives, place)
		}
		next := r.openMarked(mem, 0, m.Verified(), archives...)
		DoubtVolumes(next.Store, next.Reader, next.Verified(), next.seat)
		judged := next.Store.Base().Volumes
		next.HotVolumes = hot
		next.Log = slog.New(slog.NewTextHandler(onDrop(func() {
			for ; judged < next.Store.Base().Volumes; judged++ {
				if err := lastingCopies(next, judged, truth, places); err != nil {
					t.Errorf("volume %d was dropped, but %v", judged, err)
				}
			}
		}), nil))
		m = next.run()
	}

	for hot := droppable + 2; hot > 0; hot-- { // each step makes more volumes due
		restart(hot, [][]fickle{{first}, {first}, {first, second}, {first, alias}}[random.IntN(4)]...)
		for range 4 {
			time.Sleep(time.Duration(random.Int64N(int64(2 * DefaultWait))))
			[]fickle{first, second}[random.IntN(2)].strike(random)
		}
	}
	first.heal()
	restart(1, first)
	time.Sleep(4 * settle)
	m.wantWhole()
}

func lastingCopies(m *member, number uint64, truth *bucket, places []fickle) (err error) {
	if len(places) == 2 && places[0].bucket == places[1].bucket {
		return fmt.Errorf("its two archives are one")
	}
	for _, place := range places {
		if place.rule.Load() {
			return fmt.Errorf("%v will expire it", place)
		}
		for _, kind := range []volume.Kind{volume.Common, volume.Seals, 0} {
			name := m.catalogue.At(number).Name(m.Genesis.ID(), kind)
			place.with(func() {
				if !slices.ContainsFunc(place.copies[name], func(c []byte) bool { return bytes.Equal(c, truth.copies[name][0]) }) {
					err = fmt.Errorf("%v has no true copy of its file %v", place, kind)
				}
			})
		}
	}
	return err
}
