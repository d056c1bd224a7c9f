package archiver

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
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

// A fileState is what a node knows of one file in one archive.
type fileState struct {
	cold.File
	copies map[string]*copyState // by version, as last listed
	own    string                // the version that this node put
	remade digest.Hash           // the root of the file as this node last made it from checked parts, or zero
	made   []byte                // that file, until an archive has taken it

	listed   bool      // there is a copy that is not known to be false
	verified time.Time // when a copy was last read back in full, after the wait
	metFalse bool      // a copy was false, so new ones are read at once too
	skim     bool      // its pages' hashes are check enough
	young    bool      // it was in doubt when the last run ended, so its copy may be new
	combed   bool      // a refill has asked for each of its batches
	mended   bool      // it was lost, and a new copy has been read once

	nextLook time.Time // no listing before then would change anything

	lacking  time.Time // since when there has been no such copy, or zero
	puts     int
	nextPut  time.Time
	failures int // to make it or to put it
	failed   time.Time
}

type copyState struct {
	seen   time.Time
	sound  bool // it was read in full
	forged bool // or damaged

	unreadable int       // reads in a row that have failed
	failing    time.Time // since when
	shunned    time.Time // until when it is passed over for that
}

func (c *copyState) isFalse() bool { return c.forged || time.Now().Before(c.shunned) }

// look lists a file's copies, and puts one if there is none and this node's turn has come.
// With readBack it also verifies a copy that it has seen for so long.
func (a *Archiver) look(l *loop, f *fileState, readBack bool, wait time.Duration) error {
	copies, err := f.Site.Copies(l.ctx, a.catalogue.At(f.Volume), f.Kind)
	if err != nil {
		return err
	}
	if pinned, known := f.Site.Pinned(a.catalogue.At(f.Volume), f.Kind); known && len(copies) > checksPerLook && !slices.Contains(copies, pinned) {
		copies = slices.Insert(copies, 0, pinned) // it may be buried
	}
	f.listed, f.verified, f.nextLook = false, time.Time{}, time.Time{}
	for _, c := range f.candidates(copies) {
		state := f.copies[c.Version]
		ripe := time.Since(state.seen) >= wait
		if readBack && (ripe || f.metFalse && !state.sound) {
			if err := a.readBack(l, f, c); err != nil {
				return err
			}
		}
		if state.isFalse() {
			continue
		}
		f.listed, f.lacking, f.nextLook = true, time.Time{}, state.seen.Add(wait)
		if readBack && ripe {
			f.verified = time.Now()
		}
		return nil
	}
	if f.lacking.IsZero() {
		f.lacking = time.Now()
	}
	if f.Volume < a.Store.Base().Volumes {
		a.noteLoss(f.File, f.lack())
	}
	if left := max(a.turn(f.File)-time.Since(f.lacking), time.Until(f.nextPut)); left > 0 {
		f.nextLook = time.Now().Add(min(left, a.Wait/2))
		return nil
	}
	err = a.put(l, f)
	if err != nil {
		f.failures, f.failed = f.failures+1, time.Now()
	}
	return err
}

// lack returns the flaw of a file that has no good copy. One that only fails to be read is not lost: it may be in
// cold storage, or behind a wrong policy. An operator may write off what is called lost.
func (f *fileState) lack() flaw {
	for _, c := range f.copies {
		if !c.forged && c.isFalse() {
			return unreadable
		}
	}
	return lost
}

// candidates takes in a listing, and returns the first few copies that are worth reading.
func (f *fileState) candidates(copies []archive.Copy) (worthy []archive.Copy) {
	if f.copies == nil {
		f.copies = make(map[string]*copyState)
	}
	listed := make(map[string]bool)
	for _, c := range copies {
		listed[c.Version] = true
		if f.copies[c.Version] == nil {
			f.copies[c.Version] = &copyState{seen: time.Now()}
		}
		switch state := f.copies[c.Version]; {
		case state.isFalse():
		case c.Version == f.own || state.sound:
			worthy = slices.Insert(worthy, 0, c)
		default:
			worthy = append(worthy, c)
		}
	}
	maps.DeleteFunc(f.copies, func(version string, _ *copyState) bool { return !listed[version] })
	return worthy[:min(len(worthy), checksPerLook)]
}

