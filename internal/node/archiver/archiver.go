// Package archiver moves a node's old history to its operator's archives, and keeps it whole there.
//
// Three loops run in the background, and nothing else in the node waits for them. One packs blocks into
// volumes as they come (pack.go). One sees that each archive has a volume's files, and drops the volume
// once it has read them back (drop.go). One looks for dropped files that an archive has lost, and makes
// them again from the other seats (mend.go). The nodes of one operator share an archive, and take turns to put (file.go).
//
// A node that joined from a snapshot also looks for the volumes before that (owed.go).
//
// Only the catalogue and the store's base are durable. After a restart the rest is found out again.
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
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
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
	// Stocked is called when the node has ceased to owe volumes.
	Stocked()
	// FetchBlocks returns at least one and at most count blocks that have passed a check, and any of their manifests, if those are wanted.
	FetchBlocks(ctx context.Context, first uint64, count int, manifests bool, check func([]ledger.Block) error) (*remote.BlocksReply, error)
	FetchManifest(ctx context.Context, epoch uint64, c *batch.Certificate) (*batch.Manifest, error)
	// FetchColumns returns what this node's seat keeps of a batch, as a copy or by a rebuild.
	FetchColumns(ctx context.Context, id batch.ID, m *batch.Manifest) ([]batch.Column, error)
	// FetchBundles is FetchColumns for many batches, in few requests. It leaves out any that takes a search of its own.
	FetchBundles(ctx context.Context, ids []batch.ID, manifests []*batch.Manifest) map[batch.ID][]batch.Column
	// CountHolders returns how many seats' dealers can show their column of a batch, or false if this node is not to ask.
	CountHolders(ctx context.Context, id batch.ID, m *batch.Manifest) (seats int, asked bool)
}

// Config is what an Archiver needs.
type Config struct {
	Options
	Genesis *genesis.Genesis
	Self    sign.PublicKey
	Store   *store.Store
	Reader  *cold.Reader // of the Archives
	Host    Host
	Marks   Marks
	Pacer   *pacer.Pacer
	Log     *slog.Logger
}

// An Archiver serves one node. Its metrics may be read while it runs.
type Archiver struct {
	Config
	catalogue *volume.Catalogue
	stagger   float64 // from 0 to 1; it sets this node's bursts of work apart from the others'
	warnings  *rate.Limiter

	unstored, overdue, lost, unlisted, fewestSeats atomic.Int64

	marking sync.Mutex // held while Marks are used

	mu       sync.Mutex
	suspects []cold.File        // for the mender to look at
	owed     map[cold.File]bool // of the owed files that have been looked for: whether each is there, or is with the mender
}

// New returns an Archiver that has not begun.
func New(c Config) *Archiver {
	c.Options = c.withDefaults()
	a := &Archiver{
		Config: c, catalogue: c.Reader.Catalogue, owed: make(map[cold.File]bool),
		stagger: rand.New(rand.NewChaCha8(c.Self)).Float64(), warnings: rate.NewLimiter(rate.Every(c.Wait/5), 4),
	}
	a.fewestSeats.Store(int64(c.Genesis.Size()))
	if len(c.Reader.Sites) > 1 { // one may be new, and its operator must know when it has everything
		a.unlisted.Store(int64(c.Store.Base().Volumes))
	}
	return a
}

// Run works until ctx ends. A failure of the disk stops the store, and any other is logged and tried again.
func (a *Archiver) Run(ctx context.Context) {
	a.warn(ctx, "could not free the room of dropped volumes", a.Store.Sweep())
	var loops sync.WaitGroup
	loops.Go(func() { a.packVolumes(ctx) })
	loops.Go(func() { a.dropVolumes(ctx) })
	loops.Go(func() { a.mendVolumes(ctx) })
	loops.Go(func() { a.settleVolumes(ctx) })
	loops.Go(func() { a.countSeats(ctx) })
	loops.Wait()
}

func (a *Archiver) warn(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil && a.warnings.Allow() {
		a.Log.Warn(what, "error", err)
	}
}

// poll is the pause between two looks at the archives.
func (a *Archiver) poll() time.Duration { return a.Wait / 10 }

var errReplaced = errors.New("this node has no seat")

// seat returns this node's. A dealer that was replaced keeps it until its term ends.
func (a *Archiver) seat() (seat int, ok bool) {
	state := a.Host.State()
	if _, seat, listed := state.Registry.Node(a.Self); listed {
		return seat, true
	}
	return state.Committee.SeatOf(a.Self)
}

// files returns those that this node answers for, of one volume.
func (a *Archiver) files(number uint64) (files []cold.File, err error) {
	seat, listed := a.seat()
	if !listed {
		return nil, errReplaced
	}
	for _, site := range a.Reader.Sites {
		for _, k := range []volume.Kind{volume.Common, volume.Seals, volume.Kind(seat)} {
			files = append(files, cold.File{Site: site, Volume: number, Kind: k})
		}
	}
	return files, nil
}
