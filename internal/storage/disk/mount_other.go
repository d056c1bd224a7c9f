//go:build unix && !linux

package disk

func isMountRoot(string) bool { return false }