// readBack verifies a copy and notes the result. It fails only if that is still open.
func (a *Archiver) readBack(l *loop, f *fileState, c archive.Copy) error {
	state := f.copies[c.Version]
	how := values
	if f.skim {
		how = pages
	}
	err := a.verify(l, f.File, c, how, f.remade)
	state.sound = err == nil
	switch {
	case err == nil:
		state.unreadable = 0
		a.pin(l, f.File, c)
		return nil
	case errors.Is(err, errReturned):
		state.forged = true
		return nil
	case errors.Is(err, volume.ErrFalse):
		f.Site.FalseCopies.Add(1)
		state.forged = true
	case errors.Is(err, cold.ErrUnreachable):
		if state.unreadable++; state.unreadable == 1 {
			state.failing = time.Now()
		}
		if state.unreadable >= maxUnreadable && time.Since(state.failing) >= a.Wait {
			state.shunned = time.Now().Add(maxPutPause * a.Wait)
		}
	}
	if !state.isFalse() {
		return err
	}
	f.metFalse = true
	a.warn(l.ctx, "an archive has a false or unreadable copy of a file", fmt.Errorf("%v: %s, version %s: %w", f.Site, c.Name, c.Version, err))
	return nil
}

// rank returns this node's place among the nodes of its operator that answer for a file. It turns with the volumes.
func (a *Archiver) rank(f cold.File, shift uint64) int {
	registry := a.Host.State().Registry
	self, seat, _ := registry.Node(a.Self)
	nodes := slices.Concat(registry.Pools...)
	if f.Kind >= 0 && seat < len(registry.Pools) && seat >= 0 {
		nodes = slices.Clone(registry.Pools[seat])
	}
	nodes = slices.DeleteFunc(nodes, func(n committee.Node) bool { return n.Operator != self.Operator })
	at := slices.IndexFunc(nodes, func(n committee.Node) bool { return n.Key == a.Self })
	if at < 0 {
		return 0
	}
	return int((uint64(at) + f.Volume + shift + uint64(f.Kind-volume.Common)) % uint64(len(nodes)))
}

// turn returns how long this node leaves a missing file to its siblings. The first in rank puts at once and the second
// after half the wait. Later ones follow ever more closely, so that a node whose siblings are all down is not held up for long.
func (a *Archiver) turn(f cold.File) time.Duration {
	rank := a.rank(f, 0)
	if rank == 0 {
		return 0
	}
	// A short wait must still leave the first the time to finish the volume, and to put it.
	grace := max(0, 2*Spread(a.catalogue.At(f.Volume).Trades())-a.Wait/2)
	return grace + time.Duration(math.Log2(float64(rank+1))*float64(a.Wait)/2)
}

func (a *Archiver) put(l *loop, f *fileState) error {
	if err := f.Site.Check(l.ctx); err != nil {
		return err
	}
	r := a.catalogue.At(f.Volume)
	write, err := a.prepare(l, r, f)
	if err != nil {
		return sourceError{err}
	}
	c, err := f.Site.Store(l.ctx, r, f.Kind, write)
	if err != nil {
		return err
	}
	// An archive that takes files and does not keep them is sent ever fewer.
	f.own, f.nextPut = c.Version, time.Now().Add(a.Wait*time.Duration(min(1<<min(f.puts, 8), maxPutPause)))
	f.puts, f.made = f.puts+1, nil
	if f.copies != nil {
		f.copies[c.Version] = &copyState{seen: time.Now()}
	}
	return nil
}

// prepare returns a function that writes a file.
func (a *Archiver) prepare(l *loop, r *volume.Record, f *fileState) (write func(io.Writer) error, err error) {
	previous := a.catalogue.Before(r)
	if r.Number < a.Store.Base().Volumes { // its parts come over the network, and so only once
		if f.made == nil {
			var file bytes.Buffer
			src := a.dropped(l, r, f.Kind, true)
			src.brief = f.combed
			root, err := volume.Write(&file, src, previous, r, f.Kind)
			f.combed = f.combed || err == nil
			if err := cmp.Or(src.gone, err); err != nil {
				return nil, err
			}
			f.remade, f.made = root, file.Bytes()
		}
		return func(to io.Writer) error { _, err := to.Write(f.made); return err }, nil
	}
	return func(to io.Writer) error {
		src := a.local(l)
		defer src.Return()
		_, err := volume.Write(pacedWriter{to, l}, src, previous, r, f.Kind)
		return err
	}, nil
}
