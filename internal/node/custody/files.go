package custody

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/plain"
)

// LockSuffix follows the name of the key file in that of its lock.
const LockSuffix = ".lock"

// Lock keeps other processes from running a node on a key file, until it is closed or this process
// ends. It locks a file of its own, because the key file is replaced in every round.
func Lock(fsys disk.FS, keyFile string) (io.Closer, error) {
	target, err := disk.Target(fsys, keyFile)
	if err != nil {
		return nil, badKeyFolder(keyFile, err)
	}
	lock, err := fsys.Lock(target + LockSuffix)
	if errors.Is(err, plain.ErrNoLocks) {
		return nil, code.BadConfig.Errorf("key: %v", err)
	}
	if _, unwritable := errors.AsType[*fs.PathError](err); unwritable {
		return nil, badKeyFolder(keyFile, err)
	}
	if err != nil {
		return nil, code.BadConfig.Errorf("key: cannot lock %s: %v; is another process using it? Stop that one first", keyFile, err)
	}
	return lock, nil
}

func badKeyFolder(keyFile string, err error) error {
	return code.BadConfig.Errorf("key: %v; the node replaces its key in every round, so put %s in a folder that it may write to", err, keyFile)
}

// loadKeyFile returns a file with no key if the node's is lost.
func (k *Keeper) loadKeyFile() (*ratchet.File, error) {
	if err := k.probeKeyFolder(); err != nil {
		return nil, badKeyFolder(k.Key, err)
	}
	key, _, err := keyring.ReadKeyFile(k.KeyFS, k.Key)
	switch {
	case keyring.Gone(err):
		k.Log.Error("key: the key file is lost; if it was only moved, put it back and restart, but never restore it from a backup", "error", err)
		return &ratchet.File{ID: k.ID}, nil
	case errors.Is(err, keyring.ErrOtherKind):
		return nil, code.BadConfig.Errorf("key: %v; check `key` in the config file, or if this file has replaced the node's key, move it away", err)
	case err != nil:
		return nil, code.BadConfig.Errorf("key: %v; check the disk and the file's owner, and start again", err)
	case key.ID != k.ID:
		key.Erase()
		return nil, code.BadConfig.Errorf("key: %s belongs to the node with ID %v, not to this one; check `id` and `key` in the config file", k.Key, key.ID)
	}
	if info, err := k.KeyFS.Stat(k.Key); err == nil && info.Mode().Perm()&0o077 != 0 && k.KeyFS == disk.OS && runtime.GOOS != "windows" {
		return nil, code.BadConfig.Errorf("key: other users have access to %s; run chmod 600 on it", k.Key)
	}
	k.keyFile = key.Marshal()
	return key, nil
}

// probeKeyFolder finds out now, and not at the next draw, whether the key file can be
// replaced. On the way it erases any draft that a crash left, and syncs the folder, so
// that a loss of power cannot undo a file that this run is about to act on.
func (k *Keeper) probeKeyFolder() error {
	target, err := disk.Target(k.KeyFS, k.Key)
	if err != nil {
		return err
	}
	draft := target + disk.DraftSuffix
	if err := disk.ShredDraft(k.KeyFS, target); err != nil {
		return err
	}
	f, err := k.KeyFS.OpenReadWrite(draft, disk.Category)
	if err != nil {
		return err
	}
	if err := f.Close(); err != nil {
		return err
	}
	return disk.Shred(k.KeyFS, draft)
}

// keyFileIsWhole reports whether the key file needs no mending. While the node is locked
// out its key is of no use, and the file is the operator's to deal with.
func (k *Keeper) keyFileIsWhole() bool {
	if k.keyFile == nil || k.participant.WantsReset() {
		return true
	}
	found, whole, err := keyring.ReadKeyFile(k.KeyFS, k.Key)
	if err != nil {
		return false
	}
	defer found.Erase()
	content := found.Marshal()
	defer clear(content)
	return whole && bytes.Equal(content, k.keyFile)
}

// loadFoundingKey returns the key that this node signs with in epoch 0, or nil if
// it needs none or has lost it. Without it a founder cannot vote in that epoch,
// but still gets its keys for the next.
func (k *Keeper) loadFoundingKey(sitting *committee.Committee) *sign.PrivateKey {
	seat, seated := sitting.SeatOf(k.ID)
	if sitting.Epoch > 0 || !seated {
		return nil
	}
	key, err := config.LoadKey(k.FoundingKey)
	if err == nil && key.Public() != sitting.Seats[seat].Signing {
		err = fmt.Errorf("%s is not the key that genesis lists", k.FoundingKey)
	}
	if err != nil {
		k.Log.Warn("this founder has no founding key, so it cannot vote if the ledger is yet to be founded", "error", err)
		return nil
	}
	return key
}

// destroyFoundingKey keeps a later thief from founding the ledger again, another way.
func (k *Keeper) destroyFoundingKey() error {
	if k.FoundingKey == "" {
		return nil
	}
	if k.foundingFileIsAnother() {
		k.Log.Warn("founding_key names a file that is not this node's founding key, so it is left alone; correct the config file, and shred the true key", "file", k.FoundingKey)
		return nil
	}
	if err := disk.Shred(k.KeyFS, k.FoundingKey); err != nil {
		return fmt.Errorf("destroying the founding key: %w; shred that file by hand, and start again", err)
	}
	return nil
}

// foundingFileIsAnother reports whether the file that should hold the founding key holds something else.
func (k *Keeper) foundingFileIsAnother() bool {
	f, err := k.KeyFS.Open(k.FoundingKey)
	if err != nil {
		return false
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, 4<<10))
	defer clear(text)
	if err != nil || len(bytes.Trim(text, "\x00")) == 0 { // a bad sector, or a shredding that a crash cut short
		return false
	}
	node, seat, listed := k.Genesis.Node(k.ID)
	if !listed { // an heir's founding key was never of use, and only its name shows what it is
		return k.KeyFS.PathBase(k.FoundingKey) != "founding.key"
	}
	return !config.HoldsKey(text, k.Genesis.FoundingKeys[seat][slices.Index(k.Genesis.Pools[seat], node)])
}

// Foreign reports whether a data folder holds the secrets of another ledger or node.
func Foreign(files Files, ledger digest.Hash, id sign.PublicKey) (is bool) {
	wipe.Stack[wipe.Medium](func() { is = foreign(files, ledger, id) })
	return is
}

func foreign(files Files, ledger digest.Hash, id sign.PublicKey) bool {
	// The twins are left out, since they say nothing about this folder.
	data := keyring.New(keyring.On(files.FS, files.Dir, files.FS.PathJoin(files.Dir, "none"))).Peek()
	defer clear(data)
	var saved handover.Saved
	if wire.Unmarshal(data, &saved) != nil {
		return false
	}
	for _, k := range saved.Secrets {
		k.Erase()
	}
	return saved.Ledger != ledger || saved.Identity != id
}
