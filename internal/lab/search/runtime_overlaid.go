//go:build overlaid

package search

import "time"

// overlaid says that the runtime is that of overlay.sh, without which no disk is slow and no clock is wrong.
//
// The build tag overlaid adds those two kinds of fault to storms. It is off because it needs a changed copy of Go's
// runtime, which is slow to build. Turn it on with `make storms-overlaid` after changing timeouts or the use of
// clocks. See journal/ci.md and docs/search.md.
const overlaid = true

// skewClock adds some nanoseconds to the wall clock of this goroutine, and of all that it starts.
func skewClock(by *int64) { time.SetSkew(by) }
