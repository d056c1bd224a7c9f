package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// A headroom bounds the garbage that may pile up between two collections.
type headroom struct {
	bytes uint64
	// leastPercent of what is live is always allowed, so that a large heap is not collected without pause.
	leastPercent int
}

var (
	nodeHeadroom = headroom{96 << 20, 50}
	// A gateway's heap is large only under overload, when it may have a gigabyte live.
	gatewayHeadroom = headroom{256 << 20, 25}
)

// percent returns the GOGC that allows this much garbage, given the bytes that the collector multiplies it by.
func (h headroom) percent(ceiling int, scanned uint64) int {
	return min(ceiling, max(h.leastPercent, int(100*h.bytes/max(scanned, 1<<20))))
}

var pacing sync.Once

// defaultGOGC replaces Go's default of 100. A node's live heap is some tens of
// megabytes, so it would otherwise collect many times a second.
const defaultGOGC = 400

// paceCollector caps the garbage in bytes, where GOGC caps it as a multiple of
// what is live. A high GOGC saves CPU while the heap is small, but multiplies
// every burst, which is just when memory is short. So GOGC is only the ceiling.
func paceCollector(h headroom) {
	pacing.Do(func() {
		ceiling := debug.SetGCPercent(defaultGOGC)
		if os.Getenv("GOGC") == "" {
			ceiling = defaultGOGC
		}
		debug.SetGCPercent(ceiling)
		if ceiling <= h.leastPercent {
			return
		}
		var adjust func(struct{})
		adjust = func(struct{}) {
			// Stacks count towards the collector's goal, and a gateway has one for each connection.
			live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
			metrics.Read(live)
			debug.SetGCPercent(h.percent(ceiling, live[0].Value.Uint64()+live[1].Value.Uint64()))
			runtime.AddCleanup(new([32]byte), adjust, struct{}{}) // runs after the next collection
		}
		adjust(struct{}{})
	})
}
