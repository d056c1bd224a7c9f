// Package monotonic turns times into integers that an atomic can hold, and back. Unlike
// Unix times they keep their distances when the machine's clock is set. They mean nothing to another process.
package monotonic

import "time"

var origin = time.Now()

// Nanos returns t in nanoseconds from an instant decades ago, so that zero can stand for never.
func Nanos(t time.Time) int64 { return origin.UnixNano() + int64(t.Sub(origin)) }

// Now returns the Nanos of this moment.
func Now() int64 { return Nanos(time.Now()) }

// Time is the inverse of Nanos.
func Time(nanos int64) time.Time { return origin.Add(time.Duration(nanos - origin.UnixNano())) }

// Since returns how long ago that was.
func Since(nanos int64) time.Duration { return time.Since(Time(nanos)) }
