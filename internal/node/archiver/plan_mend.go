package archiver

import (
	"math/bits"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// maxOffers bounds the refusals between two trials of an archive with one byte.
const maxOffers = 16

// A remake is how far the node has come in making a dropped file again.
type remake struct {
	probation probation

	root   digest.Hash // of the file as this node last made it from checked parts, or zero
	made   []byte      // that file, until an archive has taken it
	combed bool        // a refill has asked for each of its batches

	failures int // to make it or to put it
	failed   time.Time
}

// A probation is the time in which a new copy must last. As before a drop, the copy is read at both ends of it.
type probation int

const (
	noProbation      probation = iota
	probationOwed              // the file was in doubt when the last run ended, so its copy may be new
	probationRunning           // a new copy has been read once; any graver flaw ends this
)

// A pause follows a failure to make a file again, and doubles with each. A search that
// fails has asked every node, and one for any other file would most likely fail too.
type pause struct {
	length time.Duration
	until  time.Time

	// A file that the archive has refused is kept, and offered before any other is fetched at the other seats' cost.
	// Only its name may be at fault. So whenever the refusals have doubled, another has a turn if the archive takes one byte.
	refused  *trackedFile
	refusals uint
}

// A mendPlan sees that the dropped files which have a flaw, or which a read has missed, are found or made again.
type mendPlan struct {
	*planner
	doubts map[cold.File]*trackedFile
	pauses map[*cold.Site]pause
}

func (p *planner) planMending() *mendPlan {
	m := &mendPlan{planner: p, doubts: make(map[cold.File]*trackedFile), pauses: make(map[*cold.Site]pause)}
	for _, s := range p.stocks {
		for _, f := range s.recalled {
			m.doubt(f).remake.probation = probationOwed
		}
	}
	return m
}

func (m *mendPlan) doubt(f cold.File) *trackedFile {
	if m.doubts[f] == nil {
		m.doubts[f] = &trackedFile{File: f}
	}
	return m.doubts[f]
}

// gather takes up the flaws of the stocks.
func (m *mendPlan) gather(now time.Time) {
	for _, s := range m.stocks {
		for name, found := range s.flaws {
			if found == fresh && m.doubts[name] == nil {
				m.beginProbation(now, m.doubt(name))
			}
			f := m.doubt(name)
			if found > fresh && f.remake.probation == probationRunning {
				f.remake.probation, f.nextLook = noProbation, time.Time{}
			}
			if found >= unreadable && f.lacking.IsZero() { // the siblings' turns count from now
				f.lacking = now
			}
		}
	}
}

func (m *mendPlan) beginProbation(now time.Time, f *trackedFile) {
	f.remake.probation, f.nextLook = probationRunning, now.Add(m.options.Wait)
}

// due returns the files to look at, in order. After a large loss every sibling's turn has come long before the work is
// done. So each begins with the files that are its own, and takes the rest by chance, and two seldom make the same one.
func (m *mendPlan) due(at facts, chance func() int) (files []*trackedFile) {
	order := make(map[*trackedFile][]int)
	for _, f := range m.doubts {
		if at.now.Before(f.nextLook) {
			continue
		}
		place := f.remake.failures // so that a file which is lost for good holds up no other
		holdsUpDrops := f.Volume == 0 || f.Volume == at.dropped-1
		if holdsUpDrops && at.now.Sub(f.remake.failed) > 4*m.options.Wait {
			place = -1
		}
		order[f] = []int{place, min(int(f.Kind-volume.Common), 1), min(m.rank(at.ledger, f.File, 0), 1), chance()}
		files = append(files, f)
	}
	slices.SortFunc(files, func(a, b *trackedFile) int { return slices.Compare(order[a], order[b]) })
	return files
}

// takeUp returns the aim of a look at a file, and holds its put back for the archive's pause.
func (m *mendPlan) takeUp(at facts, f *trackedFile) aim {
	p := m.pauses[f.Site]
	until := p.until
	if p.refused != nil && p.refused != f {
		until = until.Add(2 * m.poll())
	}
	if f.nextPut.Before(until) {
		f.nextPut = until
	}
	// A seal costs more to check than all the rest of a small block, and no trade needs it. So few siblings check a new file of them.
	isNew := !f.lacking.IsZero() || f.remake.probation == probationRunning
	if f.Kind == volume.Seals && isNew && !f.metFalse && m.rank(at.ledger, f.File, 0) >= scrubbers {
		return aim{readBack: true, depth: pages}
	}
	return aim{readBack: true, depth: values}
}

// putFailed takes in that a file could not be made, or was refused. It reports whether to try the archive with one byte.
func (m *mendPlan) putFailed(f *trackedFile) (trial bool) {
	p := m.pauses[f.Site]
	if p.refused != nil && p.refused != f {
		p.refused.remake.made = nil
	}
	if f.remake.made == nil {
		return false
	}
	p.refusals++
	m.pauses[f.Site] = p
	return bits.OnesCount(p.refusals) == 1 || p.refusals%maxOffers == 0
}

// pauseAfter follows putFailed, and any trial.
func (m *mendPlan) pauseAfter(now time.Time, f *trackedFile, tookTrial bool) {
	if tookTrial {
		f.remake.made = nil
	}
	p := m.pauses[f.Site]
	p.length = min(max(2*p.length, m.poll()), m.options.Wait)
	p.until, p.refused = now.Add(p.length), nil
	if f.remake.made != nil {
		p.refused = f
	}
	m.pauses[f.Site] = p
}

// wasFound takes in that a file with some flaw was verified, and returns the flaw that is left.
func (m *mendPlan) wasFound(now time.Time, f *trackedFile, had flaw) flaw {
	f.remake.made = nil
	if had >= unreadable || f.remake.probation == probationOwed {
		m.beginProbation(now, f)
		return fresh
	}
	delete(m.doubts, f.File)
	return flawless
}
