// Package planted shows that the lab's checks can fail. Its test builds the real
// system with one bug at a time, laid over the source by the compiler, and
// requires a small run to name the promise that the bug breaks:
//
//	make test-planted
//
// The lab is in the same binary and gets the bug too, so a check that trusted the
// code under test would miss it.
package planted
