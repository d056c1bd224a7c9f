package gateway

import (
	"context"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/batch"
)

// challengeInterval bounds how often a gateway puts its members' challenges to the
// dealers, however many members ask.
const challengeInterval = 50 * time.Millisecond

// Tip implements api.GatewayServiceHandler.
func (g *gateway) Tip(ctx context.Context, r *api.TipRequest) (*api.TipResponse, error) {
	challenge, err := parseChallenge(r.Challenge)
	if err != nil {
		return nil, err
	}
	if _, err := g.epochFor(ctx, 0); err != nil {
		return nil, err
	}
	shared, inclusion, err := g.challenges.Ask(ctx, challenge)
	if err != nil {
		return nil, err
	}
	if shared.Tip.Header.TimeMs < r.WantedTimeMs {
		g.askForBlock(r.WantedTimeMs)
	}
	proof := *shared
	proof.Inclusion = inclusion
	return &api.TipResponse{Proof: wire.Marshal(&proof), Completion: g.completion(r.HintedEpoch)}, nil
}

// dateAskGap bounds how often a gateway asks the dealers for an empty block, however many members wait for one.
const dateAskGap = 250 * time.Millisecond

// askForBlock asks the dealers for a block that is dated at a time or later, if that time has come. It
// names the present, so that one request serves every member that waits.
func (g *gateway) askForBlock(timeMs uint64) {
	now := uint64(time.Now().UnixMilli())
	if timeMs > now {
		return
	}
	g.dateAsks.Do(func() {
		for _, dealer := range remote.Dealers(g.Network, g.verifier.Latest()) {
			dealer.Date(remote.DateRequest{TimeMs: now})
		}
	})
}

// proveTip puts the root of a batch of members' challenges to the dealers.
func (g *gateway) proveTip(ctx context.Context, root digest.Hash) (*attest.TipProof, error) {
	// Proofs go ahead of new calls, so while those wait for CPU each proof would serve only a few.
	retry.Sleep(ctx, min(time.Duration(g.turnWait.Load())/4, batch.LongestBeat))
	g.tips.proving.Add(1)
	proof, err := follow.ProveTip(ctx, g.Network, g.verifier, root)
	g.tips.note(err)
	if err != nil {
		return nil, g.withFullDisks(ctx, err)
	}
	g.fullDealers.Store(0)
	return proof, nil
}

func parseChallenge(data []byte) (digest.Hash, error) {
	if len(data) != len(digest.Hash{}) {
		return digest.Hash{}, code.Malformed.Errorf("a challenge has %d bytes, not %d", len(digest.Hash{}), len(data))
	}
	return digest.Hash(data), nil
}
