package custody

import (
	"os"
	"path/filepath"
	"strings"
	"sync"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/plain"
)

// A folder whose volume is not mounted looks like one that was wiped. A secret that is written there is hidden
// once the volume returns, and nothing can erase it. So each of a node's two folders notes the mounts of both.

// MountsName names that note in the data folder, and follows the key file's name and a dot. It has the
// data folder and its mount point, and then the key's. Zero bytes part them.
const MountsName = "mounts"

// volumes says where a node's two folders should be mounted. Its arrays are in the order of [keyring.Place.Sides].
type volumes struct {
	folders [2]string
	paths   [2]string // of the notes

	mu     sync.Mutex // held to change a mount, and to read one outside the Keeper's own goroutine
	mounts [2]string  // "" for the root's volume
}

func (v *volumes) away(side int) bool {
	v.mu.Lock()
	mount := v.mounts[side]
	v.mu.Unlock()
	return unmounted(mount)
}

// readNote returns "" for a note that is lost, which is then begun again.
func (v *volumes) readNote(side int) string {
	note, _ := disk.Read(disk.OS, v.paths[side])
	return string(note)
}

// writeNotes brings the notes up to date, except on a volume that is away.
func (v *volumes) writeNotes() {
	note := strings.Join([]string{v.folders[0], v.mounts[0], v.folders[1], v.mounts[1]}, "\x00")
	for side, path := range v.paths {
		found := v.readNote(side)
		wanted := found != "" || v.mounts[0] != v.mounts[1] // on one volume both notes would go together
		if wanted && found != note && !v.away(side) {
			_ = disk.Replace(disk.OS, path, []byte(note)) // the node's other writes report such a disk
		}
	}
}

// watchMounts keeps the ring from writing to a folder whose volume has gone, before this start or later.
func (k *Keeper) watchMounts() {
	v := &volumes{paths: [2]string{filepath.Join(k.Dir, MountsName), k.Key + "." + MountsName}}
	for side, folder := range [2]string{k.Dir, filepath.Dir(k.Key)} {
		v.folders[side], _ = plain.Abs(folder)
		v.mounts[side] = mountOf(v.folders[side])
		was := strings.Split(v.readNote(1-side), "\x00")
		sameFolder := len(was) == 4 && was[2*side] == v.folders[side]
		if sameFolder && v.readNote(side) == "" && unmounted(was[2*side+1]) {
			v.mounts[side] = was[2*side+1]
			k.Log.Error("a volume is not mounted, so this node keeps only one copy of its secrets; mount it, "+
				"or remove the note if it is gone for good, and restart", "mount", v.mounts[side], "note", v.paths[1-side])
		}
	}
	v.writeNotes()
	k.volumes, k.ring.Away = v, v.away
}

// adoptKeyFolder gives up the key's volume if that is away. It is for a node that has taken a reset from the folder
// that was left, because its key will lie there from now on, and so must the twins of its secrets.
func (k *Keeper) adoptKeyFolder() {
	const side = keyring.KeySide
	v := k.volumes
	if v == nil || !v.away(side) {
		return
	}
	k.Log.Warn("the reset lay in a folder whose volume is gone, so this node now keeps its key and secrets there; "+
		"before you mount anything over that folder, stop the node and move them", "folder", v.folders[side])
	mount := mountOf(v.folders[side])
	v.mu.Lock()
	v.mounts[side] = mount
	v.mu.Unlock()
	v.writeNotes()
}

// Keyless reports whether the node found no key at its start, and has taken up no reset since.
// The folder in which it looked may then not be its own.
func (k *Keeper) Keyless() bool { return k.keyless.Load() }

// KeysAreAway reports whether the key's folder is a bare mount point. An operator who puts a key there means it to be used.
func (k *Keeper) KeysAreAway() bool {
	if k.ring.Away == nil || !k.ring.Away(keyring.KeySide) {
		return false
	}
	_, noKey := k.KeyFS.Stat(k.Key)
	return noKey != nil
}

// inspectVolumes may hang with a volume, so it leaves its findings for those who must not.
func (k *Keeper) inspectVolumes() {
	v := k.volumes
	if v == nil {
		return
	}
	k.volumeAway.Store(v.away(0) || v.away(1))
	if usage, err := k.KeyFS.GetDiskUsage(v.folders[keyring.KeySide]); err == nil {
		k.keyRoom.Store(usage.AvailBytes)
	}
}

// KeyRoom returns how many bytes were last free on the key's volume, or 0 if that is unknown.
func (k *Keeper) KeyRoom() uint64 { return k.keyRoom.Load() }

// VolumeAway reports whether one of the node's volumes was not mounted when it last looked, so that it keeps one copy of its secrets.
func (k *Keeper) VolumeAway() bool { return k.volumeAway.Load() }

// mountOf returns the mount point of a folder's volume, or "" if that is the root's.
func mountOf(folder string) string {
	path, err := filepath.EvalSymlinks(folder)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		if !unmounted(path) {
			return path
		}
	}
	return ""
}

// unmounted reports whether a mount point is gone, or has nothing mounted on it. One that fails is a volume in trouble.
func unmounted(mount string) bool {
	if mount == "" {
		return false
	}
	mounted, err := disk.IsMountPoint(mount)
	return os.IsNotExist(err) || err == nil && !mounted
}
