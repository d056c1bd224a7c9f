//go:build unix

package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/watermark"
)

const dataSide, keySide = 0, 1

// A mountWorld is one dealer's machine, and the ledger as the others have sealed it.
//
// These are outside the promise, and so are no events. docs/spec/ordering.md lists them under "Limits".
//   - The key's folder is restored from a copy, or a volume returns over a folder in which the node has taken a reset.
//   - The operator orders a vote.
//   - A founder loses both folders in epoch 0.
//   - The key's volume moves twice within one start, or leaves just as the keeper writes the key file.
//
// One more limit can only be told as a history unfolds. It sets excused.
type mountWorld struct {
	genesis *genesis.Genesis
	mounts  [2]*mountPoint
	backup  *modelFolder // of the data
	dealer  *modelDealer // nil while it is stopped

	sealed   uint64
	closings []uint64 // the last height of each epoch
	cast     []castVote

	keyVolumeIsDead bool // the node has taken a reset beneath it
	seatedAway      bool // it took its last seat without one of its volumes
	mayWait         bool // something has happened for which a dealer may abstain on its true files
	excused         bool // it has met a limit
	strict          bool // nothing is excused
	story           []string
	broken          string
}

// newMountWorld returns a dealer that has voted in epoch 1, and has stopped.
func newMountWorld(g *genesis.Genesis) *mountWorld {
	w := &mountWorld{genesis: g, closings: []uint64{1}}
	for side := range w.mounts {
		w.mounts[side] = &mountPoint{FS: vfs.Default, volume: newModelFolder(1), beneath: newModelFolder(2)}
		w.mounts[side].volume.offered = 1
	}
	w.mounts[keySide].volume.key = true
	w.play(starts, block, block, votes, stops, backsUp)
	w.story = nil
	return w
}

// copied is for a world whose dealer has stopped.
func (w *mountWorld) copied() *mountWorld {
	c := *w
	c.closings, c.cast, c.story = slices.Clip(w.closings), slices.Clip(w.cast), slices.Clip(w.story)
	for side, m := range w.mounts {
		c.mounts[side] = &mountPoint{FS: m.FS, volume: m.volume.copied(), beneath: m.beneath.copied(), away: m.away}
	}
	return &c
}

func (w *mountWorld) epochAfter(tip uint64) uint64 {
	closed, _ := slices.BinarySearch(w.closings, tip+1)
	return uint64(closed)
}

func (w *mountWorld) breaks(format string, args ...any) {
	if w.broken == "" && (w.strict || !w.excused) {
		w.broken = fmt.Sprintf(format, args...)
	}
}

// An event does nothing if the dealer must be running, or stopped, and is not.
type event struct {
	name  string
	needs dealerState
	do    func(*mountWorld) error
}

type dealerState int

const (
	anyState dealerState = iota
	whileRunning
	whileStopped
)

func (w *mountWorld) play(events ...event) {
	for _, e := range events {
		if e.needs != anyState && (e.needs == whileRunning) != (w.dealer != nil) {
			continue
		}
		w.story = append(w.story, e.name)
		err := e.do(w)
		switch {
		case w.mounts[dataSide].failed || w.mounts[keySide].failed:
			w.mayWait = true // one copy of the record may be a write ahead (bug 926)
			w.play(losesPower)
		case errors.Is(err, watermark.ErrReturned), errors.Is(err, watermark.ErrMoved), errors.Is(err, fs.ErrNotExist):
			w.story = append(w.story, "(exits)")
			w.stop()
		case err != nil:
			w.breaks("it fails: %v", err)
			w.stop()
		}
	}
}

func (w *mountWorld) stop() {
	if d := w.dealer; d != nil && d.mark != nil {
		d.stopEngine()
		d.mark.Close()
	}
	w.dealer = nil
}

// start runs a dealer until it has caught up. Those whom it asks may lack the last block.
func (w *mountWorld) start(d *modelDealer, mistyped bool, lacking uint64) error {
	d.mountWorld, w.dealer = w, d
	if err := d.open(mistyped); err != nil {
		return err
	}
	return d.follow(w.sealed - min(w.sealed, lacking))
}

func (w *mountWorld) tend() error {
	if w.dealer == nil {
		return nil
	}
	return w.dealer.follow(0)
}

func moves(side int, name string) event {
	return event{name, anyState, func(w *mountWorld) error {
		if m := w.mounts[side]; side != keySide || !w.keyVolumeIsDead {
			m.away = !m.away
		}
		return nil
	}}
}

func loses(name string, lose func(*mountWorld) error) event {
	return event{name, whileStopped, func(w *mountWorld) error {
		w.mayWait = true
		return lose(w)
	}}
}

// amid returns the event with a mishap before one of its calls of one side's file system.
func (e event) amid(side int, what mishap, call int) event {
	mishap := []string{volumeMoves: "the volume moves", powerFails: "the power fails"}[what]
	name := fmt.Sprintf("%s, and %s at call %d of the %s", e.name, mishap, call, []string{"data", "keys"}[side])
	return event{name, e.needs, func(w *mountWorld) error {
		m := w.mounts[side]
		if what != volumeMoves || side != keySide || !w.keyVolumeIsDead {
			m.mishap, m.count = what, call
		}
		defer func() {
			w.mayWait = w.mayWait || side == dataSide && m.befell // what it read in one folder, it may have written to the other
			m.mishap = noMishap
		}()
		return e.do(w)
	}}
}

func inOneGo(events ...event) event {
	return event{"runs", anyState, func(w *mountWorld) error { w.play(events...); return nil }}
}

