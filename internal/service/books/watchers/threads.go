package watchers

import (
	"runtime"
	"time"
)

// busyThreads lets a worker admit all its watchers in a few seconds, and push to them at the grid's peak.
const busyThreads = 4

// threadsFor returns how many threads a worker should run, given how many it runs and the cores that it has lately used.
// An idle one mostly wakes for a single ping, and more threads then spend a sixth more on waking each other.
func threadsFor(threads int, cores float64) int {
	switch {
	case cores > 0.3:
		return busyThreads
	case cores < 0.2:
		return 1
	}
	return threads
}

// adaptThreads follows threadsFor until the process ends.
func adaptThreads() {
	const every = time.Second
	most := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(most, busyThreads)) // a worker is started because watchers are arriving
	before := cpuTime()
	for range time.Tick(every) {
		spent := cpuTime()
		runtime.GOMAXPROCS(min(most, threadsFor(runtime.GOMAXPROCS(0), float64(spent-before)/float64(every))))
		before = spent
	}
}
