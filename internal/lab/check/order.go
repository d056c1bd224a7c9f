package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

const (
	// wholeLogs is how many nodes are read from genesis on. The others are asked
	// for the last block, whose hash stands for all that came before.
	wholeLogs = 3
	// catchUp is how long a node that is behind may take to get no further.
	catchUp = time.Minute
)

// An Order is the ledger as one node holds it.
type Order struct {
	Blocks []history.Block
	Hashes []digest.Hash // of the blocks
	IDs    []history.ID  // by position, less one

	Ledger     digest.Hash
	Sealed     []*ledger.Block
	Committees []*committee.Committee // by epoch
	Rekeys     []*ratchet.Note        // with the resets
	ReachedAt  time.Time              // by then, every sound node had the last block

	sequel  *sequel
	ordered map[batch.ID]uint64 // the height of the first block that lists each
	batches map[batch.ID]*ordering

	turns    ibft.Turns // of the last block's epoch
	nextTurn uint64
}

// Logs reads the order from the nodes, all of which must be honest and running,
// and finds where they differ. It returns the longest that it read.
func Logs(ctx context.Context, g *genesis.Genesis, nodes []remote.Node, f *Findings) *Order {
	end := highestTip(ctx, nodes)
	var whole errgroup.Group
	sample := rand.Perm(len(nodes))[:min(wholeLogs, len(nodes))]
	orders := make([]Order, len(sample))
	for i, n := range sample {
		orders[i] = Order{Ledger: g.ID(), Committees: []*committee.Committee{g.Founders()}, batches: make(map[batch.ID]*ordering)}
		orders[i].sequel = &sequel{from: nodes[n], chain: ledger.NewChain(g), draws: make(map[sign.PublicKey]uint64)}
		whole.Go(func() error {
			if err := follow.WalkPast(ctx, nodes[n], g, end, orders[i].add); err != nil {
				f.Add(logUnreadable, "%s: %v", nodes[n].Name, err)
			}
			return nil
		})
	}
	whole.Wait()
	longest := &orders[0]
	for i := range orders {
		if len(orders[i].Blocks) > len(longest.Blocks) {
			longest = &orders[i]
		}
	}
	if len(longest.Blocks) == 0 { // nothing else can be checked
		f.Add(logUnreadable, "%s has no block", nodes[sample[0]].Name)
		return longest
	}
	for i, o := range orders {
		if last := len(o.Hashes) - 1; last >= 0 && o.Hashes[last] != longest.Hashes[last] {
			f.Add(logsDiffer, "%s, at block %d", nodes[sample[i]].Name, last+1)
		}
	}

	var heads errgroup.Group
	heads.SetLimit(64)
	height := uint64(len(longest.Blocks))
	for _, node := range nodes {
		heads.Go(func() error {
			if b, err := blockAt(ctx, node, height); err != nil {
				f.Add(logUnreadable, "%s: %v", node.Name, err)
			} else if b.Header.Hash() != longest.Hashes[height-1] {
				f.Add(logsDiffer, "%s, at block %d", node.Name, height)
			}
			return nil
		})
	}
	heads.Wait()
	longest.ReachedAt = time.Now()
	f.Checked("logs", len(nodes))
	return longest
}

// highestTip returns the greatest height that any of the nodes has. Standbys follow the tip in
// steps, so a sample of nodes may all lack the last blocks. A node that fails here is reported later.
func highestTip(ctx context.Context, nodes []remote.Node) uint64 {
	var asking errgroup.Group
	asking.SetLimit(64)
	heights := make([]uint64, len(nodes))
	for i, node := range nodes {
		asking.Go(func() error {
			call, cancel := context.WithTimeout(ctx, catchUp)
			defer cancel()
			heights[i] = awaitTip(call, node)
			return nil
		})
	}
	asking.Wait()
	return slices.Max(heights)
}

// awaitTip returns a node's height once it answers on both lanes that the checks use, or 0 if it never
// does. After a restart near the end of a run, a lane repeats its last failure until it has dialled again.
func awaitTip(ctx context.Context, node remote.Node) uint64 {
	for {
		status, err := node.Status(ctx, remote.StatusRequest{})
		if err == nil {
			_, err = node.Blocks(ctx, remote.BlocksRequest{Height: status.Height + 1})
		}
		if err == nil {
			return status.Height
		}
		if code.Of(err) != code.Unavailable || !retry.Sleep(ctx, 100*time.Millisecond) {
			return 0
		}
	}
}