var (
	starts         = event{"starts", whileStopped, func(w *mountWorld) error { return w.start(new(modelDealer), false, 0) }}
	startsBehind   = event{"starts a block behind", whileStopped, func(w *mountWorld) error { return w.start(new(modelDealer), false, 1) }}
	startsMistyped = event{"starts with no note of mounts", whileStopped, func(w *mountWorld) error { return w.start(new(modelDealer), true, 0) }}
	stops          = event{"stops", whileRunning, func(w *mountWorld) error { w.stop(); return nil }}
	losesPower     = event{"loses power", anyState, func(w *mountWorld) error {
		w.stop()
		for _, m := range w.mounts {
			m.volume.mem, m.beneath.mem, m.failed = m.volume.mem.Crash(), m.beneath.mem.Crash(), false
		}
		return nil
	}}

	// The last committee lacks its closing block, however far the next has gone.
	startsAnEpochBehind = event{"starts an epoch behind", whileStopped, func(w *mountWorld) error {
		return w.start(new(modelDealer), false, w.sealed+1-w.closings[len(w.closings)-1])
	}}
	fetchesOne = event{"fetches one block", whileRunning, func(w *mountWorld) error {
		return w.dealer.follow(min(w.sealed, w.dealer.now().Tip.Height+1))
	}}

	votes = event{"votes", whileRunning, func(w *mountWorld) error { return w.dealer.vote() }}
	tends = event{"a second passes", whileRunning, (*mountWorld).tend}
	block = event{"a block", anyState, func(w *mountWorld) error {
		if w.sealed++; w.dealer == nil {
			return nil
		}
		return w.dealer.follow(w.sealed)
	}}
	// The dealer offers keys and wins its seat again. It gets the closing block with its next event.
	handsOver = event{"a handover", whileRunning, func(w *mountWorld) error {
		d := w.dealer
		if err := d.follow(w.sealed); err != nil || !d.hasKey || d.isBare(dataSide) && d.isBare(keySide) {
			return err
		}
		d.offered = w.epochAfter(w.sealed) + 1
		if err := d.keep(); err != nil {
			return err
		}
		w.sealed++
		w.closings = append(w.closings, w.sealed)
		return nil
	}}
	catchesUp = event{"catches up", whileRunning, func(w *mountWorld) error { return w.dealer.follow(w.sealed) }}

	dataMoves = moves(dataSide, "the data's volume moves")
	keysMove  = moves(keySide, "the key's volume moves")

	volumesReturn = event{"every volume is back", anyState, func(w *mountWorld) error {
		w.mounts[dataSide].away, w.mounts[keySide].away = false, w.keyVolumeIsDead
		return nil
	}}

	backsUp = event{"its data is copied", anyState, func(w *mountWorld) error {
		w.backup = w.mounts[dataSide].volume.copied()
		return nil
	}}
	getsOldData = loses("its data is restored", func(w *mountWorld) error { w.mounts[dataSide].volume = w.backup.copied(); return nil })
	losesData   = loses("its data is wiped", func(w *mountWorld) error { w.mounts[dataSide].volume = newModelFolder(1); return nil })
	losesKey    = loses("its key is lost", func(w *mountWorld) error { w.keyFolder().key = false; return nil })
	losesMark   = loses("its watermark is lost", func(w *mountWorld) error {
		return disk.Shred(w.keyFolder().mem, "/key"+watermark.Suffix)
	})
	losesKeyFolder = loses("its key's folder is wiped", func(w *mountWorld) error {
		f := w.keyFolder()
		*f = *newModelFolder(f.device)
		return nil
	})

	// The operator makes a reset, and puts it in whichever folder the node looks in.
	resets = event{"takes a reset", whileRunning, func(w *mountWorld) error {
		d, keys := w.dealer, w.mounts[keySide]
		if err := d.keep(); err != nil || d.hasKey {
			return err
		}
		if keys.away {
			w.keyVolumeIsDead, w.mayWait, keys.mishap = true, true, noMishap
		}
		d.hasKey, d.onVolume[keySide] = true, !keys.away
		d.noteMounts()
		return w.tend()
	}}

	// d4cfc1f8 starts without the key's volume, and confirms a stand-in. Its files have today's formats.
	ranD4cfc1f8 = event{"d4cfc1f8 ran without the key's volume", whileStopped, func(w *mountWorld) error {
		keys := w.mounts[keySide]
		keys.away = true
		err := w.start(&modelDealer{ofD4cfc1f8: true}, false, 0)
		w.stop()
		keys.away, keys.beneath.confirmedIn = false, w.epochAfter(w.sealed)
		return err
	}}
)

func (w *mountWorld) keyFolder() *modelFolder {
	if w.keyVolumeIsDead {
		return w.mounts[keySide].beneath
	}
	return w.mounts[keySide].volume
}

// checkReturn is the second rule. On its true files a dealer votes at once, and after any loss it does so two blocks later.
func (w *mountWorld) checkReturn() {
	w.play(stops, volumesReturn)
	w.mayWait = w.mayWait || w.seatedAway && !w.strict // bugs 957 and 959
	w.play(starts, resets)
	if d := w.dealer; d != nil && d.seated < w.epochAfter(w.sealed) { // neither volume has its secrets
		w.play(handsOver, catchesUp)
	}
	if w.mayWait {
		w.play(block, block)
	}
	if w.dealer == nil || !w.dealer.mayVote() {
		w.breaks("it does not vote")
	}
	w.stop()
}
