package order

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/evidence"
)

// Seat 3 runs alone and is told things. Seat 0 proposes first. It and seat 1 lie.
func TestDoubleVotesAreProvenAndNobodyIsFramed(t *testing.T) {
	t.Parallel()
	type told struct {
		from int
		payload
	}
	keys := newCluster(t, 7)
	vote := func(seat int, kind seal.Kind, round int, id seal.BlockID) *votes {
		return keys.votesBy(only(seat), kind, firstHeight, round, id)
	}
	forged := func(seat int, id seal.BlockID) *votes {
		return &votes{seal.Prevote, 0, id, only(seat), make([]sign.Signature, 1)}
	}
	rules, err := machine.NewRules(keys.chain)
	check(t, err)
	propose := func(seat int, header string) *proposal {
		id := rules.Block(firstHeight, []byte(header), nil).ID
		return &proposal{0, -1, keys.chain.SignProposal(keys.keys[seat], firstHeight, 0, -1, id), content{header: []byte(header)}}
	}
	a, b := vote(0, seal.Prevote, 0, blockA), vote(0, seal.Prevote, 0, blockB)
	for name, test := range map[string]struct {
		messages []told
		want     []seal.Kind
	}{
		"two prevotes":          {[]told{{0, a}, {0, b}}, []seal.Kind{seal.Prevote}},
		"one is relayed":        {[]told{{0, a}, {2, b}}, []seal.Kind{seal.Prevote}},
		"one is for no block":   {[]told{{0, vote(0, seal.Precommit, 1, seal.BlockID{})}, {0, vote(0, seal.Precommit, 1, blockA)}}, []seal.Kind{seal.Precommit}},
		"two proposals":         {[]told{{0, propose(0, "a")}, {2, propose(0, "b")}}, []seal.Kind{evidence.Proposal}},
		"a forgery comes first": {[]told{{1, forged(0, blockA)}, {0, a}, {0, b}}, []seal.Kind{seal.Prevote}},
		"one proof is enough":   {[]told{{0, a}, {0, b}, {0, propose(0, "a")}, {0, propose(0, "b")}, {0, vote(0, seal.Prevote, 0, seal.BlockID{})}}, []seal.Kind{seal.Prevote}},

		"repeats":            {messages: []told{{0, a}, {2, a}, {0, propose(0, "a")}, {2, propose(0, "a")}}},
		"other positions":    {messages: []told{{0, a}, {0, vote(0, seal.Prevote, 1, blockB)}, {0, vote(0, seal.Precommit, 0, blockB)}}},
		"framed before":      {messages: []told{{1, forged(2, blockB)}, {2, vote(2, seal.Prevote, 0, blockA)}}},
		"framed after":       {messages: []told{{2, vote(2, seal.Prevote, 0, blockA)}, {1, forged(2, blockB)}}},
		"framed as proposer": {messages: []told{{0, propose(0, "a")}, {1, propose(1, "b")}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			c.turns = []int{0, 1, 2, 3, 4, 5, 6}
			c.dealers[0].liar, c.dealers[1].liar = true, true
			c.dealers[3].start()
			for _, m := range test.messages {
				c.dealers[3].engine.Load().Receive(m.from, encode(c.chain.Epoch, firstHeight, m.payload))
			}
			var got []seal.Kind
			for _, proof := range c.proofs {
				got = append(got, proof.Kind)
			}
			if !slices.Equal(got, test.want) {
				t.Errorf("proofs of kinds %v, want %v", got, test.want)
			}
		})
	}
}
