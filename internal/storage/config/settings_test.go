package config

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
)

var goodNode = "genesis = 'g'\nkey = 'key'\nlisten = ':1'\ndir = 'data'\nid = '" + sign.PublicKey{1}.String() + "'\n"

func written(t *testing.T, name, content string) string {
	t.Helper()
	if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}

func TestNoSettingIsMisreadInSilence(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, c := range []struct{ old, new, want string }{
		{"", "seeds = ['127.0.0.1']\n", "seeds: "},
		{"", "seeds = ['a:1, b:2']\n", "seeds: "},
		{"", "seeds = ['a,b:2']\n", "seeds: "},
		{"", "seeds = ['a:1', '0.0.0.0:2']\n", "seeds: "},
		{":1", "127.0.0.1:", "listen: "},
		{":1", ":0", "listen: "},
		{":1", ":74000", "listen: "},
		{"", "monitor = '127.0.0.1:'\n", "monitor: "},
		{"data", "~/data", `or as "./~/data"`},
		{"data", "$STATE/data", "only a shell"},
		{"data", "data ", "white space"},
		{"", "founding_key = '~/founding.key'\n", "only a shell"},
		{"dir = ", "dir =\u00a0", "line 4: has the character U+00A0"},
		{"'data'", "“data”", "line 4: has the character U+201C"},
		{"", "DIR = 'other'\n", "dir: is given twice"},
		{"", "scrub_mb_per_second = 0\n", "scrub_mb_per_second: is 0"},
	} {
		_, err := LoadNode(written(t, "node.toml", strings.Replace(goodNode, c.old, c.new, 1)))
		refused(t, err, c.want)
	}
	if _, err := LoadNode(written(t, "node.toml", strings.Replace(goodNode, "data", "./~/data", 1)+"seeds = ['[::1]:1', 'a.example:2']")); err != nil {
		t.Error(err)
	}
}

func TestPathsAreComparedByWhereTheyLead(t *testing.T) {
	for _, c := range []struct{ link, target, key, want string }{
		{"data", "volume", "volume/key", "key: lies inside dir"},
		{"keys", "data/keys", "keys/key", "key: lies inside dir"},
		{"key", "data/key", "key", "key: lies inside dir"},
		{"founding.key", "key", "key", "founding_key: is the identity's file"},
	} {
		t.Chdir(t.TempDir())
		if err := errors.Join(os.Mkdir("volume", 0o700), os.Symlink(c.target, c.link)); err != nil {
			t.Fatal(err)
		}
		_, err := LoadNode(written(t, "node.toml", strings.Replace(goodNode, "'key'", "'"+c.key+"'", 1)+"founding_key = 'founding.key'"))
		refused(t, err, c.want)
	}
}

func TestAnOriginMustBeOneThatBrowsersSend(t *testing.T) {
	for origin, good := range map[string]bool{
		"*": true, "https://a.example": true, "https://*.a.example": true, "http://[::1]:443": true,
		"https://localhost:443": false, "http://localhost:80": false, "https://a.example:": false, "https://a.example:08443": false,
		"https://a.example,b.example": false, "https://münchen.example": false, "https://": false, "a.example": false,
	} {
		if err := checkOrigin(origin); (err == nil) != good {
			t.Errorf("%s: %v", origin, err)
		}
	}
}

func TestACertificateMustBeInForce(t *testing.T) {
	t.Chdir(t.TempDir())
	key := sign.NewKey().Std()
	secret, _ := x509.MarshalPKCS8PrivateKey(key)
	marked := func(kind string, der []byte) string {
		return "\ufeff" + string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	for hours, want := range map[time.Duration]string{-3: "expired on", -1: "", 1: "is not valid until"} {
		from := time.Now().Add(hours * time.Hour)
		template := &x509.Certificate{NotBefore: from, NotAfter: from.Add(2 * time.Hour)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		b := Browsers{Listen: ":2", Origins: []string{"*"}, Certificate: written(t, "c", marked("CERTIFICATE", der)), Key: written(t, "k", marked("PRIVATE KEY", secret))}
		if err := b.load("."); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
