package node

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A cluster that is being upgraded still has proposers that do not send on the quorums which they are shown.
func TestVotesGoToAllOnlyFromVersionFourAndUnlessCollected(t *testing.T) {
	voter := bareDealer(t, ledgertest.New(t, 4))
	for _, c := range []struct {
		version        uint32
		collect, toAll bool
	}{{1, false, false}, {2, false, false}, {4, false, true}, {4, true, false}} {
		voter.committee, voter.dealer.CollectVotes = &committee.Committee{Version: c.version}, c.collect
		if got := voter.votesToAll(); got != c.toAll {
			t.Errorf("%+v: votes go to all: %v", c, got)
		}
	}
}
