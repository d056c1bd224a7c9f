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
	var left []string
	for _, r := range p.furthest(mark) {
		if p.lists(r) || r.Archive == "" || r.Archive == p.options.Abandoned { // the oldest marks name no archive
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

// withoutLeft returns a mark without the archives that the config has ceased to list, once one that it lists has all that they had.
// They would otherwise rank with that one until the next drop, or after a wipe, and a stale config that names one would pass.
func (p *planner) withoutLeft(mark watermark.Verified) watermark.Verified {
	if slices.ContainsFunc(p.furthest(mark), p.lists) {
		mark.Archives = slices.DeleteFunc(slices.Clone(mark.Archives), func(r watermark.ReadBack) bool { return r.Archive != "" && !p.lists(r) })
	}
	return mark
}

// furthest returns the archives of a mark that have been read back the furthest.
// A data folder may be older than the mark, so volumes that it has yet to drop do not rank an archive.
func (p *planner) furthest(mark watermark.Verified) []watermark.ReadBack {
	var volumes uint64
	for _, r := range mark.Archives {
		volumes = max(volumes, min(r.Volumes, p.droppedBefore))
	}
	return slices.DeleteFunc(slices.Clone(mark.Archives), func(r watermark.ReadBack) bool { return r.Volumes < volumes })
}

func (p *planner) lists(r watermark.ReadBack) bool {
	return slices.ContainsFunc(p.sites, func(site *cold.Site) bool { return site.String() == r.Archive })
}
