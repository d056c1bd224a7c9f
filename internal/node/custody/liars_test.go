package custody

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// The winner in these tests has offered keys for this epoch, in the attempt of the same number.
const won = 5

// A story is what a node tells the winner. What it leaves out comes from the ledger, up to the epoch that sits.
type story struct {
	silent    bool
	sits      uint64
	claims    remote.StatusReply
	forged    map[uint64]*ledger.ProvenCommittee // by the epoch that is asked for
	block     *ledger.Block                      // served for any height; nil if there is none
	closing   *ledger.Block                      // if set, it is said to have closed the epoch after the winner's
	overshoot bool                               // every page leads to the sitting committee, whichever was asked for
	voters    []sign.PublicKey                   // the voting keys that the teller holds
}

// In a toldNetwork each address tells a story.
type toldNetwork struct {
	honestNetwork
	at func(address string) story
}

func (n toldNetwork) Up(peer.Addr) bool { return true }

func (n toldNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	s := n.at(to.Address)
	var epoch remote.Epoch
	var stretch ledger.Stretch
	switch {
	case s.silent:
		return nil, code.Unavailable.Errorf("no answer")
	case m == remote.Status && to.Holds != sign.PublicKey{} && !slices.Contains(s.voters, to.Holds):
		return nil, code.Unauthenticated.Errorf("not that voter")
	case m == remote.Status:
		return wire.Marshal(&s.claims), nil
	case m == remote.Block && s.block == nil:
		return nil, code.Unavailable.Errorf("no such block")
	case m == remote.Block:
		return wire.Marshal(s.block), nil
	case m == remote.Steps && wire.Unmarshal(request, &stretch) == nil:
		if s.closing != nil && stretch.From == won+1 {
			steps, _ := ledger.StepsOf(stretch, n.Genesis.Founders(), func(epoch uint64) (*ledger.Block, error) { return n.Closing(epoch), nil })
			steps[0].Header, steps[0].Seal = s.closing.Header, s.closing.Seal
			return wire.Marshal(&steps), nil
		}
		if s.overshoot || stretch.To > s.sits {
			request = wire.Marshal(&ledger.Stretch{From: stretch.From, To: s.sits - 1})
		}
	case m == remote.Committee && wire.Unmarshal(request, &epoch) == nil:
		if forged := s.forged[uint64(epoch)]; forged != nil {
			return forged.Encode(), nil
		}
		if s.overshoot || epoch == remote.LatestEpoch || uint64(epoch) > s.sits {
			return n.Proven(s.sits).Encode(), nil
		}
	}
	return n.honestNetwork.Call(ctx, to, m, request)
}

// A winner is a node that lags from its offer on, and the ledger as it may go on for two more epochs.
type winner struct {
	*ledgertest.Ledger
	saved   handover.Saved
	seen    *ledger.State
	heardOf []committee.Node // later dealers, on the word of the chain key
}

func newWinner(t *testing.T) winner {
	l := ledgertest.New(t, 7)
	for l.State.Committee.Epoch < won-1 {
		l.Handover()
	}
	w := winner{Ledger: l, seen: l.State}
	l.Handover()
	offered := &handover.Secrets{Epoch: won, Attempt: won, Signing: l.Keys(0).Signing.Seed()}
	w.saved = handover.Saved{Ledger: l.Genesis.ID(), Identity: l.State.Committee.Seats[0].Key, Secrets: []*handover.Secrets{offered}}
	l.Handover()
	l.Handover()
	return w
}

