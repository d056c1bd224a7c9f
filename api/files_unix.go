//go:build unix

package api

import "syscall"

// openFileLimit returns how many files the process may have open.
func openFileLimit() uint64 {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 2 * maxWeight
	}
	return uint64(limit.Cur)
}
