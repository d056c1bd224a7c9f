//go:build !unix

package api

// openFileLimit returns a number that never binds, since this system has no such limit.
func openFileLimit() uint64 { return 2 * maxWeight }
