//go:build !purego

package wipe

import "golang.org/x/sys/cpu"

func zeroRegisters() {
	if cpu.X86.HasAVX512F {
		zeroHighVectors()
	}
	if cpu.X86.HasAVX {
		zeroLowVectors()
	}
}

func zeroLowVectors()
func zeroHighVectors()
