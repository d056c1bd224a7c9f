// Package places opens an archive by the text that names it: the path of a folder, or the URL of a bucket.
// It links the S3 client, so nothing that a member runs may import it.
package places

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

// Open returns the archives at some places. It makes no request, and writes nothing.
func Open(places ...string) (archives []archive.Archive, err error) {
	for _, place := range places {
		var a archive.Archive
		switch scheme, _, isURL := strings.Cut(place, "://"); {
		case !isURL:
			place, err = filepath.Abs(place) // its name must not depend on where the node was started
			a = archive.NewFolder(disk.OS, place)
		case strings.HasPrefix(place, s3.Scheme):
			a, err = s3.Open(place)
		default:
			err = fmt.Errorf("an archive is a folder or an %s URL, and not %s://", s3.Scheme, scheme)
		}
		if err != nil {
			return nil, err
		}
		archives = append(archives, a)
	}
	return archives, nil
}

// OfNode is Open for a node's archives, which it lets take only the risks that the node's operator has accepted.
func OfNode(n *config.Node) ([]archive.Archive, error) {
	archives, err := Open(n.Archives...)
	for _, a := range archives {
		switch a := a.(type) {
		case *s3.Bucket:
			a.ReadableClasses = n.ArchiveReadableClasses
		case *archive.Folder:
			if !n.AllowFoldersInMemory {
				a.InMemory = disk.InMemory
			}
		}
		if at := slices.IndexFunc(archives, a.(archive.Encloser).Contains); at >= 0 {
			return nil, fmt.Errorf("%v lies inside %v, so clearing that out would empty both; name a place elsewhere", archives[at], a)
		}
	}
	return archives, err
}

// Within returns a part of a place. That of a folder is an absolute path.
func Within(place, part string) (string, error) {
	if !strings.Contains(place, "://") {
		return filepath.Abs(filepath.Join(place, part))
	}
	path, query, found := strings.Cut(place, "?")
	place = strings.TrimRight(path, "/") + "/" + part
	if found {
		place += "?" + query
	}
	return place, nil
}
