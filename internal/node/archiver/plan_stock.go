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
	"tidewater.example/sealed/internal/storage/watermark"
)

// This file is the one judge of whether a node holds the volumes that it has dropped. The survey, the scrub and the
// mender bring it evidence. Readiness, offers of keys, the debt of a new node, the mark and the gauges all follow from it.

// startGrace is how long after a start an offer of keys waits for the archive's first answers.
const startGrace = 5 * time.Second

// A flaw is what keeps a dropped file from counting as proven. The greater is the graver.
type flaw int

const (
	flawless   flaw = iota
	fresh           // it was made again and read back, but a store that does not sync could still lose it
	doubtful        // it may be there, but has not passed a check
	unreadable      // the archive lists a copy that may be true, and has long failed to read it
	lost            // the archive has answered, and has no true copy
)

// A refillState is how the last attempt to make one of an archive's files again has ended.
type refillState int

const (
	refillUntried  refillState = iota // or it succeeded, or failed before the node had caught up
	refillStranded                    // the other seats could not supply the file; the next put or new loss ends this
	refillRefused                     // the archive would not take it; the next put ends this, and so does having no flaw
)

// A stock is what the node knows of the dropped volumes in one archive. Only this file changes it.
type stock struct {
	site  *cold.Site
	flaws map[cold.File]flaw

	recalled []cold.File // the flaws that the mark had

	marked uint64 // the volumes that the mark vouches for
	read   uint64 // those before this one have been read in full from this archive at some time, or have a flaw

	unchecked uint64 // volumes that the survey under way has yet to check
	surveyed  bool   // a survey has ended in this run
	stale     bool   // something has happened since that calls for another

	away   error // why the last look at the archive failed
	unsafe error // why it could not be relied on when it last answered

	refill refillState
	sought map[uint64]bool // the volumes for which a refill has been stranded
	lying  bool            // the last file that was put came back false
}

func (p *planner) stockOf(site *cold.Site) *stock { return p.stocks[slices.Index(p.sites, site)] }

// newStock returns what earlier runs found out about an archive, for the seat that the node then had.
func (p *planner) newStock(site *cold.Site, r watermark.ReadBack, seat int) *stock {
	s := &stock{
		site: site, flaws: make(map[cold.File]flaw), sought: make(map[uint64]bool),
		marked: r.Volumes, read: r.Volumes, unchecked: p.droppedBefore, surveyed: p.droppedBefore == 0,
	}
	for _, number := range r.Doubted {
		for _, f := range filesAt(site, number, seat) {
			if number < p.droppedBefore {
				s.flaws[f], s.recalled = doubtful, append(s.recalled, f)
			}
		}
	}
	return s
}

// note records what is wrong with a dropped file. The mender takes up every flaw.
func (s *stock) note(f cold.File, found flaw) {
	if found >= unreadable && s.flaws[f] < unreadable {
		s.endRefill(refillStranded)
		delete(s.sought, f.Volume)
	}
	if found != flawless {
		s.flaws[f] = found
		return
	}
	delete(s.flaws, f)
	s.lying = false
	if len(s.flaws) == 0 {
		s.endRefill(refillRefused)
	}
}

func (s *stock) endRefill(state refillState) {
	if s.refill == state {
		s.refill = refillUntried
	}
}

// noteLoss is note for a file that is lost or unreadable, and that no survey has found so. Those come together, so one that is news calls for a survey.
func (s *stock) noteLoss(f cold.File, found flaw) {
	s.stale = s.stale || s.flaws[f] < doubtful
	s.note(f, found)
}

// noteFailedRefill takes in why a volume's file was not made again. Until the node has caught up, a search that fails shows nothing.
func (s *stock) noteFailedRefill(number uint64, unsupplied, caughtUp bool) {
	switch {
	case !unsupplied:
		s.refill = refillRefused
	case caughtUp:
		s.refill, s.sought[number] = refillStranded, true
	default:
		s.refill = refillUntried
	}
}

func (s *stock) noteRefill(cameBackFalse bool) { s.refill, s.lying = refillUntried, cameBackFalse }

