//go:build !linux

package keyring

func markNoDump(string) {}
