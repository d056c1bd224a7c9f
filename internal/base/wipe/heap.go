package wipe

import (
	"runtime"
	"sync/atomic"
	"time"
)

// soon lets the several erasures of one handover share a collection.
const soon = 5 * time.Second

var due atomic.Bool

// Heap returns once every object that nothing refers to has been overwritten.
func Heap() {
	if enabled {
		runtime.GC()
	}
}

// HeapSoon has Heap called within five seconds. An idle process would otherwise wait for two minutes.
func HeapSoon() {
	if enabled && !due.Swap(true) {
		time.AfterFunc(soon, func() {
			due.Store(false)
			Heap()
		})
	}
}
