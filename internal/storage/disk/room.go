package disk

import (
	"errors"
	"syscall"
)

// NoRoom reports whether an error says that the disk is full, or that the user's quota is used up.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
