// Package status asks a running ledger how it stands, as any stranger may. The tip,
// the committee and the registry are proven. The rest is each process's own word.
package status

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/member"
)

const (
	askTimeout    = 3 * time.Second
	retryPause    = 200 * time.Millisecond
	handoverPause = 3 * time.Second // longer than a handover stops ordering
)

type network interface {
	peer.Network
	io.Closer
}

// An Observer asks questions of one ledger's nodes and gateways.
type Observer struct {
	Genesis  *genesis.Genesis
	seeds    []string
	links    network
	verifier *ledger.Verifier
	registry atomic.Pointer[ledger.RegistryRecord] // the last one proven, kept so that it is fetched only once

	listing singleflight.Group
	listed  atomic.Pointer[ledger.AnchorFile] // the last that AnchorFile made, or nil
}

// Observe returns an Observer of the ledger of a genesis file. Seeds are the addresses
// of nodes to start from, besides those of genesis.
func Observe(genesisPath string, seeds ...string) (*Observer, error) {
	if err := config.CheckAddresses("seed", seeds...); err != nil {
		return nil, code.BadConfig.Errorf("%v", err)
	}
	g, err := genesis.Load(genesisPath)
	if err != nil {
		return nil, err
	}
	links, err := peer.New(sign.NewKey(), peer.Options{})
	if err != nil {
		return nil, err
	}
	return &Observer{Genesis: g, seeds: seeds, links: links, verifier: ledger.NewVerifier(g)}, nil
}

// StartFrom has a new Observer go on from a roster's pin, so that older keys cannot lead it astray.
func (o *Observer) StartFrom(r *member.Roster) { r.PinVerifier(o.verifier) }

// Close drops the Observer's connections.
func (o *Observer) Close() error { return o.links.Close() }

// At returns the way to whichever node answers at an address.
func (o *Observer) At(address string) remote.Node {
	return remote.Node{Network: o.links, Name: address, Addr: peer.Addr{Address: address}}
}

// Dial returns the way to a gateway. The caller closes it.
func (o *Observer) Dial(g genesis.Gateway) *api.Client {
	return api.NewClient(api.Audience{Ledger: o.verifier.Ledger(), Gateway: g.Key}, g.Address)
}

// A Survey is the ledger as of the highest block that any node has proven.
type Survey struct {
	// If the tip is not Recent, the ledger may be any distance further on. What the
	// survey shows did happen, but nothing follows from what it lacks.
	follow.Tip
	Committee *ledger.ProvenCommittee
	Registry  *ledger.RegistryRecord // read-only
}

// Unconfirmed returns an error that says why the survey is not recent, or nil if it is.
func (s *Survey) Unconfirmed() error {
	if s.Recent {
		return nil
	}
	return code.Unconfirmed.Errorf("whether block %d is the latest is unknown: %d dealers confirm it, and it takes %d; see `sealed status`, and try again when more can be reached",
		s.Header.Height, s.Attested, s.Committee.Size().Quorum())
}

// Survey finds the ledger's tip, and proves the registry against it.
func (o *Observer) Survey(ctx context.Context) (*Survey, error) {
	tip, err := follow.FindTip(ctx, o.links, o.Genesis, o.verifier, o.seeds...)
	if errors.Is(err, code.TooOld) {
		return nil, err
	} else if err != nil {
		return nil, code.Unavailable.Errorf("the state of the ledger is unknown: no node of genesis proves a block; check that they run, and can be reached from here, or name another with --seed")
	}
	s := &Survey{Tip: *tip, Registry: o.registry.Load()}
	if s.Registry == nil || s.Registry.Digest() != s.Header.Registry {
		found, err := fromAnyNode(ctx, o, func(ctx context.Context, from remote.Node) (*ledger.RegistryProof, error) {
			return follow.Registry(ctx, from, o.verifier, &tip.Header, remote.RegistryRequest{Pools: true})
		})
		if err != nil {
			return nil, code.Unavailable.Errorf("the state of the ledger is unknown: no node proves the registry of block %d; try again when more can be reached", s.Header.Height)
		}
		s.Registry = &found.Record
		if found.Header.Registry != s.Header.Registry {
			s.Header = found.Header
		}
		o.registry.Store(s.Registry)
		o.verifier.Heed(s.Registry.Succession)
	}
	s.Committee = o.verifier.LatestProven()
	return s, nil
}

