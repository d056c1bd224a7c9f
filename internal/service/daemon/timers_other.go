//go:build !linux

package daemon

// RelaxTimers does nothing on this system.
func RelaxTimers() {}
