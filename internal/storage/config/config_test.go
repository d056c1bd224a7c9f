package config

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
)

func refused(t *testing.T, err error, want string) {
	t.Helper()
	if !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want bad_config with %q", err, want)
	}
}

func TestPathsCountFromTheFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "node.toml")
	if err := Write(path, Node{Process{Genesis: "../genesis.json", Key: "key", Listen: ":1"}, sign.PublicKey{1}, "/data", "founding.key", 0, 0, 0, false, false, false, Archive{}}); err != nil {
		t.Fatal(err)
	}
	got, err := LoadNode(path)
	want := Node{Process{Genesis: filepath.Join(dir, "../genesis.json"), Key: filepath.Join(dir, "key"), Listen: ":1"}, sign.PublicKey{1}, "/data", filepath.Join(dir, "founding.key"), 0, 0, 0, false, false, false, Archive{}}
	if err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestTheIdentityIsNoFoundingKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := Write(path, Node{Process{Genesis: "g", Key: "key", Listen: ":1"}, sign.PublicKey{1}, "/data", "./key", 0, 0, 0, false, false, false, Archive{}}); err != nil {
		t.Fatal(err)
	}
	_, err := LoadNode(path)
	refused(t, err, "founding_key: is the identity's file")
}

func TestTheKeyFileLiesOutsideTheDataFolder(t *testing.T) {
	for _, c := range []struct{ key, dir string }{{"data/key", "data"}, {"key", "."}, {"key", ".."}, {"HERE/data/key", "data"}, {"data/key", "HERE/data/"}} {
		here := t.TempDir()
		t.Chdir(here)
		place := strings.NewReplacer("HERE", here).Replace
		if err := Write("node.toml", Node{Process: Process{Genesis: "g", Key: place(c.key), Listen: ":1"}, ID: sign.PublicKey{1}, Dir: place(c.dir)}); err != nil {
			t.Fatal(err)
		}
		_, err := LoadNode("node.toml")
		refused(t, err, "key: lies inside dir")
	}
}

func TestErrorsNameTheField(t *testing.T) {
	const paths = "genesis = 'g'\nkey = 'k'\nroster = 'r'\n"
	for text, want := range map[string]string{
		"key = 'k'":                                "genesis: is missing",
		"genesis = 'g'\nkey = 'k'":                 "roster: is missing",
		paths:                                      `listen: is ""`,
		paths + "dir = 'd'":                        "dir: no such setting",
		paths + "listen = 7400":                    "line 4",
		paths + "listen = ':1'\nmonitor = 'x'":     `monitor: is "x"`,
		paths + "listen = ':1'\nlog_level = 'all'": `log_level: is "all"`,
	} {
		path := filepath.Join(t.TempDir(), "gateway.toml")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		_, err := LoadGateway(path)
		refused(t, err, want)
	}
}

func TestBrowsers(t *testing.T) {
	const table = "genesis = 'g'\nkey = 'k'\nroster = 'r'\nlisten = ':1'\n[browsers]\n"
	for text, want := range map[string]string{
		"listen = '127.0.0.1:2'\norigins = ['http://localhost:8000']": "",
		"origins = ['*']": `browsers.listen: is ""`,
		"listen = ':2'":   "browsers.origins: is missing",
		"listen = ':2'\norigins = ['https://a.example/']":              "browsers.origins: holds",
		"listen = ':2'\norigins = ['*']":                               "browsers.certificate: is missing",
		"listen = ':2'\norigins = ['*']\ncertificate = 'c'\nkey = 'k'": "browsers.certificate, key:",
	} {
		path := filepath.Join(t.TempDir(), "gateway.toml")
		if err := os.WriteFile(path, []byte(table+text), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadGateway(path); err != nil || want != "" {
			refused(t, err, cmp.Or(want, "no error"))
		}
	}
}

func TestKeyFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	key, err := NewKey(path)
	if err != nil {
		t.Fatal(err)
	}
	_, err = NewKey(path)
	refused(t, err, "never overwritten")
	if loaded, err := LoadKey(path); err != nil || *loaded != *key {
		t.Fatalf("the key did not come back: %v", err)
	}

	if err := os.Truncate(path, 120); err != nil {
		t.Fatal(err)
	}
	_, err = LoadKey(path)
	refused(t, err, "damaged")

	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	_, err = LoadKey(path)
	refused(t, err, "chmod 600")
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("genesis = 'g'\n[table]\nx = 1"))
	f.Fuzz(func(t *testing.T, data []byte) { _ = DecodeTOML(data, new(Node)) })
}
