//go:build !linux && !darwin && !freebsd

package disk

func keepsOldBytes(string) string { return "" }

func inMemory(string) string { return "" }