// keeps reports whether the winner has its keys after a minute of such stories. One that has seen nothing is still starting.
func (w winner) keeps(t *testing.T, at func(address string) story) (kept bool) {
	bubble.Test(t, func(t *testing.T) {
		mem := disktest.NewMem()
		if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"), ringOn(mem).Save(w.saved.Marshal())); err != nil {
			t.Fatal(err)
		}
		s := NewSentry(Config{
			Genesis: w.Genesis, ID: w.saved.Identity, Network: toldNetwork{honestNetwork{Ledger: w.Ledger}, at},
			Log: slog.New(slog.DiscardHandler), Files: Files{FS: mem, Dir: "/data", KeyFS: mem, Key: "/keys/key"},
		}, nil)
		if w.seen != nil {
			s.ward.Store(&Ward{
				Lagging: func() []committee.Node { return append(w.seen.Committee.Nodes(), w.heardOf...) }, State: func() *ledger.State { return w.seen },
				Hung: func() bool { return false }, Succeeded: func(uint64) {},
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s.Run(ctx)
		kept = disk.Verify(mem, "/data/secrets-5") == nil
	})
	return kept
}

func (w winner) firstBlock(epoch uint64) *ledger.Block { return w.Block(w.Proven(epoch).First) }

func ahead(epoch uint64) remote.StatusReply { return remote.StatusReply{Epoch: epoch, TipEpoch: epoch} }

// The liar answers at every address. To forge a committee it needs the chain key, which any old epoch's shares give.
func TestNoLiarHasALaggingWinnersKeysErased(t *testing.T) {
	w := newWinner(t)
	type committees = map[uint64]*ledger.ProvenCommittee
	lapsed := remote.StatusReply{Epoch: won - 1, TipEpoch: won - 1, Progress: &remote.Progress{Status: handover.Status{Phase: handover.Idle, Attempt: won}}}
	dealers, outgoing := w.seen.Committee.SigningKeys(), w.Forge(won-1)
	falseBlock, falseNext := w.ForgeBlock(w.Proven(won+1).First, digest.Hash{})
	for name, c := range map[string]struct {
		story
		erased bool
	}{
		"the next committee has truly sealed a block": {story{sits: won + 1, claims: ahead(won + 1), block: w.firstBlock(won + 1)}, true},
		"the next committee has truly closed":         {story{sits: won + 1, claims: ahead(won + 2), closing: w.Closing(won + 1)}, true},
		"a threshold says that the attempt lapsed":    {story{sits: won - 1, claims: lapsed, voters: dealers[:3]}, true},

		"a bare claim to be ahead":              {story: story{sits: won, claims: ahead(won + 9), block: w.firstBlock(won)}},
		"a closing with no block after it":      {story: story{sits: won + 1, claims: ahead(won + 1), block: w.Closing(won)}},
		"a closing and a false block":           {story: story{sits: won + 1, claims: ahead(won + 1), block: falseBlock}},
		"f dealers say that the attempt lapsed": {story: story{sits: won, claims: lapsed, voters: dealers[:2]}},
		"a forged closing of the next epoch":    {story: story{sits: won + 1, claims: ahead(won + 2), closing: falseBlock}},
		"its own closing for the next epoch's":  {story: story{sits: won + 1, claims: ahead(won + 2), closing: w.Closing(won)}},
		"a forged next committee":               {story: story{sits: won, claims: ahead(won + 1), forged: committees{won + 1: falseNext}, block: falseBlock}},
		"a forged committee without the winner": {story: story{sits: won, claims: ahead(won), forged: committees{won: w.Forge(won)}}},
		"the same behind a page that overshoots": {story: story{
			sits: won + 1, claims: ahead(won), forged: committees{won: w.Forge(won)}, overshoot: true}},
		"forged dealers tell of a lapse behind such a page": {story: story{
			sits: won, claims: lapsed, forged: committees{won - 1: outgoing}, voters: outgoing.SigningKeys(), overshoot: true}},
	} {
		for stage, seen := range map[string]*ledger.State{"starting": nil, "running": w.seen} {
			w := winner{Ledger: w.Ledger, saved: w.saved, seen: seen}
			if kept := w.keeps(t, func(string) story { return c.story }); kept == c.erased {
				t.Errorf("%s: a %s winner keeps its keys: %t", name, stage, kept)
			}
		}
	}
}

// The ledger stands for a fork, which a thief of an earlier epoch's keys has sealed. The node has seen another committee.
func TestSealsThatPassByANodesOwnCommitteeEraseNothing(t *testing.T) {
	w := newWinner(t)
	w.seen = &ledger.State{Chain: ledger.Chain{Committee: w.Forge(won - 1).Committee}}
	fork := story{sits: won + 1, claims: ahead(won + 1), block: w.firstBlock(won + 1)}
	if !w.keeps(t, func(string) story { return fork }) {
		t.Error("it has erased its keys")
	}
}

func TestAForgedCommitteePutsOffNoErasure(t *testing.T) {
	w := newWinner(t)
	honest := story{sits: won + 2, claims: ahead(won + 1), block: w.firstBlock(won + 1)}
	lie := story{sits: won + 2, claims: ahead(won + 1), forged: map[uint64]*ledger.ProvenCommittee{won + 1: w.Forge(won + 1)}, overshoot: true}
	var first atomic.Pointer[string]
	if w.keeps(t, func(address string) story {
		first.CompareAndSwap(nil, &address)
		if *first.Load() == address {
			return lie
		}
		return honest
	}) {
		t.Error("it keeps the keys of an epoch that is over")
	}
}

// Nobody has an old block, as when the archives are down, and so the nodes that were away with the winner stay behind.
func TestNodesThatLagTogetherPutOffNoErasure(t *testing.T) {
	w := newWinner(t)
	level := w.seen.Committee.Seats[1].Address
	if w.keeps(t, func(address string) story {
		if address == level {
			return story{sits: won + 2, claims: ahead(won + 2)}
		}
		return story{sits: won, claims: ahead(won)}
	}) {
		t.Error("it keeps the keys of an epoch that is over")
	}
}

// Every third node that is asked proves a far later committee with the chain key, which makes more than a threshold.
func TestAFewNodesWithTheChainKeyDoNotOutweighTheRest(t *testing.T) {
	w := newWinner(t)
	honest := story{sits: won, claims: ahead(won)}
	lie := w.longOverLie()
	var mu sync.Mutex
	var asked []string
	if !w.keeps(t, func(address string) story {
		mu.Lock()
		defer mu.Unlock()
		if !slices.Contains(asked, address) {
			asked = append(asked, address)
		}
		if slices.Index(asked, address)%3 == 1 {
			return lie
		}
		return honest
	}) {
		t.Error("it has erased the keys of the sitting epoch")
	}
}

// The thief's committee is the latest that the node has heard of, and has the thief's own addresses. No honest node answers yet.
func TestDealersThatAThiefHasNamedAreNoWitnesses(t *testing.T) {
	w := newWinner(t)
	lie := w.longOverLie()
	for port := range 7 {
		w.heardOf = append(w.heardOf, committee.Node{Address: fmt.Sprint("thief:", port)})
	}
	if !w.keeps(t, func(address string) story {
		if strings.HasPrefix(address, "thief:") {
			return lie
		}
		return story{silent: true}
	}) {
		t.Error("it has erased the keys of the sitting epoch")
	}
}

func (w winner) longOverLie() story {
	return story{sits: won, claims: ahead(won + 2), forged: map[uint64]*ledger.ProvenCommittee{remote.LatestEpoch: w.Forge(won + 2)}}
}
