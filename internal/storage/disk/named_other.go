//go:build !unix

package disk

import "io/fs"

func differ(_, _ fs.FileInfo) bool { return false }
