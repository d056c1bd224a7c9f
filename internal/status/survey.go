// Package status asks a running ledger how it stands, as any stranger may.
package status

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

const askTimeout = 3 * time.Second

// An Observer asks questions of one ledger's nodes and gateways.
type Observer struct {
	Genesis  *genesis.Genesis
	links    *peer.Links
	verifier *ledger.Verifier
}

// Observe returns an Observer of the ledger of a genesis file.
func Observe(genesisPath string) (*Observer, error) {
	g, err := genesis.Load(genesisPath)
	if err != nil {
		return nil, err
	}
	links, err := peer.New(sign.NewKey(), peer.Options{Trusts: func(sign.PublicKey) bool { return true }})
	if err != nil {
		return nil, err
	}
	return &Observer{g, links, ledger.NewVerifier(g)}, nil
}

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

// A Survey is the state of the ledger. The tip and the committee are proven.
// The registry is the latest on which more dealers agree than may be faulty.
type Survey struct {
	Tip       ledger.Header
	Committee *committee.Committee
	Decrees   uint64
	Link      ledger.DecreeLink
	Registry  *genesis.Registry

	Answered, Agreed int // dealers
}

// Survey asks the sitting dealers.
func (o *Observer) Survey(ctx context.Context) (*Survey, error) {
	newest, err := follow.FindTip(ctx, o.links, o.Genesis, o.verifier)
	if err != nil {
		return nil, code.Unavailable.Errorf("no node of genesis serves a block; check that they run, and can be reached from here")
	}
	s := &Survey{Tip: newest.Header, Committee: o.verifier.Latest()}
	s.tally(o.ask(ctx, remote.Dealers(o.links, s.Committee), remote.StatusRequest{Registry: true}))
	if s.Registry == nil {
		return nil, code.Unavailable.Errorf("%d dealers answer, and %d must agree; try again when more are up", s.Answered, s.Committee.Size().Threshold())
	}
	for _, dealer := range remote.Dealers(o.links, s.Committee) {
		record, _, err := follow.Registry(ctx, dealer, o.verifier, &s.Tip, remote.RegistryRequest{})
		if err == nil {
			s.Link = record.Link
			break
		}
	}
	return s, nil
}

func (s *Survey) tally(replies []*remote.StatusReply) {
	type claim struct {
		decrees  uint64
		registry string
	}
	votes := make(map[claim]int)
	for _, r := range replies {
		if r == nil || r.Registry == nil {
			continue
		}
		c := claim{r.Decrees, string(wire.Marshal(r.Registry))}
		s.Answered++
		if votes[c]++; votes[c] >= s.Committee.Size().Threshold() && r.Decrees >= s.Decrees {
			s.Decrees, s.Registry, s.Agreed = r.Decrees, r.Registry, votes[c]
		}
	}
}

// Successions returns the changes of committee that surveys have proven so far.
func (o *Observer) Successions() []*ledger.Succession { return o.verifier.Successions(0) }

// Ask returns a node's account, or nil if it gives none of this ledger.
func (o *Observer) Ask(ctx context.Context, node committee.Node, r remote.StatusRequest) *remote.StatusReply {
	return o.ask(ctx, []remote.Node{remote.At(o.links, node)}, r)[0]
}

// ask returns each node's account, or nil if it gives none of this ledger.
func (o *Observer) ask(ctx context.Context, nodes []remote.Node, r remote.StatusRequest) []*remote.StatusReply {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	replies := make([]*remote.StatusReply, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			if reply, err := node.Status(ctx, r); err == nil && reply.Ledger == o.ledger() {
				replies[i] = reply
			}
		})
	}
	asking.Wait()
	return replies
}

func (o *Observer) ledger() digest.Hash { return o.verifier.Ledger() }
