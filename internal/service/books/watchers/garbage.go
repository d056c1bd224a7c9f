package watchers

import (
	"runtime/debug"
	"sync/atomic"
	"time"
)

// The garbage that a worker keeps, as a percentage of its heap. That heap is nearly all connections, and each collection
// scans every one of them. An idle worker keeps little, and at the grid's peak that would take a third of its CPU.
const idleGarbage, busyGarbage = 15, 50

// garbageFor returns the percentage that a worker should keep, given the one that it keeps and the trades in the last second's news.
func garbageFor(percent int, trades int64) int {
	switch {
	case trades > 4000:
		return busyGarbage
	case trades < 1000:
		return idleGarbage
	}
	return percent
}

// adaptGarbage follows garbageFor until the process ends. It takes each second's trades from a count.
func adaptGarbage(trades *atomic.Int64) {
	percent := idleGarbage
	debug.SetGCPercent(percent)
	for range time.Tick(time.Second) {
		if next := garbageFor(percent, trades.Swap(0)); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}
