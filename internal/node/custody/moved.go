package custody

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/plain"
)

// PlacesName names the file in a data folder that has the paths at which the key file has lain, latest first. Zero bytes part them.
const PlacesName = "places"

// FoldersName follows the key file's name and a dot. That file lists the node's data folders in the same way.
const FoldersName = "folders"

const (
	maxPlaces = 16
	// tendEvery is how long a mark against backups can be wrong, or a twin can lie on a volume that has come back.
	tendEvery = time.Minute
)

// tendFolders keeps the marks against backups, and erases the secrets that are left where the key file or
// the data folder lay before. Such a folder may be gone or broken, so no failure stops the node.
func (k *Keeper) tendFolders(ctx context.Context, host Host) {
	var tended time.Time
	var sitting uint64
	var failing bool
	var soon atomic.Bool
	formerKeys, formerData := make(formerFolders), make(formerFolders)
	for ok := true; ok; ok = retry.Sleep(ctx, mendEvery/2) {
		hurried := soon.Swap(false)
		if !hurried && host.Sitting() == sitting && time.Since(tended) < tendEvery {
			continue
		}
		tended, sitting = time.Now(), host.Sitting()
		keyring.MarkAgainstBackups(k.Dir, k.Key, k.FoundingKey)
		err := k.eraseLeftTwins(formerKeys, sitting, &soon)
		err = errors.Join(err, k.eraseInFormerFolders(formerData, sitting))
		if err != nil && !failing {
			k.Log.Error("could not erase the secrets where the key file or the data folder lay before; unless this node is a copy, shred them by hand", "error", err)
		}
		failing = err != nil
	}
}

// A trail is the file that lists where something has lain. It forgets no place until it is full,
// since one that is empty may be a volume that is not mounted.
type trail struct {
	path    string
	present string
}

func (k *Keeper) keyTrail() trail {
	key, _ := plain.Abs(k.Key) // the twins lie beside this name, even if it is a link
	return trail{filepath.Join(k.Dir, PlacesName), filepath.Join(trueName(filepath.Dir(key)), filepath.Base(key))}
}

func (k *Keeper) dataTrail() trail {
	return trail{k.Key + "." + FoldersName, trueName(k.Dir)}
}

// trueName returns a folder's path with no link in it, since a link may later lead to another folder.
func trueName(folder string) string {
	name, err := plain.Resolve(folder)
	if err != nil { // the node can write nothing there either
		name, _ = plain.Abs(folder)
	}
	return name
}

// readTrail returns at least one place, which is empty if the file cannot be read.
func readTrail(path string) ([]string, error) {
	record, err := disk.Read(disk.OS, path)
	return strings.Split(string(record), "\x00"), err
}

// update durably puts the present place first, and returns the others. A file that is lost is begun again.
func (t trail) update() (former []string, err error) {
	noted, err := readTrail(t.path)
	if err != nil && !keyring.Gone(err) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	for _, place := range noted {
		if place != t.present && place != "" && len(former)+1 < maxPlaces {
			former = append(former, place)
		}
	}
	places := append([]string{t.present}, former...)
	if slices.Equal(noted, places) {
		return former, nil
	}
	return former, disk.WriteAnew(disk.OS, t.path, disk.WithChecksum([]byte(strings.Join(places, "\x00"))))
}

// eraseLeftTwins sets soon if a twin has to wait for its copy in the present place.
func (k *Keeper) eraseLeftTwins(running formerFolders, sitting uint64, soon *atomic.Bool) error {
	places, _ := k.keyTrail().update() // the node's other writes report such a disk
	return running.each(places, formerPatience, func(former string) error {
		outcome, err := k.eraseAt(former, true, sitting)
		if outcome.Waiting {
			soon.Store(true)
		}
		return err
	})
}
