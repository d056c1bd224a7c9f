package custody

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/net/follow"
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
	for ok := true; ok; ok = follow.Sleep(ctx, mendEvery/2) {
		if host.Sitting() == sitting && time.Since(tended) < tendEvery {
			continue
		}
		tended, sitting = time.Now(), host.Sitting()
		keyring.MarkAgainstBackups(k.Dir, k.Key, k.FoundingKey)
		err := wiping(func() error {
			soon, err := k.eraseLeftTwins(sitting)
			if soon {
				tended = time.Time{}
			}
			return errors.Join(err, k.eraseInFormerFolders(sitting))
		})
		if err != nil && !failing {
			k.Log.Error("could not erase the secrets where the key file or the data folder lay before; shred them by hand", "error", err)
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
	key, _ := plain.Abs(k.Key)
	return trail{filepath.Join(k.Dir, PlacesName), key}
}

func (k *Keeper) dataTrail() trail {
	dir, _ := plain.Abs(k.Dir)
	return trail{k.Key + "." + FoldersName, dir}
}

// update durably puts the present place first, and returns the others. A file that is lost is begun again.
func (t trail) update() (former []string, err error) {
	record, err := disk.Read(disk.OS, t.path)
	if err != nil && !keyring.Gone(err) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	noted := strings.Split(string(record), "\x00")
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

func (k *Keeper) eraseLeftTwins(sitting uint64) (soon bool, err error) {
	places, _ := k.keyTrail().update() // the node's other writes report such a disk
	for _, former := range places {
		waiting, failure := keyring.EraseTwinsBeside(former, k.place(), k.Genesis.ID(), k.ID, sitting)
		soon, err = soon || waiting, errors.Join(err, failure)
	}
	return soon, err
}

// noteDataFolder comes before any secret is written to the data folder, which may be one that was named by mistake.
func (k *Keeper) noteDataFolder() error {
	if _, err := k.dataTrail().update(); err != nil {
		return fmt.Errorf("noting the data folder beside the key: %w", err)
	}
	return nil
}

func (k *Keeper) eraseInFormerFolders(sitting uint64) (err error) {
	folders, _ := k.dataTrail().update() // the node's other writes report such a disk
	for _, former := range folders {
		erased, failure := keyring.EraseIn(former, k.place(), k.Genesis.ID(), k.ID, sitting)
		if erased {
			k.Log.Warn("erased old secrets in a folder that was once this node's dir; remove that folder if you no longer need it", "folder", former)
		}
		err = errors.Join(err, failure)
	}
	return err
}
