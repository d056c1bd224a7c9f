package vigil

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// The layout of the files is that of docs/spec/storage.md.
const (
	checksumSize = 4 // before the contents of a small file
	// A block's record has a marker, a version, a kind, a length, a checksum and a
	// height, and then the version of the block's header.
	epochAt = 8 + 1 + 1 + 4 + 4 + 8 + 1
	// The header's hash of the next committee is zero unless the block closes its epoch.
	nextAt     = epochAt + 3*8 + 32 + turnSize + 8 + 2*4 + 2*32
	turnSize   = 18
	recordHead = nextAt + 32

	window = 64 << 10
)

// A folder is a running node's, and is only read. Any file may vanish meanwhile.
type folder struct {
	dir      string
	keyFile  string
	founding string              // the path of epoch 0's secret, which lies elsewhere
	secrets  map[[32]byte]uint64 // the epoch of each that was ever seen

	epoch    uint64           // that sits after the last block found
	searched map[string]int64 // bytes, by segment
}

func newFolder(dir, keyFile, founding string) *folder {
	return &folder{dir: dir, keyFile: keyFile, founding: founding, secrets: make(map[[32]byte]uint64), searched: make(map[string]int64)}
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// holds returns, in rising order, the epochs that have a secret or a folder of key shares,
// and those that have a secret.
func (f *folder) holds() (epochs, secrets []uint64, err error) {
	secrets, err = f.secretsHeld()
	if err != nil {
		return nil, nil, err
	}
	entries, err := os.ReadDir(filepath.Join(f.dir, node.KeySharesDir))
	if unlessGone(err) != nil {
		return nil, nil, err
	}
	epochs = slices.Clone(secrets)
	for _, entry := range entries {
		var epoch uint64
		if _, err := fmt.Sscanf(entry.Name(), "epoch-%d", &epoch); err == nil {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs), secrets, nil
}

// secretsHeld returns, in rising order, the epochs that have a secret in the bytes of any
// file at the top or of a twin beside the key file, or a founding key.
func (f *folder) secretsHeld() (epochs []uint64, err error) {
	if _, err := os.Lstat(f.founding); err == nil {
		epochs = append(epochs, 0)
	} else if unlessGone(err) != nil {
		return nil, err
	}
	entries, err := os.ReadDir(f.dir)
	if unlessGone(err) != nil {
		return nil, err
	}
	paths, err := filepath.Glob(f.keyFile + ".secrets*")
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			paths = append(paths, filepath.Join(f.dir, entry.Name()))
		}
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if unlessGone(err) != nil {
			return nil, err
		}
		f.learn(data)
		for secret, epoch := range f.secrets {
			if bytes.Contains(data, secret[:]) {
				epochs = append(epochs, epoch)
			}
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs), nil
}

// learn notes the secrets in a file, if it is a whole list of them.
func (f *folder) learn(file []byte) {
	var saved handover.Saved
	if len(file) < checksumSize || binary.BigEndian.Uint32(file) != disk.Checksum(1, file[checksumSize:]) ||
		wire.Unmarshal(file[checksumSize:], &saved) != nil {
		return
	}
	for _, k := range saved.Secrets {
		f.secrets[k.Signing], f.secrets[k.Storage] = k.Epoch, k.Epoch
		scalars := []group.Scalar{k.Delivery, k.Resharing}
		if k.Shares != nil {
			scalars = append(scalars, k.Shares.Vault, k.Shares.Draw)
		}
		for i := range scalars {
			f.secrets[scalars[i].Bytes()] = k.Epoch
		}
	}
	delete(f.secrets, [32]byte{}) // an overwritten file is full of zeros, and a late winner has them for the keys that it lacks
}

// sitting returns the epoch that sits after the last block in the history's log, synced or
// not. It searches backwards, so a long history costs nothing.
func (f *folder) sitting() (uint64, error) {
	history := filepath.Join(f.dir, node.HistoryDir)
	format, err := os.ReadFile(filepath.Join(history, "format"))
	if err != nil || len(format) < 8 {
		return f.epoch, unlessGone(err)
	}
	blockStart := slices.Concat(format[len(format)-8:], []byte{1, 'b'})
	segments, err := os.ReadDir(filepath.Join(history, "log"))
	for _, segment := range slices.Backward(segments) {
		if done, err := f.search(filepath.Join(history, "log", segment.Name()), blockStart); done || err != nil {
			return f.epoch, unlessGone(err)
		}
	}
	return f.epoch, unlessGone(err)
}

// search goes through what is new in a segment. It is done once it finds a block,
// or comes to where an earlier search began.
func (f *folder) search(path string, blockStart []byte) (done bool, err error) {
	segment, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer segment.Close()
	end, err := segment.Seek(0, io.SeekEnd)
	if err != nil {
		return false, err
	}
	searched, before := f.searched[path]
	f.searched[path] = end
	// Each stretch reaches back into the next, for a record that lies across the two.
	for ; end > searched; end -= window {
		from := max(0, max(searched, end-window)-recordHead)
		data := make([]byte, end-from)
		if _, err := segment.ReadAt(data, from); err != nil {
			return false, err
		}
		whole := max(0, len(data)-recordHead+len(blockStart))
		if at := bytes.LastIndex(data[:whole], blockStart); at >= 0 {
			epoch := binary.BigEndian.Uint64(data[at+epochAt:])
			if [32]byte(data[at+nextAt:]) != [32]byte{} {
				epoch++
			}
			f.epoch = max(f.epoch, epoch)
			return true, nil
		}
	}
	return before, nil
}
