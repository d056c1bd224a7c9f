package follow

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
)

const (
	tailWidth  = 3 // dealers polled at once, so that one that stalls delays nothing
	tailWait   = time.Second
	tailLosses = 8 // replies in a row that brought nothing new, before a dealer is swapped
	scoutEvery = 200 * time.Millisecond
	retryPause = 100 * time.Millisecond
	askTimeout = 3 * time.Second
)

// Tail calls onBlock with the newest block and then each one after it, in order
// and one at a time, until ctx ends. By then v has verified the block and knows
// the committee that it may name. It is for those who keep no history.
func Tail(ctx context.Context, network peer.Network, g *genesis.Genesis, v *ledger.Verifier, log *slog.Logger, onBlock func(*ledger.Block)) {
	first, err := Newest(ctx, network, g, v)
	for ; err != nil; first, err = Newest(ctx, network, g, v) {
		if !Sleep(ctx, 2*retryPause) {
			return
		}
	}
	onBlock(first)
	t := &tail{network: network, genesis: g, verifier: v, log: log, onBlock: onBlock, height: first.Header.Height}
	var polls sync.WaitGroup
	for range tailWidth {
		polls.Go(func() { t.poll(ctx) })
	}
	// A liar that is quick for a while can gather all the polls, and then keep them
	// with a trickle of old blocks. So a dealer drawn afresh is asked as well.
	for Sleep(ctx, scoutEvery) {
		polls.Go(func() { t.scout(ctx) })
	}
	polls.Wait()
}

type tail struct {
	network  peer.Network
	genesis  *genesis.Genesis
	verifier *ledger.Verifier
	log      *slog.Logger
	onBlock  func(*ledger.Block)

	mu     sync.Mutex
	height uint64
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
		from := remote.At(t.network, pick(sitting, t.genesis, failures%8 == 7))
		for losses := 0; losses < tailLosses; losses++ {
			wait, cancel := context.WithTimeout(ctx, 2*tailWait)
			reply, err := from.Blocks(wait, remote.BlocksRequest{Height: t.next(), WaitMs: int(tailWait.Milliseconds())})
			cancel()
			if err != nil || len(reply.Blocks) == 0 {
				if failures++; failures > 3 {
					Sleep(ctx, retryPause/4)
				}
				break
			}
			fresh, err := t.take(reply.Blocks)
			if err != nil {
				t.log.Warn("refused a block", "sender", from.Name, "error", err)
				Sleep(ctx, retryPause/4)
				break
			}
			if failures = 0; t.verifier.Latest() != sitting {
				break
			} else if fresh {
				losses = 0
			}
		}
	}
}

// scout asks any dealer for what it has now. It leaves failures to poll.
func (t *tail) scout(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*tailWait)
	defer cancel()
	from := remote.At(t.network, pick(t.verifier.Latest(), t.genesis, false))
	if reply, err := from.Blocks(ctx, remote.BlocksRequest{Height: t.next()}); err == nil {
		t.take(reply.Blocks)
	}
}

func (t *tail) take(blocks []ledger.Block) (fresh bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range blocks {
		b := &blocks[i]
		if b.Header.Height != t.height+1 {
			continue
		}
		if err := t.verifier.Block(b); err != nil {
			return fresh, err
		}
		t.height, fresh = b.Header.Height, true
		t.onBlock(b)
	}
	return fresh, nil
}

func pick(c *committee.Committee, g *genesis.Genesis, anyNode bool) committee.Node {
	seat := rand.IntN(len(c.Seats))
	if pool := g.Pools[seat]; anyNode {
		return pool[rand.IntN(len(pool))]
	}
	return c.Seats[seat].Node
}

// Newest returns the highest block that the first f+1 nodes to answer can
// prove, or as many as answer, and teaches v the committees up to it.
func Newest(ctx context.Context, network peer.Network, g *genesis.Genesis, v *ledger.Verifier) (*ledger.Block, error) {
	sources := Shuffled(remote.Dealers(network, v.Latest()))
	for _, pool := range g.Pools {
		for _, node := range pool {
			if _, dealer := v.Latest().SeatOf(node.Key); !dealer {
				sources = append(sources, remote.At(network, node))
			}
		}
	}
	var newest *ledger.Block
	wanted := g.Size().Threshold()
	err := Ask(ctx, Search{Sources: sources, Width: wanted, Hedge: askTimeout / 10}, func(ctx context.Context, from remote.Node) (*ledger.Block, error) {
		wait, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		reply, err := from.Blocks(wait, remote.BlocksRequest{})
		if err != nil || len(reply.Blocks) == 0 {
			return nil, code.Unavailable
		}
		b := &reply.Blocks[0]
		if err := Learn(ctx, from, v, b.Header.Epoch); err != nil {
			return nil, err
		}
		return b, v.Block(b)
	}, func(_ remote.Node, b *ledger.Block, err error) (useful, enough bool) {
		if err != nil {
			return false, false
		}
		if newest == nil || b.Header.Height > newest.Header.Height {
			newest = b
		}
		wanted--
		return true, wanted == 0
	})
	if newest == nil {
		return nil, err
	}
	return newest, nil
}

// Learn teaches v the committees up to an epoch's, from one node.
func Learn(ctx context.Context, from remote.Node, v *ledger.Verifier, epoch uint64) error {
	for known := v.Latest().Epoch; known < epoch; known = v.Latest().Epoch {
		wait, cancel := context.WithTimeout(ctx, askTimeout)
		successions, err := from.Successions(wait, known)
		cancel()
		for i := 0; i < len(successions) && err == nil; i++ {
			if successions[i].Header.Epoch >= v.Latest().Epoch { // or another node was quicker
				err = v.Extend(&successions[i])
			}
		}
		if err != nil {
			return err
		}
		if v.Latest().Epoch == known {
			return code.Unavailable.Errorf("%s cannot prove who followed epoch %d", from.Name, known)
		}
	}
	return nil
}
