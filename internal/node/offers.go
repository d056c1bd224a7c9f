package node

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/signing"
)

// A dealer that has missed the next block's seal, and is left with fewer than a quorum, may have no
// way to get that block from other nodes, and cannot serve its trades without it. So gateways offer it.

// offersPerSecond bounds the seals that one gateway can have a dealer check. An honest one offers
// a block and a bare seal at most once a second each, and repeats them while readers go on asking.
const offersPerSecond = 4

// offers holds an allowance for each gateway, so that one that forges cannot use up another's.
type offers struct {
	allowances sync.Map // sign.PublicKey to *rate.Limiter
}

func (o *offers) allow(gateway sign.PublicKey) bool {
	allowance, _ := o.allowances.LoadOrStore(gateway, rate.NewLimiter(offersPerSecond, offersPerSecond))
	return allowance.(*rate.Limiter).Allow()
}

// admitOffer returns the chain that an offered header must follow, and whether the offer is worth checking.
func (fo *follower) admitOffer(from sign.PublicKey, h *ledger.Header) (head ledger.Chain, wanted bool, _ error) {
	v := fo.now()
	if !v.gateways[from] {
		return head, false, fo.sources.blame(from, "sealed", code.Unauthenticated.Errorf("only a gateway may offer a block"))
	}
	head, full := fo.queue.head(v.Chain)
	return head, !full && h.Height == head.Tip.Height+1 && fo.offers.allow(from), nil
}

// offeredTip takes the next block from a gateway.
func (fo *follower) offeredTip(_ context.Context, from peer.Caller, b *ledger.Block) ([]byte, error) {
	if _, wanted, err := fo.admitOffer(from.Key, &b.Header); !wanted {
		return nil, err
	}
	return nil, fo.takeOffered(from.Key, b)
}

// offeredSeal takes the next block's header and seal from a gateway, and the body from this
// dealer's own lock. A dealer that did not precommit the block gets it later from one that did.
func (fo *follower) offeredSeal(_ context.Context, from peer.Caller, s *ledger.SealedHeader) ([]byte, error) {
	head, wanted, err := fo.admitOffer(from.Key, &s.Header)
	if !wanted {
		return nil, err
	}
	if err := s.Header.Verify(head.Ledger, head.Committee, &s.Seal); err != nil {
		return nil, fo.sources.blame(from.Key, "sealed", err)
	}
	if b := LockedBlock(fo.FS, fo.engineDir(), &head, s); b != nil {
		return nil, fo.takeOffered(from.Key, b)
	}
	return nil, nil
}

// LockedBlock returns the block after a chain's tip, if a sealed header is of that block and the signing record in
// engineDir has its body. A copy of the body that is damaged, or is being written, is passed over.
func LockedBlock(fsys disk.FS, engineDir string, head *ledger.Chain, s *ledger.SealedHeader) *ledger.Block {
	for _, body := range signing.LockedBodies(fsys, engineDir, s.Header.Epoch, wire.Marshal(&s.Header)) {
		b := &ledger.Block{Header: s.Header, Seal: s.Seal}
		if wire.Unmarshal(body, &b.Body) == nil && head.Check(b) == nil {
			return b
		}
	}
	return nil
}

// takeOffered checks and queues a block like one that was pulled.
func (fo *follower) takeOffered(from sign.PublicKey, b *ledger.Block) error {
	_, err := fo.takeBlocks(pulled{&remote.BlocksReply{Blocks: []ledger.Block{*b}}, committee.Node{Key: from}, b.Header.Height})
	return err
}
