package scrub

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/storage/disk"
)

// Defaults. At this rate, 130 TB take 30 days.
const (
	DefaultBytesPerSecond = 50e6
	DefaultEvery          = 7 * 24 * time.Hour
)

const (
	saveEvery  = time.Minute // a crash repeats at most this much work
	retryPause = 10 * time.Second
)

// Options are what an operator may set. Zero means the default.
type Options struct {
	BytesPerSecond int
	Every          time.Duration // the time from the start of one pass to the next
}

// A Stagger sets one node's passes apart from the others'. Both fields are at least 0 and less than 1.
type Stagger struct {
	Time   float64 // how far into each period of the calendar a pass begins
	Height float64 // how far into the history it begins
}

// StaggerOf returns the Stagger of a node. It follows from the ID, so neither a blackout nor lost files bring nodes into step.
func StaggerOf(id [32]byte) Stagger {
	r := rand.New(rand.NewChaCha8(id))
	return Stagger{r.Float64(), r.Float64()}
}

// A Checker reads parts of the history from the device. The checks return the damage
// that they found. Their error means that the part could not be checked just now.
type Checker interface {
	Height() uint64
	CheckHeight(height uint64) (found []error, err error)
	// Tables returns the numbers of the index's files in order. A new file has a higher number.
	Tables() ([]uint64, error)
	CheckTable(number uint64) (found []error, err error)
	// Sync makes the store's record of the damage durable.
	Sync() error
}

// Config is what a Scrub needs.
type Config struct {
	Options
	Stagger Stagger
	// NewChecker is called for each pass. The Checker calls pace with the size of each read.
	NewChecker func(pace func(bytes int) error) Checker
	FS         disk.FS
	Path       string // of the file that keeps the scrub's place
	Log        *slog.Logger
}

// ErrPassedOver is how a Checker says that something is out of reach. The pass goes on, but does not count, and is soon repeated.
var ErrPassedOver = errors.New("it cannot be read just now")

// A place says how far the scrub has come. It is all that a restart needs.
type place struct {
	beganMs    uint64 // when the latest pass began
	finishedMs uint64 // when the last full pass ended, or else when the first began
	running    bool   // the latest pass is unfinished
	partial    bool   // it has passed something over

	lastHeight uint64 // the tip when the pass began
	skipped    uint64 // the heights up to this one come last
	checked    uint64 // how many heights are done
	table      uint64 // the last that was checked
}

func (p *place) Code(c *wire.Codec) {
	version := uint8(3)
	c.U8(&version)
	for _, n := range []*uint64{&p.beganMs, &p.finishedMs, &p.checked, &p.lastHeight, &p.table} {
		c.U64(n)
	}
	c.Bool(&p.running)
	switch version {
	case 1: // its passes began at the first block
	case 2:
		c.U64(&p.skipped)
	case 3:
		c.U64(&p.skipped)
		c.Bool(&p.partial)
	default:
		c.Fail("version %d", version)
	}
}

// misdated reports a time in the future, which comes from a wrong clock, and would put off the next pass.
func (p *place) misdated() bool { return max(p.beganMs, p.finishedMs) > nowMs() }

// nextHeight is for a pass that has heights left.
func (p *place) nextHeight() uint64 { return (p.skipped+p.checked)%p.lastHeight + 1 }

// A Scrub checks one history. Its metrics may be read while it runs.
type Scrub struct {
	config  Config
	metrics metrics
	saved   time.Time

	checker  Checker // of the latest pass
	unsynced bool    // it has found damage since the place was last saved

	mu    sync.Mutex // Run alone writes place, and holds mu to do so
	place place
}

// New returns a Scrub that goes on where the last one stopped. If the record of that is
// missing or damaged, a pass is due at once.
func New(c Config) *Scrub {
	c.BytesPerSecond = cmp.Or(c.BytesPerSecond, DefaultBytesPerSecond)
	c.Every = cmp.Or(c.Every, DefaultEvery)
	s := &Scrub{config: c, saved: time.Now()}
	data, err := disk.Read(c.FS, c.Path)
	if err != nil || wire.Unmarshal(data, &s.place) != nil || s.place.misdated() {
		s.place = place{finishedMs: nowMs()}
	}
	s.metrics = newMetrics(s)
	return s
}

