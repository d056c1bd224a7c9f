package profiles_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/profiles"
)

// A wrong time of retirement could double an order, so no change of the file may go unseen.
func TestRosterStartsAreReadWholeOrNotAtAll(t *testing.T) {
	path, ledger := filepath.Join(t.TempDir(), "starts"), digest.Hash{1}
	want := []profiles.RosterStart{{Roster: 2, TimeMs: 1e12, Version: 3, Exact: true}, {Roster: 7, TimeMs: 2e12, Version: 4}}
	for _, start := range slices.Concat(want, want) {
		if err := profiles.AddRosterStart(path, ledger, start); err != nil {
			t.Fatal(err)
		}
	}
	if got := profiles.ReadRosterStarts(path, ledger); !slices.Equal(got, want) {
		t.Fatalf("it holds %v", got)
	}
	if got := profiles.ReadRosterStarts(path, digest.Hash{2}); got != nil {
		t.Errorf("another ledger reads %v", got)
	}
	whole, _ := os.ReadFile(path)
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if got := profiles.ReadRosterStarts(path, ledger); got != nil {
				t.Fatalf("damage at byte %d reads as %v", i, got)
			}
		}
	}
}

func TestFirstCardIsSetBesideTheOwnersOwnLines(t *testing.T) {
	dir := t.TempDir()
	if _, err := profiles.Create(dir, [32]byte{1}, "g", "r"); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "profile.toml")
	if err := os.WriteFile(path, []byte("\ufeff# the bakery\r\nversion = 1\r\ngenesis = 'g'\r\nroster = 'r'"), 0o600); err != nil {
		t.Fatal(err)
	}
	for seed := range byte(2) {
		key := share.NewKeys([32]byte{seed}).Address().Sign
		if err := profiles.SetFirstCard(dir, key); err != nil {
			t.Fatal(err)
		}
		if p, err := profiles.Load(dir); err != nil || p.FirstCard != key {
			t.Fatalf("the profile has %v, %v", p, err)
		}
	}
	content, _ := os.ReadFile(path)
	if !strings.Contains(string(content), "# the bakery") {
		t.Errorf("the comment is gone: %s", content)
	}
	if err := os.WriteFile(path, content[:len(content)-4], 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := profiles.Load(dir); !errors.Is(err, code.BadConfig) {
		t.Errorf("half a key gives %v", err)
	}
}
