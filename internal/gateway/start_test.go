package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/committee/committeetest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
)

const (
	agedSeats      = 7
	agedEpochs     = 200
	blocksPerEpoch = 4500 // five a second for 15 minutes
)

// An aged ledger has a pool of eight nodes for each seat, and real seals. Its blocks
// are made on demand. All the founders and half of the other standbys lie: they answer
// at once that block 1 is the last, and sign that with the identity keys that they keep.
type aged struct {
	*rig
	identities map[sign.PublicKey]*sign.PrivateKey
	liars      map[sign.PublicKey]bool
	voting     []*sign.PrivateKey // of every committee, by seat
	committees []*committee.Committee
	closings   []*ledger.Block

	height atomic.Uint64 // the true tip
	down   atomic.Uint64 // the sitting dealers of seats below this one are out of reach
	sent   atomic.Int64  // committees, by honest nodes
}

func newAged(t *testing.T) *aged {
	a := &aged{rig: newIdleRig(t, agedSeats), identities: map[sign.PublicKey]*sign.PrivateKey{}, liars: map[sign.PublicKey]bool{}}
	g := a.genesis
	g.Pools, g.FoundingKeys = make([][]committee.Node, agedSeats), make([][]sign.PublicKey, agedSeats)
	a.voting = a.Signers
	for i := range 8 * agedSeats {
		key, seat := sign.NewKey(), i%agedSeats
		a.identities[key.Public()], a.liars[key.Public()] = key, i/agedSeats%2 == 0
		g.Pools[seat] = append(g.Pools[seat], committee.Node{Name: fmt.Sprint("n", i), Address: fmt.Sprint("n:", i), Key: key.Public()})
		g.FoundingKeys[seat] = append(g.FoundingKeys[seat], a.voting[seat].Public())
	}
	a.committees = []*committee.Committee{g.Founders()}
	for _, founder := range a.committees[0].Seats {
		a.liars[founder.Key] = true
	}
	random, vault := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]group.Encoded{a.Vault}, 3)
	for epoch := uint64(1); epoch <= agedEpochs; epoch++ {
		c := &committee.Committee{Epoch: epoch, Round: epoch, First: epoch*blocksPerEpoch + 1, Vault: vault, Draw: vault}
		for seat, pool := range g.Pools {
			node := pool[random.IntN(len(pool))]
			for epoch == agedEpochs && a.liars[node.Key] {
				node = pool[random.IntN(len(pool))]
			}
			c.Seats = append(c.Seats, committee.Seat{Node: node, Signing: a.voting[seat].Public(), Delivery: a.Delivery[seat]})
		}
		a.committees = append(a.committees, c)
		a.closings = append(a.closings, a.block(epoch*blocksPerEpoch))
	}
	a.height.Store(agedEpochs*blocksPerEpoch + 10)
	a.writeRoster(1, a.members[:1], a.authority)
	return a
}

func (a *aged) block(height uint64) *ledger.Block {
	epoch := (height - 1) / blocksPerEpoch
	b := &ledger.Block{Header: ledger.Header{Epoch: epoch, Height: height, First: height, Trades: 1}}
	if height%blocksPerEpoch == 0 {
		b.Body.Next = a.committees[epoch+1]
		b.Body.Certificate = committeetest.Certify(a.genesis.ID(), a.committees[epoch], group.Poly{a.VaultSecret})
		b.Header.Next = b.Body.Next.Hash()
	}
	b.Header.Body = digest.Of(digest.BlockBody, &b.Body)
	b.Seal = sealtest.Sign(ledger.SealChain(a.genesis.ID(), a.committees[epoch]), a.voting, height, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
	return b
}

func (a *aged) Send(peer.Addr, peer.Method, []byte) {}
func (a *aged) Up(peer.Addr) bool                   { return true }

func (a *aged) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	node, tip := remotetest.Dealer{Ledger: a.genesis.ID()}, a.height.Load()
	if a.liars[to.Key] {
		node.Seat, _ = a.committees[0].SeatOf(to.Key)
		node.Seat, node.Key, tip = max(node.Seat, 0), a.identities[to.Key], 1
	} else {
		retry.Sleep(ctx, 5*time.Millisecond)
		node.Blocks = slices.Clone(a.closings)
	}
	if seat, sits := a.committees[agedEpochs].SeatOf(to.Key); sits {
		if uint64(seat) < a.down.Load() {
			return nil, code.Unavailable
		}
		node.Seat, node.Key = seat, a.voting[seat]
	}
	switch m.ID { // blocks are asked for in two lanes
	case remote.Tip.ID:
		node.Blocks = append(node.Blocks, a.block(tip))
		reply, err := node.Tip(request)
		if r := new(remote.TipReply); wire.Unmarshal(reply, r) == nil && len(r.Later) > 0 {
			a.sent.Add(1)
		}
		return reply, err
	case remote.Committee.ID:
		a.sent.Add(1)
		return node.Committee(request)
	case remote.Anchor.ID, remote.Steps.ID:
		return node.Handovers(a.genesis, m, request)
	case remote.Blocks.ID:
		var r remote.BlocksRequest
		wire.Unmarshal(request, &r)
		reply := remote.BlocksReply{Tip: tip, CaughtUp: true}
		if height := cmp.Or(r.Height, tip); height <= tip {
			reply.Blocks = append(reply.Blocks, *a.block(height)) // one at a time, so that replaying takes hours
		}
		return wire.Marshal(&reply), nil
	}
	return nil, code.Unavailable
}