// Run scrubs until ctx ends.
func (s *Scrub) Run(ctx context.Context) {
	for {
		if !s.place.running && !s.place.misdated() && !retry.Sleep(ctx, time.Until(s.due())) {
			return
		}
		err := s.pass(ctx)
		s.save()
		s.checker = nil // with its buffers
		if err != nil && ctx.Err() == nil {
			s.config.Log.Warn("the scrub is held up, and will try again", "error", err)
			retry.Sleep(ctx, retryPause)
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// due returns the node's first turn since the latest pass began. A turn that follows closely on a pass
// out of turn, as after a first start, is left out.
func (s *Scrub) due() time.Time {
	every := s.config.Every
	offset := time.Duration(s.config.Stagger.Time * float64(every))
	earliest := time.UnixMilli(int64(s.place.beganMs)).Add(every / 16)
	if s.place.partial {
		return earliest
	}
	return earliest.Add(-offset).Truncate(every).Add(every).Add(offset)
}

// pass finishes the pass that is under way, or else makes a whole one.
func (s *Scrub) pass(ctx context.Context) error {
	pacer := pacer{bytesPerSecond: s.config.BytesPerSecond, woke: time.Now()}
	pace := func(bytes int) error {
		s.metrics.bytes.Add(float64(bytes))
		return pacer.pace(ctx, bytes)
	}
	checker := s.config.NewChecker(pace)
	s.checker = checker
	if !s.place.running {
		s.move(func(p *place) {
			*p = place{beganMs: nowMs(), finishedMs: p.finishedMs, running: true, lastHeight: checker.Height()}
			p.skipped = uint64(s.config.Stagger.Height * float64(p.lastHeight))
		})
	}
	for s.place.checked < s.place.lastHeight {
		// The tip may have fallen since the pass began. What lies above it is fetched anew.
		if height := s.place.nextHeight(); height <= checker.Height() {
			if err := errors.Join(s.report(checker.CheckHeight(height)), pace(0)); err != nil {
				return err
			}
		}
		s.move(func(p *place) { p.checked++ })
	}
	tables, err := checker.Tables()
	if err != nil {
		return err
	}
	for _, number := range tables {
		if number <= s.place.table {
			continue
		}
		if err := s.report(checker.CheckTable(number)); err != nil {
			return err
		}
		s.move(func(p *place) { p.table = number })
	}
	if s.place.partial {
		s.config.Log.Warn("the scrub could not read all of the archive, so this pass does not count")
		s.move(func(p *place) { p.running = false })
		return nil
	}
	s.move(func(p *place) { p.running, p.finishedMs = false, nowMs() })
	s.metrics.passes.Inc()
	return nil
}

// report counts and logs what a check found, and returns the check's error.
func (s *Scrub) report(found []error, err error) error {
	if len(found) > 0 {
		s.unsynced = true
		s.metrics.found.Add(float64(len(found)))
		s.config.Log.Warn("the scrub found damage", "records", len(found), "first", found[0])
	}
	if errors.Is(err, ErrPassedOver) {
		s.move(func(p *place) { p.partial = true })
		return nil
	}
	return err
}

func (s *Scrub) move(change func(*place)) {
	s.mu.Lock()
	change(&s.place)
	s.mu.Unlock()
	if time.Since(s.saved) >= saveEvery {
		s.save()
	}
}

// save records the place. What was found before it becomes durable first, or a restart would
// forget the damage until the next pass. A failure costs only repeated work.
func (s *Scrub) save() {
	s.saved = time.Now()
	var err error
	if s.unsynced {
		err = s.checker.Sync()
	}
	if err == nil {
		s.unsynced = false
		err = disk.Replace(s.config.FS, s.config.Path, wire.Marshal(&s.place))
	}
	if err != nil {
		s.config.Log.Warn("the scrub could not record its place", "error", err)
	}
}

func nowMs() uint64 { return uint64(time.Now().UnixMilli()) }
