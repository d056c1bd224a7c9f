package plain

import (
	"path/filepath"
	"strings"
)

// Abs is filepath.Abs, but takes ".." as the system does. After a symbolic link, in the path or in the name
// of the working folder, that leads to the parent of the link's target. Links after the last ".." are kept.
func Abs(path string) (string, error) {
	const up = "/../"
	at := strings.LastIndex("/"+filepath.ToSlash(path)+"/", up)
	if at < 0 {
		return filepath.Abs(path)
	}
	split := at + len("..")
	parent, err := Resolve(path[:split])
	return filepath.Join(parent, path[split:]), err
}
