// Package stack grows a goroutine's stack ahead of need.
package stack

// Grow gives the calling goroutine a stack of at least 16 KB. A goroutine starts with a few KB and doubles them as
// it needs, and each doubling walks and copies every frame. One that serves a call does that three times from
// deep in its handler. Called first, Grow does it once, while there is nothing to walk. See journal/cpu-a-trade.md.
//
//go:noinline
func Grow() {
	var frame [frameBytes]byte
	keep(&frame)
}

// GrowForArithmetic is Grow for a goroutine that will compute in the group, which takes 32 KB.
//
//go:noinline
func GrowForArithmetic() {
	var frames [2][frameBytes]byte
	keep(&frames[0])
}

const frameBytes = 12 << 10

//go:noinline
func keep(*[frameBytes]byte) {}
