package custody

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/plain"
)

// PlacesName names the file in a data folder that has the folder's own path, and those of the key
// files beside which twins may lie. The paths are parted by zero bytes.
const PlacesName = "places"

// tendEvery is how long a mark against backups, or the note of the key's place, can be wrong.
const tendEvery = time.Minute

// tendFolders keeps the marks against backups, and erases the twins that a moved key file has left behind.
// Their folder may be gone or broken, so no failure stops the node.
func (k *Keeper) tendFolders(ctx context.Context, host Host) {
	for told := false; ; told = true {
		keyring.MarkAgainstBackups(k.Dir, k.Key, k.FoundingKey)
		var done bool
		err := wiping(func() (err error) {
			done, err = k.eraseLeftTwins(host.Sitting())
			return err
		})
		if err != nil && !told {
			k.Log.Error("could not erase the twins where the key file lay before; shred them by hand", "error", err)
		}
		pause := mendEvery
		if done {
			pause = tendEvery
		}
		if !follow.Sleep(ctx, pause) {
			return
		}
	}
}

func (k *Keeper) eraseLeftTwins(sitting uint64) (done bool, err error) {
	dir, _ := plain.Abs(k.Dir)
	key, _ := plain.Abs(k.Key)
	path := filepath.Join(dir, PlacesName)
	record, _ := disk.Read(k.FS, path) // one that is lost is begun again
	noted, places := strings.Split(string(record), "\x00"), []string{dir, key}
	for _, former := range noted[1:] {
		// A copy of a node must leave the original's files alone.
		if _, gone := os.Stat(former); former == key || noted[0] != dir && !errors.Is(gone, fs.ErrNotExist) {
			continue
		}
		left, failure := keyring.EraseTwinsBeside(former, k.place(), k.Genesis.ID(), k.ID, sitting)
		if err = errors.Join(err, failure); left {
			places = append(places, former)
		}
	}
	if !slices.Equal(noted, places) && disk.Replace(k.FS, path, []byte(strings.Join(places, "\x00"))) != nil {
		return false, err // the node's other writes report such a disk
	}
	return len(places) == 2, err
}
