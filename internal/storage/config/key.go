package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/plain"
)

// A SeedKind is the prefix of the secret line in a key file. It names the seed's
// purpose and the format's version, and lets a scanner for secrets recognize the line.
type SeedKind string

const (
	// SigningSeed is the Ed25519 seed of a node, gateway, operator or holder of the authority.
	SigningSeed SeedKind = "SEALED-SECRET-KEY-2-"
	// MemberSeed is the seed from which all of a member's keys are derived.
	MemberSeed SeedKind = "SEALED-MEMBER-KEY-2-"
)

// Line returns the secret line of a key file. The line ends in a checksum, because
// a seed with a flipped bit is just as good a seed, for a key that nobody knows.
func (kind SeedKind) Line(seed [32]byte) []byte {
	checksum := digest.Sum(digest.KeyFile, []byte(kind), seed[:])
	return fmt.Appendf(nil, "%s%x-%x\n", kind, seed, checksum[:8])
}

// LoadSeed reads a key file. It returns the seed and the text before the secret line.
// It refuses a file that others can read, and its errors never quote the file.
func LoadSeed(path string, kind SeedKind) (seed [32]byte, heading []byte, err error) {
	content, err := text.ReadFile(path, text.MaxSettings)
	if err != nil {
		return seed, nil, code.BadConfig.Errorf("key: %v; check the path, or restore the file from its backup", err)
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		return seed, nil, code.BadConfig.Errorf("key: other users have access to %s; run chmod 600 on it", path)
	}
	heading, secret, _ := bytes.Cut(content, []byte(kind))
	digits, _, _ := bytes.Cut(secret, []byte("-"))
	err = wire.FromHex(seed[:], digits)
	if err != nil || !bytes.Equal(trimLine(content[len(heading):]), trimLine(kind.Line(seed))) {
		return [32]byte{}, nil, code.BadConfig.Errorf("key: %s is damaged, or is not a key file of this kind; "+
			"check the path, or move the file aside and restore it from its backup. Delete nothing: the data that belongs to the key is still good", path)
	}
	return seed, heading, nil
}

// trimLine drops the white space around a line, which editors and stores of secrets may change.
func trimLine(line []byte) []byte { return bytes.Trim(line, " \t\r\n") }

const publicPrefix = "# public key: "

func publicLine(key *sign.PrivateKey) string { return fmt.Sprint(publicPrefix, key.Public()) }

// HoldsKey reports whether data is the file that NewKey made for this key, even if one of its two lines is damaged.
func HoldsKey(data []byte, key sign.PublicKey) bool {
	content := text.Decode(data)
	defer clear(content)
	if bytes.HasPrefix(content, fmt.Append(nil, publicPrefix, key)) {
		return true
	}
	var seed [32]byte
	defer clear(seed[:])
	_, secret, _ := bytes.Cut(content, []byte(SigningSeed))
	digits, _, _ := bytes.Cut(secret, []byte("-"))
	if wire.FromHex(seed[:], digits) != nil {
		return false
	}
	return sign.KeyFromSeed(seed).Public() == key
}

// NewKey creates a file that only its owner can read, with a random key. It
// never replaces a file.
func NewKey(path string) (*sign.PrivateKey, error) {
	key := sign.NewKey()
	text := fmt.Appendf(nil, "%s\n%s", publicLine(key), SigningSeed.Line(key.Seed()))
	if err := Create(path, text, 0o600); err != nil {
		return nil, err
	}
	return key, nil
}

// LoadKey reads a file that NewKey made. It checks the line with the public key
// too, because people copy the key from there.
func LoadKey(path string) (*sign.PrivateKey, error) {
	seed, heading, err := LoadSeed(path, SigningSeed)
	if err != nil {
		return nil, err
	}
	key := sign.KeyFromSeed(seed)
	if string(trimLine(heading)) != publicLine(key) {
		return nil, code.BadConfig.Errorf("key: %s is damaged, but its secret line is intact; put only the line %q before that one", path, publicLine(key))
	}
	return key, nil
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
	if err := errors.Join(err, f.Sync(), f.Close(), plain.SyncName(path)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
