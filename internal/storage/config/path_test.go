package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestParentsAreThoseOfALinksTarget(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	const text = "profile = \".\"\ndatabase = \"../books.db\"\nlisten = \"127.0.0.1:7425\"\n"
	err := errors.Join(os.MkdirAll("srv/conf", 0o700), os.Mkdir("etc", 0o700), os.Symlink("../srv/conf", "etc/office"),
		os.WriteFile("srv/conf/office.toml", []byte(text), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	for path, here := range map[string]string{"etc/office/office.toml": ".", "office.toml": "etc/office", "etc/office/../conf/office.toml": "."} {
		t.Chdir(filepath.Join(root, here))
		o, err := LoadOffice(path)
		if err != nil || !sameFile(absolute(o.Database), filepath.Join(root, "srv/books.db")) {
			t.Errorf("%s, from %s, gives %+v: %v", path, here, o, err)
		}
	}
	if err := os.WriteFile(filepath.Join(root, "etc/books.db"), []byte("deals"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadOffice(filepath.Join(root, "etc/office/office.toml")); err == nil || !strings.Contains(err.Error(), "etc/books.db; move") {
		t.Errorf("with the data beside the link, the error is %v", err)
	}
}

func TestAPasswordWithAnAtSignIsRefusedUnseen(t *testing.T) {
	o := Office{Profile: ".", Database: "postgres://office:top@secret@db.example.org/books", Listen: "127.0.0.1:7425"}
	if err := o.check("."); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("the error is %v", err)
	}
}
