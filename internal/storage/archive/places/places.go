// Package places opens an archive by the text that names it: the path of a folder, or the URL of a bucket.
// It links the S3 client, so nothing that a member runs may import it.
package places

import (
	"fmt"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3"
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
