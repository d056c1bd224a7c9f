//go:build !linux

package disk

// Evict does nothing here. On Linux it drops a file's first bytes from the page cache.
func Evict(FS, string, int64) {}
