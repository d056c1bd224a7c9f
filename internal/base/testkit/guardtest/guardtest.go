//go:build linux

// Package guardtest gives tests memory that lies between pages which cannot be
// touched, so that assembly which strays by one byte crashes.
package guardtest

import (
	"os"
	"syscall"
	"testing"
	"unsafe"
)

// Bytes returns at least size bytes of zeros. A guard page comes just before the
// first and just after the last. They last until the test ends.
func Bytes(t *testing.T, size int) []byte {
	t.Helper()
	page := os.Getpagesize()
	size = (size + page - 1) / page * page
	mapped, err := syscall.Mmap(-1, 0, size+2*page, syscall.PROT_NONE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Munmap(mapped) })
	usable := mapped[page : page+size]
	if err := syscall.Mprotect(usable, syscall.PROT_READ|syscall.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return usable
}

// A Side says which end of a value touches a guard page.
type Side bool

const (
	Start Side = false
	End   Side = true
)

// New returns a zero T with a guard page on one side. The collector does not see
// pointers that are stored in it.
func New[T any](t *testing.T, side Side) *T {
	t.Helper()
	size := int(unsafe.Sizeof(*new(T)))
	memory := Bytes(t, size)
	if side == End {
		memory = memory[len(memory)-size:]
	}
	return (*T)(unsafe.Pointer(&memory[0]))
}
