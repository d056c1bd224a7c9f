package gateway

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
	"tidewater.example/sealed/internal/storage/member"
)

// robbedNodes is a ledger in epoch 5, with real handovers. Honest nodes answer after 30 ms.
// One node may lie, and answers at once.
type robbedNodes struct {
	peer.Network
	*ledgertest.Ledger
	oldKeys []*sign.PrivateKey // the voting keys of epoch 1
	signers []*sign.PrivateKey // those of epoch 5
	liar    sign.PublicKey
	lie     atomic.Pointer[remotetest.Dealer] // the history that the liar serves
	later   atomic.Pointer[[]byte]            // or else just a committee, which it says is the latest

	falseRegistry []byte      // the liar's answer to a request for the registry
	liarAsked     atomic.Bool // until then the honest nodes refuse such a request

	serve func(m peer.Method, request []byte, lying bool) ([]byte, error) // if set, it answers look-ups, reads and requests for committees

	pinned *member.Roster // if set, the gateway's roster has this one's pin and time

	rosterComesLate bool // the gateway follows the ledger before it has the file
}

const thiefAddress = "thief:1"

func newRobbedNodes(t *testing.T) *robbedNodes {
	n := &robbedNodes{Ledger: ledgertest.New(t, 4)}
	for _, key := range n.Signers() {
		n.oldKeys = append(n.oldKeys, new(*key))
	}
	for range 4 {
		n.Handover()
	}
	n.Add(ledger.Proposal{})
	n.signers = n.Signers()
	return n
}

func (n *robbedNodes) Send(peer.Addr, peer.Method, []byte) {}
func (n *robbedNodes) Up(peer.Addr) bool                   { return true }

func (n *robbedNodes) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	node := remotetest.Dealer{Ledger: n.State.Ledger, Blocks: n.Blocks}
	lie, later := n.lie.Load(), n.later.Load()
	switch {
	case n.serve != nil && m.ID == remote.ReadList.ID: // a dealer leaves out what it would refuse
		var queries read.QueryList
		err := wire.Unmarshal(request, &queries)
		return wire.Marshal(new(make(read.AnswerList, len(queries)))), err
	case n.serve != nil && (m.ID == remote.Lookup.ID || m.ID == remote.Read.ID || m.ID == remote.ReadPast.ID || m.ID == remote.Committee.ID):
		if to.Key != n.liar {
			retry.Sleep(ctx, 80*time.Millisecond)
		}
		return n.serve(m, request, to.Key == n.liar)
	case later != nil && to.Key == n.liar && m.ID == remote.Tip.ID:
		return wire.Marshal(&remote.TipReply{Later: *later}), nil
	case to.Key == n.liar && m.ID == remote.Registry.ID:
		n.liarAsked.Store(true)
		return n.falseRegistry, nil
	case lie != nil && (to.Key == n.liar || to.Address == thiefAddress):
		node = *lie
		if seat, sits := lie.Blocks[1].Body.Next.SeatOf(to.Key); sits {
			node.Seat, node.Key = seat, n.oldKeys[seat]
		}
	default:
		retry.Sleep(ctx, 30*time.Millisecond)
		if seat, sits := n.State.Committee.SeatOf(to.Key); sits {
			node.Seat, node.Key = seat, n.signers[seat]
		}
	}
	switch m.ID {
	case remote.Tip.ID:
		return node.Tip(request)
	case remote.Committee.ID:
		return node.Committee(request)
	case remote.Anchor.ID, remote.Steps.ID:
		return node.Handovers(n.Genesis, m, request)
	case remote.Registry.ID:
		if n.liarAsked.Load() {
			return wire.Marshal(n.registry()), nil
		}
	case remote.Blocks.ID:
		var r remote.BlocksRequest
		wire.Unmarshal(request, &r)
		reply := remote.BlocksReply{Tip: node.Blocks[len(node.Blocks)-1].Header.Height, CaughtUp: true}
		if i := slices.IndexFunc(node.Blocks, func(b *ledger.Block) bool { return b.Header.Height == r.Height }); i >= 0 {
			reply.Blocks = append(reply.Blocks, *node.Blocks[i])
		}
		return wire.Marshal(&reply), nil
	}
	return nil, code.Unavailable
}

