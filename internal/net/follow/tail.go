package follow

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	tailWidth  = 3 // dealers polled at once, so that one that stalls delays nothing
	tailWait   = time.Second
	tailLosses = 8 // replies in a row that brought nothing new, before a dealer is swapped
	scoutEvery = 200 * time.Millisecond
	retryPause = 100 * time.Millisecond
	// jumpDistance is how far behind a follower may be and still fetch every block.
	jumpDistance = remote.MaxBlocks
	locateEvery  = time.Second     // at most, while there is doubt about the tip
	stuckAfter   = 5 * time.Second // without a block or a search for the tip; see inDoubt
	askTimeout   = 3 * time.Second
	// LostAfter ends a request for something large. It is far more than any link needs, so other nodes must be asked meanwhile.
	LostAfter = time.Minute
)

// A Follower is told of the order by Tail, one call at a time.
type Follower struct {
	// Block gets verified blocks in rising order, each with the committee that sealed it.
	// By then the verifier has learned the committee that the block may name. Each block is
	// the successor of the last, unless Tail had fallen behind by many blocks, or by two epochs, and has jumped.
	Block func(b *ledger.Block, sealedBy *committee.Committee)
	// From, unless nil, is told which node has been first to bring a block, just before Block gets it.
	From func(remote.Node)
	// CaughtUp is called once, when Block has had a tip that was shown to be recent.
	CaughtUp func()
}

// Tail follows the order from its tip until ctx ends. It is for those who keep no
// history. While too few dealers answer to show that a tip is recent, it follows
// from the highest block that any node proves, and keeps asking. Seeds are as for FindTip.
func Tail(ctx context.Context, network peer.Network, g *genesis.Genesis, v *ledger.Verifier, log *slog.Logger, f Follower, seeds ...string) {
	t := &tail{network: network, genesis: g, seeds: seeds, verifier: v, log: log, Follower: f, failed: make(map[peer.Addr]bool)}
	for !t.locate(ctx) {
		if !retry.Sleep(ctx, 2*retryPause) {
			return
		}
	}
	var polls sync.WaitGroup
	for range tailWidth {
		polls.Go(func() { t.poll(ctx) })
	}
	polls.Go(func() {
		for looks := 0; retry.Sleep(ctx, retry.Pause(retryPause, locateEvery, looks)); looks++ {
			if t.inDoubt() {
				t.locate(ctx)
			}
		}
	})
	// A liar that is quick for a while can gather all the polls, and then keep them
	// with a trickle of old blocks. So a dealer drawn afresh is asked as well.
	for retry.Sleep(ctx, scoutEvery) {
		polls.Go(func() { t.scout(ctx) })
	}
	polls.Wait()
	t.requests.Wait()
}

type tail struct {
	Follower
	network  peer.Network
	genesis  *genesis.Genesis
	seeds    []string
	verifier *ledger.Verifier
	log      *slog.Logger
	requests sync.WaitGroup
	overdue  sync.Map // the peer.Addr of each node with a request that nobody is waiting for

	mu       sync.Mutex
	height   uint64 // the block after this one is wanted next
	epoch    uint64 // of that block
	recent   uint64 // the height of the first tip that was shown to be recent, or zero
	caughtUp bool
	farAhead bool // some node has claimed, without proof, a tip that is worth a jump

	movedAt time.Time          // when the last block came, or the last search for the tip ended
	failed  map[peer.Addr]bool // the nodes that have failed a request since
}

// locate finds the tip, and jumps to it unless it is near.
func (t *tail) locate(ctx context.Context) (found bool) {
	tip, err := FindTip(ctx, t.network, t.genesis, t.verifier, t.seeds...)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.moved(); err != nil {
		return false
	}
	t.farAhead = false
	// Nodes are sure to keep only the blocks of this epoch and the last, and archives may be down.
	archived := t.verifier.Latest().Epoch > t.epoch+1
	if height := tip.Header.Height; t.height == 0 || height > t.height+jumpDistance || archived && height > t.height {
		t.height, t.epoch = height-1, tip.Header.Epoch
	}
	if tip.Recent && t.recent == 0 {
		t.recent = tip.Header.Height
	}
	t.noteCaughtUp()
	return true
}

// moved starts the count of failures again. The caller holds t.mu.
func (t *tail) moved() {
	t.movedAt = time.Now()
	clear(t.failed)
}

// inDoubt reports whether to search for the tip. If an honest node is among those that fail, the next block may be out of their reach.
func (t *tail) inDoubt() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	stuck := len(t.failed) > t.genesis.Size().Faulty() && time.Since(t.movedAt) > stuckAfter
	return t.recent == 0 || t.farAhead || stuck
}

// noteCaughtUp tells the follower when it has a recent tip. The caller holds t.mu.
func (t *tail) noteCaughtUp() {
	if !t.caughtUp && t.recent > 0 && t.height >= t.recent {
		t.caughtUp = true
		t.CaughtUp()
	}
}

