package client

import (
	"context"
	"os"
	"time"

	"tidewater.example/sealed/internal/storage/member"
)

// A rosterFile is a roster in a member's profile, which may be replaced while the Ledger runs.
type rosterFile struct {
	path string
	read os.FileInfo // of the version that was read last, or nil
}

// newRosterFile must be called before the file is first read, so that no version is missed.
func newRosterFile(path string) *rosterFile {
	info, _ := os.Stat(path)
	return &rosterFile{path, info}
}

// watchFiles takes up each newer roster that is put in one of the files. No gateway
// can tell a Ledger of its successors once all that the Ledger knows are gone.
func (l *Ledger) watchFiles(ctx context.Context, files ...*rosterFile) {
	ticks := time.NewTicker(rosterRetry)
	defer ticks.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		for _, f := range files {
			if r := f.reload(l.genesis); r != nil {
				l.useGiven(r)
			}
		}
	}
}

// reload returns the file's roster, or nil if that is unchanged or does not verify.
// A file that cannot be read is tried again at the next call.
func (f *rosterFile) reload(g *Genesis) *Roster {
	info, err := os.Stat(f.path)
	if err != nil || f.read != nil && os.SameFile(info, f.read) && info.Size() == f.read.Size() && info.ModTime().Equal(f.read.ModTime()) {
		return nil
	}
	data, err := os.ReadFile(f.path)
	if err != nil {
		return nil
	}
	f.read = info
	r, _ := member.DecodeRoster(f.path, data, g)
	return r
}
