package status

import (
	"cmp"
	"context"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// In a floodedNetwork only the liar answers.
type floodedNetwork struct{ forkedNetwork }

func (n floodedNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if to.Key != n.chain.Genesis.Founders().Seats[0].Key {
		<-ctx.Done()
		return nil, code.Unavailable
	}
	return n.forkedNetwork.Call(ctx, to, m, request)
}

// With a lyingSeed, the liar also answers for the seeds.
type lyingSeed struct{ forkedNetwork }

func (n lyingSeed) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	to.Key = cmp.Or(to.Key, n.chain.Genesis.Founders().Seats[0].Key)
	return n.forkedNetwork.Call(ctx, to, m, request)
}

func TestNeitherSilenceNorOneLiarWitnessesACommittee(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	forked := forkedNetwork{chain: l, own: l.Forge(2)}
	bubble.Test(t, func(t *testing.T) {
		if err := (&Observer{Genesis: l.Genesis, links: forked}).Witness(t.Context(), 2, l.Proven(2).Hash()); err != nil {
			t.Errorf("the true committee: %v", err)
		}
		seeded := &Observer{Genesis: l.Genesis, links: lyingSeed{forked}, seeds: []string{"seed:1"}}
		for _, o := range []*Observer{seeded, {Genesis: l.Genesis, links: forked}, {Genesis: l.Genesis, links: floodedNetwork{forked}}} {
			if err := o.Witness(t.Context(), 2, forked.own.Hash()); code.Of(err) != code.Unconfirmed {
				t.Errorf("a forged committee, in a %T: %v", o.links, err)
			}
		}
	})
}
