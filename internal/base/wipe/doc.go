// Package wipe erases the copies of secrets that no variable names.
//
// Zeroing a key leaves every copy that the compiler, the runtime or a library has made of it, and
// all that was computed from it. This package deals with each place where those can lie:
//
//   - Freed objects. [Enable] has the collector overwrite whatever it frees. [Heap] and [HeapSoon] make it run.
//   - Stacks. [Stack] zeroes all that a function has used. It makes room first, because a stack that
//     grows is copied, and the old one is left as it was. Enable keeps stacks from shrinking, for the same reason.
//   - Registers. Stack zeroes the vector registers on amd64. Enable turns off preemption by signals,
//     each of which saves the registers to memory that Go cannot reach.
//
// Two duties remain with the caller: to touch secrets only inside Stack, which does not reach into a new
// goroutine, and to zero or drop what it keeps. journal/erasing-memory.md has the other designs, and the cost.
package wipe
