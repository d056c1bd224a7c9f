package load

import (
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

func TestADealIsPaddedToItsSize(t *testing.T) {
	var bodies history.Bodies
	start, keys, names := time.Now(), client.NewKeys([32]byte{1}), [...]string{"m7", "m199999"}
	unpadded := unpaddedBytes + len(names[0]) + len(names[1])
	for size := 1; size <= workload.MaxDealBytes; size++ {
		entry := &history.Trade{Index: uint64(size), From: 0, To: 1, Bytes: int32(size)}
		terms := paddedTerms(&bodies, start, entry, func(controller int32) string { return names[controller] })
		terms.Expires = start.Truncate(time.Second)
		offer := deal.Offer{Kind: deal.KindDeal, Terms: terms, Maker: names[1]}
		if err := offer.Sign(keys); err != nil {
			t.Fatal(err)
		}
		body, err := offer.Body()
		if err != nil {
			t.Fatal(err)
		}
		// A few sizes fall between two forms of a length in CBOR.
		short, slack := max(size, unpadded)-len(body), 0
		if size < unpadded+260 {
			slack = 2
		}
		if short < 0 || short > slack {
			t.Fatalf("a deal of %d bytes has %d", size, len(body))
		}
	}
}
