package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/wire"
)

// There is one way to get a block that this node did not vote for: pull, which
// asks some node for what follows the tip. Package catchup says when, and whom.

const (
	callTimeout  = 5 * time.Second
	retryPause   = 100 * time.Millisecond
	deliveryWait = 40 * time.Millisecond // for a batch that is likely on its way

	// runTime is how long blocks are checked before they are synced. A pull that
	// takes much longer to move the tip is thought to be stalling.
	runTime = 200 * time.Millisecond
)

// pull adds the blocks that a node has after the tip, and reports how long its reply took.
func (n *node) pull(ctx context.Context, p catchup.Pull) (_ catchup.Outcome, took time.Duration) {
	began := time.Now()
	reply, err := n.askBlocks(ctx, p, !n.voting())
	if took = time.Since(began); err != nil {
		return catchup.Failed, took
	}
	switch first, err := n.addReply(ctx, remote.At(n.Network, p.From), reply); {
	case err != nil:
		return catchup.Failed, took
	case len(reply.Blocks) == 0 || reply.Tip <= n.now().Tip.Height:
		return catchup.Drained, took
	case first:
		return catchup.More, took
	}
	return catchup.Overtaken, took
}

func (n *node) askBlocks(ctx context.Context, p catchup.Pull, attached bool) (*remote.BlocksReply, error) {
	v := n.now()
	call, cancel := context.WithTimeout(ctx, p.Wait+catchup.PullTimeout)
	defer cancel()
	reply, err := remote.At(n.Network, p.From).Blocks(call, remote.BlocksRequest{
		Height: v.Tip.Height + 1, Budget: uint64(p.Budget), WaitMs: int(p.Wait.Milliseconds()),
		Manifests: attached, Columns: v.isPoolMate(p.From.Key),
	})
	if err != nil {
		return nil, err
	}
	if err := reply.CheckHeights(v.Tip.Height + 1); err != nil {
		return nil, n.blame(p.From.Key, "block", err)
	}
	// A dealer that is only a little behind has mostly had the batches delivered.
	// One that has not would spend a round trip on each block, and never catch up.
	lacking := slices.ContainsFunc(reply.Blocks, func(b ledger.Block) bool {
		return slices.ContainsFunc(b.Body.Entries, func(e ledger.Entry) bool { held, _ := n.store.Has(e.Certificate.Batch); return !held })
	})
	if lacking && !attached && reply.Tip > v.Tip.Height+1 {
		p.Wait = 0
		return n.askBlocks(ctx, p, true)
	}
	return reply, nil
}

// addReply reports whether it was this reply that took the tip to its end. Of
// several that bring the same blocks, only one does.
func (n *node) addReply(ctx context.Context, from remote.Node, reply *remote.BlocksReply) (first bool, err error) {
	var moved bool
	defer func() {
		if t := n.term(n.now().Tip.Epoch); t != nil && moved {
			t.advance()
		}
	}()
	for {
		run, refusal := n.nextRun(ctx, from, reply)
		added, err := n.addRun(run)
		moved = moved || added
		if err := errors.Join(refusal, err); err != nil {
			return false, err
		}
		if !added {
			return moved && len(run) == 0, nil
		}
	}
}

// addRun extends the history by a checked run, unless one that goes further waits
// for the disk too. Were each to take its turn, every sync would add only the
// block or so that was sealed between two pulls.
func (n *node) addRun(run []link) (added bool, err error) {
	if len(run) == 0 {
		return false, nil
	}
	end := run[len(run)-1].Header.Height
	for was := n.checked.Load(); was < end && !n.checked.CompareAndSwap(was, end); {
		was = n.checked.Load()
	}
	n.extending.Lock()
	defer n.extending.Unlock()
	if n.checked.Load() > end {
		return false, nil
	}
	from := n.now().Tip.Height
	if added, err = n.extend(run...); added {
		n.metrics.fetched.WithLabelValues("block").Add(float64(end - from))
	}
	return added, err
}

// nextRun returns as many of a reply's blocks after the tip as should share a
// sync. With an error, it returns the good ones before it.
func (n *node) nextRun(ctx context.Context, from remote.Node, reply *remote.BlocksReply) (run []link, err error) {
	chain, began := n.now().Chain, time.Now()
	for i := range reply.Blocks {
		b := &reply.Blocks[i]
		if b.Header.Height <= chain.Tip.Height {
			continue
		}
		if err := n.accept(ctx, from, &chain, b, reply); err != nil {
			return run, err
		}
		b = wire.Clone(b) // the state keeps parts of it, such as a handover's messages
		run, chain = append(run, link{Block: b}), chain.After(b)
		if b.Header.Closes() || time.Since(began) > runTime {
			break
		}
	}
	return run, nil
}

