package keyring

import (
	"errors"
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

// EraseTwinsBeside erases a node's twins beside a path where its key file once lay, and reports whether any may be left.
// One goes when its epoch is before sitting, or when the present place has a good twin of that epoch.
func EraseTwinsBeside(former string, now Place, ledger digest.Hash, id sign.PublicKey, sitting uint64) (left bool, err error) {
	fsys := now.KeyFS
	names, err := fsys.List(fsys.PathDir(former))
	if errors.Is(err, fs.ErrNotExist) || sameName(former, now.KeyFile) {
		return false, nil
	}
	for _, name := range names {
		epoch, ours := EpochOf(name)
		path := fsys.PathJoin(fsys.PathDir(former), name)
		if !ours || !strings.HasPrefix(name, fsys.PathBase(former)+"."+Prefix) || isAnothers(fsys, path, ledger, id) {
			continue
		}
		twin := TwinPath(now.KeyFile, epoch)
		switch {
		case sameFile(path, twin): // a link, which is overwritten with the twin
		case epoch < sitting || disk.Verify(fsys, twin) == nil:
			err = errors.Join(err, disk.Shred(fsys, path))
		default:
			left = true
		}
	}
	return left || err != nil, err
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
