package proofs

import (
	"os"

	"golang.org/x/sys/unix"
)

// punch turns some bytes of a file into a hole, which reads as zeros.
func punch(f *os.File, offset, length int64) error {
	for {
		if err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length); err != unix.EINTR {
			return os.NewSyscallError("fallocate", err)
		}
	}
}
