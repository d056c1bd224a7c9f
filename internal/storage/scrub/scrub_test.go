package scrub

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A history of 100 blocks and two index files, each a megabyte, that logs what is checked.
type history struct {
	pace    func(int) error
	delay   time.Duration // of each read
	failAt  uint64        // the next check of this height fails
	awayAt  uint64        // the next check of this height finds its archive down
	rotten  uint64        // each check of this height finds damage
	stagger Stagger
	checked []uint64
	synced  int // how many checks came before the last Sync
}

func (h *history) Height() uint64                       { return 100 }
func (h *history) Tables() ([]uint64, error)            { return []uint64{101, 102}, nil }
func (h *history) CheckTable(n uint64) ([]error, error) { return h.CheckHeight(n) }

func (h *history) Sync() error { h.synced = len(h.checked); return nil }

func (h *history) CheckHeight(n uint64) ([]error, error) {
	if n == h.failAt {
		h.failAt = 0
		return nil, errors.New("too many open files")
	}
	if n == h.awayAt {
		h.awayAt = 0
		return nil, ErrPassedOver
	}
	time.Sleep(h.delay)
	if err := h.pace(1e6); err != nil {
		return nil, err
	}
	h.checked = append(h.checked, n)
	if n == h.rotten {
		return []error{errors.New("rot")}, nil
	}
	return nil, nil
}

// scrubFor runs a new Scrub for a while, at a megabyte a second and one pass an hour.
func (h *history) scrubFor(d time.Duration, fs *disktest.Mem) *Scrub {
	s := New(Config{
		Options: Options{BytesPerSecond: 1e6, Every: time.Hour}, FS: fs, Path: "/scrub", Log: slog.New(slog.DiscardHandler),
		Stagger:    h.stagger,
		NewChecker: func(pace func(int) error) Checker { h.pace = pace; return h },
	})
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	s.Run(ctx)
	return s
}

func TestTheScrubKeepsToItsRateAndYieldsToABusyDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for delay, want := range map[time.Duration]int{0: 40, time.Second: 10} {
			h := history{delay: delay}
			h.scrubFor(40500*time.Millisecond, disktest.NewMem())
			if len(h.checked) != want {
				t.Errorf("with reads of %v, %d MB were read in 40 s, want %d", delay, len(h.checked), want)
			}
		}
	})
}

func TestTheScrubResumesAndSkipsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, fs := history{failAt: 50, rotten: 20}, disktest.NewMem()
		if s := h.scrubFor(25500*time.Millisecond, fs); s.place.progress() != 0.25 || h.synced < 20 {
			t.Errorf("the progress is %v, and what %d checks found is durable", s.place.progress(), h.synced)
		}
		for range 10 {
			h.scrubFor(25500*time.Millisecond, fs)
		}
		var pass []uint64
		for n := range uint64(102) {
			pass = append(pass, n+1)
		}
		if !slices.Equal(h.checked, pass) {
			t.Fatalf("within the hour it checked %v", h.checked)
		}
		h.scrubFor(time.Hour, fs)
		if !slices.Equal(h.checked, slices.Repeat(pass, 2)) {
			t.Fatalf("after the hour it has made %d checks", len(h.checked))
		}
		if err := disktest.Flip(fs, "/scrub", 9); err != nil {
			t.Fatal(err)
		}
		h.scrubFor(5*time.Minute, fs)
		if !slices.Equal(h.checked, slices.Repeat(pass, 3)) {
			t.Fatalf("with its place damaged it has made %d checks", len(h.checked))
		}
	})
}

func TestAClockThatIsPutBackDuringAPassDoesNotEndTheScrub(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var h history
		s := h.scrubFor(10*time.Second, disktest.NewMem())
		s.place.beganMs += 365 * 24 * 60 * 60 * 1000
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		if s.Run(ctx); len(h.checked) < 2*102 {
			t.Errorf("in two periods it has made %d checks", len(h.checked))
		}
	})
}

func TestAPassThatMissedTheArchiveDoesNotCountAndIsRepeated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, fs := history{awayAt: 5}, disktest.NewMem()
		h.scrubFor(10500*time.Millisecond, fs)
		if s := h.scrubFor(2*time.Minute, fs); len(h.checked) != 101 || s.place.finishedMs > s.place.beganMs {
			t.Errorf("after %d checks its place is %+v", len(h.checked), s.place)
		}
		if s := h.scrubFor(10*time.Minute, fs); len(h.checked) != 101+102 || s.place.finishedMs < s.place.beganMs {
			t.Errorf("after %d checks its place is %+v", len(h.checked), s.place)
		}
	})
}
