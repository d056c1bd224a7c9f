package challenges_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/attest/challenges"
)

func TestAFloodCostsOneSignatureAnIntervalAndShutsNobodyOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const interval, askers, flood = 20 * time.Millisecond, 2000, time.Second
		ctx, cancel := context.WithCancel(t.Context())
		b, key, signatures := challenges.NewBatcher[sign.Signature](), sign.NewKey(), 0
		var running, asking sync.WaitGroup
		running.Go(func() {
			b.Run(ctx, interval, func(_ context.Context, root digest.Hash) (sign.Signature, error) {
				signatures++
				return key.Sign(attest.TipDigest(digest.Hash{}, 1, 2, root)), nil
			})
		})
		for range askers {
			time.Sleep(flood / askers)
			asking.Go(func() {
				challenge, began := attest.NewChallenge(), time.Now()
				signature, inclusion, err := b.Ask(ctx, challenge)
				claim := attest.TipClaim{Height: 2, Inclusion: inclusion, Signature: signature}
				if err != nil || time.Since(began) > interval || !claim.Valid(digest.Hash{}, 1, key.Public(), challenge) {
					t.Errorf("no valid answer after %v: %v", time.Since(began), err)
				}
				if claim.Valid(digest.Hash{}, 1, key.Public(), attest.NewChallenge()) {
					t.Error("the answer fits another challenge")
				}
			})
		}
		asking.Wait()
		cancel()
		running.Wait()
		if signatures > int(flood/interval)+1 {
			t.Errorf("%d signatures in %v", signatures, flood)
		}
	})
}
