package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
)

// There is one way to get a block that this node did not vote for: pull, which
// asks some node for what follows the tip. A standby, a dealer that fell behind,
// and a node with an old or empty disk differ only in when they call it.

const (
	pollWait     = time.Second // how long a source may hold a request for new blocks
	callTimeout  = 5 * time.Second
	retryPause   = 100 * time.Millisecond
	auditEvery   = time.Second // how often a node asks a second opinion of the height
	loneliness   = 3 * time.Second
	reportEvery  = 5 * time.Second
	hintTurn     = 300 * time.Millisecond
	deliveryWait = 40 * time.Millisecond // for a batch that is likely on its way
)

// pull adds the blocks that a node has after the tip, and reports whether it
// brought any and has more.
func (n *node) pull(ctx context.Context, from remote.Node, wait time.Duration) (more bool, err error) {
	return n.pullWith(ctx, from, wait, !n.voting())
}

func (n *node) pullWith(ctx context.Context, from remote.Node, wait time.Duration, attached bool) (more bool, err error) {
	v := n.now()
	_, seat, _ := v.Registry.Node(from.Addr.Key)
	call, cancel := context.WithTimeout(ctx, wait+callTimeout)
	defer cancel()
	reply, err := from.Blocks(call, remote.BlocksRequest{
		Height: v.Tip.Height + 1, WaitMs: int(wait.Milliseconds()),
		Manifests: attached, Columns: seat == v.seat,
	})
	if err != nil {
		return false, err
	}
	// A dealer that is only a little behind has mostly had the batches delivered.
	// One that has not would spend a round trip on each block, and never catch up.
	lacking := slices.ContainsFunc(reply.Blocks, func(b ledger.Block) bool {
		return slices.ContainsFunc(b.Body.Entries, func(e ledger.Entry) bool { held, _ := n.store.Has(e.Certificate.Batch); return !held })
	})
	if lacking && !attached && len(reply.Blocks) > 1 {
		return n.pullWith(ctx, from, 0, true)
	}
	var fresh bool
	defer func() {
		if t := n.term(n.now().Tip.Epoch); t != nil && fresh {
			t.advance()
		}
	}()
	for i := range reply.Blocks {
		if b := &reply.Blocks[i]; b.Header.Height > n.now().Tip.Height {
			if err := n.accept(ctx, from, b, reply); err != nil {
				return false, err
			}
			fresh = true
		}
	}
	return fresh && reply.Tip > n.now().Tip.Height, nil
}

