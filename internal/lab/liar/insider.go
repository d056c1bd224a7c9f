package liar

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/keyring"
)

const plotEvery = 250 * time.Millisecond

// An insider knows what whoever took over the machine would.
type insider struct {
	*Mask
	ledger digest.Hash
	size   quorum.Size
	seat   int // of a node's pool

	redealer Redealer

	mu    sync.Mutex
	read  time.Time // when the secrets last were
	saved handover.Saved
}

func newInsider(m *Mask) *insider {
	g := m.self.Genesis
	_, seat, _ := g.Node(m.self.ID)
	return &insider{Mask: m, ledger: g.ID(), size: g.Size(), seat: seat}
}

func (i *insider) lied() { i.Lies.Add(1) }

func (i *insider) scope(epoch uint64) share.Scope {
	return share.Scope{Ledger: i.ledger, Epoch: epoch, Size: i.size}
}

// ask puts a question to the honest node within, and reports whether it answered.
func (i *insider) ask(m peer.Method, request, reply wire.Value) bool {
	h := i.handlers[m.ID].Load()
	if h == nil {
		return false
	}
	data, err := (*h)(context.Background(), peer.Caller{}, wire.Marshal(request))
	return err == nil && wire.Unmarshal(data, reply) == nil
}

func (i *insider) status() (s remote.StatusReply) {
	i.ask(remote.Status, new(remote.StatusRequest), &s)
	return s
}

// follow brings the redealer up to the honest node's tip.
func (i *insider) follow() {
	tip := i.status().Height
	i.redealer.Follow(i.self.Genesis, func(height uint64) *ledger.Block {
		if b := new(ledger.Block); height <= tip && i.ask(remote.Block, (*remote.Height)(&height), b) {
			return b
		}
		return nil
	})
}

// secrets returns the newest that the node has for an epoch, or nil.
func (i *insider) secrets(epoch uint64) (newest *handover.Secrets) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if time.Since(i.read) > 10*time.Millisecond {
		var saved handover.Saved
		if wire.Unmarshal(keyring.New(keyring.On(i.self.FS, i.self.Dir, i.self.KeyFile)).Peek(), &saved) == nil {
			i.read, i.saved = time.Now(), saved
		}
	}
	for _, k := range i.saved.Secrets {
		if k.Epoch == epoch {
			newest = k
		}
	}
	return newest
}

// signer returns the node's signing key in an epoch, or nil.
func (i *insider) signer(epoch uint64) *sign.PrivateKey {
	if k := i.secrets(epoch); k != nil {
		return sign.KeyFromSeed(k.Signing)
	}
	return nil
}

// seatOf returns the seat of a node's pool.
func (i *insider) seatOf(to peer.Addr) int {
	_, seat, _ := i.self.Genesis.Node(to.Key)
	return seat
}

// broadcast sends to every other node, since only the ledger says who is a dealer.
func (i *insider) broadcast(m peer.Method, data []byte) {
	for _, pool := range i.self.Genesis.Pools {
		for _, n := range pool {
			if n.Key != i.self.ID {
				i.links.Send(remote.At(i.links, n).Addr, m, data)
			}
		}
	}
}

// lure has nodes come and ask for blocks, by a vote from a later epoch. It is how
// a liar whom nobody would ask gets to lie.
func (i *insider) lure(ctx context.Context, while func() bool) {
	for pools := i.self.Genesis.Pools; retry.Sleep(ctx, plotEvery); {
		pool := pools[rand.IntN(len(pools))]
		if n := pool[rand.IntN(len(pool))]; n.Key != i.self.ID && while() {
			vote := binary.BigEndian.AppendUint64([]byte{1}, i.status().Epoch+1)
			i.links.Send(remote.At(i.links, n).Addr, remote.Vote, vote)
		}
	}
}

func always() bool { return true }
