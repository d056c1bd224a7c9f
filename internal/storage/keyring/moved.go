package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// EraseTwinsBeside erases a node's twins beside a path where its key file once lay, if their epochs are before sitting.
// Others go once the present place has a good twin, and it reports whether any waits for that. But if there is still a key file
// at that path, this node may be a copy of one that runs there. That one needs its later twins, and removes its own files.
func EraseTwinsBeside(former string, now Place, ledger digest.Hash, id sign.PublicKey, sitting uint64) (waiting bool, err error) {
	fsys := now.KeyFS
	names, err := fsys.List(fsys.PathDir(former))
	if errors.Is(err, fs.ErrNotExist) || sameName(former, now.KeyFile) {
		return false, nil
	}
	_, gone := os.Stat(former)
	shared := gone == nil && !sameFile(former, now.KeyFile)
	for _, name := range names {
		epoch, ours := EpochOf(name)
		path := fsys.PathJoin(fsys.PathDir(former), name)
		if !ours || !strings.HasPrefix(name, fsys.PathBase(former)+"."+Prefix) || isAnothers(fsys, path, ledger, id) {
			continue
		}
		twin := TwinPath(now.KeyFile, epoch)
		switch {
		case sameFile(path, twin): // a link, which is overwritten with the twin
		case shared && epoch < sitting:
			err = errors.Join(err, disk.Blank(fsys, path))
		case shared:
		case epoch < sitting || disk.Verify(fsys, twin) == nil:
			err = errors.Join(err, disk.Shred(fsys, path))
		default:
			waiting = true
		}
	}
	return waiting, err
}

// EraseIn overwrites a node's secrets in a folder that was once its data folder, if their epochs are before sitting.
// It leaves later ones, since that folder may be the true one and the present one a mistake. It removes no
// file, since a copy of the node may be at work there, and it leaves alone a folder that has another node's secrets.
//
// It erases only if lastKey, the key file with which that folder was last used, is the node's present one. Otherwise this node may
// be a copy, and the folder the original's, whose ledger has not moved on. It then fails if it finds old secrets there.
func EraseIn(former, lastKey string, now Place, ledger digest.Hash, id sign.PublicKey, sitting uint64) (erased bool, err error) {
	fsys := now.FS
	names, err := fsys.List(former)
	if errors.Is(err, fs.ErrNotExist) || sameFile(former, now.Dir) {
		return false, nil
	}
	var old []string
	for _, name := range names {
		epoch, ours := EpochOf(name)
		path := fsys.PathJoin(former, name)
		switch {
		case !ours || !strings.HasPrefix(name, Prefix):
		case isAnothers(fsys, path, ledger, id):
			return false, nil
		case epoch < sitting:
			old = append(old, path)
		}
	}
	for _, path := range old {
		if state := disk.Verify(fsys, path); errors.Is(state, disk.ErrBlank) || errors.Is(state, fs.ErrNotExist) {
			continue
		}
		if !sameFile(lastKey, now.KeyFile) {
			return false, fmt.Errorf("%s has old secrets, and was last used with another key file, so it is left; shred them only if this node was moved, and not copied", former)
		}
		failure := disk.Erase(fsys, path)
		erased, err = erased || failure == nil, errors.Join(err, failure)
	}
	return erased, err
}

// sameName reports whether two paths are one name in one folder, as through a link or a second mount.
func sameName(a, b string) bool {
	return filepath.Base(a) == filepath.Base(b) && sameFile(filepath.Dir(a), filepath.Dir(b))
}

func sameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

// isAnothers reports whether a file holds the secrets of another node or ledger, whose key may have taken the place.
func isAnothers(fsys disk.FS, path string, ledger digest.Hash, id sign.PublicKey) bool {
	data, _ := disk.Read(fsys, path)
	defer clear(data)
	part := new(handover.Saved)
	defer erasePart(part)
	return wire.Unmarshal(data, part) == nil && (part.Ledger != ledger || part.Identity != id)
}
