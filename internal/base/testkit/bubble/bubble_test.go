package bubble

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/rerun"
)

// A timer that fell due while nobody waited for it is fired by whoever reads it.
func readDueTimersAtOnce(*testing.T) {
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			for range 4000 {
				timer := time.NewTimer(time.Second)
				time.Sleep(2 * time.Second)
				<-timer.C
			}
		})
	}
	readers.Wait()
}

func TestTimersThatFallDueTogetherCrashNothing(t *testing.T) {
	threads := runtime.GOMAXPROCS(0)
	t.Run("alone", func(t *testing.T) { Test(t, readDueTimersAtOnce) })
	t.Run("beside others", func(t *testing.T) {
		t.Parallel()
		Test(t, readDueTimersAtOnce)
	})
	if now := runtime.GOMAXPROCS(0); now != threads {
		t.Errorf("%d threads of %d are left for the other tests", now, threads)
	}
}

func TestFailuresAndRacesInABubbleAreReported(t *testing.T) {
	const variable = "SEALED_BUBBLE_FAULT"
	faults := map[string]func(*testing.T){"a planted failure": func(t *testing.T) { t.Error("a planted failure") }}
	if raceDetector {
		faults["DATA RACE"] = func(*testing.T) {
			var writers sync.WaitGroup
			count := 0
			writers.Go(func() { count++ })
			writers.Go(func() { count++ })
			writers.Wait()
		}
	}
	for _, way := range []string{"alone", "beside others"} {
		t.Run(way, func(t *testing.T) {
			if way != "alone" {
				t.Parallel()
			}
			if fault := faults[os.Getenv(variable)]; fault != nil {
				Test(t, fault)
				return
			}
			for symptom := range faults {
				output, err := rerun.Alone(t, variable+"="+symptom, "GOMAXPROCS=2")
				if err == nil || !bytes.Contains(output, []byte(symptom)) {
					t.Errorf("%s was not reported (%v):\n%s", symptom, err, output)
				}
			}
		})
	}
}

func TestNoOtherPackageStartsABubble(t *testing.T) {
	const root = "../../../.."
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || entry.Name() == ".git" && entry.IsDir() || path == filepath.Join(root, "internal", "base", "testkit", "bubble")) {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		source, err := os.ReadFile(path)
		if bytes.Contains(source, []byte("synctest.Test(")) {
			t.Errorf("%s calls synctest.Test, and should call bubble.Test", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
