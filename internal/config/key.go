package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// keyPrefix versions a key file, and lets a scanner for secrets know one.
const keyPrefix = "SEALED-SECRET-KEY-1-"

// NewKey creates a file that only its owner can read, with a random key. It
// never replaces a file.
func NewKey(path string) (*sign.PrivateKey, error) {
	key := sign.NewKey()
	text := fmt.Appendf(nil, "# public key: %v\n%s%x\n", key.Public(), keyPrefix, key.Seed())
	if err := Create(path, text, 0o600); err != nil {
		return nil, err
	}
	return key, nil
}

// LoadKey reads a key file, and refuses one that others can read.
func LoadKey(path string) (*sign.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("key: %v; give the path of a key file", err)
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		return nil, code.BadConfig.Errorf("key: other users have access to %s; run chmod 600 on it", path)
	}
	_, secret, found := bytes.Cut(text, []byte(keyPrefix))
	var seed [32]byte
	if !found || wire.FromHex(seed[:], bytes.TrimSpace(secret)) != nil {
		return nil, code.BadConfig.Errorf("key: %s is not a key file of this kind, or is damaged; check the path, or restore it from its backup", path)
	}
	return sign.KeyFromSeed(seed), nil
}

// Create writes a new file durably, and never replaces one.
func Create(path string, data []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return code.BadConfig.Errorf("%s exists and is never overwritten; choose another name, or move it away", path)
	} else if err != nil {
		return code.BadConfig.Errorf("%v; choose a folder that exists and that you may write to", err)
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
