package watermark

import (
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/sealed/internal/storage/disk"
)

// ErrReturned says that another watermark has taken the place of the open one, and may know more. That
// happens when the key's volume is mounted under a running node. The node must stop, and start from that file.
var ErrReturned = errors.New("a watermark has appeared that this run did not start from, as when a volume is mounted late; " +
	"it is left as it is, so start the node again")

// supersedes reports whether nothing is lost if m is written over found.
func (m *Mark) supersedes(found *Mark) bool {
	foundIsFurther := found.Height > m.Height || found.Decrees > m.Decrees || found.Epochs > m.Epochs || found.Signed > m.Signed
	switch {
	case found.owner != m.owner:
		return !found.used()
	case foundIsFurther, m.Unsure && !found.Unsure:
		return false
	case m.Epochs > found.Epochs, m.Signed > found.Signed:
		return true
	}
	// Both have signed at the same height, and only the count of writes orders the rounds there.
	return m.serial >= found.serial && (m.recorded || !found.recorded)
}

// used reports whether a mark's owner has done more than start.
func (m *Mark) used() bool { return m.Height > 0 || m.Signed > 0 }

// replaceIfDisplaced writes the file anew if the open one is no longer the one that a start would read.
// It first reads whatever has the name now, and fails rather than destroy what m does not know. The caller holds f.mu.
func (f *File) replaceIfDisplaced(m *Mark) error {
	if !errors.Is(disk.Named(f.fs, f.path, f.file), disk.ErrDisplaced) {
		return nil
	}
	folder := Pin(f.fs, f.path)
	found, err := read(f.fs, f.path)
	switch {
	case f.keeper.KeysAreAway():
		return nil // the open file is the one that comes back with the volume, so it stays the current one, whatever lies beneath
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, disk.ErrCorrupt):
	case err != nil:
		return fmt.Errorf("reading the file that has replaced %s: %w", f.path, err)
	case !m.supersedes(&found):
		return fmt.Errorf("%s: %w", f.path, ErrReturned)
	}
	f.mended = true
	return f.replace(folder, m)
}

// checkFolder comes before any change to a file beside the watermark. It fails if those files now belong to
// a watermark that has returned. While the watermark is in its place, it waits for no other write.
func (f *File) checkFolder() error {
	if disk.Named(f.fs, f.path, *f.opened.Load()) == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.broken == nil {
		f.broken = f.replaceIfDisplaced(f.mark.Load())
	}
	return f.broken
}
