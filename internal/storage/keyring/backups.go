package keyring

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/storage/disk"
)

// TagName names the file by which tar, borg and restic leave a folder out under --exclude-caches, and kopia by default.
const TagName = "CACHEDIR.TAG"

const tag = "Signature: 8a477f597d28d172789f06886806bc55\n" +
	"# A sealed node's secrets lie here. Never back them up. This is no cache, so do not delete it either.\n"

// MarkAgainstBackups asks backup programs to pass over a node's secrets, as far as the file system allows.
// The key's folder is tagged only while it holds nothing but the node's keys and its data folder, since other files there may need a backup.
func MarkAgainstBackups(dir, keyFile, foundingKey string) {
	writeTag(dir)
	markNoDump(dir)
	keys := filepath.Dir(keyFile)
	entries, err := os.ReadDir(keys)
	isOther := func(e os.DirEntry) bool {
		name := e.Name()
		if sameFile(filepath.Join(keys, name), dir) {
			return false
		}
		return !strings.HasPrefix(name+".", filepath.Base(keyFile)+".") && !slices.Contains([]string{filepath.Base(foundingKey), TagName, "lost+found"}, name)
	}
	if err == nil && !slices.ContainsFunc(entries, isOther) {
		writeTag(keys)
	} else if filepath.Clean(dir) != keys && hasTag(keys) {
		os.Remove(filepath.Join(keys, TagName))
	}
	markNoDump(keyFile)
	markNoDump(foundingKey)
}

func hasTag(dir string) bool {
	found, _ := os.ReadFile(filepath.Join(dir, TagName))
	return string(found) == tag
}

func writeTag(dir string) {
	if !hasTag(dir) {
		_ = os.WriteFile(filepath.Join(dir, TagName), []byte(tag), 0o600) // the next start tries again
	}
}

// mark sets the flag on a file that has just been written.
func (f file) mark() {
	if f.fs == disk.OS {
		markNoDump(f.path)
	}
}

// replace durably sets the file's contents, which have their checksum.
func (f file) replace(data []byte) error {
	defer f.mark()
	return disk.ReplaceRaw(f.fs, f.path, data)
}