// start runs a gateway whose roster pins the sitting committee, and returns its status once it is ready.
func (n *robbedNodes) start(t *testing.T) (*api.Client, *api.StatusResponse, <-chan error) {
	return n.startOn(t, n)
}

func (n *robbedNodes) startOn(t *testing.T, network peer.Network) (*api.Client, *api.StatusResponse, <-chan error) {
	roster := &member.Roster{
		Ledger: n.State.Ledger, Number: 1, Pin: new(n.State.Committee.Summary()),
		Cards: []member.Card{{Name: "member", Address: n.Member.Address()}},
	}
	if n.pinned != nil {
		roster.Pin, roster.PinTimeMs = n.pinned.Pin, n.pinned.PinTimeMs
	}
	for _, key := range n.Authority {
		roster.Endorsements = append(roster.Endorsements, genesis.Endorse(key, roster.Digest()))
	}
	path := filepath.Join(t.TempDir(), "roster.json")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || !n.rosterComesLate && roster.Save(path) != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	exited, done := make(chan error, 1), make(chan struct{})
	go func() {
		defer close(done)
		exited <- serve(ctx, Config{Genesis: n.Genesis, Key: n.Gateway, Roster: path, Network: network, Metrics: prometheus.NewRegistry()}, listener)
	}()
	c := connect(api.Audience{Ledger: n.State.Ledger, Gateway: n.Gateway.Public()}, listener.Addr().String())
	t.Cleanup(func() { cancel(); <-done; c.Close() })
	for {
		select {
		case err := <-exited:
			t.Fatalf("the gateway exited: %.70v", err)
		case <-time.After(20 * time.Millisecond):
		}
		call, stop := context.WithTimeout(ctx, time.Second)
		status, _ := c.Status(call)
		if stop(); status.GetReady() {
			return c, status, exited
		}
		if n.rosterComesLate && status.GetHeight() > 0 && roster.Save(path) != nil {
			t.Fatal("the roster cannot be written")
		}
	}
}

// One lying dealer with the chain key answers a challenge of a gateway that follows the true tip.
func TestTheChainKeyDoesNotFoolARunningGateway(t *testing.T) {
	for _, steal := range []bool{false, true} {
		n := newRobbedNodes(t)
		n.liar = n.State.Committee.Seats[0].Key
		// A copy of the ledger is run on, only to have Forge make a committee of epoch 8.
		future := *n.Ledger
		future.Blocks = slices.Clone(n.Blocks)
		future.Leap(3)
		forged := future.Forge(8).Encode()

		c, _, _ := n.start(t)
		if steal {
			n.later.Store(&forged)
		}
		credential, challenge := api.NewCredential(n.Member.Signer()), attest.NewChallenge()
		c.Tip(t.Context(), credential, challenge[:])
		data, err := c.Committee(t.Context(), credential, &api.CommitteeRequest{})
		if err != nil {
			t.Fatal(err)
		}
		if told, err := ledger.NewVerifier(n.Genesis).Resume(data); err != nil || told.Epoch != 5 {
			t.Errorf("with theft = %v, the honest gateway tells its members that epoch %d sits, and not epoch 5: %v", steal, told.Epoch, err)
		}
	}
}

// forgeEpochTwo has the liar serve a history in which epoch 1 handed over to the thief's own dealers.
func (n *robbedNodes) forgeEpochTwo(version uint32) {
	id, first := n.State.Ledger, n.Proven(1).Committee
	closing := wire.Clone(n.Closing(1))
	next := closing.Body.Next
	next.Version = version
	for seat := range next.Seats {
		next.Seats[seat].Address, next.Seats[seat].Signing = thiefAddress, n.oldKeys[seat].Public()
	}
	closing.Header.Next, closing.Header.Body = next.Hash(), digest.Of(digest.BlockBody, &closing.Body)
	closing.Seal = sealtest.Sign(ledger.SealChain(id, first), n.oldKeys, closing.Header.Height, wire.Marshal(&closing.Header), nil)
	tip := &ledger.Block{Header: ledger.Header{Epoch: 2, Height: 1 << 40}}
	tip.Header.Body = digest.Of(digest.BlockBody, &tip.Body)
	tip.Seal = sealtest.Sign(ledger.SealChain(id, next), n.oldKeys, tip.Header.Height, wire.Marshal(&tip.Header), nil)
	n.lie.Store(&remotetest.Dealer{Ledger: id, Blocks: []*ledger.Block{n.Closing(0), closing, tip}})
}

