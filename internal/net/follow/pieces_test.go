package follow

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A prover serves one committee, and spoils every piece after so many.
type prover struct {
	peer.Network
	whole         []byte
	honest, asked int
}

func (p *prover) Call(_ context.Context, _ peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var r remote.PieceRequest
	if err := wire.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	piece, err := ledger.CommitteePiece(p.whole, r.Held)
	if err != nil || len(piece) > m.MaxReply {
		return nil, code.Unavailable.Errorf("a piece of %d bytes: %v", len(piece), err)
	}
	p.asked++
	if p.asked > p.honest {
		piece[len(piece)-1] ^= 1
	}
	return piece, nil
}

func TestALargeCommitteeIsGatheredFromLiarsPieces(t *testing.T) {
	l := ledgertest.WithLongNames(t, 64)
	earlier := l.Verifier().LatestProven().Encode()
	l.Handover()
	latest := l.Verifier().LatestProven().Encode()
	g := &Gatherer{Verifier: ledger.NewHintVerifier(l.Genesis)}
	for _, turn := range []struct {
		name string
		prover
		pieces, wantAsked int
		wantMore          bool
		wantErr           error
	}{
		{"a false proof", prover{whole: latest}, 3, 1, false, code.BadCommittee},
		{"a false piece after a true one", prover{whole: latest, honest: 2}, 9, 3, false, code.BadCommittee},
		{"an earlier committee", prover{whole: earlier, honest: 9}, 3, 1, false, code.StaleCommittee},
		{"a turn that is too short", prover{whole: latest, honest: 9}, 2, 2, true, nil},
		{"the last two pieces", prover{whole: latest, honest: 9}, 9, 3, false, nil},
		{"a committee that is known", prover{whole: latest, honest: 9}, 3, 1, false, code.StaleCommittee},
	} {
		more, err := g.Gather(t.Context(), remote.Node{Network: &turn.prover}, turn.pieces)
		if more != turn.wantMore || !errors.Is(err, turn.wantErr) || turn.asked != turn.wantAsked {
			t.Fatalf("%s, of %d bytes: %d pieces were asked for; more: %v; error: %v", turn.name, len(latest), turn.asked, more, err)
		}
	}
	if g.Verifier.Latest().Hash() != l.State.Committee.Hash() {
		t.Error("the latest committee was not learned")
	}
}
