package liar

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/watermark"
)

// twins runs a second node with the same keys, on a copy of the disk (Bano and
// others, "Twins: BFT Systems Made Robust", 2021). Even seats hear the first and
// odd seats the second. The second hears no certificate, so in their turn the two
// propose different blocks, and each votes for its own. A committee may retire
// before that turn comes, so in the turns of odd seats the first also votes two ways.
type twins struct {
	honest
	second atomic.Pointer[twin] // nil while there is none

	mu       sync.Mutex
	proposed [2]ibft.Statement // the last proposal that each sent
}

func (t *twins) plot(ctx context.Context) {
	for retry.Sleep(ctx, plotEvery) {
		if s := t.status(); s.Voting {
			t.double(ctx, s.Epoch)
		}
	}
}

// double runs a twin for one epoch. The next needs a new copy, with its keys.
func (t *twins) double(ctx context.Context, epoch uint64) {
	fsys, dir := t.self.FS, t.self.Dir+".twin"
	defer fsys.RemoveAll(dir)
	// With no watermark the twin would abstain. With one newer than its history, it would wait for its archive to be whole.
	keyFile := filepath.Join(dir, "key")
	err := errors.Join(fsys.RemoveAll(dir), fsys.MkdirAll(dir, 0o700), vfs.Copy(fsys, t.self.KeyFile+watermark.Suffix, keyFile+watermark.Suffix))
	if err != nil || copyLive(fsys, t.self.Dir, dir) != nil {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for retry.Sleep(ctx, plotEvery) && t.status().Epoch == epoch {
		}
	}()
	second := &twin{Network: t.links, twins: t}
	t.second.Store(second)
	defer t.second.Store(nil)
	// It has no key file, and needs none to serve the seat. If it fails, the count of double proposals says so.
	_ = node.Run(ctx, node.Config{
		Genesis: t.self.Genesis, ID: t.self.ID, KeyFile: keyFile, KeyFS: fsys,
		Dir: dir, FS: fsys, Archive: t.self.Archive, Network: second, Log: slog.New(slog.DiscardHandler),
	})
}

// copyLive copies what a running node only ever adds to. The twin makes the rest afresh.
func copyLive(fsys disk.FS, from, to string) error {
	name := filepath.Base(from)
	switch {
	case name == "index":
		return nil
	case name == "lock":
		return nil // closing it would drop the first node's lock
	}
	info, err := fsys.Stat(from)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return vfs.Copy(fsys, from, to)
	}
	names, err := fsys.List(from)
	err = errors.Join(err, fsys.MkdirAll(to, 0o700))
	for _, name := range names {
		err = errors.Join(err, copyLive(fsys, filepath.Join(from, name), filepath.Join(to, name)))
	}
	return err
}

func (t *twins) serve(ctx context.Context, r request) ([]byte, error) {
	second := t.second.Load()
	if second == nil || r.method != remote.Vote && r.method != remote.Deliver {
		return r.truth()
	}
	if h := second.handlers[r.method.ID].Load(); h != nil && r.method == remote.Vote {
		(*h)(ctx, r.from, r.data)
	} else if h != nil {
		var both sync.WaitGroup
		defer both.Wait()
		both.Go(func() { (*h)(ctx, r.from, r.data) })
	}
	return r.truth()
}

func (t *twins) send(to peer.Addr, m peer.Method, data []byte) {
	if m == remote.Vote && t.seatOf(to)%2 == 1 {
		if rival := t.rivalOf(data); rival != nil {
			t.links.Send(to, m, rival)
			t.links.Send(to, m, data)
			t.lied()
			return
		}
	}
	if m != remote.Vote || t.second.Load() == nil {
		t.links.Send(to, m, data)
	} else {
		t.speak(0, to, data)
	}
}

// rivalOf turns the node's prepare or commit into one for another block. It returns nil for any other message.
func (t *twins) rivalOf(data []byte) []byte {
	message := ibft.Parse(data)
	v, isVote := message.Payload.(*ibft.Vote)
	if !isVote || v.Own.Kind == ibft.Report {
		return nil
	}
	key := t.signer(message.Epoch)
	if key == nil {
		return nil
	}
	v.Own.Block.Hash[0] ^= 1
	keys := ibft.Keys{Chain: seal.Chain{Ledger: t.ledger, Epoch: message.Epoch}, Key: key}
	v.Own.Signed[0].Signature = keys.Sign(v.Own.Statement(message.Height, 0))
	return wire.Marshal(message)
}

// speak passes one twin's message to its own side, and counts the rounds in which they propose different blocks.
func (t *twins) speak(side int, to peer.Addr, data []byte) {
	if t.seatOf(to)%2 != side {
		return
	}
	t.links.Send(to, remote.Vote, data)
	message := ibft.Parse(data)
	p, isProposal := message.Payload.(*ibft.Proposal)
	if !isProposal {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	own, other := ibft.Statement{Height: message.Height, Round: p.Round, Block: p.Block.ID()}, t.proposed[1-side]
	if own != t.proposed[side] && own.Height == other.Height && own.Round == other.Round && own.Block != other.Block {
		t.lied()
		t.DoubleProposals.Add(1)
	}
	t.proposed[side] = own
}

// A twin is the second node's network. It may ask and vote, and nothing else.
type twin struct {
	peer.Network
	twins    *twins
	handlers [256]atomic.Pointer[peer.Handler]
}

func (n *twin) Handle(m peer.Method, h peer.Handler)     { n.handlers[m.ID].Store(&h) }
func (n *twin) Admit(func(peer.Party) peer.Standing)     {}
func (n *twin) Show(sign.PublicKey, ...*sign.PrivateKey) {}

func (n *twin) Send(to peer.Addr, m peer.Method, data []byte) {
	if m == remote.Vote {
		n.twins.speak(1, to, data)
	}
}
