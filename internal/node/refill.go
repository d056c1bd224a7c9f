package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/pacer"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// refillShare of a core checks a refill's answers. The senders do as much work between them, so this bounds theirs too.
	refillShare = 0.25
	// refillBundles is how many bundles a refill asks for at once.
	refillBundles = 4
	// leastRun is the fewest bytes of blocks that a refill asks for. It has one such request open, which alone would not widen a window.
	leastRun = 256 << 10
)

// An archiveHost fetches what an archive has lost, and stores nothing.
type archiveHost struct {
	*backfill
	// The answers come from archives. In the node's own fetcher a slow one would
	// shrink the window, and cost dealers their standing, for the blocks and columns that a vote needs.
	fetcher           *fetch.Fetcher
	urgent, leisurely *pacer.Queue
}

func newArchiveHost(bf *backfill) archiveHost {
	return archiveHost{bf, fetch.New(bf.self, random.New()), bf.pacer.Queue(), bf.pacer.Share(refillShare)}
}

func (h archiveHost) State() *ledger.State { return h.now().State }

func (h archiveHost) CaughtUp() bool { return h.caughtUp.Load() }

func (h archiveHost) Absent() []sign.PublicKey { return h.now().Handover.Overdue() }

func (h archiveHost) HasReached(ctx context.Context, id sign.PublicKey, height uint64) bool {
	if id == h.self {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, coldWait)
	defer cancel()
	other := remote.At(h.Network, committee.Node{Key: id, Address: h.now().addresses[id]}).Itself()
	s, err := other.Status(peer.WithMaxReply(ctx, catchup.MaxStatus), remote.StatusRequest{Brief: true})
	return err == nil && s.Height >= height && s.Missing < fillPage
}

func (h archiveHost) Stocked() { h.changed.Raise() }

func (h archiveHost) want(priority fetch.Priority, bytes int) fetch.Want {
	v := h.now()
	return fetch.Want{Priority: priority, Bytes: bytes, Sources: [][]committee.Node{h.sources.latestDealers(v)}, Fallback: v.nodes, LastResort: v.unlisted}
}

// get is [fetch.Fetcher.Get], with each check under a turn of the pacer.
func (h archiveHost) get(ctx context.Context, want fetch.Want, call fetch.Call) error {
	queue := h.leisurely
	if h.store.OwesVolumes() {
		queue = h.urgent
	}
	h.fetcher.SetCommittee(h.now().Committee)
	return h.fetcher.Get(ctx, want, func(asking context.Context, from committee.Node, bytes int) (func() fetch.Outcome, error) {
		check, err := call(asking, from, bytes)
		return func() fetch.Outcome {
			done, err := queue.Take(ctx)
			if err != nil {
				return fetch.Failed
			}
			defer done()
			return check()
		}, err
	})
}

func (h archiveHost) FetchBlocks(ctx context.Context, first uint64, count int, manifests bool, check func([]ledger.Block) error) (*remote.BlocksReply, error) {
	var found atomic.Pointer[remote.BlocksReply]
	err := h.get(ctx, h.want(fetch.Blocks, 0), func(ctx context.Context, from committee.Node, bytes int) (func() fetch.Outcome, error) {
		if found.Load() != nil {
			return nil, fetch.ErrNeedless
		}
		reply, err := remote.At(h.Network, from).OldBlocks(ctx, remote.BlocksRequest{Height: first, Limit: count, Budget: uint64(max(bytes, leastRun)), Manifests: manifests})
		return func() fetch.Outcome {
			if found.Load() != nil {
				return fetch.Last
			}
			if len(reply.Blocks) == 0 {
				return fetch.Failed
			}
			reply.Blocks = reply.Blocks[:min(count, len(reply.Blocks))]
			switch err := check(reply.Blocks); {
			case errors.Is(err, code.BadBlock):
				return h.sources.refuse(from, "block", err)
			case err != nil: // for a reason of this node's own
				return fetch.Failed
			}
			if err := h.checkManifests(reply); err != nil {
				return h.sources.refuse(from, "manifest", err)
			}
			found.Store(reply)
			if meagre(reply, count, manifests) {
				return fetch.Short // it is used, but others are asked first from now on
			}
			return fetch.Whole
		}, err
	})
	if run := found.Load(); run != nil {
		return run, nil
	}
	return nil, err
}

// meagre reports whether a run lacks a manifest, or ends far too soon. A liar could otherwise make each block and manifest cost a round trip.
func meagre(run *remote.BlocksReply, count int, manifests bool) bool {
	size := 0
	for i := range run.Blocks {
		b := &run.Blocks[i]
		size += weight(b)
		if manifests && slices.ContainsFunc(b.Body.Entries, func(e ledger.Entry) bool { return run.Attached(e.Certificate.Batch) == nil }) {
			return true
		}
	}
	for i := range run.Batches {
		size += attachmentWeight(&run.Batches[i])
	}
	return len(run.Blocks) < count && size < leastRun
}

// checkManifests checks the attachments that a reply's blocks list, and removes any others.
func (h archiveHost) checkManifests(reply *remote.BlocksReply) error {
	var checked remote.BlocksReply
	for i := range reply.Blocks {
		b := &reply.Blocks[i]
		for j := range b.Body.Entries {
			a := reply.Attached(b.Body.Entries[j].Certificate.Batch)
			if a == nil || checked.Attached(a.Batch) != nil {
				continue
			}
			if err := remote.CheckManifest(h.now().Scope(b.Header.Epoch), a.Batch, &a.Manifest); err != nil {
				return err
			}
			checked.Batches = append(checked.Batches, remote.Attachment{Batch: a.Batch, Manifest: a.Manifest})
		}
	}
	reply.Batches = checked.Batches
	return nil
}