// The gateway's own roster pins epoch 5, which would stop this thief at any member.
func TestOldVotingKeysDoNotFoolAStartingGateway(t *testing.T) {
	for name, version := range map[string]uint32{"control, no theft": 0, "a false committee": committee.Version, "a false version": committee.Version + 1} {
		t.Run(name, func(t *testing.T) {
			n := newRobbedNodes(t)
			n.liar = n.Genesis.Founders().Seats[0].Key
			if version > 0 {
				n.forgeEpochTwo(version)
			}
			if _, status, _ := n.start(t); status.Epoch != n.State.Committee.Epoch || status.Height != n.State.Tip.Height {
				t.Errorf("the gateway is ready in epoch %d at block %d, but the ledger is in epoch %d at block %d",
					status.Epoch, status.Height, n.State.Committee.Epoch, n.State.Tip.Height)
			}
		})
	}
}

// A gateway may start without its roster's file, and has no pin until that comes.
func TestOldVotingKeysDoNotFoolAGatewayWhoseRosterComesLate(t *testing.T) {
	for _, steal := range []bool{false, true} {
		n := newRobbedNodes(t)
		n.liar, n.rosterComesLate = n.Genesis.Founders().Seats[0].Key, true
		if steal {
			n.forgeEpochTwo(committee.Version)
		}
		if _, status, _ := n.start(t); status.Epoch != n.State.Committee.Epoch || status.Height != n.State.Tip.Height {
			t.Errorf("with theft = %v, the gateway is ready in epoch %d at block %d", steal, status.Epoch, status.Height)
		}
	}
}

func (n *robbedNodes) registry() *ledger.RegistryProof {
	tip := n.Blocks[len(n.Blocks)-1]
	return &ledger.RegistryProof{Header: tip.Header, Seal: tip.Seal, Record: *n.State.RegistryRecord().WithoutPools()}
}

// Just after a handover, old keys can seal a header of the tip's height. Members refuse
// it, so a gateway that passed it on would let one dealer keep the registry from them.
func TestOldVotingKeysDoNotKeepTheRegistryFromMembers(t *testing.T) {
	n := newRobbedNodes(t)
	n.Handover()
	n.signers, n.liar = n.Signers(), n.State.Committee.Seats[0].Key
	forged := n.registry()
	forged.Header.Epoch = 1
	chain := ledger.SealChain(n.State.Ledger, n.Proven(1).Committee)
	forged.Seal = sealtest.Sign(chain, n.oldKeys, forged.Header.Height, wire.Marshal(&forged.Header), nil)
	n.falseRegistry = wire.Marshal(forged)

	c, _, _ := n.start(t)
	var err error
	for range 50 { // the honest nodes that are asked before the liar refuse
		var data []byte
		data, err = c.Registry(t.Context(), api.NewCredential(n.Member.Signer()), 0)
		if err != nil {
			continue
		}
		if !slices.Equal(data, wire.Marshal(n.registry())) {
			t.Error("the gateway passed on a registry that the keys of epoch 1 had sealed")
		}
		return
	}
	t.Fatal(err)
}

