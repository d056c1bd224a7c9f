package client

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/plain"
)

// The slips of siblings' trades lie apart, until a recovery says that this outbox stands in for those.
const (
	// besideFolder holds those that were saved while this outbox existed. Their references are free here.
	besideFolder = "others"
	// beforeFolder holds those that a new or restored outbox has found. It may be their heir, so it refuses their references.
	beforeFolder = "earlier"
	// adoptedFolder has an empty file for each such trade that was adopted, since a later one may take its place.
	adoptedFolder = "adopted"
)

func (o *Outbox) pathIn(folder string, mark share.Mark) string {
	return filepath.Join(o.dir, folder, hex.EncodeToString(mark[:])+slipSuffix)
}

// checkNotEarlier refuses an order whose reference an earlier outbox has.
func (o *Outbox) checkNotEarlier(ord *order) error {
	s, err := o.load(o.pathIn(beforeFolder, markOf(ord.Reference)))
	if errors.Is(err, fs.ErrNotExist) || err == nil && o.freedBySibling(s.ID) {
		return nil
	} else if err != nil {
		return err
	}
	if !o.isTradeOf(ord, s) {
		return code.Replayed.Errorf("the reference %q belongs to a different trade, %v, of an earlier outbox of this member; give each trade its own", ord.Reference, s.ID)
	}
	ord.ofSibling = &Trade{Entry: Entry{ID: s.ID}}
	return errOfSibling(ord.ofSibling)
}

// adoptAll makes the siblings' trades the outbox's own, except where that has a trade under the same reference.
// Those that it has already lived beside are adopted only on request, since a move changes nothing about them.
func (o *Outbox) adoptAll(requested bool) error {
	folders := []string{beforeFolder}
	if requested {
		folders = []string{besideFolder, beforeFolder}
	}
	var own map[share.Mark]bool
	for _, folder := range folders {
		paths, err := slipsIn(filepath.Join(o.dir, folder))
		if len(paths) > 0 && own == nil {
			own, err = o.ownMarks()
		}
		for _, path := range paths {
			if err == nil && folder == beforeFolder { // or else a later request would put an older trade in its place
				err = os.RemoveAll(o.pathIn(besideFolder, markAt(path)))
			}
			if err == nil && (own[markAt(path)] && !o.isDated(path) || o.isFreed(path)) {
				err = os.RemoveAll(path)
			} else if err == nil {
				err = o.adopt(path)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isDated reports whether an earlier build made a slip's trade. That may be the outbox's own, and later than the slip that a disk image has.
func (o *Outbox) isDated(path string) bool {
	s, err := o.load(path)
	return err == nil && !s.ID.Undated()
}

func (o *Outbox) isFreed(path string) bool {
	s, err := o.load(path)
	return err == nil && o.freedBySibling(s.ID)
}

func (o *Outbox) wasAdopted(path string) bool {
	s, err := o.load(path)
	if err == nil {
		_, err = os.Stat(filepath.Join(o.dir, adoptedFolder, s.ID.String()))
	}
	return err == nil
}

func (o *Outbox) ownMarks() (map[share.Mark]bool, error) {
	paths, err := slipsIn(o.dir)
	marks := make(map[share.Mark]bool, len(paths))
	for _, path := range paths {
		marks[markAt(path)] = !o.wasAdopted(path)
	}
	return marks, err
}

// adopt moves a sibling's slip, if it exists, among the recovered ones.
func (o *Outbox) adopt(path string) error {
	s, err := o.load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	adopted, recovered := filepath.Join(o.dir, adoptedFolder), o.markedPath(markAt(path))
	err = errors.Join(plain.MakeDir(filepath.Dir(recovered)), plain.MakeDir(adopted), os.WriteFile(filepath.Join(adopted, s.ID.String()), nil, 0o600))
	if err != nil {
		return err
	}
	write := plain.Create
	if o.wasAdopted(recovered) {
		write = plain.Replace
	}
	err = write(recovered, wire.Marshal(&slip{ID: s.ID, Trade: s.Trade}))
	if err == nil {
		err = o.noteSaved(new(markAt(path)), s.ID, s.position)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return os.RemoveAll(path)
}

// slipsIn returns the paths of the slips in a folder, which need not exist. It leaves out the unclaimed ones.
func slipsIn(dir string) (paths []string, _ error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, f := range files {
		if strings.HasSuffix(f.Name(), slipSuffix) && !strings.HasPrefix(f.Name(), datedPrefix) {
			paths = append(paths, filepath.Join(dir, f.Name()))
		}
	}
	return paths, err
}
