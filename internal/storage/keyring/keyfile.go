package keyring

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"unicode"
	"unicode/utf8"

	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

// A node's key file holds a [ratchet.File] twice, each copy with its own checksum, so that
// rot in one place does not lock the node out. The copies share a file because the file is
// the unit that an operator moves, and that a rename replaces at one stroke.

// ResetSuffix ends the name of the file in which an operator hands a node a reset.
const ResetSuffix = ".reset"

// SpareName names the file in a node's data folder that holds its keys, encrypted to its operator's key.
const SpareName = "spare"

const checksumSize = 8

// maxKeyFile is well above the size of any key file, which is under 3 KB, and below that of a watermark.
const maxKeyFile = 8 << 10

// ErrOtherKind means that a file is no lost key of a node, and must not be replaced as one.
var ErrOtherKind = errors.New("it is another kind of file, such as a gateway's or a member's key, and not a node's key file")

func twice(content []byte) []byte {
	sum := digest.Sum(digest.KeyFile, content)
	return slices.Concat(content, sum[:checksumSize], content, sum[:checksumSize])
}

// CreateKeyFile writes a new key file. It never replaces one.
func CreateKeyFile(path string, f *ratchet.File) error {
	content := f.Marshal()
	defer clear(content)
	data := twice(content)
	defer clear(data)
	return config.Create(path, data, 0o600)
}

// SaveKeyFile durably replaces a key file with an encoded [ratchet.File], and overwrites the old bytes.
func SaveKeyFile(fsys disk.FS, path string, content []byte) error {
	data := twice(content)
	defer clear(data)
	defer file{fsys, path}.mark()
	return disk.ReplaceRaw(fsys, path, data)
}

// SupersedeKey durably applies [ratchet.File.Supersede] to a key file, and needs no room. It writes
// one copy at a time, so a crash leaves a good one. It leaves a file alone that has only one.
func SupersedeKey(fsys disk.FS, path string, ledger digest.Hash) error {
	f, _, good, err := readKeyFile(fsys, path)
	if err != nil {
		return err
	}
	defer f.Erase()
	if good < 2 || f.Key == nil || f.Pending == nil {
		return nil
	}
	f.Supersede(ledger)
	content := f.Marshal()
	defer clear(content)
	data := twice(content)
	defer clear(data)
	file, err := fsys.OpenReadWrite(path, disk.Category)
	if err != nil {
		return err
	}
	for at, half := 0, len(data)/2; at < len(data) && err == nil; at += half {
		if _, err = file.WriteAt(data[at:at+half], int64(at)); err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}

// ReadKeyFile returns what a key file holds, and whether both its copies are good. If neither
// is, the error wraps disk.ErrCorrupt, or else [ErrOtherKind].
func ReadKeyFile(fsys disk.FS, path string) (f *ratchet.File, whole bool, err error) {
	f, whole, _, err = readKeyFile(fsys, path)
	return f, whole, err
}

// readKeyFile also counts the good copies, which may differ.
func readKeyFile(fsys disk.FS, path string) (f *ratchet.File, whole bool, good int, err error) {
	file, err := fsys.Open(path)
	if err != nil {
		return nil, false, 0, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	defer clear(data)
	if err != nil {
		return nil, false, 0, fmt.Errorf("reading %s: %w", path, err)
	}
	first, second := data[:len(data)/2], data[len(data)/2:]
	for _, half := range [][]byte{first, second} {
		if len(half) < checksumSize {
			break
		}
		content, checksum := half[:len(half)-checksumSize], half[len(half)-checksumSize:]
		sum, found := digest.Sum(digest.KeyFile, content), new(ratchet.File)
		if bytes.Equal(checksum, sum[:checksumSize]) && wire.Unmarshal(content, found) == nil {
			if good++; f == nil {
				f = found
			} else {
				found.Erase()
			}
		}
	}
	if f != nil {
		return f, bytes.Equal(first, second), good, nil
	}
	if len(data) > 0 && len(bytes.Trim(data, "\x00")) == 0 {
		return nil, false, 0, fmt.Errorf("%s: %w", path, disk.ErrBlank)
	}
	if len(data) > maxKeyFile || isText(data) || isRecord(fsys, path) {
		return nil, false, 0, fmt.Errorf("%s: %w", path, ErrOtherKind)
	}
	return nil, false, 0, fmt.Errorf("%s is damaged, or is not a node's key file: %w", path, disk.ErrCorrupt)
}

// isText reports whether data is at least a token's length of text. Every other kind of key is, and so are a
// ledger's documents. A node's key is random bytes, which no damage turns into that.
func isText(data []byte) bool {
	const least = 32
	content := text.Decode(data)
	defer clear(content)
	isControl := func(r rune) bool { return unicode.IsControl(r) && !unicode.IsSpace(r) }
	return len(content) >= least && utf8.Valid(content) && !bytes.ContainsFunc(content, isControl)
}

// isRecord reports whether a file has the checksum of [disk.Replace], as a node's other small files do, and its key file does not.
func isRecord(fsys disk.FS, path string) bool {
	content, err := disk.Read(fsys, path)
	clear(content)
	return err == nil
}

// Gone reports whether an error of ReadKeyFile says that the key is lost. Any other may pass.
func Gone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) }
