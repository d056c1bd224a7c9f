package plain

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// nextSuffix ends the name of a version that is about to replace a file. The TypeScript client uses it too.
const nextSuffix = ".next"

// ReplaceUnless is Replace, unless keep says that the present content is to stay. Each caller voids the
// versions of those that may have asked already, so one that is paused after asking cannot undo a later write.
func ReplaceUnless(path string, data []byte, keep func() bool) error {
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	return place(path, data, old, func(from, to string) error {
		ours, dir := from+nextSuffix, filepath.Dir(to)
		if err := os.Rename(from, ours); err != nil {
			return err
		}
		defer os.Remove(ours)
		files, err := os.ReadDir(dir)
		for _, f := range files {
			if name := f.Name(); name != filepath.Base(ours) && strings.HasPrefix(name, filepath.Base(to)+".") && strings.HasSuffix(name, nextSuffix) {
				os.Remove(filepath.Join(dir, name))
			}
		}
		if err != nil || keep() {
			return err
		}
		return os.Rename(ours, to)
	})
}
