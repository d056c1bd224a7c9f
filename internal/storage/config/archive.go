package config

import (
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// Archive holds a node's settings for moving old history off its disk.
type Archive struct {
	// Archives bound the disk: at the grid's peak it grows by 25 bytes a trade in place of 250. There are none by default,
	// because only the operator knows a place that will last. Name one in any deployment. See journal/archive.md.
	Archives []string `toml:"archives,omitempty" comment:"Where this operator's nodes put old history: one or two of a folder and s3://BUCKET/PREFIX?endpoint=URL&credentials=FILE. Without any, the node keeps everything. Optional."`

	VolumeTrades    int    `toml:"volume_trades,omitempty" comment:"The trades in a volume. Give every node of the ledger the same. The default is 1048576. Optional."`
	HotVolumes      int    `toml:"hot_volumes,omitempty" comment:"The latest volumes that stay on the disk, beside those of this epoch and the last. The default is 32. Optional."`
	DropWaitSeconds uint32 `toml:"drop_wait_seconds,omitempty" comment:"How long an archive must have had a volume before the node reads it back and drops it. The default is 300. Optional."`

	// ArchiveKeyMayDelete lets a trial use a store's one key. It is off because one bad node could then destroy its operator's
	// old columns. Turn it on for a bucket that keeps every version by other means, such as Object Lock. See journal/proof-of-archives.md.
	ArchiveKeyMayDelete bool `toml:"archive_key_may_delete,omitempty" comment:"Whether the node relies on a bucket although its key is allowed to delete there. Optional."`

	// ArchiveReadableClasses lets a bucket's rules move files to a storage class that this build does not know. There are none
	// by default, because a class that must be restored puts old trades out of reach. See journal/places-that-keep-history.md.
	ArchiveReadableClasses []string `toml:"archive_readable_classes,omitempty" comment:"Storage classes of the bucket's store from which a file can be read at once, besides the well-known ones. Optional."`

	// AbandonedArchive lets a node drop history into archives to which it has not moved. It is empty by default, because such
	// an entry may be mistyped. Set it if the former archive is lost or renamed. See journal/places-that-keep-history.md.
	AbandonedArchive string `toml:"abandoned_archive,omitempty" comment:"The former archive, as the node's log names it, if it has left archives without a move. Optional."`

	// FullReplay has an empty node check every block since genesis, and believe no dealer. It is off because five quiet
	// years take nine days of a core, by arithmetic. Turn it on for an auditor's node. See journal/archive.md.
	FullReplay bool `toml:"full_replay,omitempty" comment:"Whether a node with no history replays all of it, and does not join from a snapshot. Optional."`

	throughLinks map[string]string // by place, the path as given, if a link makes that lead elsewhere than its text
}

// The bounds of Archive's settings.
const (
	maxArchives     = 2
	maxVolumeTrades = 1 << 22
)

// Check returns what is wrong with the settings, but for the form of a bucket's URL.
func (a *Archive) Check() error {
	switch {
	case len(a.Archives) > maxArchives:
		return fmt.Errorf("archives: lists %d; name one or two", len(a.Archives))
	case len(a.Archives) == maxArchives && a.Archives[0] == a.Archives[1]:
		return fmt.Errorf("archives: lists one place twice; name another, or only one")
	case a.VolumeTrades < 0 || a.VolumeTrades > maxVolumeTrades:
		return fmt.Errorf("volume_trades: is %d; choose from 1 to %d, or leave it out", a.VolumeTrades, maxVolumeTrades)
	case a.HotVolumes < 0:
		return fmt.Errorf("hot_volumes: is %d; choose 1 or more, or leave it out", a.HotVolumes)
	case len(a.Archives) == 0 && (a.VolumeTrades != 0 || a.HotVolumes != 0 || a.DropWaitSeconds != 0):
		return fmt.Errorf("archives: is missing, so the settings for volumes would do nothing; name a folder or a bucket")
	}
	return nil
}

// resolve makes the paths count from base, and checks the settings of a node whose data is in dir. It touches no archive.
func (a *Archive) resolve(base, dir string) error {
	for i := range a.Archives {
		place := &a.Archives[i]
		if isBucket(*place) {
			if err := locateCredentials(place, base); err != nil {
				return err
			}
			continue
		}
		if *place == "" {
			return fmt.Errorf("archives: has an empty entry; name a folder or a bucket")
		}
		given, full, err := lead("archives", *place, base) // Locate would look at the folder
		if err != nil {
			return err
		}
		if *place = full; absolute(given) != full {
			if a.throughLinks == nil {
				a.throughLinks = make(map[string]string)
			}
			a.throughLinks[full] = given
		}
		if rest, err := filepath.Rel(absolute(dir), absolute(*place)); err == nil && filepath.IsLocal(rest) {
			return errInsideDir(*place)
		}
	}
	return a.Check()
}

// locateCredentials makes the file that a bucket's URL names count from base. Package s3 reports a URL that is malformed.
func locateCredentials(place *string, base string) error {
	bucket, settings, _ := strings.Cut(*place, "?")
	query, malformed := url.ParseQuery(settings)
	path := query.Get("credentials")
	if malformed != nil || path == "" || filepath.IsAbs(path) {
		return nil
	}
	err := Locate("archives: credentials", &path, base)
	query.Set("credentials", path)
	*place = bucket + "?" + query.Encode()
	return err
}

func errInsideDir(place string) error {
	return fmt.Errorf("archives: %s lies inside dir, so emptying that would destroy the archive; name a folder elsewhere", place)
}

// linkTimeout is how long a start waits to learn where an archive's path leads.
const linkTimeout = time.Second

// FollowArchives fails if a link leads an archive into the data folder, or away from its files. It is apart from LoadNode because it touches the
// archives' mounts, which may hang. One that does is not on the data folder's disk, and the node must start without it.
func (n *Node) FollowArchives(log *slog.Logger) error { return n.followArchives(log, inside) }

func (n *Node) followArchives(log *slog.Logger, inside func(dir, path string) bool) error {
	for _, place := range n.Archives {
		if isBucket(place) {
			continue
		}
		answer := make(chan error, 1)
		go func() {
			if inside(n.Dir, place) {
				answer <- errInsideDir(place)
			} else {
				answer <- Locate("archives", new(n.throughLinks[place]), "")
			}
		}()
		select {
		case err := <-answer:
			if err != nil {
				return code.BadConfig.Errorf("%v", err)
			}
		case <-time.After(linkTimeout):
			log.Warn("an archive's folder does not answer, so this node starts without waiting for it", "archive", place)
		}
	}
	return nil
}

func isBucket(place string) bool { return strings.Contains(place, "://") }
