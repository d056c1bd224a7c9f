package wipe

import "unsafe"

// Busy zeroes bytes that a goroutine which hangs in a disk's call may yet use. That race is
// meant: the caller must make sure that zeros, or half of them, can do no harm there.
//
//go:norace
func Busy(secret []byte) {
	for i := range secret {
		secret[i] = 0
	}
}

// BusyValue is Busy for a value that holds no pointer. It does nothing to nil.
func BusyValue[T any](secret *T) {
	if secret != nil {
		Busy(unsafe.Slice((*byte)(unsafe.Pointer(secret)), unsafe.Sizeof(*secret)))
	}
}