func (h archiveHost) FetchManifest(ctx context.Context, epoch uint64, c *batch.Certificate) (*batch.Manifest, error) {
	var found atomic.Pointer[batch.Manifest]
	err := h.get(ctx, h.want(fetch.Manifests, batch.ManifestSize(c.Count)), func(ctx context.Context, from committee.Node, _ int) (func() fetch.Outcome, error) {
		m, err := remote.At(h.Network, from).UncheckedManifest(ctx, c.Batch)
		return func() fetch.Outcome {
			if err := remote.CheckManifest(h.now().Scope(epoch), c.Batch, m); err != nil {
				return h.sources.refuse(from, "manifest", err)
			}
			found.Store(m)
			return fetch.Whole
		}, err
	})
	return found.Load(), err
}

// columnsWant prefers a copy from the pool mates of other operators, which have other archives.
func (h archiveHost) columnsWant(v *view, bytes int) fetch.Want {
	want := h.want(fetch.Columns, bytes)
	want.Parts = v.Committee.Size().Threshold()
	self, _, _ := v.Registry.Node(h.self)
	want.Preferred = slices.DeleteFunc(slices.Clone(v.Registry.Pools[v.seat]), func(n committee.Node) bool { return n.Operator == self.Operator })
	return want
}

func (h archiveHost) FetchColumns(ctx context.Context, id batch.ID, m *batch.Manifest) ([]batch.Column, error) {
	v := h.now()
	if v.seat < 0 {
		return nil, errors.New("this node has no seat")
	}
	var found atomic.Pointer[[]batch.Column]
	g := &gathering{backfill: h.backfill, id: id, manifest: m, seat: v.seat, deliver: func(columns []batch.Column) { found.Store(&columns) }}
	err := h.get(ctx, h.columnsWant(v, m.ColumnSize()), g.ask)
	good, heard := g.release()
	heard.Add(v.seat)
	if columns := found.Load(); columns != nil {
		return *columns, nil
	}
	if heard.Len() >= m.Size().Quorum() {
		return nil, errors.Join(archiver.GoneError{Found: good}, err)
	}
	return nil, errors.Join(errors.New("too few seats have said what they have of it"), err)
}

func (h archiveHost) FetchBundles(ctx context.Context, ids []batch.ID, manifests []*batch.Manifest) map[batch.ID][]batch.Column {
	v, limit := h.now(), min(h.fetcher.BundleSize(), remote.MaxBundleBytes)
	found := make([]atomic.Pointer[[]batch.Column], len(ids))
	bundles, ctx := errgroup.WithContext(ctx)
	bundles.SetLimit(refillBundles)
	for next := 0; next < len(ids) && v.seat >= 0; {
		var bundle []*gathering
		bytes := 0
		for ; next < len(ids) && len(bundle) < remote.MaxBundled && (bytes == 0 || bytes+manifests[next].ColumnSize() <= limit); next++ {
			result := &found[next]
			deliver := func(columns []batch.Column) { result.Store(&columns) }
			bundle = append(bundle, &gathering{backfill: h.backfill, id: ids[next], manifest: manifests[next], seat: v.seat, deliver: deliver})
			bytes += manifests[next].ColumnSize()
		}
		bundles.Go(func() error { return h.fetchBundle(ctx, h.columnsWant(v, bytes), bundle) })
	}
	_ = bundles.Wait() // what they lack is searched for singly
	columns := make(map[batch.ID][]batch.Column)
	for i := range found {
		if result := found[i].Load(); result != nil {
			columns[ids[i]] = *result
		}
	}
	return columns
}

// fetchBundle fails only if it has brought no column at all.
func (h archiveHost) fetchBundle(ctx context.Context, want fetch.Want, bundle []*gathering) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	want.Fallback, want.LastResort = nil, nil
	err := h.get(ctx, want, func(ctx context.Context, from committee.Node, _ int) (func() fetch.Outcome, error) {
		return new(gapsInHand).askBundle(ctx, h.backfill, from, bundle)
	})
	for _, g := range bundle {
		g.release()
		if g.kept.Load() {
			err = nil
		}
	}
	return err
}

func (h archiveHost) Deals() bool { return h.now().dealer }

func (h archiveHost) CountHolders(ctx context.Context, id batch.ID, m *batch.Manifest) (seats int, asked bool) {
	v := h.now()
	if !h.caughtUp.Load() {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*coldTimeout)
	defer cancel()
	var held atomic.Int64
	var calls sync.WaitGroup
	for seat, dealer := range v.dealers {
		calls.Go(func() {
			columns, err := remote.At(h.Network, dealer).ColumnsOf(ctx, id, m)
			if err != nil || len(columns) == 0 {
				return
			}
			// A dealer that has spares answers with the asker's column, which it cannot make without its own.
			shown := len(columns) > 1 || columns[0].Seat == seat || columns[0].Seat == v.seat
			if shown && m.CheckColumns(v.Ledger, columns) == nil {
				held.Add(1)
			}
		})
	}
	calls.Wait()
	return int(held.Load()), h.ctx.Err() == nil
}
