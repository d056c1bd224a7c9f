package gateway

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A client refuses a block that comes without manifests which would have fitted, and one of version 2 counts 101 bytes for a commitment.
func TestABlockIsDividedOnlyIfItsCommitmentsDoNotFit(t *testing.T) {
	for size, l := range map[int]*ledgertest.Ledger{101: ledgertest.AtSecondVersion(t, 4), 117: ledgertest.New(t, 4)} {
		offer := l.Offer(nil, l.Draft(), l.Draft())
		b := l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
		for most, want := range map[int]bool{2 * size: false, 2*size - 1: true} {
			p := page{limit: 1, most: most}
			p.add(b, []*batch.Manifest{offer.Manifest})
			if divided := p.divided != nil; divided != want {
				t.Errorf("two commitments of %d bytes under a limit of %d: divided %v", size, most, divided)
			}
		}
	}
}