// start returns once the gateway follows some block.
func (a *aged) start() *api.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	a.must(err)
	key := sign.NewKey()
	var running sync.WaitGroup
	running.Go(func() { serve(a.ctx, Config{Genesis: a.genesis, Key: key, Roster: a.roster, Network: a}, listener) })
	c := connect(api.Audience{Ledger: a.genesis.ID(), Gateway: key.Public()}, listener.Addr().String())
	a.t.Cleanup(func() { running.Wait(); c.Close() })
	a.until(c, "the gateway follows the order", func(s *api.StatusResponse) bool { return s.Height > 0 })
	return c
}

// readyAtTip waits for the gateway to be ready, which it must not be before the tip.
func (a *aged) readyAtTip(c *api.Client) {
	a.t.Helper()
	a.until(c, "the gateway is ready", func(s *api.StatusResponse) bool {
		if s.Ready && s.Height != a.height.Load() {
			a.t.Fatalf("ready at block %d of %d", s.Height, a.height.Load())
		}
		return s.Ready
	})
}

func TestLyingStandbysCannotStartAGatewayInThePast(t *testing.T) {
	a := newAged(t)
	c := a.start()
	a.readyAtTip(c)
	// Each honest node may answer one challenge with the sitting committee.
	if sent := a.sent.Load(); sent > int64(len(a.identities)) {
		t.Errorf("the gateway was sent %d committees, to learn one", sent)
	}

	challenge := attest.NewChallenge()
	data, err := c.Tip(a.ctx, a.as(0), challenge[:])
	a.must(err)
	var proof attest.TipProof
	a.must(wire.Unmarshal(data, &proof))
	v := ledger.NewVerifier(a.genesis)
	for _, b := range a.closings {
		a.must(v.Block(b))
	}
	a.must(proof.Verify(v, challenge))
	if proof.Tip.Header.Height != a.height.Load() {
		t.Errorf("the proof is of block %d", proof.Tip.Header.Height)
	}
}

func TestAGatewayClaimsNothingBeforeAQuorumVouchesForItsTip(t *testing.T) {
	a := newAged(t)
	a.down.Store(3) // one too many
	c := a.start()
	_, err := c.Blocks(a.ctx, a.as(0), &api.BlocksRequest{From: &api.BlocksRequest_Height{Height: a.height.Load() + 1}, WaitMs: 500})
	a.want(code.Unconfirmed, err)
	_, err = c.Tip(a.ctx, a.as(0), make([]byte, 32))
	a.want(code.Unconfirmed, err)
	if status, err := c.Status(a.ctx); err != nil || status.Ready {
		t.Fatalf("without a quorum: %v, %v", status, err)
	}
	_, err = c.Tip(a.ctx, a.as(1), make([]byte, 32)) // a later roster may list this key
	a.want(code.Unavailable, err)
	a.down.Store(2)
	a.readyAtTip(c)
	_, err = c.Tip(a.ctx, a.as(1), make([]byte, 32))
	a.want(code.UnknownMember, err)
}

func TestAGatewayThatFellFarBehindJumpsToTheTip(t *testing.T) {
	a := newAged(t)
	c := a.start()
	a.readyAtTip(c)
	from, to := a.height.Load(), a.height.Add(4000)
	a.until(c, "the gateway is at the tip", func(s *api.StatusResponse) bool {
		if s.Height > from+3000 && s.Height < to {
			t.Fatal("the gateway replays every block")
		}
		return s.Height == to
	})
	// It must not pass off the block after the gap as the one that was asked for.
	page, err := c.Blocks(a.ctx, a.as(0), &api.BlocksRequest{From: &api.BlocksRequest_Height{Height: to - 1}})
	a.must(err)
	var first ledger.Block
	a.must(wire.Unmarshal(page.Blocks[0].Block, &first))
	if first.Header.Height != to-1 {
		t.Errorf("asked for block %d, and got %d", to-1, first.Header.Height)
	}
}
