//go:build !amd64 || purego

package wipe

func zeroRegisters() {}
