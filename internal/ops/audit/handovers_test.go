package audit_test

import (
	"cmp"
	"context"
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/audit"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A prover is a node that answers only requests for committees.
type prover struct {
	peer.Network
	latest uint64
	prove  func(epoch uint64) *ledger.ProvenCommittee
}

func (p prover) Call(_ context.Context, _ peer.Addr, _ peer.Method, request []byte) ([]byte, error) {
	var epoch remote.Epoch
	err := wire.Unmarshal(request, &epoch)
	return p.prove(cmp.Or(uint64(epoch), p.latest)).Encode(), err
}

func TestAWalkOfTheHandoversDoesNotRestOnTheChainKey(t *testing.T) {
	const age = 12
	l := ledgertest.Old(t, 4, age)
	walk := func(prove func(uint64) *ledger.ProvenCommittee) (visited uint64, err error) {
		node := remote.Node{Network: prover{latest: age, prove: prove}}
		err = audit.Handovers(t.Context(), node, l.Genesis, func(*ledger.ProvenCommittee) error {
			visited++
			return nil
		})
		return visited, err
	}
	if visited, err := walk(l.Proven); visited != age || err != nil {
		t.Fatalf("visited %d committees: %v", visited, err)
	}
	if visited, err := walk(func(epoch uint64) *ledger.ProvenCommittee { return l.Proven(max(epoch, 2)) }); visited != 0 || !errors.Is(err, code.BadCommittee) {
		t.Errorf("with an epoch left out, visited %d: %v", visited, err)
	}

	// A thief with the chain key proves a false committee, whose proof holds.
	forged := l.Forge(5)
	if _, err := ledger.NewVerifier(l.Genesis).Resume(forged.Encode()); err != nil {
		t.Fatalf("the attack is not mounted properly: %v", err)
	}
	visited, err := walk(func(epoch uint64) *ledger.ProvenCommittee {
		if epoch == forged.Epoch {
			return forged
		}
		return l.Proven(epoch)
	})
	if visited != 4 || !errors.Is(err, code.BadCommittee) {
		t.Errorf("with a forged epoch, visited %d: %v", visited, err)
	}
}
