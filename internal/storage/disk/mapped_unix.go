//go:build unix

package disk

import (
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// BlankMapped fills a small file with zeros through a memory mapping. A read by [Verify] holds the
// file's lock until the device answers. A write waits for that lock, and a store to a mapping does not.
//
// It reports no failure, so it must be followed by [Blank] or [Shred], which do.
func BlankMapped(fsys FS, path string) {
	f, _ := openExisting(fsys, path)
	if f == nil {
		return
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || f.Fd() == vfs.InvalidFd {
		return
	}
	pages, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return
	}
	defer unix.Munmap(pages)
	// A bad sector or a full disk shows as a memory fault, which would otherwise end the process.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	clear(pages)
}
