package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// This file is the one judge of whether a node holds the volumes that it has dropped. The survey, the scrub and the
// mender bring it evidence. Readiness, offers of keys, the debt of a new node, the mark and the gauges all follow from it.

// startGrace is how long after a start an offer of keys waits for the archive's first answers.
const startGrace = 5 * time.Second

// A flaw is what keeps a dropped file from counting as proven. The greater is the graver.
type flaw int

const (
	fresh      flaw = iota + 1 // it was made again and read back, but a store that does not sync could still lose it
	doubtful                   // it may be there, but has not passed a check
	unreadable                 // the archive lists a copy that may be true, and has long failed to read it
	lost                       // the archive has answered, and has no true copy
)

// A stock is what the node knows of the dropped volumes in one archive. Archiver.mu guards it.
type stock struct {
	site  *cold.Site
	flaws map[cold.File]flaw

	recalled []cold.File // the flaws that the mark had

	marked  uint64 // the volumes that the mark vouches for
	vouched bool   // those are all that were dropped before this run
	read    uint64 // those before this one have been read in full from this archive at some time, or have a flaw

	unchecked uint64 // volumes that the survey under way has yet to check
	surveyed  bool   // a survey has ended in this run
	stale     bool   // something has happened since that calls for another

	away     error           // why the last look at the archive failed
	unsafe   error           // why it cannot be relied on, although it answers
	stranded bool            // the other seats could not supply the last file that was sought
	sought   map[uint64]bool // the volumes of which that has been so
	lying    bool            // the last file that was put came back false
	refusing bool            // it would not take the last file that was made again
}

// unknown returns why the archive's flaws may not be all that is wrong with it, or nil.
func (s *stock) unknown() error {
	switch {
	case s.away != nil:
		return s.away
	// A folder that has lost its label was emptied, and is the archive, or else its mount returns with all that was read there.
	case s.unsafe != nil && !s.vouched:
		return s.unsafe
	case s.unchecked > 0 || s.stale:
		return fmt.Errorf("it has yet to check its old volumes in %v", s.site)
	}
	return nil
}

var errOwed = errors.New("it has yet to find its old volumes in its archive")

// Whole returns nil only on evidence that the node's archives hold every volume that it has dropped. An archive that
// does not answer is no evidence. It is for what the operator is told, and must hold up no vote or offer.
// It never waits for an archive. A nil Archiver has dropped nothing.
func (a *Archiver) Whole() error {
	if a == nil {
		return nil
	}
	if _, listed := a.seat(); !listed {
		return a.debt()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.stocksThat(func(s *stock) bool { return s.unknown() == nil })
	if len(known) == 0 {
		return a.stocks[0].unknown()
	}
	return cmp.Or(a.lack(known, fresh, a.Host.State().WrittenOff), a.debt())
}

// Fit returns nil unless the node's dropped volumes are a reason to offer no keys: it has never found them, or its archives
// have answered that they lack one. An archive that fails must hold up no handover. So one that was read back before counts
// while it is down, and a loss is excused once a refill has proved to be of no use. So is one that a full archive cannot mend,
// unless that has lost most of its volumes. It never waits for an archive.
func (a *Archiver) Fit() error {
	if a == nil {
		return nil
	}
	if err := a.debt(); err != nil && !a.OutOfReach() {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	answered := a.stocksThat(func(s *stock) bool { return s.surveyed || s.away != nil })
	if len(answered) < len(a.stocks) && time.Since(a.began) < startGrace {
		return errOwed
	}
	relied := a.stocksThat(func(s *stock) bool { return s.surveyed || s.vouched })
	if slices.ContainsFunc(relied, func(s *stock) bool {
		unmounted := s.vouched && s.unsafe != nil && s.site.IsFolder()
		return unmounted || s.stranded || s.lying || s.refusing && 2*s.lostColumns() <= int(a.Store.Base().Volumes)
	}) {
		return nil
	}
	return a.lack(relied, unreadable, a.Host.State().WrittenOff)
}

// lostColumns counts the volumes whose trades the archive cannot serve.
func (s *stock) lostColumns() int {
	gone := make(map[uint64]bool)
	for f, found := range s.flaws {
		if found >= unreadable && f.Kind != volume.Seals {
			gone[f.Volume] = true
		}
	}
	return len(gone)
}

// OutOfReach reports whether a node that owes its volumes cannot ask an archive from which it has read back every one. The loss
// of its disk took nothing from there, so it votes and offers keys, as after any start beside an archive that is down.
func (a *Archiver) OutOfReach() bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.stocks, func(s *stock) bool {
		return s.away != nil && s.vouched
	})
}

// FoundAllBut reports whether a node that owes its volumes has found them, but for those that nobody supplies and that a write-off
// names. That may be one which is yet to be ordered, since it takes this node's vote. A nil Archiver has found none.
func (a *Archiver) FoundAllBut(writtenOff ledger.Spans) bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	surveyed := a.stocksThat(func(s *stock) bool { return s.surveyed })
	return len(surveyed) > 0 && a.lack(surveyed, doubtful, writtenOff) == nil
}

func (a *Archiver) debt() error {
	if a.Store.OwesVolumes() {
		return errOwed
	}
	return nil
}

func (a *Archiver) stocksThat(pass func(*stock) bool) []*stock {
	return slices.DeleteFunc(slices.Clone(a.stocks), func(s *stock) bool { return !pass(s) })
}

