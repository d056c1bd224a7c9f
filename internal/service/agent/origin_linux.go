package agent

import (
	"fmt"
	"syscall"
)

// identityOf returns a file's inode and the time of its last change, which no program can set.
func identityOf(path string) (string, error) {
	var s syscall.Stat_t
	err := syscall.Stat(path, &s)
	return fmt.Sprint(s.Ino, s.Ctim.Nano()), err
}
