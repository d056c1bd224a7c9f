//go:build !linux && !darwin && !freebsd

package disk

func keepsOldBytes(string) string { return "" }
