package disk

import "golang.org/x/sys/unix"

// exchange implements exchanger. Some file systems, such as NFS, cannot do it.
func (private) exchange(a, b string) bool {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE) == nil
}
