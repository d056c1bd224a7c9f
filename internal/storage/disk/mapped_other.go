//go:build !unix

package disk

// BlankMapped does nothing on this system, where no read bypasses the page cache.
func BlankMapped(FS, string) {}
