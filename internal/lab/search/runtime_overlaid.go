//go:build overlaid

package search

import "time"

// overlaid says that the runtime is that of overlay.sh, without which no disk is slow and no clock is wrong.
const overlaid = true

// skewClock adds some nanoseconds to the wall clock of this goroutine, and of all that it starts.
func skewClock(by *int64) { time.SetSkew(by) }
