package ledger_test

import (
	"crypto/rand"
	"errors"
	"math"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// If the registry knew a node by its current key, a liar could dodge its replacement by
// rekeying, and two liars that share a key could make every decree fail.
func TestRekeysDoNotThwartDecrees(t *testing.T) {
	l := ledgertest.New(t, 4)
	var liars []sign.PublicKey
	for seat, pool := range l.State.Registry.Pools[:2] {
		for _, node := range pool {
			if node.Key != l.State.Committee.Seats[seat].Key {
				liars = append(liars, node.Key)
			}
		}
	}
	heir, _, _ := l.State.Registry.Node(liars[0])
	heir.Key = sign.NewKey().Public()
	replace := l.Decree(ledger.Decree{Act: ledger.ReplaceNode, Old: liars[0], Node: heir})
	registry, shared := l.State.Tip.Registry, sign.NewKey()

	note := func(n ratchet.Note) ledger.Note { return ledger.Note{Handover: (&handover.Rekey{Note: n}).Encode()} }
	for _, id := range liars {
		reset := ratchet.Reset(l.State.Ledger, id, 1, math.MaxUint64, l.Operator, rand.Reader).Pending
		rekey := ratchet.Note{Node: id, Position: ratchet.Position{Generation: 1, Count: 1}}
		rekey.Sign(l.State.Ledger, reset.Key, shared)
		l.Add(ledger.Proposal{Notes: []ledger.Note{note(reset.Note)}})
		l.Add(ledger.Proposal{Notes: []ledger.Note{note(rekey)}})
		if l.State.Handover.NodeKey(id) != shared.Public() || l.State.Tip.Registry != registry {
			t.Fatal("the rekey should be taken, and leave the registry alone")
		}
	}
	l.Add(ledger.Proposal{Notes: []ledger.Note{replace}})
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.CallRound})}})
	if _, _, listed := l.State.Registry.Node(liars[0]); listed || l.State.Decrees != 2 {
		t.Fatalf("%d decrees were ordered", l.State.Decrees)
	}
	// The heir has the same name and operator, and the old node's resets do not reach it.
	old := note(ratchet.Reset(l.State.Ledger, liars[0], 2, math.MaxUint64, l.Operator, rand.Reader).Pending.Note)
	if err := l.State.Try(&old, 0); !errors.Is(err, code.Replayed) {
		t.Fatal(err)
	}
}