// beginSurvey returns the first volume that the survey must read in full.
func (p *planner) beginSurvey(s *stock, dropped uint64) (unread uint64) {
	s.unchecked, s.stale = dropped, false
	if s.read >= p.droppedBefore {
		return dropped
	}
	return s.read
}

// A surveyResult is how one step of a survey has ended, or a probe between two surveys.
type surveyResult struct {
	volumes       []uint64 // that it was to check; a probe has none
	left          uint64   // those that the survey has yet to check
	away          error
	before, after error // why the archive could not be relied on, on either side of the step
}

func (s *stock) noteSurvey(r surveyResult) {
	if r.away != nil {
		r.before, r.after = s.unsafe, s.unsafe
	}
	// What comes back after an outage, or comes or goes with a label, may not be what was there.
	safe := r.after == nil
	moved := (r.before == nil) != safe || (s.unsafe == nil) != safe
	if moved && safe { // what a bare mount point lacked is not known to be lost
		for f, found := range s.flaws {
			s.flaws[f] = min(found, doubtful)
		}
	}
	probe := len(r.volumes) == 0
	s.stale = s.stale || moved || r.away != nil && probe
	s.away, s.unsafe, s.unchecked = r.away, r.after, r.left
	s.surveyed = s.surveyed || r.left == 0
	counts := r.away == nil && safe && !moved
	if counts && !probe && r.volumes[0] <= s.read {
		s.read = max(s.read, r.volumes[len(r.volumes)-1]+1)
	}
}

// advanceMark returns an archive's part of the mark, which passes no volume that has not been read from there.
func (p *planner) advanceMark(s *stock, dropped uint64, writtenOff ledger.Spans) watermark.ReadBack {
	reach := s.read
	if reach >= p.droppedBefore { // a drop reads its volumes back from every archive
		reach = dropped
	}
	var doubted []uint64
	for f, found := range s.flaws {
		doubted = append(doubted, f.Volume)
		if found > fresh && f.Volume >= s.marked && !p.givenUp(s, f.Volume, writtenOff) {
			reach = min(reach, f.Volume)
		}
	}
	s.marked = max(s.marked, reach)
	if s.marked == 0 {
		return watermark.ReadBack{}
	}
	slices.Sort(doubted)
	doubted = slices.Compact(doubted)
	return watermark.ReadBack{
		Archive: s.site.String(), Volumes: s.marked, Last: p.catalogue.At(s.marked - 1).Hash(), Doubted: doubted[:min(len(doubted), watermark.MaxDoubted)],
	}
}

// vouched reports whether the mark vouches for all that was dropped before this run.
func (p *planner) vouched(s *stock) bool { return s.marked >= p.droppedBefore }

// unknown returns why an archive's flaws may not be all that is wrong with it, or nil.
func (p *planner) unknown(s *stock) error {
	switch {
	case s.away != nil:
		return s.away
	// A folder that has lost its label was emptied, and is the archive, or else its mount returns with all that was read there.
	case s.unsafe != nil && !p.vouched(s):
		return s.unsafe
	case s.unchecked > 0 || s.stale:
		return fmt.Errorf("it has yet to check its old volumes in %v", s.site)
	}
	return nil
}

var errOwed = errors.New("it has yet to find its old volumes in its archive")

func (at facts) debt() error {
	if at.owes {
		return errOwed
	}
	return nil
}

// whole is [Archiver.Whole].
func (p *planner) whole(at facts) error {
	if _, listed := p.seatIn(at.ledger); !listed {
		return at.debt()
	}
	known := p.stocksThat(func(s *stock) bool { return p.unknown(s) == nil })
	if len(known) == 0 {
		return p.unknown(p.stocks[0])
	}
	return cmp.Or(p.lack(known, fresh, at.ledger.WrittenOff), at.debt())
}

