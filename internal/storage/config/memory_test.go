package config

import (
	"log/slog"
	"os"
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

func TestAFileSystemBeneathANodesFoldersIsJudgedToo(t *testing.T) {
	top := t.TempDir()
	var n Node
	n.Dir, n.Key, n.Archives = filepath.Join(top, "data"), filepath.Join(top, "key"), []string{filepath.Join(top, "data/archive")}
	for _, folder := range []string{"history/log", "keyshares", "archive"} {
		if err := os.MkdirAll(filepath.Join(n.Dir, folder), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for _, link := range []string{"data/engine", "key.mark"} {
		if err := os.Symlink(n.Dir, filepath.Join(top, link)); err != nil {
			t.Fatal(err)
		}
	}
	for path, want := range map[string]struct{ kept, secret bool }{
		"data/history": {kept: true}, "data/history/log": {kept: true}, "data/engine": {kept: true},
		"data/keyshares": {true, true}, "key.mark": {true, true}, "data/archive": {},
	} {
		judge := func(asked string) string { return map[string]string{filepath.Join(top, path): "tmpfs"}[asked] }
		if err := n.CheckDurability(judge, slog.New(slog.DiscardHandler)); (err != nil) != want.kept {
			t.Errorf("with %s in memory: %v", path, err)
		}
		if place := n.FindUnerasable(judge); (place != nil) != want.secret {
			t.Errorf("with %s unerasable: %v", path, place)
		}
	}
}
