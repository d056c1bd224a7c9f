package custody

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/plain"
)

// A folder whose volume is not mounted looks like one that was wiped. A secret that is written there is hidden
// once the volume returns, and nothing can erase it. So each of a node's two folders notes the mounts of both.

// MountsName names that note in the data folder, and follows the key file's name and a dot. It has the
// data folder and its mount point, and then the key's. Zero bytes part them.
const MountsName = "mounts"

// watchMounts keeps the ring from writing to a folder whose volume has gone, before this start or later.
func (k *Keeper) watchMounts() {
	folders := [2]string{k.Dir, filepath.Dir(k.Key)}
	paths := [2]string{filepath.Join(k.Dir, MountsName), k.Key + "." + MountsName}
	var notes, mounts [2]string
	var bare [2]bool
	for i, path := range paths {
		note, _ := disk.Read(disk.OS, path) // one that is lost is begun again
		notes[i] = string(note)
	}
	for i := range folders {
		folders[i], _ = plain.Abs(folders[i])
		mounts[i] = mountOf(folders[i])
		was := strings.Split(notes[1-i], "\x00")
		if notes[i] == "" && len(was) == 4 && was[2*i] == folders[i] && unmounted(was[2*i+1]) {
			mounts[i], bare[i] = was[2*i+1], true
			k.Log.Error("a volume is not mounted, so this node keeps only one copy of its secrets; mount it, "+
				"or remove the note if it is gone for good, and restart", "mount", mounts[i], "note", paths[1-i])
		}
	}
	note := strings.Join([]string{folders[0], mounts[0], folders[1], mounts[1]}, "\x00")
	for i, path := range paths {
		if !bare[i] && notes[i] != note && (notes[i] != "" || mounts[0] != mounts[1]) { // on one volume both notes would go together
			_ = disk.Replace(disk.OS, path, []byte(note)) // the node's other writes report such a disk
		}
	}
	k.ring.Away = func(side int) bool { return unmounted(mounts[side]) }
}

// keysAreAway reports whether the key's folder is a bare mount point. An operator who puts a key or a reset there means it to be used.
func (k *Keeper) keysAreAway() bool {
	if k.ring.Away == nil || !k.ring.Away(keyring.KeySide) {
		return false
	}
	_, noKey := k.KeyFS.Stat(k.Key)
	_, noReset := k.KeyFS.Stat(k.Key + keyring.ResetSuffix)
	return noKey != nil && noReset != nil
}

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

// unmounted reports whether a mount point is gone, or on its parent's device. One that fails is a volume in trouble.
func unmounted(mount string) bool {
	if mount == "" {
		return false
	}
	var own, parent syscall.Stat_t
	err := syscall.Stat(mount, &own)
	return os.IsNotExist(err) || err == nil && syscall.Stat(filepath.Dir(mount), &parent) == nil && own.Dev == parent.Dev
}
