package config

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeRefusesAPlaceWhereSecretsCannotBeErased(t *testing.T) {
	t.Chdir(t.TempDir())
	written(t, "founding.key", "")
	settings := strings.Replace(goodNode, "'key'", "'keys/key'", 1)
	for _, c := range []struct{ founding, btrfs, want string }{
		{"founding.key", "data", "dir: "},
		{"founding.key", "keys", "key: "},
		{"founding.key", "key", "key: "},
		{"founding.key", "founding.key", "founding_key: "},
		{"destroyed.key", "destroyed.key", ""},
		{"founding.key", "elsewhere", ""},
	} {
		judge := func(path string) string {
			if filepath.Base(path) == c.btrfs {
				return "btrfs"
			}
			return ""
		}
		check := func(more string) (logged string, err error) {
			n, err := LoadNode(written(t, "node.toml", settings+"founding_key = '"+c.founding+"'\n"+more))
			if err != nil {
				t.Fatal(err)
			}
			var log bytes.Buffer
			err = n.CheckErasure(judge, slog.New(slog.NewTextHandler(&log, nil)))
			return log.String(), err
		}
		if _, err := check(""); c.want != "" {
			for _, words := range []string{c.want, "btrfs", "allow_unerasable_secrets = true"} {
				refused(t, err, words)
			}
		} else if err != nil {
			t.Errorf("%+v: %v", c, err)
		}
		logged, err := check("allow_unerasable_secrets = true\n")
		if err != nil || strings.Contains(logged, "btrfs") != (c.want != "") {
			t.Errorf("%+v, with the setting: %v, and the log has %q", c, err, logged)
		}
	}
}