func (n *node) accept(ctx context.Context, from remote.Node, b *ledger.Block, reply *remote.BlocksReply) error {
	v := n.now()
	if b.Header.Height <= v.Tip.Height {
		return nil
	}
	if err := v.Check(b); err != nil {
		return n.blame(from.Addr.Key, "block", err)
	}
	for i := range b.Body.Entries {
		if a := reply.Attached(b.Body.Entries[i].Certificate.Batch); a != nil {
			if err := n.keepAttachment(from, v.Scope(b.Header.Epoch), a); err != nil {
				return err
			}
		}
	}
	if _, err := n.manifests(ctx, b.Header.Epoch, b.Body.Entries, 0); err != nil {
		return err
	}
	n.metrics.fetched.WithLabelValues("block").Inc()
	return n.extend(b, nil)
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
func (n *node) manifests(ctx context.Context, epoch uint64, entries []ledger.Entry, patience time.Duration) ([]*batch.Manifest, error) {
	manifests, errs := make([]*batch.Manifest, len(entries)), make([]error, len(entries))
	var fetching sync.WaitGroup
	for i := range entries {
		fetching.Go(func() { manifests[i], errs[i] = n.manifest(ctx, epoch, &entries[i].Certificate, patience) })
	}
	fetching.Wait()
	return manifests, errors.Join(errs...)
}

// manifest returns a certified batch's manifest. If that is not delivered in
// time it is fetched: f+1 honest dealers hold it.
func (n *node) manifest(ctx context.Context, epoch uint64, c *batch.Certificate, patience time.Duration) (*batch.Manifest, error) {
	if await(ctx, &n.arrived, patience, func() bool { held, _ := n.store.Has(c.Batch); return held }) {
		if m, err := n.store.Manifest(c.Batch); !absent(err) {
			return m, err
		}
	}
	v := n.now()
	var found *batch.Manifest
	err := follow.Ask(ctx, follow.Search{Sources: n.sources(v, c.Holders()), Width: 1, Hedge: deliveryWait, BackOff: true},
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

// hint says that a node seems to be further along.
func (n *node) hint(ahead committee.Node) {
	if !n.shunned.has(ahead.Key) {
		n.hints.add(ahead)
	}
}

// followHints pulls from hinted nodes. A pull that is under way holds back the next
// only briefly, so a liar that stalls or drips blocks is overtaken.
func (n *node) followHints() {
	for n.ctx.Err() == nil {
		var ahead committee.Node
		if !await(n.ctx, &n.hints.added, time.Minute, func() bool { return n.hints.draw(&ahead) }) {
			continue
		}
		height := n.now().Tip.Height
		select {
		case <-n.drain(ahead):
			if n.now().Tip.Height == height {
				follow.Sleep(n.ctx, retryPause)
			}
		case <-n.ctx.Done():
		case <-time.After(hintTurn):
			if n.now().Tip.Height > height {
				follow.Sleep(n.ctx, hintTurn)
			}
		}
	}
}

// drain pulls from a node, in the background, for as long as it is the one that
// moves the tip. The node is shunned until it has answered.
func (n *node) drain(ahead committee.Node) <-chan struct{} {
	done := make(chan struct{})
	n.shunned.add(ahead.Key)
	n.running.Go(func() {
		defer close(done)
		for {
			if more, err := n.pull(n.ctx, remote.At(n.Network, ahead), 0); err != nil {
				return
			} else if !more {
				n.shunned.remove(ahead.Key)
				return
			}
		}
	})
	return done
}

// keepUp has a node that is not voting wait on one source for each next block.
// It prefers its seat's dealer, which sends its column too.
func (n *node) keepUp() {
	for n.ctx.Err() == nil {
		if !await(n.ctx, &n.changed, time.Minute, func() bool { return n.answering.Load() && !n.voting() }) {
			continue
		}
		v, began := n.now(), time.Now()
		from := n.source(v)
		_, err := n.pull(n.ctx, from, pollWait)
		if err != nil || n.now().Tip.Height == v.Tip.Height && time.Since(began) < pollWait/2 {
			n.shunned.add(from.Addr.Key)
			follow.Sleep(n.ctx, retryPause/4)
		}
	}
}

// catchUp decides when the node may answer and vote: once a quorum of dealers,
// itself included, has told it a height that it has since reached. If fewer
// than that are alive it cannot vote anyway, and answers after f+1.
func (n *node) catchUp() {
	began, reported := time.Now(), time.Now()
	heights := make(map[sign.PublicKey]uint64)
	for {
		n.survey(n.now(), heights)
		v := n.now()
		level, highest := 0, uint64(0)
		for _, seat := range rand.Perm(len(v.Committee.Seats)) {
			dealer := v.Committee.Seats[seat].Node
			height, heard := heights[dealer.Key]
			if highest = max(highest, height); heard && height <= v.Tip.Height || dealer.Key == n.self {
				level++
			} else if heard {
				n.hint(dealer)
			}
		}
		size := v.Committee.Size()
		if level >= size.Quorum() {
			break
		}
		if level >= size.Threshold() && time.Since(began) > loneliness && !n.answering.Swap(true) {
			n.changed.raise()
		}
		if time.Since(reported) > reportEvery {
			n.Log.Info("catching up", "height", v.Tip.Height, "highest_claimed", highest, "dealers_level", level, "dealers_needed", size.Quorum())
			reported = time.Now()
		}
		if !follow.Sleep(n.ctx, 2*retryPause) {
			return
		}
	}
	n.answering.Store(true)
	n.caughtUp.Store(true)
	n.changed.raise()
	n.Log.Info("caught up", "height", n.now().Tip.Height, "took_ms", time.Since(began).Milliseconds())
	n.audit()
}

// survey asks the dealers that have not yet told their height.
func (n *node) survey(v *view, heights map[sign.PublicKey]uint64) {
	ctx, cancel := context.WithTimeout(n.ctx, auditEvery)
	defer cancel()
	dealers := slices.DeleteFunc(remote.Dealers(n.Network, v.Committee), func(d remote.Node) bool {
		_, heard := heights[d.Addr.Key]
		return heard || d.Addr.Key == n.self
	})
	follow.Ask(ctx, follow.Search{Sources: dealers, Width: len(dealers), Hedge: auditEvery},
		func(ctx context.Context, from remote.Node) (*remote.StatusReply, error) {
			return from.Status(ctx, remote.StatusRequest{})
		}, func(from remote.Node, s *remote.StatusReply, err error) (useful, enough bool) {
			if err == nil && s.Ledger == v.Ledger {
				heights[from.Addr.Key] = s.Height
			}
			return true, false
		})
}

// audit asks a witness for its height each second. If the node has not reached
// that by the next and the witness can prove it, then the node's source is
// holding blocks back, or its engine has lost its way.
func (n *node) audit() {
	var witness committee.Node
	var claimed uint64
	for asked := 0; follow.Sleep(n.ctx, auditEvery); asked++ {
		v := n.now()
		if claimed > v.Tip.Height {
			source := n.source(v)
			n.drain(witness)
			if !await(n.ctx, &n.changed, auditEvery, func() bool { return n.now().Tip.Height >= claimed }) {
				claimed = 0
			} else if !n.voting() {
				n.shunned.add(source.Addr.Key)
			}
		}
		// A dealer has links to all the others. A standby keeps to one for a while.
		if v.dealer || asked%8 == 0 || claimed == 0 {
			witness = v.Committee.Seats[rand.IntN(len(v.Committee.Seats))].Node
		}
		ctx, cancel := context.WithTimeout(n.ctx, auditEvery)
		if claimed = 0; witness.Key != n.self {
			if s, err := remote.At(n.Network, witness).Status(ctx, remote.StatusRequest{}); err == nil {
				claimed = s.Height
			}
		}
		cancel()
	}
}