// newRobbedPast returns nodes whose dealers serve the receipt of a trade of epoch 5, which has since left.
// The liar serves one with another date, sealed by that epoch's keys.
func newRobbedPast(t *testing.T) (n *robbedNodes, id, genuine []byte) {
	n = newRobbedNodes(t)
	offer, scope := n.Offer(nil, n.Draft()), n.State.Scope(5)
	b := n.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	forged := wire.Clone(b)
	forged.Header.TimeMs = 1
	n.Seal(forged, n.signers)
	receipts := map[bool][]byte{
		false: ledger.NewIssuer(scope, b, 0, offer.Manifest).Receipt(0),
		true:  ledger.NewIssuer(scope, forged, 0, offer.Manifest).Receipt(0),
	}
	n.Handover()
	n.Handover()
	n.Add(ledger.Proposal{})
	n.signers, n.liar = n.Signers(), n.State.Committee.Seats[0].Key
	n.serve = func(m peer.Method, request []byte, lying bool) ([]byte, error) {
		switch m.ID {
		case remote.Lookup.ID:
			return receipts[lying], nil
		case remote.Committee.ID:
			return remotetest.Dealer{Ledger: n.State.Ledger, Blocks: n.Blocks}.Committee(request)
		}
		return nil, code.UnknownID.Errorf("that block has another header")
	}
	return n, new(offer.Manifest.ID(0))[:], receipts[false]
}

// A member cannot have a forged receipt confirmed, and asks again.
func TestTheQuickestDealerCannotForgeEveryLookUp(t *testing.T) {
	t.Parallel()
	n, id, genuine := newRobbedPast(t)
	c, _, _ := n.start(t)
	credential, challenge := api.NewCredential(n.Member.Signer()), attest.NewChallenge()
	confirmation := wire.Marshal(&read.Query{Epoch: n.State.Committee.Epoch, Height: 1, Secret: read.Confirmation})
	if _, err := c.Read(t.Context(), credential, &api.ReadRequest{Query: confirmation, Want: 2}); err != nil {
		t.Fatal(err)
	}
	honest := 0
	for range 40 {
		response, err := c.Lookup(t.Context(), credential, &api.LookupRequest{Id: id, Challenge: challenge[:]})
		if err == nil && slices.Equal(response.Receipt, genuine) {
			honest++
		}
	}
	if honest < 12 {
		t.Errorf("three dealers of four are honest, and %d look-ups of 40 gave the true receipt", honest)
	}
}

func TestAFalsePastCommitteeDoesNotShutOutTrueReceipts(t *testing.T) {
	t.Parallel()
	n, id, genuine := newRobbedPast(t)
	forged, honest := n.Forge(5).Encode(), n.serve
	var poisoning atomic.Bool
	n.serve = func(m peer.Method, request []byte, _ bool) ([]byte, error) {
		if poisoning.Load() && m.ID == remote.Committee.ID {
			return forged, nil
		}
		return honest(m, request, false)
	}
	c, _, _ := n.start(t)
	credential, challenge := api.NewCredential(n.Member.Signer()), attest.NewChallenge()
	poisoning.Store(true)
	if data, err := c.Committee(t.Context(), credential, &api.CommitteeRequest{Epoch: 5}); !slices.Equal(data, forged) {
		t.Fatalf("the gateway was to take the false committee: %v", err)
	}
	poisoning.Store(false)
	response, err := c.Lookup(t.Context(), credential, &api.LookupRequest{Id: id, Challenge: challenge[:]})
	if err != nil || !slices.Equal(response.Receipt, genuine) {
		t.Errorf("with honest dealers alone, a look-up gives %v", err)
	}
}

// A founder has the chain key, and answers the starting gateway before any honest node.
func TestTheChainKeyDoesNotFoolAStartingGateway(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{time.Minute, 6 * 24 * time.Hour, 365 * 24 * time.Hour} {
		n := newRobbedNodes(t)
		n.liar = n.Genesis.Founders().Seats[0].Key
		n.pinned = &member.Roster{Pin: new(n.Proven(2).Summary()), PinTimeMs: uint64(time.Now().Add(-age).UnixMilli())}
		future := *n.Ledger
		future.Blocks = slices.Clone(n.Blocks)
		future.Leap(3)
		n.later.Store(new(future.Forge(8).Encode()))
		if _, status, _ := n.start(t); status.Epoch != 5 {
			t.Errorf("with a roster that is %v old, the gateway is ready in epoch %d", age, status.Epoch)
		}
	}
}
