package daemon

import (
	"os"
	"syscall"
)

// forbidDumps keeps a crash from writing the process's keys to a disk, where nothing would erase them.
func forbidDumps() error {
	// Linux ignores the limit if it pipes dumps to a program, so they are also told to hold no memory.
	// Other systems have no such file.
	_ = os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0)
	return syscall.Setrlimit(syscall.RLIMIT_CORE, new(syscall.Rlimit))
}