// accept checks that a block follows chain, and stores its manifests.
func (n *node) accept(ctx context.Context, from remote.Node, chain *ledger.Chain, b *ledger.Block, reply *remote.BlocksReply) error {
	if err := chain.Check(b); err != nil {
		return n.blame(from.Addr.Key, "block", err)
	}
	for i := range b.Body.Entries {
		if a := reply.Attached(b.Body.Entries[i].Certificate.Batch); a != nil {
			if err := n.keepAttachment(from, chain.Scope(b.Header.Epoch), a); err != nil {
				return err
			}
		}
	}
	_, err := n.manifests(ctx, b.Header.Epoch, b.Body.Entries, 0)
	return err
}

func (n *node) keepAttachment(from remote.Node, scope share.Scope, a *remote.Attachment) error {
	manifest, columns := n.store.Has(a.Batch)
	if !manifest || !columns && len(a.Columns) > 0 {
		if err := remote.CheckManifest(scope, a.Batch, &a.Manifest); err != nil {
			return n.blame(from.Addr.Key, "manifest", err)
		}
		if err := n.keepManifest(a.Batch, &a.Manifest); err != nil {
			return err
		}
	}
	if columns || len(a.Columns) != 1 || a.Columns[0].Seat != n.now().seat {
		return nil
	}
	if err := a.Manifest.CheckColumn(scope.Ledger, &a.Columns[0]); err != nil {
		return n.blame(from.Addr.Key, "column", err)
	}
	return n.keepColumns(a.Batch, a.Columns)
}

func (n *node) keepManifest(id batch.ID, m *batch.Manifest) error {
	if held, _ := n.store.Has(id); held {
		return nil
	}
	defer n.arrived.raise()
	return n.must(n.store.PutManifest(id, m), "storing a manifest")
}

func (n *node) keepColumns(id batch.ID, columns []batch.Column) error {
	if _, held := n.store.Has(id); held {
		return nil
	}
	return n.must(n.store.PutColumns(id, columns), "storing a column")
}

// manifests returns the manifest of each entry, fetching those that it must.
//
// It asks the block's proposer first, if that is given: an honest one holds every manifest
// of its block, so liars cannot make that block fail. A dealer's vote may wait on the search,
// so a dealer goes on to the other dealers in a random order. The certificate's signers
// would not do, because its gateway chooses them. One order serves the whole block, or
// else a block of many batches would give liars many chances of coming first.
func (n *node) manifests(ctx context.Context, epoch uint64, entries []ledger.Entry, patience time.Duration, proposer ...remote.Node) ([]*batch.Manifest, error) {
	preferred := sync.OnceValue(func() []remote.Node {
		v := n.now()
		if !v.dealer {
			return proposer
		}
		return slices.Concat(proposer, follow.Shuffled(remote.Dealers(n.Network, v.Committee)))
	})
	manifests, errs := make([]*batch.Manifest, len(entries)), make([]error, len(entries))
	var fetching sync.WaitGroup
	for i := range entries {
		fetching.Go(func() { manifests[i], errs[i] = n.manifest(ctx, epoch, &entries[i].Certificate, patience, preferred) })
	}
	fetching.Wait()
	return manifests, errors.Join(errs...)
}

// manifest returns a certified batch's manifest. If that is not delivered in
// time it is fetched: f+1 honest dealers hold it. If preferred is not nil, it
// names the nodes to ask before the certificate's signers.
func (n *node) manifest(ctx context.Context, epoch uint64, c *batch.Certificate, patience time.Duration, preferred func() []remote.Node) (*batch.Manifest, error) {
	if await(ctx, &n.arrived, patience, func() bool { held, _ := n.store.Has(c.Batch); return held }) {
		if m, err := n.store.Manifest(c.Batch); !absent(err) {
			return m, err
		}
	}
	v := n.now()
	sources := n.sources(v, c.Holders())
	if preferred != nil {
		sources = n.othersOnce(slices.Concat(preferred(), sources))
	}
	var found *batch.Manifest
	err := follow.Ask(ctx, follow.Search{Sources: sources, Width: 1, Hedge: deliveryWait, BackOff: true},
		func(ctx context.Context, from remote.Node) (*batch.Manifest, error) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			return from.Manifest(ctx, v.Scope(epoch), c.Batch)
		}, func(from remote.Node, m *batch.Manifest, err error) (useful, enough bool) {
			if errors.Is(err, code.BadBatch) {
				n.blame(from.Addr.Key, "manifest", err)
			}
			found = m
			return err == nil, err == nil
		})
	if err != nil {
		return nil, err
	}
	n.metrics.fetched.WithLabelValues("manifest").Inc()
	return found, n.keepManifest(c.Batch, found)
}
