package join

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/remote"
)

func TestOnlyAThresholdOfDealersMakeAnOfferTrue(t *testing.T) {
	offer := func(volume uint64, state byte) remote.Offer {
		return remote.Offer{Volume: volume, State: []digest.Hash{{state}}}
	}
	votes, forged := tally{threshold: 22, votes: make(map[string]int)}, offer(9, 0)
	for range 21 {
		if agreed := votes.add(remote.Offers{forged, forged, forged, forged}); agreed != nil {
			t.Fatal("liars have vouched for their own offer")
		}
	}
	for honest := 1; honest <= 22; honest++ {
		offers := remote.Offers{offer(7, 1), offer(8, 1), offer(9, 1)}
		if honest == 1 { // it has yet to pack the last
			offers = offers[:2]
		}
		if agreed := votes.add(offers); (agreed != nil) != (honest == 22) || agreed != nil && agreed != &offers[1] {
			t.Fatalf("after %d honest dealers, %+v is agreed", honest, agreed)
		}
	}
}
