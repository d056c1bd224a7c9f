package config_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/profiles"
)

func TestEveryBitOfAKeyFileIsChecked(t *testing.T) {
	dir := t.TempDir()
	signing := filepath.Join(dir, "node.key")
	key, err := config.NewKey(signing)
	if err != nil {
		t.Fatal(err)
	}
	seed := key.Seed()
	if _, err := profiles.Create(dir, seed, "genesis", "roster"); err != nil {
		t.Fatal(err)
	}
	for path, load := range map[string]func() error{
		signing:                   func() error { _, err := config.LoadKey(signing); return err },
		filepath.Join(dir, "key"): func() error { _, err := profiles.Load(dir); return err },
	} {
		good, _ := os.ReadFile(path)
		for bit := range 8 * len(good) {
			damaged := bytes.Clone(good)
			damaged[bit/8] ^= 1 << (bit % 8)
			os.WriteFile(path, damaged, 0o600)
			err := load()
			if !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), path+" is damaged") || strings.Contains(err.Error(), fmt.Sprintf("%x", seed[:8])) {
				t.Fatalf("bit %d of %s: %v", bit, path, err)
			}
		}
		os.WriteFile(path, bytes.ReplaceAll(good, []byte("\n"), []byte("\r\n")), 0o600)
		if err := load(); err != nil {
			t.Errorf("with other line endings: %v", err)
		}
	}
}
