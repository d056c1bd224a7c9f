package custody

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/plain"
)

// PlacesName names the file in a data folder that has the paths at which the key file has lain, latest first. Zero bytes part them.
const PlacesName = "places"

const (
	maxPlaces = 16
	// tendEvery is how long a mark against backups can be wrong, or a twin can lie on a volume that has come back.
	tendEvery = time.Minute
)

// tendFolders keeps the marks against backups, and erases the twins that a moved key file has left behind.
// Their folder may be gone or broken, so no failure stops the node.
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
			return err
		})
		if err != nil && !failing {
			k.Log.Error("could not erase the twins where the key file lay before; shred them by hand", "error", err)
		}
		failing = err != nil
	}
}

// eraseLeftTwins forgets no place, since one that is empty may be a volume that is not mounted.
func (k *Keeper) eraseLeftTwins(sitting uint64) (soon bool, err error) {
	key, _ := plain.Abs(k.Key)
	path := filepath.Join(k.Dir, PlacesName)
	record, _ := disk.Read(k.FS, path) // one that is lost is begun again
	noted, places := strings.Split(string(record), "\x00"), []string{key}
	for _, former := range noted {
		if former != key && former != "" && len(places) < maxPlaces {
			waiting, failure := keyring.EraseTwinsBeside(former, k.place(), k.Genesis.ID(), k.ID, sitting)
			soon, err, places = soon || waiting, errors.Join(err, failure), append(places, former)
		}
	}
	if !slices.Equal(noted, places) {
		_ = disk.Replace(k.FS, path, []byte(strings.Join(places, "\x00"))) // the node's other writes report such a disk
	}
	return soon, err
}
