package profiles

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
)

// handedOver returns a profile that belongs to the agent's user. Under any other user than root that is the same user, and the tests show less.
func handedOver(t *testing.T) (p *Profile, owner int) {
	p, err := Create(filepath.Join(t.TempDir(), "profile"), [32]byte{1}, "genesis.json", "roster.json")
	if err != nil {
		t.Fatal(err)
	}
	if os.Geteuid() != 0 {
		return p, os.Geteuid()
	}
	for _, name := range []string{".", keyFile, settingsFile} {
		if err := os.Chown(filepath.Join(p.Dir, name), 65534, 65534); err != nil {
			t.Fatal(err)
		}
	}
	return p, 65534
}

func TestAKeyThatRootReplacesStaysItsOwners(t *testing.T) {
	p, owner := handedOver(t)
	if err := p.ReplaceKey([32]byte{2}); err != nil {
		t.Fatal(err)
	}
	if err := AddRosterStart(filepath.Join(p.Dir, "starts"), digest.Hash{}, RosterStart{}); err != nil {
		t.Fatal(err)
	}
	filepath.Walk(p.Dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
			t.Errorf("%s is not the owner's (%v)", path, err)
		}
		return nil
	})
}

func TestALinkInAProfileLeadsRootNowhereThatItsOwnerCannotWrite(t *testing.T) {
	p, _ := handedOver(t)
	closed := t.TempDir()
	if err := os.Chmod(closed, 0o555); err != nil {
		t.Fatal(err)
	}
	for name, target := range map[string]string{formerFolder: closed, "starts": filepath.Join(closed, "settings")} {
		if err := os.Symlink(target, filepath.Join(p.Dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	replaced, added := p.ReplaceKey([32]byte{2}), AddRosterStart(filepath.Join(p.Dir, "starts"), digest.Hash{}, RosterStart{})
	if made, _ := os.ReadDir(closed); replaced == nil || added == nil || len(made) > 0 {
		t.Errorf("the writes end with %v and %v, and have made %v", replaced, added, made)
	}
}
