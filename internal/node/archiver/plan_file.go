package archiver

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// checksPerLook bounds the copies that one look reads, so that a flood of junk cannot keep a node from putting its own.
	checksPerLook = 8
	// maxUnreadable is how often in a row a copy that is listed must fail to be read, over a whole wait, before another is put.
	maxUnreadable = 3
	// maxPutPause bounds the doubling pause between a node's puts of one file, in waits.
	maxPutPause = 16
)

// A fileState is what the last look at a file has shown. Each listing sets it back to unknown, and only [look.next] raises it.
type fileState int

const (
	fileUnknown  fileState = iota // no look has begun, or a read of the last one failed
	fileAbsent                    // the archive lists no copy, or only false ones
	fileListed                    // it lists a copy that is not known to be false
	fileVerified                  // that copy had lasted for the wait, and was then read back; nothing else allows a drop
)

// A trackedFile is one file in one archive, from when a loop takes it up until that has no more to do for it.
type trackedFile struct {
	cold.File
	state    fileState
	since    time.Time               // when the last look ended
	nextLook time.Time               // no listing before then would change anything
	copies   map[string]*trackedCopy // by version, as last listed
	metFalse bool                    // a copy was false, so new ones are read at once too

	lacking time.Time // since when the siblings' turns to put it have run, or zero
	own     string    // the version that this node put
	puts    int
	nextPut time.Time

	remake remake // of use only for a dropped file
}

// A copyState is what the last read of a copy has shown.
type copyState int

const (
	copyUnread copyState = iota // or the read failed
	copySound
	copyForged // or damaged; it is never read again
)

type trackedCopy struct {
	state copyState
	seen  time.Time

	unreadable int       // reads in a row that have failed
	failing    time.Time // since when
	shunned    time.Time // until when it is passed over for that
}

func (c *trackedCopy) isFalse(now time.Time) bool {
	return c.state == copyForged || now.Before(c.shunned)
}

// An aim is how far a look goes. The zero aim is only to find a copy listed.
type aim struct {
	readBack bool
	age      time.Duration // for which a copy must have been seen before its reading counts
	depth    depth
}

// A look goes through one listing of a file, until it has a copy that is good enough or none is left.
type look struct {
	*planner
	file    *trackedFile
	aim     aim
	untried []archive.Copy
	reading bool // next has asked for the first of those to be read
	ripe    bool // it was old enough then
}

// A fileStep is what a look needs next.
type fileStep int

const (
	endLook fileStep = iota
	readCopy
	putFile
)

// beginLook takes in a listing.
func (p *planner) beginLook(now time.Time, f *trackedFile, aim aim, copies []archive.Copy) *look {
	f.state, f.nextLook = fileUnknown, time.Time{}
	if f.copies == nil {
		f.copies = make(map[string]*trackedCopy)
	}
	var worthy []archive.Copy
	listed := make(map[string]bool)
	for _, c := range copies {
		listed[c.Version] = true
		if f.copies[c.Version] == nil {
			f.copies[c.Version] = &trackedCopy{seen: now}
		}
		switch known := f.copies[c.Version]; {
		case known.isFalse(now):
		case c.Version == f.own || known.state == copySound:
			worthy = slices.Insert(worthy, 0, c)
		default:
			worthy = append(worthy, c)
		}
	}
	maps.DeleteFunc(f.copies, func(version string, _ *trackedCopy) bool { return !listed[version] })
	return &look{planner: p, file: f, aim: aim, untried: worthy[:min(len(worthy), checksPerLook)]}
}

// next returns the next step. After readCopy the caller reads that copy and calls wasRead. Any other step is the last.
func (k *look) next(at facts) (fileStep, archive.Copy) {
	f := k.file
	for ; len(k.untried) > 0; k.untried, k.reading = k.untried[1:], false {
		c := f.copies[k.untried[0].Version]
		if !k.reading {
			k.ripe = at.now.Sub(c.seen) >= k.aim.age
			suspect := f.metFalse && c.state != copySound
			k.reading = k.aim.readBack && (k.ripe || suspect)
			if k.reading {
				return readCopy, k.untried[0]
			}
		}
		if c.isFalse(at.now) {
			continue
		}
		f.state, f.since, f.lacking, f.nextLook = fileListed, at.now, time.Time{}, c.seen.Add(k.aim.age)
		if k.reading && k.ripe && c.state == copySound {
			f.state = fileVerified
		}
		return endLook, archive.Copy{}
	}
	f.state, f.since = fileAbsent, at.now
	if f.lacking.IsZero() {
		f.lacking = at.now
	}
	left := max(k.turn(at.ledger, f.File)-at.now.Sub(f.lacking), f.nextPut.Sub(at.now))
	if left > 0 {
		f.nextLook = at.now.Add(min(left, k.options.Wait/2))
		return endLook, archive.Copy{}
	}
	return putFile, archive.Copy{}
}

// wasRead takes in how the read that next asked for has ended. The look goes on only if that has settled whether the copy counts.
func (k *look) wasRead(now time.Time, err error) (settled bool) {
	c, wait := k.file.copies[k.untried[0].Version], k.options.Wait
	c.state = copyUnread
	switch {
	case err == nil:
		c.state, c.unreadable = copySound, 0
		return true
	case errors.Is(err, errReturned): // which is no fault of the archive's
		c.state = copyForged
		return true
	case errors.Is(err, volume.ErrFalse):
		c.state = copyForged
	case errors.Is(err, cold.ErrUnreachable):
		c.unreadable++
		if c.unreadable == 1 {
			c.failing = now
		}
		if c.unreadable >= maxUnreadable && now.Sub(c.failing) >= wait {
			c.shunned = now.Add(maxPutPause * wait)
		}
	}
	k.file.metFalse = k.file.metFalse || c.isFalse(now)
	return c.isFalse(now)
}

// wasPut takes in how a put has ended. An archive that takes files and does not keep them is sent ever fewer.
func (k *look) wasPut(now time.Time, c archive.Copy, err error) {
	f := k.file
	if err != nil {
		f.remake.failures, f.remake.failed = f.remake.failures+1, now
		return
	}
	f.own, f.nextPut = c.Version, now.Add(retry.Pause(k.options.Wait, maxPutPause*k.options.Wait, f.puts))
	f.copies[c.Version] = &trackedCopy{seen: now}
	f.puts, f.remake.made = f.puts+1, nil
}

// lack returns the flaw of a file that is absent. One that only fails to be read is not lost: it may be in
// cold storage, or behind a wrong policy. An operator may write off what is called lost.
func (f *trackedFile) lack(now time.Time) flaw {
	for _, c := range f.copies {
		if c.state != copyForged && c.isFalse(now) {
			return unreadable
		}
	}
	return lost
}

// listsASoundCopy reports whether a listing has a copy that was read back.
func (f *trackedFile) listsASoundCopy(copies []archive.Copy) bool {
	return slices.ContainsFunc(copies, func(c archive.Copy) bool {
		known := f.copies[c.Version]
		return known != nil && known.state == copySound
	})
}
