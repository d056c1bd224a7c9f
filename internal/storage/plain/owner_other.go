//go:build !linux

package plain

// AsOwnerOf only writes, since these systems give one thread no rights of its own. Run a member's commands as the profile's owner there.
func AsOwnerOf(_ []string, write func() error) error { return write() }

// BecomeOwnerOf does nothing, likewise.
func BecomeOwnerOf(...string) (uid int, _ error) { return 0, nil }
