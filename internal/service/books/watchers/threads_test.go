package watchers

import "testing"

func TestAWorkerHasMoreThreadsOnlyWhileItIsBusy(t *testing.T) {
	threads := 1
	for i, step := range []struct {
		cores float64
		want  int
	}{{0.1, 1}, {0.25, 1}, {0.9, busyThreads}, {3, busyThreads}, {0.25, busyThreads}, {0.1, 1}} {
		threads = threadsFor(threads, step.cores)
		if threads != step.want {
			t.Errorf("at step %d, %v cores give %d threads", i, step.cores, threads)
		}
	}
}
