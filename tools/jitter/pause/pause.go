//go:build linux

// Package pause stops threads at random, as a crowded machine does. Jitter's overlay calls it.
package pause

import (
	"math/rand/v2"
	"syscall"
	"time"
)

// dueAt has, for each site, the time in milliseconds before which it does not pause. So a site that is
// passed once pauses as often as one in a hot loop, and the tests stay about as fast as they were.
var dueAt [1 << 15]int64

// At may pause its caller's thread. It goes by the real clock, even in simulated time.
//
// It uses no lock and no atomic, because the race detector would take those for synchronisation between the callers.
//
//go:norace
func At(site int) {
	var clock syscall.Timeval
	syscall.Gettimeofday(&clock)
	now, due := clock.Nano()/1e6, &dueAt[site%len(dueAt)]
	if now < *due {
		return
	}
	if rand.IntN(3) != 0 {
		*due = now + 20
		return
	}
	*due = now + 500
	length := 300*time.Microsecond + rand.N(2*time.Millisecond)
	if rand.IntN(8) == 0 {
		length *= 12
	}
	left := syscall.NsecToTimespec(length.Nanoseconds())
	for syscall.Nanosleep(&left, &left) == syscall.EINTR {
	}
}
