package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/storage/plain"
)

// Locate checks a path that was given for a setting, and makes a relative one count from base.
// It leaves an empty one empty.
func Locate(setting string, path *string, base string) error {
	given, place, err := lead(setting, *path, base)
	if err != nil || given == "" {
		return err
	}
	asText := absolute(given)
	switch {
	case sameFile(filepath.Dir(place), filepath.Dir(asText)) && sameFile(place, asText):
		*path = filepath.Clean(given)
	case holdsData(asText) && !holdsData(place): // starting afresh would abandon that data
		return fmt.Errorf("%s: %q leads through a symbolic link to %s, which holds nothing, and not to %s; move that there, or write the path in full", setting, *path, place, asText)
	default:
		*path = place
	}
	return nil
}

// lead returns a path as it counts from base, and its full name. It looks at nothing beyond the last "..".
func lead(setting, path, base string) (given, place string, err error) {
	switch {
	case strings.HasPrefix(path, "~") || strings.HasPrefix(path, "$"):
		return "", "", fmt.Errorf("%s: is %q, but only a shell expands %c; write the path in full, or as %q if that is its true name", setting, path, path[0], "./"+path)
	case path != strings.TrimSpace(path):
		return "", "", fmt.Errorf("%s: is %q; remove the white space around the path", setting, path)
	case path == "":
		return "", "", nil
	}
	if !filepath.IsAbs(path) && base != "" {
		path = base + string(filepath.Separator) + path // Join would cancel a link against a ".." after it
	}
	if place, err = plain.Abs(path); err != nil {
		return "", "", fmt.Errorf("%s: %v", setting, err)
	}
	return path, place, nil
}

// holdsData reports whether a path names a file or a folder that is not empty.
func holdsData(path string) bool {
	if entries, err := os.ReadDir(path); err == nil {
		return len(entries) > 0
	}
	info, err := os.Stat(path)
	return err == nil && info.Size() > 0
}

// folderOf is filepath.Dir, but does not cancel a link against a ".." after it.
func folderOf(path string) string {
	dir, _ := filepath.Split(path)
	return dir + "."
}

// inside reports whether emptying dir would take away the file at path, its name, or the files beside that name.
func inside(dir, path string) bool {
	for _, dir := range []string{absolute(dir), resolved(dir)} {
		for _, path := range []string{absolute(path), resolved(filepath.Dir(path)), resolved(path)} {
			if rest, err := filepath.Rel(dir, path); err == nil && filepath.IsLocal(rest) {
				return true
			}
		}
	}
	return false
}

// sameFile reports whether two paths lead to one file, which need not exist yet.
func sameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second) || resolved(a) == resolved(b)
}

// resolved returns where a path leads. If that cannot be told, neither can the path be opened, which is reported then.
func resolved(path string) string {
	target, err := plain.Resolve(path)
	if err != nil {
		return absolute(path)
	}
	return target
}

func absolute(path string) string {
	if full, err := filepath.Abs(path); err == nil {
		return full
	}
	return path
}
