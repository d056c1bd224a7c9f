package status

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/member"
)

// In a scriptedNetwork every node proves the true tip, and gives the same registry and block.
type scriptedNetwork struct {
	network
	mu       sync.Mutex
	chain    *ledgertest.Ledger
	registry ledger.RegistryProof
	block    ledger.Block
}

// change alters the script. Calls that an earlier survey abandoned may still be reading it.
func (n *scriptedNetwork) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *scriptedNetwork) Up(peer.Addr) bool { return true }

func (n *scriptedNetwork) Call(_ context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch m {
	case remote.Tip:
		dealer := remotetest.Dealer{Ledger: n.chain.State.Ledger, Blocks: n.chain.Blocks}
		if seat, seated := n.chain.State.Committee.SeatOf(to.Key); seated {
			dealer.Seat, dealer.Key = seat, n.chain.Keys(seat).Signing
		}
		return dealer.Tip(request)
	case remote.Registry:
		return wire.Marshal(&n.registry), nil
	case remote.Blocks:
		return wire.Marshal(&remote.BlocksReply{Blocks: []ledger.Block{n.block}}), nil
	}
	return nil, code.Unavailable
}

// enact orders a decree about the member's grant, and returns the registry after it.
func enact(l *ledgertest.Ledger, act ledger.Act) ledger.RegistryProof {
	_, key := l.Member.GrantKey()
	b := l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: act, Grant: genesis.Grant{Key: key, From: 1}})}})
	return ledger.RegistryProof{Header: b.Header, Seal: b.Seal, Record: *l.State.RegistryRecord()}
}

// observeScripted returns an Observer that has surveyed l once, with the true registry.
func observeScripted(t *testing.T, l *ledgertest.Ledger, truth ledger.RegistryProof) (*Observer, *scriptedNetwork) {
	n := &scriptedNetwork{chain: l, registry: truth}
	o := &Observer{Genesis: l.Genesis, links: n, verifier: ledger.NewVerifier(l.Genesis)}
	if s, err := o.Survey(t.Context()); err != nil || !s.Recent || s.Registry.Decrees != truth.Record.Decrees {
		t.Fatalf("with no liar: %+v, %v", s, err)
	}
	return o, n
}

func TestLiarsCannotSetTheRegistry(t *testing.T) {
	l := ledgertest.New(t, 4)
	enact(l, ledger.IssueGrant)
	revoked := enact(l, ledger.RevokeGrant)
	o, n := observeScripted(t, l, revoked)

	var granted ledger.RegistryProof
	n.change(func() { granted = enact(l, ledger.IssueGrant) })
	emptied, unsealed, poolless, repooled := granted, granted, granted, granted
	emptied.Record.Grants = nil
	unsealed.Record.Grants = nil
	unsealed.Header.Registry, unsealed.Header.Height = unsealed.Record.Digest(), granted.Header.Height+1
	poolless.Record.Pools = nil
	repooled.Record.Pools = granted.Record.Pools[1:]
	for name, lie := range map[string]ledger.RegistryProof{
		"an earlier registry": revoked, "a grant left out": emptied, "a later header to match": unsealed, "no pools": poolless, "other pools": repooled,
	} {
		n.change(func() { n.registry = lie })
		if s, err := o.Survey(t.Context()); code.Of(err) != code.Unavailable {
			t.Errorf("%s: %+v, %v", name, s, err)
		}
	}
	n.change(func() { n.registry = granted })
	if s, err := o.Survey(t.Context()); err != nil || len(s.Registry.Grants) != 1 {
		t.Errorf("the truth: %+v, %v", s, err)
	}
}

