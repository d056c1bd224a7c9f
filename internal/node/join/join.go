// Package join starts a node that has no history at the end of a volume, in place of a replay from genesis.
//
// The node finds the sitting committee as a gateway does, and asks each dealer, under its voting key, for the hashes of
// the catalogue and of the state at the latest volumes. Every node computes those alike, so f+1 equal offers include
// an honest dealer's. All else is fetched from anyone, in pieces that those hashes prove: the state, the catalogue, and
// each volume's IDs and closing blocks. The node then catches up from there like any other.
//
// It has no columns of those volumes. They count as missing until package archiver has found them in the node's archive.
//
// A thief of f+1 voting keys of one committee, which is beyond the fault model, could give a node a false state if it could
// also keep the sitting dealers from answering. An auditor's node should replay everything.
package join

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
)

const (
	// askTimeout ends a search for the tip that makes no progress, and a round of questions to the dealers.
	askTimeout = 5 * time.Second
	// patience is how long a node waits for enough dealers to answer, before it settles for a replay.
	patience = 20 * time.Second
	// linkWait is how long a node of genesis waits for its links before each search.
	linkWait = time.Second
	// attempts bounds the downloads that may fail, as when the dealers forget a state because their epoch has ended.
	attempts = 3
)

// Config is what a node needs to join.
type Config struct {
	Genesis *genesis.Genesis
	Network peer.Network
	Seeds   []string
	Log     *slog.Logger
	FS      disk.FS
	Dir     string // of a store that has no block, and is not open
	Held    uint64 // the last height that the node has ever held, by its watermark

	// Founding is for a node of genesis that has never held a block. It asks only the founders and its seeds for the tip.
	Founding bool
}

// Run makes the store begin at a snapshot, and reports whether it did. If no snapshot can be had it leaves
// the store empty, for a replay. An error means that ctx has ended, or that the disk has failed.
func Run(ctx context.Context, c Config) (joined bool, err error) {
	verifier := ledger.NewVerifier(c.Genesis)
	for range attempts {
		offer, dealers := c.find(ctx, verifier)
		if offer == nil {
			break
		}
		began := time.Now()
		c.Log.Info("joining from a snapshot that the dealers vouch for", "volumes", offer.Volume+1, "epoch", dealers.Epoch)
		err := c.adopt(ctx, offer, dealers)
		if err == nil {
			c.Log.Info("joined", "took_ms", time.Since(began).Milliseconds())
			return true, nil
		}
		if !errors.Is(err, errUnobtainable) {
			return false, err
		}
		c.Log.Warn("could not fetch the snapshot", "error", err)
	}
	return false, ctx.Err()
}

// find returns an offer that an honest dealer has made, and that dealer's committee, or nil.
func (c *Config) find(ctx context.Context, verifier *ledger.Verifier) (*remote.Offer, *committee.Committee) {
	for began := time.Now(); ; {
		reached := c.Founding && c.reachFounders(ctx)
		tip, err := c.findTip(ctx, verifier)
		switch {
		// At the founding no node serves before this step is over, but each takes links. Silence shows nothing.
		case c.Founding && verifier.Latest().Epoch < 2 && (err == nil || reached):
			c.Log.Info("no founder answers with old history, so this node takes the ledger for new, and begins at genesis")
			return nil, nil
		case err != nil:
		// After a blackout the wiped dealers may be too many for a quorum to attest the tip. It must then be no older than this node's own.
		case tip.Recent || c.Held > 0 && tip.Header.Height+1 >= c.Held:
			dealers := verifier.Latest()
			if dealers.Epoch < 2 { // nothing precedes the previous epoch
				return nil, nil
			}
			offer, final := c.poll(ctx, dealers)
			if final && offer == nil {
				c.Log.Warn("the dealers agree on no snapshot, so this node replays the whole history; they have no archives, no old volume yet, or different volume_trades")
			}
			if final {
				return offer, dealers
			}
		}
		if !retry.Sleep(ctx, time.Second) {
			return nil, nil
		}
		if time.Since(began) > patience {
			c.Log.Warn("too few dealers answer to vouch for a snapshot, so this node replays the whole history; to try again, stop it and remove its history's folder")
			return nil, nil
		}
	}
}

// reachFounders waits a little for links to a threshold of the founders, which no one operator has, and reports whether they came up.
func (c *Config) reachFounders(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, linkWait)
	defer cancel()
	founders := ledger.NewVerifier(c.Genesis).Latest()
	for {
		up := 0
		for _, founder := range founders.Nodes() {
			if c.Network.Up(remote.At(c.Network, founder).Addr) {
				up++
			}
		}
		if up >= founders.Size().Threshold() {
			return true
		}
		if !retry.Sleep(ctx, linkWait/50) {
			return false
		}
	}
}

// findTip goes on for as long as it is led to later committees.
func (c *Config) findTip(ctx context.Context, verifier *ledger.Verifier) (*follow.Tip, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for epoch := verifier.Latest().Epoch; retry.Sleep(ctx, askTimeout) && verifier.Latest().Epoch > epoch; {
			epoch = verifier.Latest().Epoch
		}
	}()
	// While a ledger is being founded no node has a block, so each would go on to dial all the others, and keep those links for minutes.
	standbys := c.Genesis
	if c.Founding {
		standbys = new(genesis.Genesis)
	}
	return follow.FindTip(ctx, c.Network, standbys, verifier, c.Seeds...)
}

// poll returns the first offer that a threshold of dealers make, if any, and whether to take that for their answer.
func (c *Config) poll(ctx context.Context, dealers *committee.Committee) (_ *remote.Offer, final bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	type answer struct {
		offers remote.Offers
		err    error
	}
	answers := make(chan answer, len(dealers.Seats))
	for _, dealer := range remote.Dealers(c.Network, dealers) {
		go func() {
			offers, err := dealer.Snapshots(ctx)
			answers <- answer{offers, err}
		}()
	}
	votes := tally{threshold: dealers.Size().Threshold(), votes: make(map[string]int)}
	answered, empty := 0, 0
	for range dealers.Seats {
		a := <-answers
		if a.err != nil {
			continue
		}
		answered++
		if len(a.offers) == 0 {
			empty++
		}
		if offer := votes.add(a.offers); offer != nil {
			return offer, true
		}
	}
	return nil, answered >= dealers.Size().Quorum() || empty >= votes.threshold
}

// A tally counts the dealers that make each offer.
type tally struct {
	threshold int
	votes     map[string]int
}

// add counts one dealer's offers, and returns the latest of them that has reached the threshold, or nil.
func (t *tally) add(offers remote.Offers) (agreed *remote.Offer) {
	counted := make(map[string]bool)
	for i := range offers {
		key := string(wire.Marshal(&offers[i]))
		if !counted[key] {
			counted[key] = true
			t.votes[key]++
		}
		if t.votes[key] >= t.threshold && (agreed == nil || offers[i].Volume > agreed.Volume) {
			agreed = &offers[i]
		}
	}
	return agreed
}

var errUnobtainable = errors.New("no dealer supplies a piece")

func unobtainable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errUnobtainable, fmt.Sprintf(format, args...))
}
