//go:build !unix

package plain

import (
	"io/fs"
	"os"
)

// CopyAccess does nothing on these systems, where a file takes its access from its folder.
func CopyAccess(*os.File, fs.FileInfo) {}
