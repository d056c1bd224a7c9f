//go:build !unix

package plain

import (
	"io/fs"
	"os"
)

// copyAccess does nothing on these systems, where a file takes its access from its folder.
func copyAccess(*os.File, fs.FileInfo) {}
