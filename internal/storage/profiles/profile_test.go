package profiles_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/profiles"
)

func TestProfile(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "members", "ann")
	p, err := profiles.Create(dir, [32]byte{1}, "../../genesis.json", "/etc/roster.json")
	if err != nil {
		t.Fatal(err)
	}
	if p.Genesis != filepath.Join(dir, "../../genesis.json") || p.Roster != "/etc/roster.json" {
		t.Errorf("paths: %s, %s", p.Genesis, p.Roster)
	}
	key := filepath.Join(dir, "key")
	if info, err := os.Stat(key); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the key file: %v, %v", info, err)
	}
	if _, err := profiles.Create(dir, [32]byte{2}, "g", "r"); !errors.Is(err, code.BadConfig) {
		t.Errorf("creating it twice: %v", err)
	}
	if p, err = profiles.Load(dir); err != nil || p.Keys.Address() != share.NewKeys([32]byte{1}).Address() {
		t.Errorf("the key changed: %v", err)
	}

	if err := os.WriteFile(key, []byte("c0ffee"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := profiles.Load(dir); !errors.Is(err, code.BadConfig) || strings.Contains(err.Error(), "c0ffee") {
		t.Errorf("a damaged key: %v", err)
	}
}
