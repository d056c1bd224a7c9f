package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
)

// A headroom bounds the garbage that may pile up between two collections.
type headroom struct {
	bytes uint64
	// leastPercent of what is live is always allowed, so that a large heap is not collected without pause.
	leastPercent int
	// spareBytes may hold garbage too, up to sparePercent of what is live, and as far as both fit in spareUpTo.
	spareBytes uint64
	// whileBusy cuts bytes to what the process allocates in a second, so that an idle one stays small.
	whileBusy bool
}

var nodeHeadroom = headroom{bytes: 96 << 20, leastPercent: 50}

// gatewayHeadroom returns the headroom of a gateway that has so many bytes of memory. Every collection scans
// all of a gateway's connections, so a gateway with thousands spends spare memory on collecting less often.
// See journal/collector.md.
func gatewayHeadroom(usable uint64) headroom {
	return headroom{bytes: 256 << 20, leastPercent: 25, spareBytes: usable / 16}
}

// officeHeadroom returns the headroom of an office that has so many bytes of memory. At 20,000 deals a second it
// allocates over a gigabyte a second, and would collect five times in each. See journal/an-office-at-the-crest.md.
func officeHeadroom(usable uint64) headroom {
	return headroom{bytes: min(usable/16, 1<<30), leastPercent: 100, whileBusy: true}
}

// PaceOfficesCollector lets an office spend spare memory on collecting less often, while it is busy.
func PaceOfficesCollector() { paceCollector(officeHeadroom(usableMemory())) }

// after returns the headroom of a process that has just allocated so many bytes in so long.
func (h headroom) after(allocated uint64, elapsed time.Duration) headroom {
	if h.whileBusy {
		h.bytes = min(h.bytes, uint64(float64(allocated)/max(elapsed, time.Millisecond).Seconds()))
	}
	return h
}

// sparePercent bounds the garbage that spare memory may hold, as a share of what is live. It is
// about the most that keeps a gateway within its target of 1.5 GB at the grid's peak.
const sparePercent = 75

// spareUpTo is the heap past which no memory is spare. A backlog would otherwise take a gateway past 2 GB, with garbage for two fifths.
const spareUpTo = 1400 << 20

// percent returns the GOGC that allows this much garbage, given the bytes that the collector multiplies it by.
func (h headroom) percent(ceiling int, scanned uint64) int {
	share := func(bytes uint64) int { return int(100 * bytes / max(scanned, 1<<20)) }
	spare := min(h.spareBytes, spareUpTo-min(scanned, spareUpTo))
	return min(ceiling, max(h.leastPercent, share(h.bytes), min(sparePercent, share(spare))))
}

// usableMemory returns the least of the machine's memory, the control group's limit and GOMEMLIMIT,
// in bytes. It returns 0 if the machine's memory is unknown.
func usableMemory() uint64 {
	usable := min(memory.TotalMemory(), uint64(debug.SetMemoryLimit(-1))) // a negative limit only reads
	if limit, err := memlimit.FromCgroup(); err == nil {
		return min(usable, limit)
	}
	return usable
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
		var allocated uint64
		var adjusted time.Time
		adjust = func(struct{}) {
			// Stacks count towards the collector's goal, and a gateway has one for each connection.
			heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
			metrics.Read(heap)
			now := h.after(heap[2].Value.Uint64()-allocated, time.Since(adjusted))
			allocated, adjusted = heap[2].Value.Uint64(), time.Now()
			debug.SetGCPercent(now.percent(ceiling, heap[0].Value.Uint64()+heap[1].Value.Uint64()))
			runtime.AddCleanup(new([32]byte), adjust, struct{}{}) // runs after the next collection
		}
		adjust(struct{}{})
	})
}
