package archiver

import (
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/watermark"
)

// checkHome fails if none of the node's archives is one into which it last dropped history. A mistyped entry looks just like
// an archive that was emptied, and is refilled like one. Whatever was dropped there would go when the mistake is cleared away.
// A move passes, because the mark takes in the new archive while the old one is still listed.
func (p *planner) checkHome(mark watermark.Verified) error {
	// A data folder may be older than the mark, so volumes that it has yet to drop do not rank an archive.
	reach := func(r watermark.ReadBack) uint64 { return min(r.Volumes, p.droppedBefore) }
	var furthest uint64
	for _, r := range mark.Archives {
		furthest = max(furthest, reach(r))
	}
	var left []string
	for _, r := range mark.Archives {
		if reach(r) < furthest {
			continue
		}
		listed := slices.ContainsFunc(p.sites, func(site *cold.Site) bool { return site.String() == r.Archive })
		if listed || r.Archive == "" || r.Archive == p.options.Abandoned { // the oldest marks name no archive
			return nil
		}
		left = append(left, r.Archive)
	}
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("archives no longer lists %s, into which this node has dropped history, and no move to another was finished; "+
		"correct that setting, or if that archive is lost or has a new name, set abandoned_archive = %[1]q", left[0])
}