func (o *Order) add(b *ledger.Block, manifests []*batch.Manifest) error {
	h := &b.Header
	sitting := o.Committees[len(o.Committees)-1]
	if h.Epoch != sitting.Epoch {
		return fmt.Errorf("block %d is of epoch %d, while %d sits", h.Height, h.Epoch, sitting.Epoch)
	}
	o.keep(b, manifests)
	o.sequel.add(b)
	rekeys, steps := rekeysIn(b), 0
	o.Rekeys = append(o.Rekeys, rekeys...)
	noted := history.Block{Height: h.Height, Epoch: h.Epoch, Time: time.UnixMilli(int64(h.TimeMs)), First: h.First, Trades: uint64(h.Trades)}
	for i := range b.Body.Notes {
		noted.NoteBytes += len(wire.Marshal(&b.Body.Notes[i]))
		if len(b.Body.Notes[i].Handover) > 0 {
			steps++
		}
	}
	noted.HandsOver = steps > len(rekeys)
	noted.Proposers = o.proposers(sitting, h)
	o.weigh(&noted, b)
	o.Blocks, o.Hashes = append(o.Blocks, noted), append(o.Hashes, h.Hash())
	for entry, m := range manifests {
		for index := range b.Body.Entries[entry].Positions(0) {
			o.IDs = append(o.IDs, m.ID(index))
		}
	}
	return nil
}

// proposers names the dealer of each turn that the next block has used up.
func (o *Order) proposers(sitting *committee.Committee, h *ledger.Header) (names []string) {
	if len(o.Blocks) == 0 || o.Blocks[len(o.Blocks)-1].Epoch != h.Epoch {
		o.turns, o.nextTurn = ibft.Turns{Seats: sitting.Size(), Seed: sitting.Seed}, 0
	}
	for ; o.nextTurn <= h.Turn.Number; o.nextTurn++ {
		names = append(names, sitting.Seats[o.turns.Proposer(o.nextTurn)].Name)
	}
	return names
}

func rekeysIn(b *ledger.Block) (notes []*ratchet.Note) {
	for i := range b.Body.Notes {
		if rekey := handover.RekeyIn(b.Body.Notes[i].Handover); rekey != nil {
			notes = append(notes, &rekey.Note)
		}
	}
	return notes
}

// Sitting returns the epoch that sits after the last block. All before it have closed.
func (o *Order) Sitting() uint64 { return uint64(len(o.Committees) - 1) }

// weigh notes what a block spends on certificates.
func (o *Order) weigh(noted *history.Block, b *ledger.Block) {
	if o.ordered == nil {
		o.ordered = make(map[batch.ID]uint64)
	}
	for i := range b.Body.Entries {
		c := &b.Body.Entries[i].Certificate
		size := len(wire.Marshal(c))
		if noted.CertificateBytes += size; o.ordered[c.Batch] > 0 {
			noted.ComplaintBytes += size
			continue
		}
		o.ordered[c.Batch] = b.Header.Height
		noted.Batched += c.Count
		for _, ack := range c.Acks {
			noted.ComplaintBytes += len(ack.Refused)
		}
	}
}

// blockAt waits for a node to reach a height, for as long as it makes progress.
func blockAt(ctx context.Context, node remote.Node, height uint64) (*ledger.Block, error) {
	for tip, moved := uint64(0), time.Now(); time.Since(moved) < catchUp; {
		call, cancel := context.WithTimeout(ctx, catchUp)
		reply, err := node.Blocks(call, remote.BlocksRequest{Height: height, WaitMs: 1000})
		cancel()
		switch {
		case err != nil:
			return nil, err
		case len(reply.Blocks) > 0:
			return &reply.Blocks[0], nil
		case reply.Tip > tip:
			tip, moved = reply.Tip, time.Now()
		}
		retry.Sleep(ctx, 100*time.Millisecond)
	}
	return nil, fmt.Errorf("stuck before block %d", height)
}