func (a *Archiver) stockOf(site *cold.Site) *stock {
	return a.stocks[slices.Index(a.Reader.Sites, site)]
}

// lack fails if some file has so grave a flaw in each of some archives. a.mu is held.
func (a *Archiver) lack(among []*stock, grave flaw, writtenOff ledger.Spans) error {
	if len(among) == 0 {
		return nil
	}
	best := slices.MinFunc(among, func(x, y *stock) int { return len(x.flaws) - len(y.flaws) })
	for f := range best.flaws {
		held := slices.ContainsFunc(among, func(s *stock) bool {
			return s.flaws[cold.File{Site: s.site, Volume: f.Volume, Kind: f.Kind}] < grave ||
				a.givenUp(s, f.Volume, writtenOff) && (grave > fresh || s.sought[f.Volume]) // a vote waits for one search, and readiness for each
		})
		switch {
		case held, grave == unreadable && f.Kind == volume.Seals: // a trade is rebuilt without its seal
		case best.flaws[f] == fresh:
			return fmt.Errorf("%v has its lost volumes again, and they count once they have lasted for %v", best.site, a.Wait)
		case best.flaws[f] == unreadable:
			return fmt.Errorf("%v lists volumes that this node has dropped, and fails to read them", best.site)
		default:
			return fmt.Errorf("%v lacks a good copy of volumes that this node has dropped", best.site)
		}
	}
	return nil
}

// givenUp reports whether all of a volume's trades are written off, and a search has failed. A write-off alone proves no loss.
func (a *Archiver) givenUp(s *stock, number uint64, writtenOff ledger.Spans) bool {
	return s.stranded && writtenOff.Covers(a.positions(number)...)
}

func (a *Archiver) positions(number uint64) ledger.Spans {
	if r := a.catalogue.At(number); r.Trades() > 0 {
		return ledger.Spans{{First: r.FirstPosition, Last: r.EndPosition - 1}}
	}
	return nil
}

// change alters what is known of an archive, and draws the consequences.
func (a *Archiver) change(site *cold.Site, do func(*stock)) {
	wasFit, wasWhole := a.Fit() == nil, a.Whole() == nil
	a.mu.Lock()
	do(a.stockOf(site))
	a.mu.Unlock()
	paid := a.Store.OwesVolumes() && a.FoundAllBut(a.Host.State().WrittenOff)
	if paid {
		a.settling.Do(func() {
			if a.Store.SettleVolumes() == nil { // an error stops the store
				a.Log.Info("this node's archive has the volumes before its snapshot", "volumes", a.droppedBefore, "took_ms", time.Since(a.began).Milliseconds())
			}
		})
	}
	if paid || wasFit != (a.Fit() == nil) || wasWhole != (a.Whole() == nil) {
		a.Host.Stocked()
	}
}

// awaySites returns the archives that did not answer at the last look.
func (a *Archiver) awaySites() map[*cold.Site]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	away := make(map[*cold.Site]bool)
	for _, s := range a.stocks {
		away[s.site] = s.away != nil
	}
	return away
}

func (a *Archiver) flawOf(f cold.File) flaw {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stockOf(f.Site).flaws[f]
}

// noteFlaw records what is wrong with a dropped file, or with 0 that nothing is. The mender takes up every flaw.
func (a *Archiver) noteFlaw(f cold.File, found flaw) {
	a.change(f.Site, func(s *stock) { s.note(f, found) })
}

// noteLoss is noteFlaw for a file that is lost or unreadable, and that no survey has found so. Those come together, so one that is news calls for a survey.
func (a *Archiver) noteLoss(f cold.File, found flaw) {
	a.change(f.Site, func(s *stock) {
		s.stale = s.stale || s.flaws[f] < doubtful
		s.note(f, found)
	})
}

func (s *stock) note(f cold.File, found flaw) {
	if found >= unreadable && s.flaws[f] < unreadable {
		s.stranded = false
		delete(s.sought, f.Volume)
	}
	if s.flaws[f] = found; found == 0 {
		delete(s.flaws, f)
		s.lying, s.refusing = false, s.refusing && len(s.flaws) > 0
	}
}

// A count is what the gauges say, at one moment.
type count struct {
	lost       int   // volumes of which some archive lacks a file
	unreadable int   // those of which some archive fails to read one
	unlisted   int   // the most that are neither proven nor lost, in any archive
	unproven   []int // by archive, for whatever reason
}

func (a *Archiver) count() (c count) {
	dropped := int(a.Store.Base().Volumes)
	_, listed := a.seat()
	a.mu.Lock()
	defer a.mu.Unlock()
	c.unproven = make([]int, len(a.stocks))
	if !listed && a.debt() == nil { // a node that was replaced answers for none
		return c
	}
	anywhere, unread := make(map[uint64]bool), make(map[uint64]bool)
	for i, s := range a.stocks {
		flawed, gone := make(map[uint64]bool), make(map[uint64]bool)
		for f, found := range s.flaws {
			if flawed[f.Volume] = true; found == lost {
				gone[f.Volume], anywhere[f.Volume] = true, true
			} else if found == unreadable {
				unread[f.Volume] = true
			}
		}
		c.unproven[i] = min(dropped, len(flawed)+int(s.unchecked))
		if s.away != nil || s.unsafe != nil || s.stale {
			c.unproven[i] = dropped
		}
		c.unlisted = max(c.unlisted, c.unproven[i]-len(gone))
	}
	c.lost, c.unreadable = len(anywhere), len(unread)
	return c
}
