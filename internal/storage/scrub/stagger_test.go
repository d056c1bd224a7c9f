package scrub

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func numbers(first, last uint64) (all []uint64) {
	for n := first; n <= last; n++ {
		all = append(all, n)
	}
	return all
}

func TestAWrappedPassCoversEveryHeightAcrossRestarts(t *testing.T) {
	for fraction, skipped := range map[float64]uint64{0.015: 1, 0.5: 50, 0.75: 75, 0.9999: 99} {
		bubble.Test(t, func(t *testing.T) {
			h, fs := history{failAt: 1, stagger: Stagger{Height: fraction}}, disktest.NewMem()
			for range 10 {
				h.scrubFor(25500*time.Millisecond, fs)
				h.stagger.Height = 0.3 // as if another node had taken the folder over
			}
			if want := slices.Concat(numbers(skipped+1, 100), numbers(1, skipped), numbers(101, 102)); !slices.Equal(h.checked, want) {
				t.Errorf("beginning at %v of the history, it checked %v", fraction, h.checked)
			}
		})
	}
}

func TestAPassFromBeforeTheStaggerIsFinished(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		file := []byte{1}
		for _, field := range []uint64{nowMs(), nowMs(), 40, 100, 0} {
			file = binary.BigEndian.AppendUint64(file, field)
		}
		h, fs := history{stagger: Stagger{Height: 0.7}}, disktest.NewMem()
		if err := disk.Replace(fs, "/scrub", append(file, 1)); err != nil {
			t.Fatal(err)
		}
		h.scrubFor(5*time.Minute, fs)
		if !slices.Equal(h.checked, numbers(41, 102)) {
			t.Errorf("it checked %v", h.checked)
		}
	})
}

// A watched history reports each check of one height.
type watched struct {
	history
	seen func()
}

func (w *watched) CheckHeight(n uint64) ([]error, error) {
	if n == 37 {
		w.seen()
	}
	return w.history.CheckHeight(n)
}

// meanWait runs the scrubs of nodes that start together. It returns how long damage that strikes one
// block on all of them, at a random moment, waits on average until the first of them reads it.
func meanWait(nodes int, pass time.Duration, staggerOf func([32]byte) Stagger) time.Duration {
	period := max(pass, DefaultEvery)
	ctx, cancel := context.WithTimeout(context.Background(), 4*period)
	defer cancel()
	var mu sync.Mutex
	var reads []time.Duration
	var running sync.WaitGroup
	began := time.Now()
	for i := range nodes {
		w := &watched{seen: func() {
			mu.Lock()
			defer mu.Unlock()
			reads = append(reads, time.Since(began))
		}}
		s := New(Config{
			Options: Options{BytesPerSecond: int(102e6 / pass.Seconds())}, Stagger: staggerOf([32]byte{byte(i)}),
			FS: disktest.NewMem(), Path: "/scrub", Log: slog.New(slog.DiscardHandler),
			NewChecker: func(pace func(int) error) Checker { w.pace = pace; return w },
		})
		running.Go(func() { s.Run(ctx) })
	}
	running.Wait()
	var squares float64
	for i := range reads[1:] {
		gap := float64(reads[i+1] - reads[i])
		squares += gap * gap
	}
	return time.Duration(squares / 2 / float64(reads[len(reads)-1]-reads[0])).Round(time.Minute)
}

// Of 600 nodes, 197 make up 21 pools. A trade is lost only once 43 pools have lost it.
func TestDamageThatManyNodesShareIsSoonFound(t *testing.T) {
	for _, pass := range []time.Duration{time.Hour, 34 * 24 * time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			inStep, staggered := meanWait(2, pass, func([32]byte) Stagger { return Stagger{} }), meanWait(197, pass, StaggerOf)
			t.Logf("with passes of %v, damage waits %v for nodes in step, and %v for staggered ones", pass, inStep, staggered)
			if staggered > inStep/50 {
				t.Error("staggered nodes are not 50 times as quick")
			}
		})
	}
}
