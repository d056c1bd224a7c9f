// Package bubble runs tests in simulated time, in a way that the race detector survives.
//
// In Go 1.26 all the timers of a testing/synctest bubble share one context of the race detector. If
// two threads fire such timers at once they corrupt it, and the program crashes (golang/go#78156).
// So under the race detector a bubble gets one thread. Races are still found, because the detector
// looks at how accesses are synchronised, and not at whether they overlapped.
package bubble

import (
	"os"
	"runtime"
	"testing"
	"testing/synctest"

	"tidewater.example/sealed/internal/base/testkit/rerun"
)

// Test is synctest.Test, which nothing else may call.
//
// Under the race detector, a parallel test cannot take threads away from the others. So all of it is
// run again in a process of its own, and ends here: it fails if it failed there, and is otherwise
// marked as skipped, with that process's output as the reason.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	if raceDetector && runtime.GOMAXPROCS(0) > 1 {
		if parallel(t) {
			finishElsewhere(t)
		}
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, f)
}

// parallel reports whether t or one of its ancestors has called Parallel. Setenv panics just then.
func parallel(t *testing.T) (is bool) {
	defer func() { is = recover() != nil }()
	t.Setenv("SEALED_IN_A_BUBBLE", "1")
	return false
}

func finishElsewhere(t *testing.T) {
	t.Helper()
	output, err := rerun.Alone(t, "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	if err != nil || !rerun.Passed(t.Name(), output) {
		t.Fatalf("it did not pass in a process of its own (%v):\n%s", err, output)
	}
	t.Skipf("it passed in a process of its own:\n%s", output)
}