func (t *tail) next() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.height + 1
}

func (t *tail) poll(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		// The dealers that we know of may all have gone while we were cut off.
		sitting := t.verifier.Latest()
		from := t.pick(sitting, failures%8 == 7)
		for losses := 0; losses < tailLosses; losses++ {
			got := t.ask(ctx, from, tailWait)
			if got == nothing {
				failures++
			} else if got != junk {
				failures = 0
			}
			if got == junk || failures > 3 {
				retry.Sleep(ctx, retryPause/4)
			}
			if got == nothing || got == junk || t.verifier.Latest() != sitting {
				break
			}
			if got == news {
				losses = 0
			}
		}
	}
}

// scout asks any dealer for what it has now.
func (t *tail) scout(ctx context.Context) { t.ask(ctx, t.pick(t.verifier.Latest(), false), 0) }

// A yield is what a request for blocks has brought.
type yield int

const (
	nothing yield = iota
	junk
	oldBlocks
	news
)

// ask has a node send the next blocks, and waits two tailWaits for them. The request then stays open, since the link may
// merely be long or slow. Only one to each node does, and later ones are still made, in case an outage has swallowed it.
func (t *tail) ask(ctx context.Context, from remote.Node, wait time.Duration) yield {
	call, cancel := context.WithTimeout(ctx, LostAfter)
	done := make(chan yield, 1)
	t.requests.Go(func() {
		defer cancel()
		done <- t.request(ctx, call, from, wait)
	})
	select {
	case got := <-done:
		return got
	case <-time.After(2 * tailWait):
	}
	_, another := t.overdue.LoadOrStore(from.Addr, true)
	if another {
		cancel()
	} else {
		context.AfterFunc(call, func() { t.overdue.Delete(from.Addr) })
	}
	return nothing
}

// request makes one call for blocks within the shorter context, and takes its reply.
func (t *tail) request(ctx, call context.Context, from remote.Node, wait time.Duration) yield {
	asked := t.next()
	reply, err := from.Blocks(call, remote.BlocksRequest{Height: asked, WaitMs: int(wait.Milliseconds())})
	if err != nil {
		t.mu.Lock()
		t.failed[from.Addr] = true
		t.mu.Unlock()
	}
	if err != nil || len(reply.Blocks) == 0 {
		return nothing
	}
	switch fresh, err := t.take(ctx, from, asked, reply); {
	case err != nil:
		if Refuted(ctx, err) {
			t.log.Warn("refused a block", "sender", from.Name, "error", err)
		}
		return junk
	case fresh:
		return news
	}
	return oldBlocks
}

// take passes on the new blocks of a reply to a request for the height asked.
func (t *tail) take(ctx context.Context, from remote.Node, asked uint64, reply *remote.BlocksReply) (fresh bool, err error) {
	if err := reply.CheckHeights(asked); err != nil {
		return false, err
	}
	err = Checking(ctx, from, t.verifier, func() error {
		some, err := t.pass(from, reply)
		fresh = fresh || some
		return err
	})
	return fresh, err
}

func (t *tail) pass(from remote.Node, reply *remote.BlocksReply) (fresh bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.farAhead = t.farAhead || reply.Tip > t.height+jumpDistance
	for i := range reply.Blocks {
		b := &reply.Blocks[i]
		if b.Header.Height != t.height+1 {
			continue // another reply brought it first, or the follower has jumped
		}
		if t.verifier.Supported() != nil {
			break // the block cannot be judged, and the follower is about to stop
		}
		sealedBy, err := t.verifier.Committee(b.Header.Epoch)
		if err != nil {
			return fresh, err
		}
		if err := t.verifier.Block(b); err != nil {
			return fresh, err
		}
		// A committee that the pin has passed over rests on the chain key alone, so its
		// blocks may be forged. Of those, only the one that names the pinned committee is taken.
		if !t.verifier.Followed(b.Header.Epoch) && !t.verifier.LatestProven().NamedBy(&b.Header) {
			t.height = max(t.height, t.verifier.Pin().First-2)
			continue
		}
		t.height, t.epoch, fresh = b.Header.Height, cmp.Or(b.Body.Next, sealedBy.Committee).Epoch, true
		t.moved()
		if t.From != nil {
			t.From(from)
		}
		t.Block(wire.Clone(b), sealedBy.Committee)
		t.noteCaughtUp()
	}
	return fresh, nil
}

// pick returns a dealer of c at random, or else any seed or node of genesis.
func (t *tail) pick(c *committee.Committee, anyNode bool) remote.Node {
	seat := random.Shared.IntN(len(c.Seats))
	pool := t.genesis.Pools[seat]
	switch {
	case !anyNode:
		return remote.At(t.network, c.Seats[seat].Node)
	case len(t.seeds) > 0 && random.Shared.IntN(2) == 0:
		return Shuffled(remote.Seeds(t.network, t.seeds))[0]
	}
	return remote.At(t.network, pool[random.Shared.IntN(len(pool))])
}