// That a decree is on the ledger is believed on the strength of such a block.
func TestLiarsCannotPutADecreeInABlock(t *testing.T) {
	l := ledgertest.New(t, 4)
	rival, _ := l.Compose(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.CallRound})}}, l.Signers())
	o, n := observeScripted(t, l, enact(l, ledger.IssueGrant))
	truth := *l.Blocks[len(l.Blocks)-1]
	otherBody, unsealed := truth, *rival
	otherBody.Body, unsealed.Seal = rival.Body, truth.Seal
	for name, c := range map[string]struct {
		block ledger.Block
		valid bool
	}{"the truth": {truth, true}, "another body": {otherBody, false}, "another header": {unsealed, false}, "another height": {*l.Blocks[0], false}} {
		n.change(func() { n.block = c.block })
		if _, err := o.Block(t.Context(), truth.Header.Height); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// In a robbedNetwork one founder has the chain key, and names a committee of its own before the others answer.
type robbedNetwork struct {
	network
	chain  *ledgertest.Ledger
	forged []byte
}

func (n robbedNetwork) Up(peer.Addr) bool { return true }

func (n robbedNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if to.Key == n.chain.Genesis.Founders().Seats[0].Key && m == remote.Tip {
		return wire.Marshal(&remote.TipReply{Later: n.forged}), nil
	}
	retry.Sleep(ctx, 30*time.Millisecond)
	node := remotetest.Dealer{Ledger: n.chain.State.Ledger, Blocks: n.chain.Blocks}
	switch m {
	case remote.Tip:
		return node.Tip(request)
	case remote.Committee:
		return node.Committee(request)
	case remote.Anchor, remote.Steps:
		return node.Handovers(n.chain.Genesis, m, request)
	}
	return nil, code.Unavailable
}

// The authority pins the next roster to the committee that a survey finds.
func TestTheChainKeyDoesNotFoolAnObserverWithARoster(t *testing.T) {
	chain := ledgertest.New(t, 4)
	for range 4 {
		chain.Handover()
	}
	future := *chain
	future.Blocks = slices.Clone(chain.Blocks)
	future.Leap(3)
	links := robbedNetwork{chain: chain, forged: future.Forge(8).Encode()}
	bubble.Test(t, func(t *testing.T) {
		o := &Observer{Genesis: chain.Genesis, links: links, verifier: ledger.NewVerifier(chain.Genesis)}
		o.StartFrom(&member.Roster{Pin: new(chain.Proven(2).Summary()), PinTimeMs: uint64(time.Now().UnixMilli())})
		o.Survey(t.Context()) // which ends for want of a registry
		if pin := o.verifier.Pin(); pin != chain.State.Committee.Summary() {
			t.Errorf("the survey found a committee of epoch %d, and that of epoch 5 sits", pin.Epoch)
		}
	})
}

// A distantNetwork takes a round trip over each call, and three more to connect. It serves committees too.
type distantNetwork struct {
	scriptedNetwork
	roundTrip time.Duration
	linked    sync.Map
}

func (n *distantNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	wait := n.roundTrip
	if _, linked := n.linked.LoadOrStore(to, true); !linked {
		wait *= 4
	}
	if !retry.Sleep(ctx, wait) {
		return nil, code.Unavailable
	}
	if m == remote.Anchor || m == remote.Steps {
		return remotetest.Handovers(n.chain, m, request)
	}
	if m == remote.Committee {
		return remotetest.Dealer{Blocks: n.chain.Blocks}.Committee(request)
	}
	return n.scriptedNetwork.Call(ctx, to, m, request)
}

// Short rounds, or liars' refreshes, put many epochs between a young roster and the present. On a long link a few are enough.
func TestASurveyGoesOnWhileItLearnsCommittees(t *testing.T) {
	for roundTrip, behind := range map[time.Duration]int{100 * time.Millisecond: 150, 650 * time.Millisecond: 6} {
		l := ledgertest.New(t, 4)
		l.Handover()
		pin := l.State.Committee.Summary()
		for range behind {
			l.Handover()
		}
		n := &distantNetwork{scriptedNetwork: scriptedNetwork{chain: l, registry: enact(l, ledger.IssueGrant)}, roundTrip: roundTrip}
		bubble.Test(t, func(t *testing.T) {
			o := &Observer{Genesis: l.Genesis, links: n, verifier: ledger.NewVerifier(l.Genesis)}
			o.StartFrom(&member.Roster{Pin: &pin, PinTimeMs: uint64(time.Now().UnixMilli())})
			if s, err := o.SettledSurvey(t.Context()); err != nil || !s.Recent {
				t.Errorf("at %v the survey gave up at epoch %d of %d (%v)", roundTrip, o.verifier.Pin().Epoch, l.State.Committee.Epoch, err)
			}
		})
	}
}

// In a narrowNetwork the copies of the registry that are under way share one link equally. Each has the size of one of 600 nodes.
type narrowNetwork struct {
	scriptedNetwork
	bytesPerSecond int64
	copies         atomic.Int64
}

func (n *narrowNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Registry {
		n.copies.Add(1)
		defer n.copies.Add(-1)
		for left := int64(60_000); left > 0; left -= n.bytesPerSecond / 100 / n.copies.Load() {
			if !retry.Sleep(ctx, 10*time.Millisecond) {
				return nil, code.Unavailable
			}
		}
	}
	return n.scriptedNetwork.Call(ctx, to, m, request)
}

// Over the narrower link, one copy of the registry would take a second.
func TestASurveyWorksOverANarrowLink(t *testing.T) {
	l := ledgertest.New(t, 64)
	registry := enact(l, ledger.IssueGrant)
	survey := func(t *testing.T, kbits int64) {
		bubble.Test(t, func(t *testing.T) {
			n := &narrowNetwork{scriptedNetwork: scriptedNetwork{chain: l, registry: registry}, bytesPerSecond: kbits * 125}
			defer func(began time.Time) { t.Log(time.Since(began)) }(time.Now())
			o := &Observer{Genesis: l.Genesis, links: n, verifier: ledger.NewVerifier(l.Genesis)}
			if _, err := o.Survey(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	t.Run("8000 kbit", func(t *testing.T) { survey(t, 8000) })
	t.Run("500 kbit", func(t *testing.T) { survey(t, 500) })
}

// In a deadNetwork every call fails.
type deadNetwork struct{ scriptedNetwork }

func (*deadNetwork) Call(context.Context, peer.Addr, peer.Method, []byte) ([]byte, error) {
	return nil, code.Unavailable
}

// Other nodes than those of genesis may be saving trades, so their silence too leaves the state unknown.
func TestTheStateIsUnknownWhenNoNodeOfGenesisAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := ledgertest.New(t, 4)
		o := &Observer{Genesis: l.Genesis, links: new(deadNetwork), verifier: ledger.NewVerifier(l.Genesis)}
		_, err := o.Ledger(t.Context())
		if code.Of(err) != code.Unavailable || !strings.Contains(err.Error(), "the state of the ledger is unknown") {
			t.Errorf("it ends as: %v", err)
		}
	})
}
