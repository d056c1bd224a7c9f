package config

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Any call that follows a link moves its time of access.
func TestLoadingAConfigDoesNotLookAtAnArchive(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Mkdir("node", 0o700), os.Symlink(t.TempDir(), "mount"), unix.Lutimes("mount", make([]unix.Timeval, 2))); err != nil {
		t.Fatal(err)
	}
	followed := func() bool {
		var info unix.Stat_t
		return unix.Lstat("mount", &info) != nil || info.Atim.Sec != 0
	}
	if _, err := LoadNode(written(t, "node/node.toml", goodNode+"archives = ['../mount/old']")); err != nil || followed() {
		t.Fatalf("it looked at the mount, which may hang, or else failed: %v", err)
	}
	if _, err := os.Stat("mount"); err == nil && !followed() {
		t.Skip("this file system keeps no times of access")
	}
}
