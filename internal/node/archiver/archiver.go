// Package archiver moves a node's old history to its operator's archives, and keeps it whole there.
//
// Four loops run in the background, and nothing else in the node waits for them. One packs blocks into
// volumes as they come (pack.go). One sees that each archive has a volume's files, and drops the volume
// once it has read them back (drop.go). One for each archive looks for dropped files that it has lost (survey.go), and one makes
// them again from the other seats (mend.go). The nodes of one operator share an archive, and take turns to put.
//
// The loops do the I/O, and a planner that does none decides for them (plan.go). It keeps the state of each file (plan_file.go) and
// says what may be dropped (plan_drop.go), what to make again (plan_mend.go), and whether the node holds what it has dropped (plan_stock.go).
//
// Only the catalogue, the store's base, the mark (mark.go) and an alarming sample (sample.go) are durable.
// After a restart the rest is found out again.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/base/pacer"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/scrub"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
	"tidewater.example/sealed/internal/storage/watermark"
)

// Defaults.
const (
	// DefaultHotVolumes take at most 8 GiB, and are half an hour of the grid's peak.
	DefaultHotVolumes = 32
	// DefaultWait outlasts the time for which a store that does not sync its puts keeps them in memory.
	DefaultWait = 5 * time.Minute
)

// Options are what an operator may set. Zero means the default, and with no archive the node keeps everything.
type Options struct {
	Archives     []archive.Archive
	VolumeTrades int           // how many trades end a volume
	HotVolumes   int           // how many of the latest volumes stay on the disk
	Wait         time.Duration // from first seeing a copy to the reading back that allows a drop; the other pauses are fractions of it
	KeyMayDelete bool          // a bucket counts even if the nodes' key could empty it
	Abandoned    string        // the name of an archive that has left Archives without a move, by the operator's will
}

func (o Options) withDefaults() Options {
	o.VolumeTrades = cmp.Or(o.VolumeTrades, volume.DefaultTrades)
	o.HotVolumes = cmp.Or(o.HotVolumes, DefaultHotVolumes)
	o.Wait = cmp.Or(o.Wait, DefaultWait)
	return o
}

// VolumeBytes is about what a volume takes of the log at the grid's peak, or 0 if there is no archive.
func (o Options) VolumeBytes() uint32 {
	const bytesPerTrade, least, most = 256, 256 << 10, 256 << 20
	if len(o.Archives) == 0 {
		return 0
	}
	return uint32(min(max(int64(o.withDefaults().VolumeTrades)*bytesPerTrade, least), most))
}

// A Host is the rest of the node. What it fetches from other nodes it has checked, and it may be asked for several things at once.
type Host interface {
	// State returns the state after the last durable block.
	State() *ledger.State
	// CaughtUp reports whether the node has reached the ledger's tip in this run. Until then a search that fails shows nothing.
	CaughtUp() bool
	// Absent returns the IDs of the nodes that the ledger shows to have missed a whole round.
	Absent() []sign.PublicKey
	// HasReached asks a node, and reports whether it says that it holds the ledger up to a height.
	HasReached(ctx context.Context, id sign.PublicKey, height uint64) bool
	// Stocked is called when the node has ceased to owe volumes, and when the answer of Whole or Fit has changed.
	Stocked()
	// FetchBlocks returns at least one and at most count blocks that have passed a check, and any of their manifests, if those are wanted.
	FetchBlocks(ctx context.Context, first uint64, count int, manifests bool, check func([]ledger.Block) error) (*remote.BlocksReply, error)
	FetchManifest(ctx context.Context, epoch uint64, c *batch.Certificate) (*batch.Manifest, error)
	// FetchColumns returns what this node's seat keeps of a batch, as a copy or by a rebuild. It may fail with a GoneError.
	FetchColumns(ctx context.Context, id batch.ID, m *batch.Manifest) ([]batch.Column, error)
	// FetchBundles is FetchColumns for many batches, in few requests. It leaves out any that takes a search of its own.
	FetchBundles(ctx context.Context, ids []batch.ID, manifests []*batch.Manifest) map[batch.ID][]batch.Column
	// Deals reports whether the node holds a seat in the sitting committee.
	Deals() bool
	// CountHolders returns how many seats' dealers can show their column of a batch, or false if this node cannot ask.
	CountHolders(ctx context.Context, id batch.ID, m *batch.Manifest) (seats int, asked bool)
}

// Config is what an Archiver needs.
type Config struct {
	Options
	Genesis  *genesis.Genesis
	Self     sign.PublicKey
	Store    *store.Store
	Reader   *cold.Reader // of the Archives
	Host     Host
	Marks    Marks
	FS       disk.FS
	RiskFile string // where the sample of a volume at risk outlasts a restart
	Pacer    *pacer.Pacer
	Log      *slog.Logger

	ScrubEvery time.Duration // the scrub's period, or 0 for its default
}

// An Archiver serves one node. Its metrics may be read while it runs.
type Archiver struct {
	Config
	planner
	stagger  float64 // from 0 to 1; it sets this node's bursts of work apart from the others'
	warnings *rate.Limiter

	settling sync.Once

	unstored, overdue, fewestSeats atomic.Int64

	twins   twins
	overlap atomic.Pointer[overlap] // the last that was found, or nil

	strayed error // why nothing may be dropped in this run, as checkHome found at its start

	marking sync.Mutex         // held while Marks are used
	mark    watermark.Verified // as last stored

	mu      sync.Mutex // never held during a request or a write
	rescues map[uint64]rescue
	stuck   map[batch.ID]stuckBatch
}

// New returns an Archiver that has not begun.
func New(c Config) *Archiver {
	c.Options = c.withDefaults()
	c.ScrubEvery = cmp.Or(c.ScrubEvery, scrub.DefaultEvery)
	a := &Archiver{
		Config: c, rescues: make(map[uint64]rescue), stuck: make(map[batch.ID]stuckBatch), mark: c.Marks.Verified(),
		stagger: rand.New(rand.NewChaCha8(c.Self)).Float64(), warnings: rate.NewLimiter(rate.Every(c.Wait/5), 4),
	}
	a.planner = planner{
		options: &a.Options, self: c.Self, sites: c.Reader.Sites, catalogue: c.Reader.Catalogue, began: time.Now(), droppedBefore: c.Store.Base().Volumes,
	}
	a.strayed = a.checkHome(a.mark)
	a.fewestSeats.Store(int64(a.recallSample().seats))
	for _, site := range c.Reader.Sites {
		a.stocks = append(a.stocks, a.recall(site))
	}
	return a
}

// Run works until ctx ends. A failure of the disk stops the store, and any other is logged and tried again.
func (a *Archiver) Run(ctx context.Context) {
	a.warn(ctx, "could not free the room of dropped volumes", a.Store.Sweep())
	a.warn(ctx, "this node drops no history", a.strayed)
	a.forgetLeftArchives(ctx)
	var loops sync.WaitGroup
	loops.Go(func() { a.packVolumes(ctx) })
	loops.Go(func() { a.dropVolumes(ctx) })
	loops.Go(func() { a.mendVolumes(ctx) })
	for _, site := range a.Reader.Sites {
		loops.Go(func() { a.watchArchive(ctx, site) })
	}
	defer time.AfterFunc(startGrace, a.Host.Stocked).Stop()
	loops.Go(func() { a.countSeats(ctx) })
	loops.Wait()
}

func (a *Archiver) warn(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil && a.warnings.Allow() {
		a.Log.Warn(what, "error", err)
	}
}

var errReplaced = errors.New("this node has no seat")

func (a *Archiver) seat() (seat int, ok bool) { return a.seatIn(a.Host.State()) }
