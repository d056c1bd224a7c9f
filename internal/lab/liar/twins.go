package liar

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/watermark"
)

// twins runs a second node with the same keys, on a copy of the disk (Bano and
// others, "Twins: BFT Systems Made Robust", 2021). Even seats hear the first and
// odd seats the second. The second hears no certificate, so in their turn the two
// propose different blocks, and each votes for its own. A committee may retire
// before that turn comes, so in every other round the first also votes two ways.
type twins struct {
	honest
	second atomic.Pointer[twin] // nil while there is none

	mu       sync.Mutex
	proposed [2][]byte // the last proposal that each sent
	voted    []byte    // the first's last ballot
	denial   []byte    // what the odd seats get for it, or nil
}

func (t *twins) plot(ctx context.Context) {
	for follow.Sleep(ctx, plotEvery) {
		if s := t.status(); s.Voting {
			t.double(ctx, s.Epoch)
		}
	}
}

// double runs a twin for one epoch. The next needs a new copy, with its keys.
func (t *twins) double(ctx context.Context, epoch uint64) {
	fsys, dir := t.self.FS, t.self.Dir+".twin"
	// The engine's log is on the real file system, whichever holds the rest.
	remove := func() error { return errors.Join(fsys.RemoveAll(dir), os.RemoveAll(dir)) }
	defer remove()
	if errors.Join(remove(), copyLive(fsys, t.self.Dir, dir)) != nil {
		return
	}
	keyFile := filepath.Join(dir, "key")
	if vfs.Copy(fsys, t.self.KeyFile+watermark.Suffix, keyFile+watermark.Suffix) != nil { // or the twin would abstain
		return
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for follow.Sleep(ctx, plotEvery) && t.status().Epoch == epoch {
		}
	}()
	second := &twin{Network: t.links, twins: t}
	t.second.Store(second)
	defer t.second.Store(nil)
	// It has no key file, and needs none to serve the seat. If it fails, the count of double proposals says so.
	_ = node.Run(ctx, node.Config{
		Genesis: t.self.Genesis, ID: t.self.ID, KeyFile: keyFile, KeyFS: fsys,
		Dir: dir, FS: fsys, Network: second, Log: slog.New(slog.DiscardHandler),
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
	case filepath.Base(filepath.Dir(from)) == node.EngineDir && !strings.HasPrefix(name, "signed-"):
		return nil // without its signing record, though, the twin would abstain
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
		if denial := t.deny(data); denial != nil {
			t.links.Send(to, m, denial)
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

// deny turns the node's own vote for another's block into a vote for none. It
// returns nil for any other ballot.
func (t *twins) deny(ballot []byte) []byte {
	if len(ballot) <= tagAt || ballot[tagAt] != votesTag {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if bytes.Equal(ballot, t.voted) {
		return t.denial
	}
	t.voted, t.denial = ballot, nil
	var v vote
	if wire.Unmarshal(ballot, &v) != nil || v.block.IsZero() || t.isTurn(&v) {
		return nil
	}
	// Signing it again shows that the vote is ours, and that the denial will verify.
	if key := t.signer(v.epoch); key != nil && v.signed(t.ledger, key) == v.signatures[0] {
		v.block = seal.BlockID{}
		v.signatures[0] = v.signed(t.ledger, key)
		t.denial = wire.Marshal(&v)
	}
	return t.denial
}

// isTurn reports whether either twin proposed in the round of a vote.
func (t *twins) isTurn(v *vote) bool {
	start := slices.Concat([]byte{1}, digest.U64(v.epoch), digest.U64(v.height), []byte{proposalTag})
	start = binary.BigEndian.AppendUint32(start, uint32(v.round))
	return bytes.HasPrefix(t.proposed[0], start) || bytes.HasPrefix(t.proposed[1], start)
}

// A vote is a ballot of package order that holds one seat's vote.
type vote struct {
	epoch, height uint64
	kind          seal.Kind
	round         int
	block         seal.BlockID
	seats         quorum.Seats
	signatures    []sign.Signature
}

func (v *vote) Code(c *wire.Codec) {
	tag, present := uint8(votesTag), !v.block.IsZero()
	c.Version(1)
	c.U64(&v.epoch)
	c.U64(&v.height)
	c.U8(&tag)
	c.U8((*uint8)(&v.kind))
	c.Int(&v.round, seal.MaxRound)
	if c.Bool(&present); present {
		v.block.Code(c)
	}
	v.seats.Code(c)
	if wire.List(c, &v.signatures, 1); len(v.signatures) != 1 {
		c.Fail("no signature")
	}
}

func (v *vote) signed(ledger digest.Hash, key *sign.PrivateKey) sign.Signature {
	return seal.Chain{Ledger: ledger, Epoch: v.epoch}.SignVote(key, v.kind, v.height, v.round, v.block)
}

// A proposal starts with a version, an epoch, a height, its tag and a round.
const (
	tagAt       = 1 + 8 + 8
	votesTag    = 1
	proposalTag = 2
	roundEnd    = tagAt + 1 + 4
)

// speak passes one twin's ballot to its own side, and counts the rounds in which they differ.
func (t *twins) speak(side int, to peer.Addr, ballot []byte) {
	if t.seatOf(to)%2 != side {
		return
	}
	t.links.Send(to, remote.Vote, ballot)
	if len(ballot) < roundEnd || ballot[tagAt] != proposalTag {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if other := t.proposed[1-side]; !bytes.Equal(t.proposed[side], ballot) && bytes.HasPrefix(other, ballot[:roundEnd]) && !bytes.Equal(other, ballot) {
		t.lied()
		t.DoubleProposals.Add(1)
	}
	t.proposed[side] = ballot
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
