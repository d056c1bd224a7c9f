package mend

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func TestAFolderThatEndsBeforeTheDamageIsMendedToo(t *testing.T) {
	r := newRig(t)
	all, tip := r.Blocks, r.Blocks[len(r.Blocks)-1]
	id := tip.Body.Entries[0].Certificate.Batch
	for want, record := range map[Record]func(log) []byte{
		{Height: r.victim.Header.Height}: func(l log) []byte { return l.block(r.victim) },
		{Height: tip.Header.Height}:      func(l log) []byte { return l.block(tip) },
		{tip.Header.Height, id}:          func(l log) []byte { return l.record(len(batch.ID{}), r.Manifests[id]) },
	} {
		for _, copies := range []int{1, 3} {
			r.fs, r.folders, r.Blocks = disktest.NewMem(), nil, all[:len(all)-3]
			r.addNode(r.victim, func(log) {})
			r.Blocks = all
			for i := range copies {
				r.addNode(r.victim, func(l log) { record(l)[100+30*i] ^= 1 })
			}
			report, err := Run(t.Context(), r.fs, r.Genesis, r.folders[0], r.folders[1:])
			if must(t, err); slices.Contains(report.Mended, want) != (copies > 1) || slices.Contains(report.Lacking, want) != (copies == 1) {
				t.Errorf("%d copies of %v give the report %v", copies, want, report)
			}
		}
	}
}

func TestCopiesThatAreOnlyAheadAddNothing(t *testing.T) {
	r := newRig(t)
	all := r.Blocks
	r.Blocks = all[:len(all)-3]
	r.addNode(r.victim, func(log) {})
	r.Blocks = all
	r.addNode(r.victim, func(log) {})
	if report, err := Run(t.Context(), r.fs, r.Genesis, r.folders[0], r.folders[1:]); err != nil || report.Mended != nil || report.Lacking != nil {
		t.Errorf("got %v: %v", report, err)
	}
}

func TestAManifestInAFileThatWasNotCopiedIsNoDamage(t *testing.T) {
	r := newRig(t)
	all := r.Blocks
	r.Blocks = all[:len(all)-3]
	r.addNode(r.victim, func(log) {})
	r.Blocks = all
	delete(r.Manifests, all[len(all)-1].Body.Entries[0].Certificate.Batch)
	r.addNode(r.victim, func(log) {})
	if report, err := Run(t.Context(), r.fs, r.Genesis, r.folders[0], r.folders[1:]); err != nil || report.Lacking != nil {
		t.Errorf("got %v: %v", report, err)
	}
}
