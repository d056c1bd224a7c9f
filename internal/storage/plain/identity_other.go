//go:build !linux

package plain

import "os"

// Identity returns 0, so outside Linux a copy of a file passes for its original.
func Identity(*os.File) uint64 { return 0 }