// fit is [Archiver.Fit].
func (p *planner) fit(at facts) error {
	if at.owes && !p.outOfReach() {
		return errOwed
	}
	answered := p.stocksThat(func(s *stock) bool { return s.surveyed || s.away != nil })
	if len(answered) < len(p.stocks) && at.now.Sub(p.began) < startGrace {
		return errOwed
	}
	relied := p.stocksThat(func(s *stock) bool { return s.surveyed || p.vouched(s) })
	if slices.ContainsFunc(relied, func(s *stock) bool { return p.excused(s, at.dropped) }) {
		return nil
	}
	return p.lack(relied, unreadable, at.ledger.WrittenOff)
}

// excused reports whether waiting would not cure what an archive lacks.
func (p *planner) excused(s *stock, dropped uint64) bool {
	unmounted := p.vouched(s) && s.unsafe != nil && s.site.IsFolder()
	full := s.refill == refillRefused && 2*s.lostColumns() <= int(dropped)
	return unmounted || full || s.refill == refillStranded || s.lying
}

// outOfReach is [Archiver.OutOfReach].
func (p *planner) outOfReach() bool {
	return slices.ContainsFunc(p.stocks, func(s *stock) bool { return s.away != nil && p.vouched(s) })
}

// foundAllBut is [Archiver.FoundAllBut].
func (p *planner) foundAllBut(writtenOff ledger.Spans) bool {
	surveyed := p.stocksThat(func(s *stock) bool { return s.surveyed })
	return len(surveyed) > 0 && p.lack(surveyed, doubtful, writtenOff) == nil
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

func (p *planner) stocksThat(pass func(*stock) bool) []*stock {
	return slices.DeleteFunc(slices.Clone(p.stocks), func(s *stock) bool { return !pass(s) })
}

// lack fails if some file has so grave a flaw in each of some archives.
func (p *planner) lack(among []*stock, grave flaw, writtenOff ledger.Spans) error {
	if len(among) == 0 {
		return nil
	}
	best := slices.MinFunc(among, func(x, y *stock) int { return len(x.flaws) - len(y.flaws) })
	for f := range best.flaws {
		held := slices.ContainsFunc(among, func(s *stock) bool {
			return s.flaws[cold.File{Site: s.site, Volume: f.Volume, Kind: f.Kind}] < grave ||
				p.givenUp(s, f.Volume, writtenOff) && (grave > fresh || s.sought[f.Volume]) // a vote waits for one search, and readiness for each
		})
		switch {
		case held, grave == unreadable && f.Kind == volume.Seals: // a trade is rebuilt without its seal
		case best.flaws[f] == fresh:
			return fmt.Errorf("%v has its lost volumes again, and they count once they have lasted for %v", best.site, p.options.Wait)
		case best.flaws[f] == unreadable:
			return fmt.Errorf("%v lists volumes that this node has dropped, and fails to read them", best.site)
		default:
			return fmt.Errorf("%v lacks a good copy of volumes that this node has dropped", best.site)
		}
	}
	return nil
}

// givenUp reports whether all of a volume's trades are written off, and a search has failed. A write-off alone proves no loss.
func (p *planner) givenUp(s *stock, number uint64, writtenOff ledger.Spans) bool {
	return s.refill == refillStranded && writtenOff.Covers(p.positions(number)...)
}

func (p *planner) positions(number uint64) ledger.Spans {
	if r := p.catalogue.At(number); r.Trades() > 0 {
		return ledger.Spans{{First: r.FirstPosition, Last: r.EndPosition - 1}}
	}
	return nil
}

// A count is what the gauges say, at one moment.
type count struct {
	lost       int   // volumes of which some archive lacks a file
	unreadable int   // those of which some archive fails to read one
	unlisted   int   // the most that are neither proven nor lost, in any archive
	unproven   []int // by archive, for whatever reason
}

func (p *planner) gauges(at facts) (c count) {
	dropped := int(at.dropped)
	_, listed := p.seatIn(at.ledger)
	c.unproven = make([]int, len(p.stocks))
	if !listed && !at.owes { // a node that was replaced answers for none
		return c
	}
	anywhere, unread := make(map[uint64]bool), make(map[uint64]bool)
	for i, s := range p.stocks {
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