// SettledSurvey is Survey, but tries again for a moment if the tip is not recent,
// since no committee confirms it in the middle of a handover. It also goes on for as long
// as it is catching up with the committees, whose seals it checks.
func (o *Observer) SettledSurvey(ctx context.Context) (*Survey, error) {
	for began, first := time.Now(), true; ; first = false {
		known := o.verifier.Pin().Epoch
		s, err := o.Survey(ctx)
		behind := errors.Is(err, code.Unavailable) || err == nil && !s.Recent && s.Header.Closes()
		// The first try may spend all its time on handshakes.
		learning := first || o.verifier.Pin().Epoch > known
		if behind && learning && o.verifier.Pin().Epoch > 0 && ctx.Err() == nil {
			began = time.Now()
			continue
		}
		if err != nil || s.Recent || time.Since(began) > handoverPause || !retry.Sleep(ctx, retryPause) {
			return s, err
		}
	}
}

// Block returns the verified block at a height that a survey has reached.
func (o *Observer) Block(ctx context.Context, height uint64) (*ledger.Block, error) {
	return fromAnyNode(ctx, o, func(ctx context.Context, from remote.Node) (*ledger.Block, error) {
		call, cancel := context.WithTimeout(ctx, follow.LostAfter)
		defer cancel()
		reply, err := from.Blocks(call, remote.BlocksRequest{Height: height, Budget: 1})
		if err != nil || len(reply.Blocks) == 0 || reply.Blocks[0].Header.Height != height {
			return nil, code.Unavailable
		}
		b := wire.Clone(&reply.Blocks[0])
		return b, follow.Checking(ctx, from, o.verifier, func() error {
			sealedBy, err := o.verifier.Committee(b.Header.Epoch)
			if err != nil {
				return err
			}
			if err := cmp.Or(o.verifier.Block(b), b.Verify(o.ledger(), sealedBy.Committee)); err != nil {
				return err
			}
			return o.checkPast(ctx, sealedBy)
		})
	})
}

// pools returns those of the last registry that was proven, or else those of genesis.
func (o *Observer) pools() [][]committee.Node {
	if r := o.registry.Load(); r != nil {
		return r.Pools
	}
	return o.Genesis.Pools
}

// sources returns the dealers, and then the other nodes and the seeds.
func (o *Observer) sources() []remote.Node {
	sitting := o.verifier.Latest()
	var standbys []remote.Node
	for _, node := range slices.Concat(o.pools()...) {
		if _, seated := sitting.SeatOf(node.Key); !seated {
			standbys = append(standbys, remote.At(o.links, node))
		}
	}
	return slices.Concat(follow.Shuffled(remote.Dealers(o.links, sitting)), follow.Shuffled(standbys), remote.Seeds(o.links, o.seeds))
}

// fromAnyNode returns the first answer that prove accepts.
func fromAnyNode[T any](ctx context.Context, o *Observer, prove func(context.Context, remote.Node) (T, error)) (T, error) {
	var found T
	search := follow.Search{Sources: o.sources(), Width: 2, Hedge: retryPause, Crowd: o.Genesis.Size().Threshold()}
	err := follow.Ask(ctx, search, prove, func(_ remote.Node, answer T, err error) (useful, enough bool) {
		if err == nil {
			found = answer
		}
		return err == nil, err == nil
	})
	return found, err
}

// DealersAt asks the dealers of c, and returns how many answer and how many of
// those say that they have the block at height. Neither number is proven.
func (o *Observer) DealersAt(ctx context.Context, c *committee.Committee, height uint64) (answered, have int) {
	for _, reply := range o.ask(ctx, remote.Dealers(o.links, c), remote.StatusRequest{}) {
		if reply.err != nil {
			continue
		}
		answered++
		if reply.Height >= height {
			have++
		}
	}
	return answered, have
}

// Latest returns the latest committee that surveys have proven, even those that failed.
func (o *Observer) Latest() *ledger.ProvenCommittee { return o.verifier.LatestProven() }

// Committee returns the committee of an epoch that a survey has reached.
func (o *Observer) Committee(ctx context.Context, epoch uint64) (*ledger.ProvenCommittee, error) {
	return fromAnyNode(ctx, o, func(ctx context.Context, from remote.Node) (c *ledger.ProvenCommittee, err error) {
		err = o.verifier.Doubting(func() error {
			c, err = follow.Learn(ctx, from, o.verifier, epoch)
			if err != nil {
				return err
			}
			return o.checkPast(ctx, c)
		})
		return c, err
	})
}

func (o *Observer) ledger() digest.Hash { return o.verifier.Ledger() }
