package archiver

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/volume"
)

func TestThePlannerReadsNoClockAndMakesNoRequest(t *testing.T) {
	// Every request takes a context.
	impure := regexp.MustCompile(`"(context|sync|sync/atomic|math/rand/v2|log/slog|io|os)"|time\.(Now|Since|Until|Sleep|After)\(|\bctx\b|\*Archiver`)
	names, err := filepath.Glob("plan*.go")
	ok(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") })
	if len(names) == 0 {
		t.Fatal("the planner has no files")
	}
	for _, name := range names {
		source, err := os.ReadFile(name)
		ok(t, err)
		if found := impure.Find(source); found != nil {
			t.Errorf("%s has %s", name, found)
		}
	}
}

// A paperArchive answers a planner with no I/O, and remembers what it has said.
type paperArchive struct {
	random *rand.Rand
	faults int // in a hundred answers
	now    time.Time
	copies map[cold.File][]*paperCopy
}

type paperCopy struct {
	version    string
	spoiled    bool
	seen, read time.Time // when the planner first learned of it, and when it last read it well
}

func (a *paperArchive) fails() bool { return a.random.IntN(100) < a.faults }

func (a *paperArchive) add(f cold.File, spoiled bool) *paperCopy {
	c := &paperCopy{version: fmt.Sprint(a.random.Uint64()), spoiled: spoiled}
	a.copies[f] = append(a.copies[f], c)
	return c
}

// look is Archiver.lookAt, while others lose the file and put copies of their own.
func (a *paperArchive) look(p *planner, at facts, f *trackedFile, aim aim) {
	if a.fails() {
		a.copies[f.File] = nil
	}
	if a.fails() {
		a.add(f.File, a.random.IntN(2) == 0)
	}
	var listing []archive.Copy
	for _, c := range a.copies[f.File] {
		if c.seen.IsZero() {
			c.seen = a.now
		}
		listing = append(listing, archive.Copy{Version: c.version})
	}
	for k := p.beginLook(a.now, f, aim, listing); ; {
		at.now = a.now
		step, asked := k.next(at)
		switch step {
		case endLook:
			return
		case putFile:
			c := a.add(f.File, a.fails())
			c.seen = a.now
			k.wasPut(a.now, archive.Copy{Version: c.version}, nil)
			return
		}
		if !k.wasRead(a.now, a.read(a.copies[f.File][slices.Index(listing, asked)])) {
			return
		}
	}
}

func (a *paperArchive) read(c *paperCopy) error {
	began := a.now
	a.now = a.now.Add(time.Duration(a.random.IntN(1+10*a.faults)) * time.Second / 2)
	c.read = time.Time{}
	switch {
	case a.fails():
		return []error{cold.ErrUnreachable, sourceError{errors.New("the disk failed")}}[a.random.IntN(2)]
	case c.spoiled:
		return volume.ErrFalse
	case began.Sub(c.seen) >= DefaultWait:
		c.read = a.now
	}
	return nil
}

// The last checks of a drop would hide some faults of the planner, so this holds it to the rule without them.
func TestThePlannerDropsOnlyWhatHasLastedAndWasLatelyReadBack(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		var nodes []*member
		for _, i := range []int{0, 5} { // which have different turns
			mem := disktest.NewMem()
			r.fill(mem, i)
			m := r.open(mem, i, newBucket(), elsewhere{newBucket()})
			m.HotVolumes = 1 << 10
			m.run()
			time.Sleep(DefaultWait) // in which it packs
			m.stop()
			m.HotVolumes, nodes = 1, append(nodes, m)
		}
		for seed := range uint64(100) {
			random := rand.New(rand.NewPCG(seed, 0))
			a := &paperArchive{random: random, faults: 1 + random.IntN(20), now: time.Now(), copies: make(map[cold.File][]*paperCopy)}
			if err := a.playDrops(nodes[seed%2]); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	})
}

// playDrops plays rounds with faults, and then without, until all is dropped that may be.
func (a *paperArchive) playDrops(m *member) error {
	plan, at := m.planDrops(a.now, 0), facts{ledger: m.State()}
	var began time.Time // the round
	readBack := func(c *paperCopy) bool { return !c.read.IsZero() && began.Sub(c.read) <= readBackLasts }
	for round := 0; at.dropped < droppable; round++ {
		if round == 100 {
			a.faults = 0
		} else if round == 1000 {
			return fmt.Errorf("the faults have ended, and only %d volumes are dropped", at.dropped)
		}
		a.now = a.now.Add(m.poll())
		began, at.now = a.now, a.now
		r := plan.beginRound(at, func(uint64) bool { return false })
		for step, _ := r.next(at); step != nil; step, _ = r.next(at) {
			switch {
			case step.file != nil:
				a.look(&m.planner, at, step.file, step.aim)
			case step.through.Number >= droppable:
				return fmt.Errorf("volume %d is dropped before it is due", step.through.Number)
			case a.fails():
				r.dropFailed = true
			default:
				for ; at.dropped <= step.through.Number; at.dropped++ {
					for _, f := range slices.Concat(filesAt(m.sites[0], at.dropped, m.seat), filesAt(m.sites[1], at.dropped, m.seat)) {
						if !slices.ContainsFunc(a.copies[f], readBack) {
							return fmt.Errorf("volume %d is dropped on no late reading of an old copy of its file %v in %v", f.Volume, f.Kind, f.Site)
						}
					}
				}
				plan.wasDropped(step.through.Number)
			}
			at.now = a.now
		}
	}
	return nil
}
