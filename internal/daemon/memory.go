package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// How much garbage may pile up between two collections.
const (
	nodeGarbage    = 96 << 20
	gatewayGarbage = 256 << 20
)

var pacing sync.Once

// defaultGOGC replaces Go's default of 100. A node's live heap is some tens of
// megabytes, so it would otherwise collect many times a second.
const defaultGOGC = 400

// paceCollector caps the garbage in bytes, where GOGC caps it as a multiple of
// what is live. A high GOGC saves CPU while the heap is small, but multiplies
// every burst, which is just when memory is short. So GOGC is only the ceiling.
func paceCollector(garbage uint64) {
	pacing.Do(func() {
		const least = 50
		ceiling := debug.SetGCPercent(defaultGOGC)
		if os.Getenv("GOGC") == "" {
			ceiling = defaultGOGC
		}
		debug.SetGCPercent(ceiling)
		if ceiling <= least {
			return
		}
		var adjust func(struct{})
		adjust = func(struct{}) {
			live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
			metrics.Read(live)
			debug.SetGCPercent(max(least, int(min(uint64(ceiling), 100*garbage/max(live[0].Value.Uint64(), 1)))))
			runtime.AddCleanup(new([32]byte), adjust, struct{}{}) // runs after the next collection
		}
		adjust(struct{}{})
	})
}
