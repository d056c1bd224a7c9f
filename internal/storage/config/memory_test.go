package config

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeRefusesAFolderInMemory(t *testing.T) {
	t.Chdir(t.TempDir())
	settings := strings.Replace(goodNode, "'key'", "'keys/key'", 1)
	for inMemory, want := range map[string]string{"data": "dir: ", "keys": "key: ", "key": "key: ", "elsewhere": ""} {
		check := func(more string) error {
			n, err := LoadNode(written(t, "node.toml", settings+more))
			if err != nil {
				t.Fatal(err)
			}
			judge := func(path string) string { return map[string]string{inMemory: "tmpfs"}[filepath.Base(path)] }
			return n.CheckDurability(judge, slog.New(slog.DiscardHandler))
		}
		if err := check(""); want != "" {
			for _, words := range []string{want, "tmpfs", "allow_folders_in_memory = true"} {
				refused(t, err, words)
			}
		} else if err != nil {
			t.Errorf("with another folder in memory: %v", err)
		}
		if err := check("allow_folders_in_memory = true\n"); err != nil {
			t.Errorf("with %s in memory, and the setting: %v", inMemory, err)
		}
	}
}
