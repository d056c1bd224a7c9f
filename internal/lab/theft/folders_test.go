package theft

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

func TestAMovedKeyLeavesNoTwinAndItsFolderIsMarked(t *testing.T) {
	t.Parallel()
	c := newStock(t, seats)
	p, epoch := c.Nodes()[0], c.state.Committee.Epoch
	from, to := c.KeyPath(p), filepath.Join(t.TempDir(), "key")
	t.Cleanup(func() { c.must(c.Kill(p)) })
	tagged := func(dir string) bool {
		tag, _ := os.ReadFile(filepath.Join(dir, keyring.TagName))
		return bytes.HasPrefix(tag, []byte("Signature: 8a477f597d28d172789f06886806bc55"))
	}
	if !tagged(c.DataDir(p)) || tagged(filepath.Dir(from)) {
		t.Error("backups are to pass over the data folder, and not one that holds the config")
	}

	c.must(c.Kill(p))
	c.must(os.Rename(from, to))
	config, err := os.ReadFile(c.ConfigPath(p))
	c.must(err)
	c.must(os.WriteFile(c.ConfigPath(p), regexp.MustCompile(`(?m)^key = .*`).ReplaceAll(config, fmt.Appendf(nil, "key = %q", to)), 0o600))
	c.must(c.Start(p))
	c.eventually(func() error {
		if _, err := os.Stat(keyring.TwinPath(from, epoch)); err == nil {
			return fmt.Errorf("a twin is left beside %s", from)
		}
		return nil
	})
	c.must(disk.Verify(disk.OS, keyring.TwinPath(to, epoch)))
	if !tagged(filepath.Dir(to)) {
		t.Error("backups are not told to pass over a folder that holds only the node's keys")
	}
}
